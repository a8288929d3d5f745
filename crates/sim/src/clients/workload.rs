//! What the simulated clients ask for. Each write carries its request's number, so that it can be found in the log.

use super::Clients;
use crate::dice::Dice;
use bytes::Bytes;
use caulk_node::kv::{
    Command, Compare, Delete, Keys, LeaseId, Margin, Op, Operand, Put, Range, Relation, Revision, Txn,
};
use caulk_node::{Index, Receipt, Request, RequestId};
use std::time::Duration;

const LOCK: Bytes = Bytes::from_static(b"lock");
/// The leases in use at one time.
const MAX_LEASES: usize = 4;
pub const LONGEST_TTL: Duration = Duration::from_secs(3);

/// The request that a value or record came from.
pub fn author(value: &[u8]) -> Option<RequestId> {
    let digits = value.strip_prefix(b"<")?.split(|&byte| byte == b'>').next()?;
    Some(RequestId(std::str::from_utf8(digits).ok()?.parse().ok()?))
}

/// A value that names the request which is sent next.
pub fn signed(id: RequestId, text: &[u8]) -> Bytes {
    [format!("<{}>", id.0).as_bytes(), text].concat().into()
}

pub fn linearizable(op: Op) -> Request {
    command(Command::Op(op))
}

pub fn every_key() -> Keys {
    Keys { key: "a".into(), end: "z".into() }
}

fn command(command: Command) -> Request {
    Request::Kv { command, serializable: false }
}

fn only(key: Bytes) -> Keys {
    Keys { key, end: Bytes::new() }
}

pub fn guarded(key: Bytes, operand: Operand, success: Vec<Op>) -> Request {
    let failure = vec![Op::Range(Range { keys: only(key.clone()), ..Range::default() })];
    let compares = vec![Compare { keys: only(key), relation: Relation::Equal, operand }];
    linearizable(Op::Txn(Txn { compares, success, failure }))
}

impl Clients {
    pub(super) fn draw_request(&mut self) -> Request {
        let special = match self.rng.u32(..100) {
            0..15 if self.load.leases => self.draw_lease_request(),
            15..23 if self.load.leases => self.draw_lock_request(),
            23..43 if self.load.records => self.draw_log_request(),
            43..45 if self.load.compaction => Some(command(Command::Compact(self.draw_old_revision()))),
            _ => None,
        };
        special.unwrap_or_else(|| if self.rng.percent(35) { self.draw_read() } else { self.draw_write() })
    }

    fn draw_key(&mut self) -> Bytes {
        format!("k{:02}", self.rng.u32(..self.load.keys)).into()
    }

    pub(super) fn draw_keys(&mut self) -> Keys {
        match self.rng.u32(..4) {
            0 => every_key(),
            1 => Keys { key: self.draw_key(), end: "l".into() },
            _ => only(self.draw_key()),
        }
    }

    pub(super) fn draw_old_revision(&mut self) -> Revision {
        let age = self.rng.pick(&[2, 10, 100]);
        let back = self.rng.i64(0..age);
        let counted = Revision((self.seen.0 - back).max(1));
        // Most of those that fall into a gap go to its start, or just past that.
        let is_moved = counted > self.era_began && self.model.has_skipped(counted) && back % 5 < 4;
        if is_moved { Revision((self.model.last_before(counted).0 + back % 5 - 1).max(1)) } else { counted }
    }

    fn draw_value(&mut self) -> Bytes {
        let longest = if self.rng.percent(20) { self.load.value_bytes } else { self.load.value_bytes / 8 };
        signed(self.next_id(), &vec![self.rng.pick(&[b'.', 0]); self.rng.usize(..=longest)])
    }

    fn draw_put(&mut self, key: Bytes, lease: LeaseId) -> Op {
        Op::Put(Put { key, value: self.draw_value(), lease, prev_kv: self.rng.percent(30), ..Put::default() })
    }

    fn draw_read(&mut self) -> Request {
        let revision = if self.rng.percent(25) { self.draw_old_revision() } else { Revision(0) };
        let range =
            Range { keys: self.draw_keys(), revision, limit: self.rng.pick(&[0, 0, 2]), ..Range::default() };
        Request::Kv { command: Command::Op(Op::Range(range)), serializable: self.rng.percent(15) }
    }

    fn draw_write(&mut self) -> Request {
        let key = self.draw_key();
        match self.rng.u32(..10) {
            0..4 => linearizable(self.draw_put(key, LeaseId(0))),
            4 => {
                let keys = if self.rng.percent(80) { only(key) } else { Keys { key, end: "l".into() } };
                let delete = Op::Delete(Delete { keys, prev_kv: self.rng.bool() });
                let success = vec![delete, self.draw_put("deleter".into(), LeaseId(0))];
                linearizable(Op::Txn(Txn { success, ..Txn::default() }))
            }
            _ => {
                let seen = self.model.at(self.seen).and_then(|version| version.keys.get(&key));
                let guard = Operand::Mod(seen.map_or(Revision(0), |kv| kv.mod_revision));
                let mut success = vec![self.draw_put(key.clone(), LeaseId(0))];
                if self.rng.percent(30) {
                    success.push(self.draw_put("guarded".into(), LeaseId(0)));
                    let revision = if self.rng.percent(30) { self.draw_old_revision() } else { Revision(0) };
                    success.push(Op::Range(Range { keys: self.draw_keys(), revision, ..Range::default() }));
                }
                guarded(key, guard, success)
            }
        }
    }

    fn draw_lease_request(&mut self) -> Option<Request> {
        let held = self.leases.held();
        if held.is_empty() || held.len() < MAX_LEASES && self.rng.percent(20) {
            let lease = LeaseId(self.next_id().0 as i64 + 1);
            return Some(command(Command::Grant {
                lease,
                ttl_seconds: self.rng.i64(1..=LONGEST_TTL.as_secs() as i64),
            }));
        }
        let lease = self.rng.pick(&held);
        Some(match self.rng.u32(..20) {
            0 => command(Command::Revoke(lease)),
            1..6 => {
                let key = self.draw_key();
                linearizable(self.draw_put(key, lease))
            }
            _ => command(Command::Renew(lease, Margin::NONE)),
        })
    }

    /// A lock is a key on a lease. Its holder writes, or lets go, only if the key is still the one that it made.
    fn draw_lock_request(&mut self) -> Option<Request> {
        let holder = self.model.at(self.seen)?.keys.get(&LOCK).map(|kv| kv.create_revision);
        let Some(fence) = holder.filter(|_| self.rng.percent(70)) else {
            let lease = self.rng.choice(self.leases.held())?;
            return Some(guarded(LOCK, Operand::Create(Revision(0)), vec![self.draw_put(LOCK, lease)]));
        };
        let mut success = vec![self.draw_put("fenced".into(), LeaseId(0))];
        if self.rng.percent(25) {
            success.push(Op::Delete(Delete { keys: only(LOCK), prev_kv: false }));
        }
        Some(guarded(LOCK, Operand::Create(fence), success))
    }

    fn draw_log_request(&mut self) -> Option<Request> {
        let receipt = self.draw_receipt();
        Some(match self.rng.u32(..10) {
            0..6 => {
                Request::Append { record: self.draw_value(), after: receipt.filter(|_| self.rng.percent(30)) }
            }
            6 | 7 => Request::Check(receipt?),
            _ => {
                let from = receipt.filter(|_| self.rng.percent(80)).map_or(Index(0), |receipt| receipt.index);
                Request::ReadLog {
                    from,
                    after: None,
                    limit: self.rng.pick(&[1, 5, 100]),
                    wait: self.rng.percent(10),
                }
            }
        })
    }

    /// One that a client was given, or a forgery of it.
    fn draw_receipt(&mut self) -> Option<Receipt> {
        let recent = self.receipts.len().saturating_sub(self.rng.pick(&[3, 100]));
        let mut receipt = *self.rng.choice(&self.receipts[recent..])?;
        receipt.hash.0[self.rng.usize(..16)] ^= u8::from(self.rng.percent(20));
        Some(receipt)
    }
}
