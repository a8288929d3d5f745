//! What can be told from a command alone: whether it is well formed, and what it may do.

use crate::api::{AuthUpdate, Command, Error, Keys, LeaseId, Margin, Op, Operand, Relation, Revision, Txn};
use std::collections::{BTreeMap, BTreeSet};

/// etcd's `--max-txn-ops` limits each list of a transaction, and nesting multiplies the lists: at the default
/// of 128, three levels allow 74,000 operations. So all levels together may have only this many times as many.
const FULL_LISTS_PER_TXN: usize = 32;

impl Command {
    /// Tells the leader how long renewals wait before a member gets to them. To the store it is a renewal of no lease.
    pub fn renewals_wait(time: std::time::Duration) -> Command {
        Command::Renew(LeaseId(0), Margin::of(time))
    }

    /// The time in a command that [`Command::renewals_wait`] made.
    pub fn wait_of_renewals(&self) -> Option<std::time::Duration> {
        if let Command::Renew(LeaseId(0), margin) = self { Some(margin.time()) } else { None }
    }

    /// The most compares and operations that a transaction may have, on all its levels and branches together.
    pub fn max_txn_steps(max_txn_ops: usize) -> usize {
        max_txn_ops.saturating_mul(FULL_LISTS_PER_TXN)
    }

    /// The checks that etcd makes before it looks at the store, in its order.
    pub fn validate(&self, max_txn_ops: usize) -> Result<(), Error> {
        let Command::Op(op) = self else { return Ok(()) };
        op.validate(max_txn_ops)?;
        if let Op::Txn(txn) = op {
            if txn.steps() > Command::max_txn_steps(max_txn_ops) {
                return Err(Error::TooManyOps);
            }
            for branch in [&txn.success, &txn.failure] {
                // The usual branch has one plain step, which cannot clash with another.
                if matches!(branch[..], [Op::Txn(_)] | [_, _, ..]) {
                    Writes::of(branch)?;
                }
            }
        }
        Ok(())
    }

    /// Whether [`Store::read`](crate::Store::read) can answer it. `TimeToLive` changes nothing either, but only
    /// the leader knows the lease clock's present reading.
    pub fn is_read(&self) -> bool {
        match self {
            Command::Op(op) => !op.may_write(),
            Command::Leases | Command::Hash(_) | Command::AuthQuery(_) => true,
            _ => false,
        }
    }

    /// Shows `visit` each revision that its client claims to have seen, by reading at it or by comparing a key with it.
    pub fn visit_revisions(&self, visit: &mut impl FnMut(Revision)) {
        match self {
            Command::Op(op) => op.visit_revisions(visit),
            Command::Hash(revision) => visit(*revision),
            _ => {}
        }
    }

    /// Whether any of its ranges names a revision.
    pub fn reads_at_a_revision(&self) -> bool {
        matches!(self, Command::Op(op) if op.any(&|op| matches!(op, Op::Range(range) if range.revision.0 > 0)))
    }

    /// Whether it can make the store larger, and so is refused while the disks are full.
    pub fn may_grow(&self) -> bool {
        match self {
            Command::Op(op) => op.any(&|op| matches!(op, Op::Put(_))),
            // The administrator must still be able to get a token, in order to delete keys.
            Command::AuthUpdate(update) => matches!(
                update,
                AuthUpdate::AddUser { .. } | AuthUpdate::AddRole(_) | AuthUpdate::GrantPermission { .. }
            ),
            command => matches!(command, Command::Grant { .. }),
        }
    }

    /// The size of its keys and values.
    pub fn bytes(&self) -> usize {
        match self {
            Command::Op(op) => op.bytes(),
            Command::AuthUpdate(update) => update.bytes(),
            Command::AuthQuery(query) => query.bytes(),
            _ => 0,
        }
    }

    /// The first key that it names.
    pub fn first_key(&self) -> Option<&[u8]> {
        if let Command::Op(op) = self { op.first_key() } else { None }
    }
}

impl Txn {
    /// The operations of both branches.
    pub(crate) fn ops(&self) -> impl Iterator<Item = &Op> {
        self.success.iter().chain(&self.failure)
    }

    fn steps(&self) -> usize {
        let within = |op: &Op| if let Op::Txn(txn) = op { txn.steps() } else { 0 };
        self.compares.len() + self.ops().map(|op| 1 + within(op)).sum::<usize>()
    }
}

impl Op {
    fn first_key(&self) -> Option<&[u8]> {
        match self {
            Op::Range(range) => Some(&range.keys.key),
            Op::Put(put) => Some(&put.key),
            Op::Delete(delete) => Some(&delete.keys.key),
            Op::Txn(txn) => match txn.compares.first() {
                Some(compare) => Some(&compare.keys.key),
                None => txn.ops().next()?.first_key(),
            },
        }
    }

    fn visit_revisions(&self, visit: &mut impl FnMut(Revision)) {
        match self {
            Op::Range(range) => visit(range.revision),
            Op::Txn(txn) => {
                for compare in &txn.compares {
                    if let Operand::Create(revision) | Operand::Mod(revision) = compare.operand {
                        // There is no "at most", so a client that has seen R asks for less than R + 1.
                        let is_past_it = compare.relation == Relation::Less;
                        visit(Revision(revision.0.saturating_sub(is_past_it.into())));
                    }
                }
                txn.ops().for_each(|op| op.visit_revisions(visit));
            }
            Op::Put(_) | Op::Delete(_) => {}
        }
    }

    pub(crate) fn may_write(&self) -> bool {
        self.any(&|op| matches!(op, Op::Put(_) | Op::Delete(_)))
    }

    fn any(&self, test: &impl Fn(&Op) -> bool) -> bool {
        if let Op::Txn(txn) = self { txn.ops().any(|op| op.any(test)) } else { test(self) }
    }

    fn bytes(&self) -> usize {
        let of = |keys: &Keys| keys.key.len() + keys.end.len();
        match self {
            Op::Range(range) => of(&range.keys),
            Op::Put(put) => put.key.len() + put.value.len(),
            Op::Delete(delete) => of(&delete.keys),
            Op::Txn(txn) => {
                let compares = txn.compares.iter().map(|compare| match &compare.operand {
                    Operand::Value(value) => of(&compare.keys) + value.len(),
                    _ => of(&compare.keys),
                });
                compares.chain(txn.ops().map(Op::bytes)).sum()
            }
        }
    }

    fn validate(&self, max_ops: usize) -> Result<(), Error> {
        match self {
            Op::Range(range) if range.keys.key.is_empty() => Err(Error::EmptyKey),
            Op::Delete(delete) if delete.keys.key.is_empty() => Err(Error::EmptyKey),
            Op::Put(put) if put.key.is_empty() => Err(Error::EmptyKey),
            Op::Put(put) if put.ignore_value && !put.value.is_empty() => Err(Error::ValueProvided),
            Op::Put(put) if put.ignore_lease && put.lease.0 != 0 => Err(Error::LeaseProvided),
            Op::Txn(txn) => {
                let ops = txn.compares.len().max(txn.success.len()).max(txn.failure.len());
                let left = max_ops.checked_sub(ops).ok_or(Error::TooManyOps)?;
                if txn.compares.iter().any(|compare| compare.keys.key.is_empty()) {
                    return Err(Error::EmptyKey);
                }
                txn.ops().try_for_each(|op| op.validate(left))
            }
            _ => Ok(()),
        }
    }
}

/// The keys that one branch of a transaction may write.
///
/// This is worked out on the node's thread, for anybody who asks. So where two of these meet, only the smaller is gone
/// through. Otherwise each level of nesting would cost as much as all the keys below it.
#[derive(Default)]
struct Writes<'a> {
    puts: BTreeSet<&'a [u8]>,
    deleted_keys: BTreeSet<&'a [u8]>,
    /// The end of each range by its start. None overlap, so a put need be checked against only one.
    deleted_ranges: BTreeMap<&'a [u8], &'a [u8]>,
}

impl<'a> Writes<'a> {
    /// Refuses a branch that writes a key twice. etcd's check misses two cases, and so must ours: a deletion
    /// "to the end", and one in a nested transaction that follows the nested put.
    fn of(ops: &'a [Op]) -> Result<Writes<'a>, Error> {
        let mut writes = Writes::default();
        for op in ops {
            if let Op::Delete(delete) = op
                && !delete.keys.is_open_ended()
            {
                match &delete.keys {
                    Keys { key, end } if end.is_empty() => _ = writes.deleted_keys.insert(key),
                    Keys { key, end } => writes.delete_range(key, end),
                }
            }
        }
        for op in ops {
            if let Op::Txn(txn) = op {
                let nested = Writes::of(&txn.success)?.union(Writes::of(&txn.failure)?);
                if writes.forbids_a_put_of(&nested) {
                    return Err(Error::DuplicateKey);
                }
                writes = writes.union(nested);
            }
        }
        for op in ops {
            if let Op::Put(put) = op {
                writes.put(&put.key)?;
            }
        }
        Ok(writes)
    }

    fn len(&self) -> usize {
        self.puts.len() + self.deleted_keys.len() + self.deleted_ranges.len()
    }

    fn union(self, other: Writes<'a>) -> Writes<'a> {
        let (mut larger, smaller) = if self.len() >= other.len() { (self, other) } else { (other, self) };
        count_visits(smaller.len());
        larger.puts.extend(smaller.puts);
        larger.deleted_keys.extend(smaller.deleted_keys);
        smaller.deleted_ranges.into_iter().for_each(|(key, end)| larger.delete_range(key, end));
        larger
    }

    fn forbids_a_put_of(&self, other: &Writes<'a>) -> bool {
        count_visits(self.len().min(other.puts.len()));
        if other.puts.len() <= self.len() {
            return other.puts.iter().any(|key| self.has(key));
        }
        self.puts.iter().chain(&self.deleted_keys).any(|key| other.puts.contains(key))
            || self.deleted_ranges.iter().any(|(&key, &end)| other.puts.range(key..end).next().is_some())
    }

    fn has(&self, key: &'a [u8]) -> bool {
        let in_range = self.deleted_ranges.range(..=key).next_back().is_some_and(|(_, &end)| key < end);
        in_range || self.puts.contains(key) || self.deleted_keys.contains(key)
    }

    fn put(&mut self, key: &'a [u8]) -> Result<(), Error> {
        if self.has(key) {
            return Err(Error::DuplicateKey);
        }
        self.puts.insert(key);
        Ok(())
    }

    fn delete_range(&mut self, mut start: &'a [u8], mut end: &'a [u8]) {
        if start >= end {
            return;
        }
        while let Some((&other_start, &other_end)) =
            self.deleted_ranges.range(..=end).next_back().filter(|&(_, &other_end)| other_end >= start)
        {
            self.deleted_ranges.remove(other_start);
            (start, end) = (start.min(other_start), end.max(other_end));
        }
        self.deleted_ranges.insert(start, end);
    }
}

/// For the test of how much work the check takes.
fn count_visits(_keys: usize) {
    #[cfg(test)]
    tests::VISITS.set(tests::VISITS.get() + _keys);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Delete, Put};
    use std::cell::Cell;

    thread_local!(pub static VISITS: Cell<usize> = const { Cell::new(0) });

    fn put(key: &str) -> Op {
        Op::Put(Put { key: key.to_owned().into(), ..Put::default() })
    }

    fn delete(key: &str, end: &str) -> Op {
        Op::Delete(Delete {
            keys: Keys { key: key.to_owned().into(), end: end.to_owned().into() },
            prev_kv: false,
        })
    }

    fn txn(success: Vec<Op>, failure: Vec<Op>) -> Op {
        Op::Txn(Txn { compares: Vec::new(), success, failure })
    }

    #[test]
    fn nesting_does_not_multiply_the_work_of_looking_for_duplicates() {
        let kinds: [fn(&str) -> Op; 3] = [put, |key| delete(key, ""), |key| delete(key, &format!("{key}!"))];
        for kind in kinds {
            let mut op = txn((0..1600).map(|number| kind(&format!("{number:04}"))).collect(), Vec::new());
            for level in 0..48 {
                let ops = vec![txn(vec![kind(&format!("level {level:02}"))], Vec::new()), op];
                op = if level % 2 == 0 { txn(ops, Vec::new()) } else { txn(Vec::new(), ops) };
            }
            VISITS.set(0);
            assert_eq!(Command::Op(op).validate(2000), Ok(()));
            assert!(VISITS.get() < 1600, "{} keys were gone through again", VISITS.get());
        }
    }

    /// etcd's rule, with lists for sets. Returns the puts and the deletions.
    fn naive(ops: &[Op]) -> Option<(Vec<&[u8]>, Vec<&Keys>)> {
        let (mut puts, mut deleted) = (Vec::new(), Vec::new());
        let clashes = |puts: &[&[u8]], deleted: &[&Keys], key: &[u8]| {
            puts.contains(&key) || deleted.iter().any(|keys| keys.contains(key))
        };
        deleted
            .extend(ops.iter().filter_map(|op| if let Op::Delete(it) = op { Some(&it.keys) } else { None }));
        for op in ops {
            let Op::Txn(txn) = op else { continue };
            let (one, other) = (naive(&txn.success)?, naive(&txn.failure)?);
            let nested = [one.0, other.0].concat();
            (!nested.iter().any(|key| clashes(&puts, &deleted, key))).then(|| puts.extend(nested))?;
            deleted.extend([one.1, other.1].concat());
        }
        for op in ops {
            let Op::Put(put) = op else { continue };
            (!clashes(&puts, &deleted, &put.key)).then(|| puts.push(&put.key))?;
        }
        Some((puts, deleted))
    }

    fn draw(rng: &mut fastrand::Rng, depth: usize) -> Vec<Op> {
        let op = |rng: &mut fastrand::Rng| {
            let at = rng.u8(10..60);
            match rng.u8(..if depth == 0 { 6 } else { 10 }) {
                0 => delete(&at.to_string(), ""),
                1 => delete(&at.to_string(), &(at + rng.u8(..4)).to_string()),
                2..6 => put(&at.to_string()),
                _ => txn(draw(rng, depth - 1), draw(rng, depth - 1)),
            }
        };
        (0..rng.usize(..5)).map(|_| op(rng)).collect()
    }

    #[test]
    fn it_finds_the_same_duplicates_as_a_naive_search() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let ops = draw(&mut rng, 3);
            assert_eq!(Writes::of(&ops).is_ok(), naive(&ops).is_some(), "{ops:?}");
        }
    }
}
