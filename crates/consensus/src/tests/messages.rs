//! One node, n1, and the messages of a peer, n2, in orders that are hard to reach with a script.

use super::boot::{boot, disk, memo};
use super::{chain, e, founded, founders, logged, n, node};
use crate::answer::Answer;
use crate::message::{Append, AppendPayload, Body, History, Learn, Note, Pin, Reply, Request, VoteRequest};
use crate::{
    Batch, Chain, Condition, Configurations, Consensus, DirectoryId, EntryId, EntryRange, FetchRequest,
    FetchResponse, LeaderId, LoggedConfiguration, LossCause, Message, Term, Time, Write,
};

/// Hands n1 a message from `peer`, syncs its disk, and returns all that it then says to that peer.
fn tell(n1: &mut Consensus, now: Time, peer: usize, body: Body) -> Vec<Body> {
    tell_in(Term(1), n1, now, peer, body)
}

fn tell_in(term: Term, n1: &mut Consensus, now: Time, peer: usize, body: Body) -> Vec<Body> {
    n1.handle_message(now, n(peer), Message { era: LeaderId::default(), term, body, lineage: None });
    n1.advance(now);
    while n1.poll_write().is_some() {}
    let write = n1.begin_sync();
    n1.handle_synced(now, write);
    let sent = std::iter::from_fn(|| n1.poll_message()).filter(|(to, _)| *to == n(peer));
    sent.map(|(_, message)| message.body).collect()
}

/// As `tell`, for a request from n2. The first try learns n1's nonce.
fn ask(n1: &mut Consensus, now: Time, request: Request) -> Option<Reply> {
    ask_in(Term(1), n1, now, request)
}

fn ask_in(term: Term, n1: &mut Consensus, now: Time, request: Request) -> Option<Reply> {
    let with = |receiver| Body::Request { round: Default::default(), receiver, request: request.clone() };
    let nonce = |body| if let Body::Stale(nonce) = body { Some(nonce) } else { None };
    let nonce = tell(n1, now, 2, with(Default::default())).into_iter().find_map(nonce)?;
    let reply = |body| if let Body::Reply { reply, .. } = body { Some(reply) } else { None };
    tell_in(term, n1, now, 2, with(nonce)).into_iter().find_map(reply)
}

/// It had a target with a commit at entry 9, and restarted before it had fetched that. Then it was removed, and is taught
/// a history that lags by W.
#[test]
fn a_lesson_that_is_behind_a_known_commit_halts_nobody() {
    let mut found = disk();
    found.metadata.iter_mut().for_each(|metadata| metadata.commit = e(9));
    let mut n1 = boot(found, None);
    for (taught, end) in [(6, 3), (9, 9)] {
        let aged = Some(History { chain: chain(taught), trim: e(0), configurations: founded(5) });
        ask(&mut n1, Time::ZERO, Request::Learn(Box::new(Learn { leader_id: e(1).leader_id, aged })));
        assert_eq!((n1.condition(), n1.log().end()), (Condition::Learning, e(end)));
    }
}

/// It knows that entry 3 is committed. A lone voter has forgotten all but entry 1, and has used that term again. Until the
/// new history is the higher, the learner is not asked to cut anything, so it must look for the fork itself.
#[test]
fn a_lesson_that_has_replaced_a_known_commit_halts_the_learner() {
    for taught in 2..=4 {
        let mut found = disk();
        found.metadata.iter_mut().for_each(|metadata| metadata.commit = e(3));
        let mut n1 = boot(found, None);
        let leader_id = LeaderId { term: Term(1), nonce: 1 };
        let branch = EntryRange { after: e(1), last: EntryId { leader_id, ..e(taught) } };
        let chain = Chain::piece_together(e(0), [EntryRange { after: e(0), last: e(1) }, branch]);
        let aged = Some(History { chain, trim: e(0), configurations: founded(5) });
        ask(&mut n1, Time::ZERO, Request::Learn(Box::new(Learn { leader_id, aged })));
        let is_halted = matches!(n1.condition(), Condition::Lost(loss) if loss.cause == LossCause::Diverged);
        assert_eq!((is_halted, n1.log().end()), (true, e(3)), "taught up to entry {taught}");
    }
}

/// The memo knows that the configuration in entry 3 is committed, and has dropped the one before. The metadata is older.
/// Whoever took a history that ended before entry 3 would get no configuration with it, and keep a stale one.
#[test]
fn a_history_that_is_offered_after_a_crash_reaches_its_configuration() {
    let mut kept = memo(3);
    let newest = Configurations::starting_with(logged(3, founders(4)));
    kept.file.memo.iter_mut().for_each(|memo| memo.configurations = newest.clone());
    let pin = Pin { log_after: e(0), checkpoint: None };
    let fetch = Note::Fetch { request: FetchRequest::AnyCheckpoint, pin, urgent: false };
    let offer = |body| if let Body::Note(Note::Refused { offer, .. }) = body { offer } else { None };
    let said = tell(&mut boot(disk(), Some(kept)), Time::ZERO, 2, Body::Note(fetch));
    let History { chain, configurations, .. } = said.into_iter().find_map(offer).unwrap().history;
    assert_eq!((chain.end(), configurations), (e(3), newest));
}

/// It has lost power. Its target ends at entry 4 from the start, but it takes 5 s to fetch that.
fn recovered() -> Consensus {
    let (mut n1, at) = (boot(disk(), None), Time::from_secs);
    let survey = |body| match body {
        Body::Request { round, request: Request::Survey { .. }, .. } => Some(round),
        _ => None,
    };
    let round = tell(&mut n1, at(0), 2, Body::Note(Note::Serving)).into_iter().find_map(survey).unwrap();
    for peer in 2..=4 {
        let whole = super::survey::whole(4);
        let answer = Answer { serving: Some(chain(4)), directory: node(peer).directory, ..whole };
        tell(&mut n1, at(0), peer, Body::Reply { round, reply: Reply::Answer(Box::new(answer)) });
    }
    assert_eq!((n1.condition(), n1.log().end()), (Condition::Recovering, e(4)));

    let range = EntryRange { after: e(3), last: e(4) };
    let batch = Batch { range, bytes: vec![0; 100].into(), configurations: Vec::new() };
    tell(&mut n1, at(5), 2, Body::Note(Note::Fetched(FetchResponse::Entries(batch))));
    n1
}

/// R5. It may have voted in that term, and forgotten it.
#[test]
fn a_recovered_node_votes_only_in_a_later_term() {
    let mut n1 = recovered();
    let terms = [n1.term(), Term(n1.term().0 + 1)];
    let votes = |term| {
        let (directory, last) = (node(1).directory, e(9).term_index());
        let (fitness, attendance) = Default::default();
        let request = Request::Vote(VoteRequest { pre_vote: false, directory, last, fitness, attendance });
        matches!(ask_in(term, &mut n1, Time::from_secs(6), request), Some(Reply::Granted { .. }))
    };
    assert_eq!(terms.map(votes), [false, true]);
}

#[test]
fn a_recovered_log_ages_from_the_end_of_the_recovery() {
    let (mut n1, at) = (recovered(), Time::from_secs);
    let aged = |now| match ask(&mut n1, at(now), heartbeat(e(4))) {
        Some(Reply::Ack(ack)) => ack.aged,
        other => panic!("{other:?} is no acknowledgement"),
    };
    assert_eq!([6, 7].map(aged), [e(0), e(4)]);
}

/// R12. n1 is serving by its own log, and has yet to hear that another directory has taken its place.
#[test]
fn only_the_named_directory_votes() {
    let mut n1 = boot(disk(), Some(memo(3)));
    for pre_vote in [true, false] {
        let mut replies = |directory| {
            let (last, fitness, attendance) = (e(9).term_index(), Default::default(), Default::default());
            let request = Request::Vote(VoteRequest { pre_vote, directory, last, fitness, attendance });
            ask(&mut n1, Time::ZERO, request).is_some()
        };
        assert_eq!([replies(DirectoryId(99)), replies(node(1).directory)], [false, true]);
    }
}

/// R4. The request may be from a leader whose term everybody has forgotten since, so withholding the reply is not enough.
#[test]
fn a_request_with_an_old_nonce_changes_nothing() {
    let last = EntryId { leader_id: LeaderId { term: Term(2), nonce: 2 }, ..e(3) };
    let Request::Append(append) = heartbeat(e(2)) else { unreachable!() };
    let (range, bytes) = (EntryRange { after: e(2), last }, vec![0; 100].into());
    let payload = AppendPayload::Entries(Batch { range, bytes, configurations: Vec::new() });
    let append = Append { leader_id: last.leader_id, payload, commit: last, ..*append };
    let (request, now) = (Request::Append(Box::new(append)), Time::from_secs(5));

    let mut n1 = boot(disk(), Some(memo(3)));
    let stale =
        Body::Request { round: Default::default(), receiver: Default::default(), request: request.clone() };
    tell_in(Term(2), &mut n1, now, 2, stale);
    assert_eq!(n1.log().end(), e(3));
    ask_in(Term(2), &mut n1, now, request);
    assert_eq!(n1.log().end(), last, "with the right nonce it replaces the entry");
}

/// R5. A leader of term 2 replaces entry 3, which n1 has recorded as synced.
#[test]
fn a_follower_cuts_only_once_that_cannot_look_like_a_loss() {
    let last = EntryId { leader_id: LeaderId { term: Term(2), nonce: 2 }, ..e(3) };
    let takes = |n1: &mut Consensus, now, commit| {
        let Request::Append(append) = heartbeat(e(2)) else { unreachable!() };
        let (range, bytes) = (EntryRange { after: e(2), last }, vec![0; 100].into());
        let payload = AppendPayload::Entries(Batch { range, bytes, configurations: Vec::new() });
        let append = Append { leader_id: last.leader_id, payload, commit, ..*append };
        ask_in(Term(2), n1, Time::from_secs(now), Request::Append(Box::new(append)));
        n1.log().end() == last
    };
    let mut n1 = boot(disk(), Some(memo(3)));
    assert_eq!([5, 6, 7].map(|now| takes(&mut n1, now, e(2))), [false, false, true]);
    assert!(takes(&mut boot(disk(), Some(memo(3))), 5, last), "a later commit hides the old record");
}

fn heartbeat(after: EntryId) -> Request {
    Request::Append(Box::new(Append {
        leader_id: after.leader_id,
        directory: node(1).directory,
        after,
        payload: AppendPayload::Nothing,
        commit: e(0),
        trim: e(0),
        attendance: Default::default(),
        attendance_changes: 0,
        wide: None,
        silence: Time::from_secs(1),
        waited: Time::ZERO,
        counts: true,
        read_seq: 0,
        attempt: 0,
    }))
}

/// n1, which is elected at 5 s, and proposes its first entry so many seconds later.
pub fn opened_after(frozen_for: u64) -> Consensus {
    let (mut n1, now) = (boot(disk(), Some(memo(3))), Time::from_secs(5));
    for _ in 0..3 {
        n1.advance(now);
        while n1.poll_write().is_some() {}
        let write = n1.begin_sync();
        n1.handle_synced(now, write);
        for (peer, message) in Vec::from_iter(std::iter::from_fn(|| n1.poll_message())) {
            if let Body::Request { round, request: Request::Vote(vote), .. } = message.body {
                let reply = Reply::Granted { pre_vote: vote.pre_vote, conditions: Default::default() };
                n1.handle_message(now, peer, Message { body: Body::Reply { round, reply }, ..message });
            }
        }
    }
    let leader_id = n1.may_propose().expect("it leads");
    let range = EntryRange { after: e(3), last: EntryId { leader_id, ..e(4) } };
    let configurations = vec![LoggedConfiguration { at: range.last, configuration: founders(5).into() }];
    n1.propose(
        now + Time::from_secs(frozen_for),
        Batch { range, bytes: vec![0; 100].into(), configurations },
    );
    n1
}

/// H423. A slow sync between a draft and its proposal can lower the limit on the backlog.
#[test]
fn a_batch_is_taken_though_the_backlog_has_come_to_its_limit_since_the_draft() {
    let (mut n1, mut was_at_limit) = (opened_after(0), false);
    while !was_at_limit {
        was_at_limit = n1.may_propose().is_none();
        let (after, bytes) = (n1.log().end(), vec![0; 1 << 20]);
        let last =
            EntryId { index: crate::Index(after.index.0 + 1), end: after.end + bytes.len() as u64, ..after };
        n1.propose(
            Time::from_secs(5),
            Batch { range: EntryRange { after, last }, bytes: bytes.into(), configurations: Vec::new() },
        );
        assert_eq!(n1.log().end(), last);
    }
}

/// n1 leads, and is frozen for a minute between making a batch and proposing it. A forced recovery may have come meanwhile.
#[test]
fn a_leader_that_was_frozen_with_a_batch_in_hand_does_not_date_it() {
    let in_use_after = |frozen_for| {
        let mut n1 = opened_after(frozen_for);
        let memo = |write| if let Write::Memo(file) = write { file.memo } else { None };
        let memo = std::iter::from_fn(|| n1.poll_write()).filter_map(memo).last().expect("it leaves a memo");
        Time::from_micros(memo.hard_state.in_use_at)
    };
    assert_eq!([1, 60].map(in_use_after), [6, 5].map(Time::from_secs));
}

/// R4. A scrubber can find many faults in a second, and each new nonce ends the leader's round.
#[test]
fn only_damage_beyond_the_known_commit_changes_the_nonce() {
    let mut found = disk();
    found.metadata.iter_mut().for_each(|metadata| metadata.commit = e(2));
    let mut n1 = boot(found, Some(memo(3)));
    let nonce = |n1: &mut Consensus| {
        let request = Request::Learn(Box::new(Learn { leader_id: e(1).leader_id, aged: None }));
        let body = Body::Request { round: Default::default(), receiver: Default::default(), request };
        let nonce = |body| if let Body::Stale(nonce) = body { Some(nonce) } else { None };
        tell(n1, Time::ZERO, 2, body).into_iter().find_map(nonce).expect("it tells its nonce")
    };
    let first = nonce(&mut n1);
    let is_kept = [2, 3].map(|index| {
        n1.handle_damage(Time::ZERO, EntryRange { after: e(index - 1), last: e(index) });
        nonce(&mut n1) == first
    });
    assert_eq!(is_kept, [true, false]);
}
