//! Whole messages between peers, with their stamps and checksums, and the requests that are forwarded in them. These bytes
//! are the same in every version, and by the stamp any release can tell that it must not read on.

use super::forwarder::{ForwardMessage, ForwardRequest, ForwardResponse, Forwarder, WireReply};
use super::write_request::WriteRequest;
use crate::api::{ClientAddress, Error, Request};
use crate::packet::{Outgoing, Packet, Stamp};
use bytes::Bytes;
use caulk_consensus::{Change, Index, LeaderId, Member, Term, Time, Version, Versions};
use caulk_kv::{Command, Credential, Op, Outcome, Put, Response, Revision, TokenDigest};
use caulk_storage::ClusterId;
use std::sync::Arc;

const LEADER: LeaderId = LeaderId { term: Term(3), nonce: 77 };

/// A batch of requests from one node to another, and the batch that answers it.
fn forward_batches() -> [Bytes; 2] {
    let [a, b] = ["http://a:2380", "http://b:2380"].map(Member::at);
    let (mut follower, mut leader) = (Forwarder::new(a, 11), Forwarder::new(b, 22));
    let put = Put { key: "key".into(), value: "value".into(), prev_kv: true, ..Put::default() };
    let put = Arc::new(Request::Kv { command: Command::Op(Op::Put(put)), serializable: false });
    let finalize = Arc::new(Request::ChangeMembers(Change::Finalize(Version(2))));
    let requests = [
        ForwardRequest::Write(WriteRequest::new(
            Credential::Token(TokenDigest([5; 16])),
            put,
            Some(ClientAddress([7; 16])),
        )),
        ForwardRequest::ReadIndex,
        ForwardRequest::Read(Credential::Certificate("root".into()), finalize, None),
    ];
    (1..).zip(requests).for_each(|(number, request)| follower.ask((b, LEADER), number, 1, request));
    let asked = only_batch(&mut follower);

    let done = Response { revision: Revision(9), outcome: Outcome::Put { previous: None } };
    let responses = [
        ForwardResponse::Done(Ok(WireReply::Kv(done))),
        ForwardResponse::ReadIndex(Index(8)),
        ForwardResponse::Done(Err(Error::TimedOut)),
    ];
    for (message, response) in leader.open(a, &asked, Time::ZERO).into_iter().zip(responses) {
        let ForwardMessage::Request { id, .. } = message else { panic!("{message:?}") };
        leader.respond(id, response);
    }
    let answered = only_batch(&mut leader);
    assert_eq!(follower.open(b, &answered, Time::ZERO).len(), 3);
    [asked, answered]
}

fn only_batch(forwarder: &mut Forwarder) -> Bytes {
    let mut batches = Vec::new();
    forwarder.flush(1 << 20, |_, batch| batches.push(batch));
    batches.concat().into()
}

#[test]
fn packets_are_written_and_read_as_ever() {
    let stamp = Stamp {
        version: Version::FIRST,
        supported: Versions::default(),
        cluster: Some(0x1234),
        is_guarded: false,
    };
    let [asked, answered] = forward_batches().map(|forwarded| Packet::ForwardBatch {
        era: LEADER,
        commit: Default::default(),
        forwarded,
    });
    let packets = [
        ("hello", Stamp { cluster: None, ..stamp }, Packet::Hello),
        ("welcome", stamp, Packet::Welcome(Some(ClusterId(u128::MAX - 1)))),
        ("requests", stamp, asked),
        ("responses", stamp, answered),
    ];
    let encode = |(label, stamp, packet): (_, _, Packet)| {
        let words = format!("{packet:?}");
        let bytes = Outgoing::new(stamp, packet).into_bytes();
        let (read, rest) = Stamp::split(&bytes).unwrap();
        assert_eq!((read, format!("{:?}", Packet::decode(&rest).unwrap())), (stamp, words));
        (label, bytes.to_vec())
    };
    caulk_fixtures::pin_each("version-1/packets.txt", packets.map(encode));
}
