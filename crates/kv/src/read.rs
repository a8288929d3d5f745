//! Ranges, compares, and the commands that change nothing.

use crate::api::*;
use crate::record::{Header, Record};
use crate::store::Store;
use crate::tree::Tree;
use crate::view::HistoricalView;
use std::cmp::Ordering;
use xxhash_rust::xxh3::Xxh3Default;

/// Why a command did not run. It has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NotRun {
    /// The client gets this error.
    Refused(Error),
    /// The command reads these keys at an old revision. Try again with a [`HistoricalView`] that covers them.
    Needs(Keys, Revision),
}

impl From<Error> for NotRun {
    fn from(error: Error) -> NotRun {
        NotRun::Refused(error)
    }
}

/// An operation with all its compares evaluated, which happens before any part of it runs.
pub(crate) enum Plan<'a> {
    Range(&'a Range),
    Put(&'a Put),
    Delete(&'a Delete),
    Txn { succeeded: bool, steps: Vec<Plan<'a>> },
}

impl<'a> Plan<'a> {
    /// Visits the ranges, puts and deletions that will run, in order.
    pub fn try_each<E>(&self, visit: &mut impl FnMut(&Plan<'a>) -> Result<(), E>) -> Result<(), E> {
        match self {
            Plan::Txn { steps, .. } => steps.iter().try_for_each(|step| step.try_each(visit)),
            step => visit(step),
        }
    }
}

impl Store {
    /// Answers a command for which [`Command::is_read`] holds.
    pub fn read(&self, command: &Command, views: &[HistoricalView]) -> Result<Response, NotRun> {
        let outcome = match command {
            Command::Op(op) => {
                let plan = self.plan(op);
                self.check_ranges(&plan, views)?;
                self.run_read(&plan, views)
            }
            Command::Leases => Outcome::Leases(self.leases.deadlines().map(|(_, lease)| lease).collect()),
            Command::Hash(revision) => {
                let at = if revision.0 > 0 { *revision } else { self.revision };
                self.check_readable(at)?;
                let tree = self.tree_at(&Keys::all(), at, self.revision, views)?;
                Outcome::Hash { hash: hash(tree), at, compacted: self.compacted }
            }
            Command::AuthQuery(query) => Outcome::Auth(self.auth.query(query).map_err(Error::Auth)?),
            _ => unreachable!("{command:?} is not a read"),
        };
        Ok(Response { revision: self.revision, outcome })
    }

    /// About how many keys or leases a read would visit.
    pub fn cost(&self, command: &Command) -> usize {
        match command {
            Command::Op(op) => self.cost_of(op),
            Command::Leases => self.leases.by_id.len(),
            Command::AuthQuery(_) => 1,
            _ => self.keys.len(),
        }
    }

    fn cost_of(&self, op: &Op) -> usize {
        let size = |keys: &Keys| if keys.is_single() { 1 } else { keys.ranks(&self.keys).len() };
        match op {
            Op::Range(range) if range.count_only => 1,
            // An old revision may hold far more keys than the present does.
            Op::Range(range) if range.revision.0 > 0 && !range.keys.is_single() => range.visits(usize::MAX),
            Op::Range(range) => range.visits(size(&range.keys)),
            Op::Txn(txn) => {
                let compares = txn.compares.iter().map(|compare| size(&compare.keys));
                compares.chain(txn.ops().map(|op| self.cost_of(op))).fold(0, usize::saturating_add)
            }
            Op::Put(_) | Op::Delete(_) => 1,
        }
    }

    pub(crate) fn plan<'a>(&self, op: &'a Op) -> Plan<'a> {
        match op {
            Op::Range(range) => Plan::Range(range),
            Op::Put(put) => Plan::Put(put),
            Op::Delete(delete) => Plan::Delete(delete),
            Op::Txn(txn) => {
                let succeeded = txn.compares.iter().all(|compare| compare.holds(&self.keys));
                let branch = if succeeded { &txn.success } else { &txn.failure };
                Plan::Txn { succeeded, steps: branch.iter().map(|op| self.plan(op)).collect() }
            }
        }
    }

    /// Makes sure that every range of the plan can run.
    pub(crate) fn check_ranges(&self, plan: &Plan, views: &[HistoricalView]) -> Result<(), NotRun> {
        let in_txn = matches!(plan, Plan::Txn { .. });
        plan.try_each(&mut |step| match step {
            // Outside a transaction etcd takes a negative revision for the latest; inside, for an old one.
            Plan::Range(range) if in_txn && range.revision.0 < 0 && range.revision < self.compacted => {
                Err(Error::Compacted)
            }
            Plan::Range(range) => self.check_readable(range.revision),
            _ => Ok(()),
        })?;
        let mut written = false;
        plan.try_each(&mut |step| {
            match step {
                Plan::Range(range) if range.revision.0 > 0 && written => {
                    find(views, &range.keys, range.revision)?;
                }
                Plan::Range(range) => _ = self.tree_at(&range.keys, range.revision, self.revision, views)?,
                _ => written = true,
            }
            Ok(())
        })
    }

    /// A tree that is right for `keys` at `revision`. `present` is the revision that `self.keys` stands at.
    fn tree_at<'a>(
        &'a self,
        keys: &Keys,
        revision: Revision,
        present: Revision,
        views: &'a [HistoricalView],
    ) -> Result<&'a Tree<Record>, NotRun> {
        let unchanged = || {
            keys.is_single() && self.keys.get(&keys.key).is_some_and(|record| record.revision() <= revision)
        };
        if revision.0 <= 0 || revision == present || unchanged() {
            Ok(&self.keys)
        } else {
            find(views, keys, revision)
        }
    }

    /// Only for a range that `check_ranges` has passed.
    pub(crate) fn run_range(&self, range: &Range, present: Revision, views: &[HistoricalView]) -> Outcome {
        range.run(self.tree_at(&range.keys, range.revision, present, views).expect("checked beforehand"))
    }

    fn run_read(&self, plan: &Plan, views: &[HistoricalView]) -> Outcome {
        match plan {
            Plan::Range(range) => self.run_range(range, self.revision, views),
            Plan::Txn { succeeded, steps } => {
                let responses = steps.iter().map(|step| nested(self.revision, self.run_read(step, views)));
                Outcome::Txn { succeeded: *succeeded, responses: responses.collect() }
            }
            Plan::Put(_) | Plan::Delete(_) => unreachable!("not a read"),
        }
    }
}

/// The response to one step of a transaction. etcd gives no revision for a nested transaction.
pub(crate) fn nested(revision: Revision, outcome: Outcome) -> Response {
    Response {
        revision: if matches!(outcome, Outcome::Txn { .. }) { Revision(0) } else { revision },
        outcome,
    }
}

fn find<'a>(
    views: &'a [HistoricalView],
    keys: &Keys,
    revision: Revision,
) -> Result<&'a Tree<Record>, NotRun> {
    let view = views.iter().find(|view| view.covers(keys, revision));
    view.map(|view| &view.tree).ok_or_else(|| NotRun::Needs(keys.clone(), revision))
}

fn hash(tree: &Tree<Record>) -> u32 {
    let (mut hasher, mut bytes) = (Xxh3Default::new(), Vec::new());
    for record in tree.iter() {
        bytes.clear();
        record.encode_body(&mut bytes);
        hasher.update(&bytes);
        hasher.update(&record.revision().0.to_le_bytes());
    }
    hasher.digest() as u32
}

impl Compare {
    fn holds(&self, tree: &Tree<Record>) -> bool {
        let mut records = self.keys.select(tree).peekable();
        if records.peek().is_none() {
            return !matches!(self.operand, Operand::Value(_)) && self.holds_for(Header::default(), &[]);
        }
        records.all(|record| self.holds_for(record.header(), record.value()))
    }

    fn holds_for(&self, header: Header, value: &[u8]) -> bool {
        let order = match &self.operand {
            Operand::Version(version) => header.version.cmp(version),
            Operand::Create(revision) => header.created.cmp(revision),
            Operand::Mod(revision) => header.modified.cmp(revision),
            Operand::Value(other) => value.cmp(other),
            Operand::Lease(lease) => header.lease.cmp(lease),
        };
        match self.relation {
            Relation::Equal => order.is_eq(),
            Relation::Greater => order.is_gt(),
            Relation::Less => order.is_lt(),
            Relation::NotEqual => order.is_ne(),
        }
    }
}

impl Range {
    fn limit(&self) -> usize {
        usize::try_from(self.limit).ok().filter(|&limit| limit > 0).unwrap_or(usize::MAX)
    }

    /// How many of `size` keys must be looked at: one over the limit tells whether there are more. With a sort
    /// target but no order, etcd sorts just those.
    fn visits(&self, size: usize) -> usize {
        let bounds = [
            self.min_mod_revision,
            self.max_mod_revision,
            self.min_create_revision,
            self.max_create_revision,
        ];
        let in_key_order = self.sort_order == SortOrder::None || self.sort_target == SortTarget::Key;
        if in_key_order && bounds == [Revision(0); 4] {
            size.min(self.limit().saturating_add(1))
        } else {
            size
        }
    }

    fn admits(&self, record: &Record) -> bool {
        let within =
            |revision, min: Revision, max: Revision| revision >= min && (max.0 == 0 || revision <= max);
        let header = record.header();
        within(header.modified, self.min_mod_revision, self.max_mod_revision)
            && within(header.created, self.min_create_revision, self.max_create_revision)
    }

    fn order(&self, a: &Record, b: &Record) -> Ordering {
        let order = match self.sort_target {
            SortTarget::Key => a.key().cmp(b.key()),
            SortTarget::Version => a.header().version.cmp(&b.header().version),
            SortTarget::Create => a.header().created.cmp(&b.header().created),
            SortTarget::Mod => a.revision().cmp(&b.revision()),
            SortTarget::Value => a.value().cmp(b.value()),
        };
        if self.sort_order == SortOrder::Descend { order.reverse() } else { order }
    }

    fn run(&self, tree: &Tree<Record>) -> Outcome {
        let (count, mut records): (usize, Vec<&Record>) = if self.keys.is_single() {
            let record = tree.get(&self.keys.key);
            (usize::from(record.is_some()), record.into_iter().filter(|_| !self.count_only).collect())
        } else {
            let ranks = self.keys.ranks(tree);
            let visits = if self.count_only { 0 } else { self.visits(ranks.len()) };
            let start = if self.sort_order == SortOrder::Descend { ranks.end - visits } else { ranks.start };
            (ranks.len(), tree.slice(start..start + visits).collect())
        };
        records.retain(|record| self.admits(record));
        if self.sort_target != SortTarget::Key || self.sort_order == SortOrder::Descend {
            records.sort_by(|a, b| self.order(a, b));
        }
        let more = records.len() > self.limit();
        let show = if self.keys_only { Record::to_key_only } else { Record::to_key_value };
        Outcome::Range {
            kvs: records.into_iter().take(self.limit()).map(show).collect(),
            more,
            count: count as i64,
        }
    }
}
