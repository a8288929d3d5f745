//! Commands for the tests: short ways to write one, and random ones over so few keys that they collide.

use bytes::Bytes;
use caulk_kv::*;
use fastrand::Rng;

pub fn keys(key: &str, end: &str) -> Keys {
    Keys { key: key.to_owned().into(), end: end.to_owned().into() }
}

pub fn put(key: &str, value: impl Into<Bytes>) -> Op {
    Op::Put(Put { key: key.to_owned().into(), value: value.into(), ..Put::default() })
}

pub fn delete(key: &str, end: &str) -> Op {
    Op::Delete(Delete { keys: keys(key, end), prev_kv: false })
}

pub fn txn(success: Vec<Op>, failure: Vec<Op>) -> Op {
    Op::Txn(Txn { compares: Vec::new(), success, failure })
}

pub struct Random {
    pub rng: Rng,
    /// The store's, so that commands name revisions near it.
    pub revision: Revision,
}

impl Random {
    pub fn one_in(&mut self, n: u8) -> bool {
        self.rng.u8(..n) == 0
    }

    fn word(&mut self) -> Bytes {
        (0..self.rng.usize(1..=3)).map(|_| self.rng.u8(b'a'..=b'c')).collect()
    }

    pub fn keys(&mut self) -> Keys {
        let key = self.word();
        let end = match self.rng.u8(..12) {
            0 => Bytes::from_static(&[0]),
            1 | 2 => self.word(),
            3 | 4 => [&key[..key.len() - 1], &[key[key.len() - 1] + 1]].concat().into(),
            _ => Bytes::new(),
        };
        Keys { key, end }
    }

    /// Often zero, which means "not set".
    pub fn revision(&mut self, one_in: u8) -> Revision {
        let back = if self.rng.bool() { self.rng.i64(-1..4) } else { self.rng.i64(0..80) };
        Revision(if self.one_in(one_in) { (self.revision.0 - back).max(1) } else { 0 })
    }

    fn lease(&mut self) -> LeaseId {
        LeaseId(self.rng.i64(1..5))
    }

    pub fn command(&mut self) -> Command {
        match self.rng.u8(..100) {
            0 => Command::Compact(self.revision(1)),
            1..5 => Command::Grant { lease: self.lease(), ttl_seconds: self.rng.i64(-1..10) },
            5..7 => Command::Revoke(self.lease()),
            7..9 => Command::Renew(self.lease(), Margin::NONE),
            _ => Command::Op(self.op(2)),
        }
    }

    fn op(&mut self, depth: u8) -> Op {
        match self.rng.u8(..12) {
            0..3 if depth > 0 => Op::Txn(Txn {
                compares: (0..self.rng.usize(..3)).map(|_| self.compare()).collect(),
                success: (0..self.rng.usize(..4)).map(|_| self.op(depth - 1)).collect(),
                failure: (0..self.rng.usize(..4)).map(|_| self.op(depth - 1)).collect(),
            }),
            0..6 => Op::Range(self.range()),
            6 => Op::Delete(Delete { keys: self.keys(), prev_kv: self.rng.bool() }),
            _ => {
                let (ignore_value, ignore_lease) = (self.one_in(12), self.one_in(12));
                let value = if ignore_value { Bytes::new() } else { self.word() };
                let lease = if !ignore_lease && self.one_in(4) { self.lease() } else { LeaseId(0) };
                Op::Put(Put {
                    key: self.word(),
                    value,
                    lease,
                    prev_kv: self.rng.bool(),
                    ignore_value,
                    ignore_lease,
                })
            }
        }
    }

    pub fn range(&mut self) -> Range {
        use SortTarget::*;
        Range {
            keys: self.keys(),
            limit: self.rng.i64(-1..4),
            revision: self.revision(2),
            sort_order: self.rng.choice([SortOrder::None, SortOrder::Ascend, SortOrder::Descend]).unwrap(),
            sort_target: self.rng.choice([Key, Key, Version, Create, Mod, Value]).unwrap(),
            keys_only: self.one_in(5),
            count_only: self.one_in(8),
            min_mod_revision: self.revision(6),
            max_create_revision: self.revision(6),
            ..Range::default()
        }
    }

    fn compare(&mut self) -> Compare {
        use Relation::*;
        let operand = match self.rng.u8(..5) {
            0 => Operand::Version(self.rng.i64(0..3)),
            1 => Operand::Create(self.revision(2)),
            2 => Operand::Mod(self.revision(2)),
            3 => Operand::Value(self.word()),
            _ => Operand::Lease(self.lease()),
        };
        Compare {
            keys: self.keys(),
            relation: self.rng.choice([Equal, Greater, Less, NotEqual]).unwrap(),
            operand,
        }
    }
}
