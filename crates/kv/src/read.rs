//! Ranges, compares, and the commands that change nothing.

use crate::absent::Absent;
use crate::api::*;
use crate::meter::{BYTES_PER_VISIT, Cost, Meter};
use crate::record::{Header, Record};
use crate::store::Store;
use crate::tree::Tree;
use crate::view::HistoricalView;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::Xxh3Default;

/// Sorting a key is about as much work as this many visits to it.
const VISITS_PER_SORTED_KEY: usize = 4;
/// The most old revisions that one command may read.
const MAX_REVISIONS: usize = 16;
/// With so many [`HistoricalView`]s of one revision, a command insists on one of all keys. Each page takes a search of the log.
const VIEWS_PER_REVISION: usize = 14;
/// If that is too large, it gets pages until it has so many views in all. It is run again for each.
const MAX_VIEWS: usize = 160;
/// A compare or a hash that meets an absent value asks for those of this many keys.
const KEYS_ASKED_FOR: usize = 4096;

/// Why a command did not run. It has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NotRun {
    /// The client gets this error.
    Refused(Error),
    /// The command reads these keys at an old revision. Try again with a [`HistoricalView`] that covers them.
    Needs(Keys, Revision),
    /// The command needs values that have yet to be read. Try again once they have been.
    Absent(Absent),
}

impl From<Absent> for NotRun {
    fn from(absent: Absent) -> NotRun {
        NotRun::Absent(absent)
    }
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
    /// The most that a read may cost. It runs on a snapshot and delays no write, so it may list the whole store,
    /// as far as that fits into one gRPC message. But a transaction may not do so over and over.
    pub fn read_limit(&self, command: &Command) -> Cost {
        let whole = Cost { answer_bytes: i32::MAX as usize, ..Cost::UNLIMITED };
        let Command::Op(Op::Txn(_)) = command else { return whole };
        let answer_bytes = Cost::WRITE_LIMIT.answer_bytes + self.memory_bytes() as usize;
        Cost {
            visits: Cost::WRITE_LIMIT.visits + 8 * self.keys.len(),
            answer_bytes: answer_bytes.min(whole.answer_bytes),
            ..whole
        }
    }

    /// Answers a command for which [`Command::is_read`] holds, whatever it costs.
    pub fn read(&self, command: &Command, views: &[HistoricalView]) -> Result<Response, NotRun> {
        self.read_within(command, views, &mut Meter::new(Cost::UNLIMITED))
    }

    /// As [`Store::read`], but refuses a command that exceeds the limits of `meter`.
    pub fn read_within(
        &self,
        command: &Command,
        views: &[HistoricalView],
        meter: &mut Meter,
    ) -> Result<Response, NotRun> {
        let outcome = match command {
            Command::Op(op) => {
                let plan = self.plan(op, meter)?;
                self.check_ranges(&plan, views)?;
                self.run_read(&plan, views, meter)?
            }
            Command::Leases => {
                meter.charge(Resource::Visits, self.leases.by_id.len())?;
                Outcome::Leases(self.leases.deadlines().map(|(_, lease)| lease).collect())
            }
            Command::Hash(revision) => {
                let at = if revision.0 > 0 { *revision } else { self.revision };
                self.check_readable(at)?;
                let tree = if at == self.revision { &self.keys } else { find(views, &Keys::all(), at)? };
                meter.charge(Resource::Visits, tree.len() + self.bytes() as usize / BYTES_PER_VISIT)?;
                Outcome::Hash { hash: hash(tree)?, at, compacted: self.compacted }
            }
            Command::AuthQuery(query) => {
                Outcome::Auth(self.auth.query(query, self.clock).map_err(Error::Auth)?)
            }
            _ => unreachable!("{command:?} is not a read"),
        };
        Ok(Response { revision: self.revision, outcome })
    }

    pub(crate) fn plan<'a>(&self, op: &'a Op, meter: &mut Meter) -> Result<Plan<'a>, NotRun> {
        meter.charge(Resource::Visits, 1)?;
        meter.charge_answer(0)?;
        Ok(match op {
            Op::Range(range) => Plan::Range(range),
            Op::Put(put) => Plan::Put(put),
            Op::Delete(delete) => Plan::Delete(delete),
            Op::Txn(txn) => {
                let mut succeeded = true;
                for compare in &txn.compares {
                    succeeded = succeeded && compare.holds(&self.keys, meter)?;
                }
                let branch = if succeeded { &txn.success } else { &txn.failure };
                let steps = branch.iter().map(|op| self.plan(op, meter));
                Plan::Txn { succeeded, steps: steps.collect::<Result<_, NotRun>>()? }
            }
        })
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
                Plan::Range(range) if range.revision.0 > 0 && written => _ = range.in_views(views)?,
                Plan::Range(range) if self.is_as_at(&range.keys, range.revision, self.revision) => {}
                Plan::Range(range) => _ = range.in_views(views)?,
                _ => written = true,
            }
            Ok(())
        })
    }

    /// Whether `self.keys`, which stands at `present`, is right for `keys` at `revision`.
    fn is_as_at(&self, keys: &Keys, revision: Revision, present: Revision) -> bool {
        let unchanged = || {
            keys.is_single() && self.keys.get(&keys.key).is_some_and(|record| record.revision() <= revision)
        };
        revision.0 <= 0 || revision == present || unchanged()
    }

    /// Only for a range that `check_ranges` has passed.
    pub(crate) fn run_range(
        &self,
        range: &Range,
        present: Revision,
        views: &[HistoricalView],
        meter: &mut Meter,
    ) -> Result<Outcome, NotRun> {
        if self.is_as_at(&range.keys, range.revision, present) {
            return range.run(&self.keys, meter);
        }
        match range.in_views(views).expect("checked beforehand") {
            (tree, None) => range.run(tree, meter),
            (tree, Some(Page { keys, count })) => match (Range { keys, ..range.clone() }).run(tree, meter)? {
                Outcome::Range { kvs, more, .. } => Ok(Outcome::Range { kvs, more, count: count as i64 }),
                _ => unreachable!("it is a range"),
            },
        }
    }

    fn run_read(&self, plan: &Plan, views: &[HistoricalView], meter: &mut Meter) -> Result<Outcome, NotRun> {
        match plan {
            Plan::Range(range) => self.run_range(range, self.revision, views, meter),
            Plan::Txn { succeeded, steps } => {
                let responses =
                    steps.iter().map(|step| Ok(nested(self.revision, self.run_read(step, views, meter)?)));
                Ok(Outcome::Txn {
                    succeeded: *succeeded,
                    responses: responses.collect::<Result<_, NotRun>>()?,
                })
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
    let at_revision = || views.iter().filter(|view| view.revision == revision);
    if let Some(view) = at_revision().find(|view| view.covers(keys, revision)) {
        return Ok(&view.tree);
    }
    let revisions = BTreeSet::from_iter(views.iter().map(|view| view.revision).chain([revision]));
    if revisions.len() > MAX_REVISIONS {
        return Err(Error::TooManyRevisions.into());
    }
    // A transaction may read many ranges at one revision. One view of everything serves all the rest. If that comes as a
    // listing, it is large, and so is insisted on only after some pages.
    let may_page = at_revision().count() < VIEWS_PER_REVISION
        || HistoricalView::has_last_resort(views, revision) && views.len() < MAX_VIEWS;
    let has_its_own =
        at_revision().next().is_none() || may_page && at_revision().any(|view| view.lists(keys, revision));
    Err(NotRun::Needs(if has_its_own { keys.clone() } else { Keys::all() }, revision))
}

fn hash(tree: &Tree<Record>) -> Result<u32, Absent> {
    let (mut hasher, mut bytes, mut records) = (Xxh3Default::new(), Vec::new(), tree.iter());
    while let Some(record) = records.next() {
        require_value(record, &mut records)?;
        bytes.clear();
        record.encode_body(&mut bytes);
        hasher.update(&bytes);
        hasher.update(&record.revision().0.to_le_bytes());
    }
    Ok(hasher.digest() as u32)
}

/// If the value of `record` is absent, some of the `rest` are asked for with it.
fn require_value<'a>(record: &'a Record, rest: impl Iterator<Item = &'a Record>) -> Result<(), Absent> {
    match record.is_absent() {
        true => Absent::check([record].into_iter().chain(rest.take(KEYS_ASKED_FOR))),
        false => Ok(()),
    }
}

impl Compare {
    fn holds(&self, tree: &Tree<Record>, meter: &mut Meter) -> Result<bool, NotRun> {
        let operand_bytes = if let Operand::Value(value) = &self.operand { value.len() } else { 0 };
        let mut records = self.keys.select(tree).peekable();
        if records.peek().is_none() {
            meter.charge(Resource::Visits, 1)?;
            let nothing = || self.holds_for(Header::default(), || Ok(&[]));
            return Ok(!matches!(self.operand, Operand::Value(_)) && nothing()?);
        }
        while let Some(record) = records.next() {
            meter.charge(Resource::Visits, 1 + operand_bytes / BYTES_PER_VISIT)?;
            let value = || require_value(record, &mut records).and_then(|()| Absent::value_of(record));
            if !self.holds_for(record.header(), value)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn holds_for<'a>(
        &self,
        header: Header,
        value: impl FnOnce() -> Result<&'a [u8], Absent>,
    ) -> Result<bool, Absent> {
        let order = match &self.operand {
            Operand::Version(version) => header.version.cmp(version),
            Operand::Create(revision) => header.created.cmp(revision),
            Operand::Mod(revision) => header.modified.cmp(revision),
            Operand::Value(other) => value()?.cmp(other),
            Operand::Lease(lease) => header.lease.cmp(lease),
        };
        Ok(match self.relation {
            Relation::Equal => order.is_eq(),
            Relation::Greater => order.is_gt(),
            Relation::Less => order.is_lt(),
            Relation::NotEqual => order.is_ne(),
        })
    }
}

/// The keys that a range looks at, and how many it has in all.
struct Page {
    keys: Keys,
    count: usize,
}

impl Range {
    /// The tree that it runs on, which may be right only for a page of it.
    fn in_views<'a>(&self, views: &'a [HistoricalView]) -> Result<(&'a Tree<Record>, Option<Page>), NotRun> {
        let Some(listing) = views.iter().find(|view| view.lists(&self.keys, self.revision)) else {
            return Ok((find(views, &self.keys, self.revision)?, None));
        };
        let ranks = self.keys.ranks(&listing.tree);
        let visited = self.visited(ranks.clone());
        if visited.is_empty() {
            return Ok((&listing.tree, None));
        }
        let key_at = |rank| listing.tree.slice(rank..rank + 1).next().expect("it is in the tree").key();
        let (key, end) = (key_at(visited.start).to_vec(), [key_at(visited.end - 1), &[0]].concat());
        let keys =
            if self.keys.is_single() { self.keys.clone() } else { Keys { key: key.into(), end: end.into() } };
        Ok((find(views, &keys, self.revision)?, Some(Page { keys, count: ranks.len() })))
    }

    /// Those of its keys' `ranks` that it looks at.
    fn visited(&self, ranks: std::ops::Range<usize>) -> std::ops::Range<usize> {
        let visits = if self.count_only { 0 } else { self.visits(ranks.len()) };
        let start = if self.sort_order == SortOrder::Descend { ranks.end - visits } else { ranks.start };
        start..start + visits
    }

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
            SortTarget::Value => a.value().cmp(&b.value()),
        };
        let order = if self.sort_order == SortOrder::Descend { order.reverse() } else { order };
        order.then_with(|| a.key().cmp(b.key()))
    }

    /// Puts `records`, which are in the order of their keys, into the order asked for, and keeps the first
    /// `limit`. Only those are sorted: a lock asks for the oldest of its many waiters.
    fn sort_and_cut(&self, records: &mut Vec<&Record>, meter: &mut Meter) -> Result<(), NotRun> {
        if self.sort_target != SortTarget::Key {
            let compared = |record: &&Record| match self.sort_target {
                SortTarget::Value => record.key().len() + record.value_len(),
                _ => record.key().len(),
            };
            let visits = records.len() + records.iter().map(compared).sum::<usize>() / BYTES_PER_VISIT;
            meter.charge(Resource::Visits, VISITS_PER_SORTED_KEY * visits)?;
            if self.sort_target == SortTarget::Value {
                Absent::check(records.iter().copied())?;
            }
            if records.len() > self.limit() {
                records.select_nth_unstable_by(self.limit(), |a, b| self.order(a, b));
                records.truncate(self.limit());
            }
            records.sort_unstable_by(|a, b| self.order(a, b));
        } else if self.sort_order == SortOrder::Descend {
            records.reverse();
        }
        records.truncate(self.limit());
        Ok(())
    }

    fn run(&self, tree: &Tree<Record>, meter: &mut Meter) -> Result<Outcome, NotRun> {
        let (count, mut records): (usize, Vec<&Record>) = if self.keys.is_single() {
            let record = tree.get(&self.keys.key);
            (usize::from(record.is_some()), record.into_iter().filter(|_| !self.count_only).collect())
        } else {
            let ranks = self.keys.ranks(tree);
            let visited = self.visited(ranks.clone());
            meter.charge(Resource::Visits, visited.len())?;
            (ranks.len(), tree.slice(visited).collect())
        };
        records.retain(|record| self.admits(record));
        let more = records.len() > self.limit();
        self.sort_and_cut(&mut records, meter)?;
        for record in &records {
            meter.charge_answer(record.key().len() + if self.keys_only { 0 } else { record.value_len() })?;
        }
        if !self.keys_only {
            Absent::check(records.iter().copied())?;
        }
        let show = if self.keys_only { Record::to_key_only } else { Record::to_key_value };
        Ok(Outcome::Range { kvs: records.into_iter().map(show).collect(), more, count: count as i64 })
    }
}
