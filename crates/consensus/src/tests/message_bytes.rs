//! The bytes of messages between peers. `caulk_fixtures` also pins the shape of every type, so these samples are for what
//! that cannot see: postcard's own encoding, the types that encode themselves, and the hash that makes a `Member`.

use super::{chain, e, founded, founders, holdings, logged, members, node};
use crate::message::*;
use crate::records::Attendance;
use crate::{Batch, EntryRange, LeaderId, Records, Roster, Term, Time};

fn samples() -> Vec<(&'static str, Body)> {
    let (round, receiver) = Default::default();
    let ask = |request| Body::Request { round, receiver, request };
    let reply = |reply| Body::Reply { round, reply };
    let roster = Roster { away: members(&[5]), trio: Some(members(&[1, 2, 3])), ..Roster::default() };
    let attendance = Attendance { roster, silent: members(&[4, 5]), ..Attendance::default() };
    let range = EntryRange { after: e(3), last: e(4) };
    let batch = Batch { range, bytes: "entries".into(), configurations: Vec::new() };
    let mut configurations = founded(5);
    let grown = founders(3).with_learner("n4".into(), true).unwrap();
    configurations.insert(logged(4, grown.announce(members(&[1, 2, 3, 4])).unwrap()));
    let history = History { chain: chain(4), trim: e(1), configurations };
    let (leader_id, directory, fitness) =
        (e(1).leader_id, node(2).directory, Fitness { serving: true, ..Fitness::default() });
    let append = Append {
        leader_id,
        directory,
        after: e(3),
        payload: AppendPayload::Entries(batch),
        commit: e(2),
        trim: e(1),
        attendance,
        attendance_changes: 5,
        wide: Some(e(2).index),
        silence: Time::from_millis(150),
        waited: Time::from_millis(20),
        counts: true,
        read_seq: 6,
        attempt: 7,
    };
    let vote = VoteRequest { pre_vote: true, directory, last: e(4).term_index(), fitness, attendance };
    let mut answer = super::survey::whole(4);
    (answer.holdings, answer.records) = (holdings(&[1, 2, 4]), Records::unreadable());
    let (request, pin) =
        (FetchRequest::Entries { leader_id, span: 200..300 }, Pin { log_after: e(2), checkpoint: None });
    let chunks = FetchResponse::Chunks { at: e(2), first: 1, chunks: vec!["one".into(), "two".into()] };
    vec![
        ("vote", ask(Request::Vote(vote))),
        ("append", ask(Request::Append(Box::new(append)))),
        ("learn", ask(Request::Learn(Box::new(Learn { leader_id, aged: Some(history) })))),
        ("answer", reply(Reply::Answer(Box::new(answer)))),
        ("learner", reply(Reply::Learner { own: Box::new(node(4)), holds: 400, has_room: true })),
        ("fetch", Body::Note(Note::Fetch { request, pin, urgent: true })),
        ("fetched", Body::Note(Note::Fetched(chunks))),
    ]
}

#[test]
fn messages_are_written_and_read_as_ever() {
    let encode = |(label, body)| {
        let message = Message { era: LeaderId::default(), term: Term(1), body, lineage: None };
        let bytes = postcard::to_stdvec(&message).unwrap();
        assert_eq!(format!("{:?}", postcard::from_bytes::<Message>(&bytes).unwrap()), format!("{message:?}"));
        (label, bytes)
    };
    caulk_fixtures::pin_each("version-3/messages.txt", samples().into_iter().map(encode));
}

/// Release 0.3 sends records and attendances in these forms while a node's own are from its founding.
#[test]
fn messages_of_version_1_are_read_as_ever() {
    let pinned = caulk_fixtures::each("version-1/messages.txt");
    assert_eq!(pinned.len(), samples().len());
    for ((label, bytes), (_, body)) in pinned.into_iter().zip(samples()) {
        let (message, rest) = postcard::take_from_bytes::<Message>(&bytes).unwrap();
        assert!(rest.is_empty(), "{label}");
        let read = format!("{:?}", message.body).replace("Version(1)", "Version(3)");
        assert_eq!(read, format!("{body:?}"), "{label}");
    }
}
