//! Requests to the leader and its responses, gathered into one batch for each peer and step.
//!
//! The network may lose, delay or repeat a batch, and a repeated write must not be executed twice. So the
//! sending process numbers its batches, and the receiver drops one that it has seen, or that is too old to
//! tell. A restarted receiver has forgotten what it saw, but each write is addressed to one leadership, and a
//! leadership ends with its process.
//!
//! A leader's own clients take the same route, less the encoding.

use super::pacer::{Intake, log_bytes};
use super::write_request::WriteRequest;
use crate::api::{ClientAddress, Error, Receipt, Reply, Request, Verdict};
use bytes::Bytes;
use caulk_consensus::{Configuration, Index, LeaderId, Member, Members, PerMember, Time};
use caulk_kv as kv;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// No batch is in transit for this long, so a process that has been silent for longer can be forgotten.
const REMEMBER_SENDER: Duration = Duration::from_secs(24 * 3600);

/// A larger response would hold up the heartbeats behind it. In its place goes `TooLargeToForward`.
pub(super) const MAX_ANSWER_BYTES: usize = kv::Cost::WRITE_LIMIT.answer_bytes;

/// Names one attempt at one call: the member and process that took the call, and its number there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CallId {
    pub member: Member,
    process: u64,
    pub number: u64,
    pub attempt: u32,
}

/// The number of no call, and of no request to settle.
pub(super) const UNASKED: u64 = 0;

impl CallId {
    /// What the call's entry carries. No log has entries of two attempts, so that need not say which.
    pub fn write_id(self) -> kv::WriteId {
        kv::WriteId { process: self.process, number: self.number }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ForwardRequest {
    /// Asks for Raft's read index.
    ReadIndex,
    /// A read, or a change of members. Both may be asked many times.
    Read(kv::Credential, Arc<Request>, Option<ClientAddress>),
    Write(WriteRequest),
    /// A change of members that another leadership may have begun.
    InheritedChange(kv::Credential, Arc<Request>),
    /// Asks for an entry after which none of the sender's earlier writes can have one. Its earlier batches that
    /// have yet to arrive are dropped.
    Settle,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ForwardResponse {
    ReadIndex(Index),
    Done(Result<WireReply, Error>),
    /// The request has had no effect and never will, so it may be asked again.
    NotExecuted,
    /// The answer to a grant or renewal. The leader is known to have led for so long after the request came.
    Promised {
        response: kv::Response,
        led_for: Duration,
    },
    /// The answer to `Settle`, of this leadership. See also [`Forwarder::announce_end`].
    Settled(LeaderId, Index),
}

/// The replies that can be sent to a peer.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum WireReply {
    Kv(kv::Response),
    Appended(Receipt),
    Records {
        records: Vec<(Receipt, Bytes)>,
        next: Index,
        last: Option<Receipt>,
        more: bool,
        lost: Option<(Index, Index)>,
    },
    Checked(Verdict),
    Members(Arc<Configuration>),
    RedoPage(Box<crate::redo::RedoPage>),
    /// Since version 5, in place of `Checked(Trimmed)`. Only a state that has reached the check's read index knows of every recovery.
    Trimmed {
        has_outlasted_recoveries: bool,
    },
}

impl From<WireReply> for Reply {
    fn from(reply: WireReply) -> Reply {
        match reply {
            WireReply::Kv(response) => Reply::Kv(response),
            WireReply::Appended(receipt) => Reply::Appended(receipt),
            WireReply::Records { records, next, last, more, lost } => {
                Reply::Records { records, next, last, more, lost }
            }
            WireReply::Checked(verdict) => Reply::Checked(verdict),
            WireReply::Trimmed { .. } => Reply::Checked(Verdict::Trimmed),
            WireReply::Members(configuration) => Reply::Members(configuration),
            WireReply::RedoPage(page) => Reply::RedoPage(page),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ForwardMessage {
    Request { id: CallId, leader_id: LeaderId, request: ForwardRequest },
    Response { id: CallId, response: ForwardResponse },
}

/// A batch is this, then messages.
#[derive(Serialize, Deserialize)]
struct BatchHeader {
    process: u64,
    number: u64,
    /// The time until the sender's next beat, or zero if it announces none.
    beat_micros: u16,
}

pub(super) struct Forwarder {
    me: Member,
    process: u64,
    own: VecDeque<ForwardMessage>,
    /// Emptied at every step.
    outgoing: PerMember<Vec<ForwardMessage>>,
    batches_sent: PerMember<u64>,
    seen: BTreeMap<(Member, u64), ReplayWindow>,
    /// Goes out with this step's batches, and to these followers even if there is nothing else for them.
    beat_to_announce: (Duration, Members),
    pub intake: Intake,
}

/// Which of one process's newest batches have been seen, as in IPsec.
#[derive(Default)]
struct ReplayWindow {
    newest: u64,
    /// Bit i stands for batch `newest - i`.
    window: u128,
    at: Time,
}

impl ReplayWindow {
    /// Whether this batch is surely new.
    fn admit(&mut self, number: u64) -> bool {
        let shifted = |bits: u128, by: u64| bits.unbounded_shl(by.min(128) as u32);
        if number > self.newest {
            self.window = shifted(self.window, number - self.newest);
            self.newest = number;
        }
        let bit = shifted(1, self.newest - number) & !self.window;
        self.window |= bit;
        bit != 0
    }

    /// No batch before this one, which has been admitted, will be.
    fn close_before(&mut self, number: u64) {
        self.window |= u128::MAX << (self.newest - number);
    }
}

impl Forwarder {
    pub fn new(me: Member, process: u64) -> Forwarder {
        let (own, outgoing, batches_sent, seen, beat_to_announce, intake) = Default::default();
        Forwarder { me, process, own, outgoing, batches_sent, seen, beat_to_announce, intake }
    }

    /// Tells this node, these `followers`, and all who get an answer in this step, how long is `left` until the next beat.
    pub fn announce_beat(&mut self, left: Duration, followers: Members, now: Time) {
        self.beat_to_announce = (left.max(Duration::from_micros(1)), followers);
        self.intake.hear_of_beat(self.me, now + left);
    }

    pub fn process(&self) -> u64 {
        self.process
    }

    pub fn ask(
        &mut self,
        (leader, leader_id): (Member, LeaderId),
        number: u64,
        attempt: u32,
        request: ForwardRequest,
    ) {
        let id = CallId { member: self.me, process: self.process, number, attempt };
        match &request {
            ForwardRequest::Write(write) => self.intake.ask(leader, log_bytes(1, write.weight())),
            ForwardRequest::ReadIndex => self.intake.ask(leader, log_bytes(1, 0)),
            // No batch of the log waits for these.
            ForwardRequest::Read(..) | ForwardRequest::InheritedChange(..) | ForwardRequest::Settle => {
                self.intake.hurry()
            }
        }
        self.send(leader, ForwardMessage::Request { id, leader_id, request });
    }

    pub fn respond(&mut self, id: CallId, response: ForwardResponse) {
        if id.member != self.me {
            self.intake.hurry();
        }
        self.send(id.member, ForwardMessage::Response { id, response });
    }

    /// Tells whichever process `member` runs that this leadership is over, and that its writes after `last` have no entries.
    /// Release 0.3 takes that for an answer to another process, and drops it.
    pub fn announce_end(&mut self, member: Member, leader_id: LeaderId, last: Index) {
        let id = CallId { member, process: 0, number: UNASKED, attempt: 0 };
        self.respond(id, ForwardResponse::Settled(leader_id, last));
    }

    fn send(&mut self, to: Member, message: ForwardMessage) {
        if to == self.me { self.own.push_back(message) } else { self.outgoing[to].push(message) }
    }

    pub fn poll_own(&mut self) -> Option<ForwardMessage> {
        self.own.pop_front()
    }

    /// The messages of a batch that are new, and meant for this process.
    pub fn open(&mut self, from: Member, batch: &Bytes, now: Time) -> Vec<ForwardMessage> {
        let Ok((BatchHeader { process, number, beat_micros }, mut rest)) = postcard::take_from_bytes(batch)
        else {
            return Vec::new();
        };
        if !self.seen.contains_key(&(from, process)) {
            self.seen.retain(|_, seen| now < seen.at + REMEMBER_SENDER);
        }
        let seen = self.seen.entry((from, process)).or_default();
        seen.at = now;
        if !seen.admit(number) {
            return Vec::new();
        }
        match Duration::from_micros(beat_micros.into()) {
            Duration::ZERO => {}
            left => self.intake.hear_of_beat(from, now + left),
        }
        let messages = std::iter::from_fn(|| {
            let mut message;
            (message, rest) = postcard::take_from_bytes(rest).ok()?;
            if let ForwardMessage::Request { request: ForwardRequest::Write(write), .. } = &mut message {
                rest = write.unpack(batch, rest)?;
            } else if let ForwardMessage::Request { request: ForwardRequest::Settle, .. } = message {
                seen.close_before(number);
            }
            Some(message)
        });
        let is_ours = |message: &ForwardMessage| match message {
            ForwardMessage::Request { id, .. } => id.member == from,
            ForwardMessage::Response { id, response: ForwardResponse::Settled(..) }
                if id.number == UNASKED =>
            {
                true
            }
            ForwardMessage::Response { id, .. } => id.process == self.process,
        };
        messages.filter(is_ours).collect()
    }

    /// Gives `send` all that waits, in batches of about `batch_bytes`.
    pub fn flush(&mut self, batch_bytes: u64, mut send: impl FnMut(Member, Bytes)) {
        let (beat, followers) = std::mem::take(&mut self.beat_to_announce);
        let beat_micros = beat.as_micros().try_into().unwrap_or(u16::MAX);
        let waiting =
            self.outgoing.iter().filter(|&(to, messages)| !messages.is_empty() || followers.contains(to));
        for to in Vec::from_iter(waiting.map(|(to, _)| to)) {
            let (mut messages, mut is_first) = (self.outgoing[to].drain(..).peekable(), true);
            while std::mem::take(&mut is_first) || messages.peek().is_some() {
                self.batches_sent[to] += 1;
                let mut batch = Vec::with_capacity(1024);
                encode(
                    &BatchHeader { process: self.process, number: self.batches_sent[to], beat_micros },
                    &mut batch,
                );
                for message in messages.by_ref() {
                    let before = batch.len();
                    encode(&message, &mut batch);
                    if let ForwardMessage::Request { request: ForwardRequest::Write(write), .. } = &message {
                        write.pack(&mut batch);
                    }
                    if let ForwardMessage::Response { id, .. } = message
                        && batch.len() - before > MAX_ANSWER_BYTES
                    {
                        batch.truncate(before);
                        let response = ForwardResponse::Done(Err(Error::TooLargeToForward));
                        encode(&ForwardMessage::Response { id, response }, &mut batch);
                    }
                    if batch.len() as u64 >= batch_bytes {
                        break;
                    }
                }
                send(to, batch.into());
            }
        }
    }
}

fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to memory does not fail");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_a_request_to_settle_has_overtaken_is_dropped() {
        let [a, b] = ["a", "b"].map(Member::at);
        let (mut origin, mut leader) = (Forwarder::new(a, 1), Forwarder::new(b, 2));
        let mut batches = Vec::new();
        for request in [
            ForwardRequest::ReadIndex,
            ForwardRequest::Settle,
            ForwardRequest::ReadIndex,
            ForwardRequest::ReadIndex,
        ] {
            origin.ask((b, LeaderId::default()), 1, 1, request);
            origin.flush(1 << 20, |_, batch| batches.push(batch));
        }
        let opened = [3, 1, 0, 2].map(|at| leader.open(a, &batches[at], Time::ZERO).len());
        assert_eq!(opened, [1, 1, 0, 1]);
    }

    #[test]
    fn a_batch_is_admitted_once_in_any_order_unless_it_is_too_old_to_tell() {
        let mut seen = ReplayWindow::default();
        let admitted = [3, 1, 3, 2, 1, 200, 73, 72, 73, u64::MAX, 201].map(|number| seen.admit(number));
        assert_eq!(admitted, [true, true, false, true, false, true, true, false, false, true, false]);
    }
}
