//! Questions to the leader and its answers, gathered into one parcel for each peer and step.
//!
//! Parcels may be lost, late or repeated. Each is numbered by the process that sends it, and one that has been
//! seen, or is too old to tell, is dropped: so a question is heard at most once by any one process. That a write
//! is not executed by *another* process follows from its being addressed to a reign. A node writes to itself by
//! the same route, less the encoding.

use super::order::Order;
use crate::api::{Error, Receipt, Reply, Request, Verdict};
use crate::config::Config;
use crate::log::Replica;
use bytes::Bytes;
use caulk_consensus::{Index, LeaderId, Member, Members, PerMember, Time};
use caulk_kv as kv;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// No parcel is in transit for this long, so a process that has been silent for longer can be forgotten.
const REMEMBER_SENDER: Duration = Duration::from_secs(24 * 3600);

/// A larger answer would hold up the heartbeats behind it. In its place goes `TooLargeToForward`.
const MAX_ANSWER_BYTES: usize = 32 << 20;

/// Names one asking of one question.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Ticket {
    pub member: Member,
    process: u64,
    pub number: u64,
    pub attempt: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Question {
    /// How far is the log committed? Raft's read index.
    Commit,
    Read(Arc<Request>),
    Write(Order),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    Commit(Index),
    Done(Result<Served, Error>),
    /// The request has had no effect and never will, so it may be asked again.
    NotExecuted,
}

/// The replies that can travel.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Served {
    Kv(kv::Response),
    Appended(Receipt),
    Records { records: Vec<(Receipt, Bytes)>, next: Index, more: bool },
    Checked(Verdict),
}

impl From<Served> for Reply {
    fn from(served: Served) -> Reply {
        match served {
            Served::Kv(response) => Reply::Kv(response),
            Served::Appended(receipt) => Reply::Appended(receipt),
            Served::Records { records, next, more } => Reply::Records { records, next, more },
            Served::Checked(verdict) => Reply::Checked(verdict),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Letter {
    Question { ticket: Ticket, leader_id: LeaderId, question: Question },
    Answer { ticket: Ticket, answer: Answer },
}

/// A parcel is this, then letters.
#[derive(Serialize, Deserialize)]
struct Label {
    process: u64,
    number: u64,
}

pub(super) struct Post {
    me: Member,
    process: u64,
    own: VecDeque<Letter>,
    /// Emptied at every step.
    outgoing: PerMember<Vec<Letter>>,
    parcels_sent: PerMember<u64>,
    seen: BTreeMap<(Member, u64), Seen>,
}

/// The newest parcels of one process.
#[derive(Default)]
struct Seen {
    newest: u64,
    /// Bit i stands for parcel `newest - i`.
    window: u128,
    at: Time,
}

impl Seen {
    /// Whether this parcel is surely new.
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
}

impl Post {
    pub fn new(me: Member, process: u64) -> Post {
        let (outgoing, parcels_sent) = Default::default();
        Post { me, process, own: VecDeque::new(), outgoing, parcels_sent, seen: BTreeMap::new() }
    }

    pub fn ask(
        &mut self,
        (leader, leader_id): (Member, LeaderId),
        number: u64,
        attempt: u32,
        question: Question,
    ) {
        let ticket = Ticket { member: self.me, process: self.process, number, attempt };
        self.send(leader, Letter::Question { ticket, leader_id, question });
    }

    pub fn answer(&mut self, ticket: Ticket, answer: Answer) {
        self.send(ticket.member, Letter::Answer { ticket, answer });
    }

    fn send(&mut self, to: Member, letter: Letter) {
        if to == self.me { self.own.push_back(letter) } else { self.outgoing[to].push(letter) }
    }

    pub fn poll_own(&mut self) -> Option<Letter> {
        self.own.pop_front()
    }

    /// The letters of a parcel that are new, and meant for this process.
    pub fn open(&mut self, from: Member, parcel: &Bytes, now: Time) -> Vec<Letter> {
        let Ok((Label { process, number }, mut rest)) = postcard::take_from_bytes(parcel) else {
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
        let letters = std::iter::from_fn(|| {
            let mut letter;
            (letter, rest) = postcard::take_from_bytes(rest).ok()?;
            if let Letter::Question { question: Question::Write(order), .. } = &mut letter {
                rest = order.unpack(parcel, rest)?;
            }
            Some(letter)
        });
        let is_ours = |letter: &Letter| match letter {
            Letter::Question { ticket, .. } => ticket.member == from,
            Letter::Answer { ticket, .. } => ticket.process == self.process,
        };
        letters.filter(is_ours).collect()
    }

    pub fn flush(&mut self, config: &Config, replica: &mut Replica) {
        for to in Members::all(config.names.len()).iter() {
            let mut letters = self.outgoing[to].drain(..).peekable();
            while letters.peek().is_some() {
                self.parcels_sent[to] += 1;
                let mut parcel = Vec::with_capacity(1024);
                encode(&Label { process: self.process, number: self.parcels_sent[to] }, &mut parcel);
                for letter in letters.by_ref() {
                    let before = parcel.len();
                    encode(&letter, &mut parcel);
                    if let Letter::Question { question: Question::Write(order), .. } = &letter {
                        order.pack(&mut parcel);
                    }
                    if let Letter::Answer { ticket, .. } = letter
                        && parcel.len() - before > MAX_ANSWER_BYTES
                    {
                        parcel.truncate(before);
                        let answer = Answer::Done(Err(Error::TooLargeToForward));
                        encode(&Letter::Answer { ticket, answer }, &mut parcel);
                    }
                    if parcel.len() as u64 >= config.io_unit_bytes {
                        break;
                    }
                }
                replica.send_parcel(to, parcel.into());
            }
        }
    }
}

fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to memory does not fail");
}

#[cfg(test)]
mod tests {
    use super::Seen;

    #[test]
    fn a_parcel_is_admitted_once_in_any_order_unless_it_is_too_old_to_tell() {
        let mut seen = Seen::default();
        let admitted = [3, 1, 3, 2, 1, 200, 73, 72, 73, u64::MAX, 201].map(|number| seen.admit(number));
        assert_eq!(admitted, [true, true, false, true, false, true, true, false, false, true, false]);
    }
}
