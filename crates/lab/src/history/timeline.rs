//! The one history that the cluster ended with, rebuilt from its ledger. All that anyone saw must lie on it.

use super::{
    Answer, Call, Cell, Event, History, Id, Key, Outcome, ReadBack, ReadMode, Request, Revision, Watch,
};
use std::collections::BTreeMap;

pub struct Timeline {
    /// The writes that happened, and when.
    written: BTreeMap<Id, Revision>,
    /// In order of revision, and within one in the order of its transaction.
    events: Vec<Event>,
    cells: BTreeMap<(Key, Revision), Option<Cell>>,
}

impl Timeline {
    pub fn new(calls: &[Call], last: &ReadBack) -> Timeline {
        let in_ledger = |(id, _)| Some((id, last.cells.get(&Key::Ledger(id))?.modified));
        let written: BTreeMap<Id, Revision> = calls.iter().enumerate().filter_map(in_ledger).collect();
        let mut order: Vec<_> = written.iter().map(|(&id, &revision)| (revision, id)).collect();
        order.sort_unstable();
        let mut timeline = Timeline { written, events: Vec::new(), cells: BTreeMap::new() };
        for (revision, id) in order {
            if let Request::Write { register, delete, .. } = calls[id].request {
                timeline.change(Key::Register(register), (!delete).then_some(id), revision);
            }
            timeline.change(Key::Ledger(id), Some(id), revision);
        }
        timeline
    }

    fn change(&mut self, key: Key, value: Option<Id>, revision: Revision) {
        let previous = self.cell(key, revision);
        let cell = value.map(|value| Cell::after_put(previous, value, revision));
        if cell.is_some() || previous.is_some() {
            self.events.push(Event { revision, key, cell, previous });
            self.cells.insert((key, revision), cell);
        }
    }

    fn cell(&self, key: Key, revision: Revision) -> Option<Cell> {
        *self.cells.range((key, Revision::MIN)..=(key, revision)).next_back()?.1
    }

    pub fn revision_of(&self, id: Id) -> Option<Revision> {
        self.written.get(&id).copied()
    }

    pub fn violations(&self, history: &History) -> Vec<String> {
        let calls = || history.calls.iter().enumerate();
        let mut found = Vec::new();
        found.extend(calls().filter_map(|(id, call)| self.check_fate(id, call)));
        found.extend(calls().filter_map(|(id, call)| self.check_seen(id, call)));
        found.extend(self.check_one_write_a_revision());
        found.extend(self.check_real_time(&history.calls));
        found.extend(history.read_backs.iter().filter_map(|read_back| self.check_read_back(read_back)));
        found.extend(history.watches.iter().filter_map(|watch| self.check_watch(watch)));
        found
    }

    /// An acknowledged write is there, where it was said to be, and a refused one is not.
    fn check_fate(&self, id: Id, call: &Call) -> Option<String> {
        let promised = match call.outcome {
            Outcome::Answered { answer, .. } => answer.wrote.then_some(answer.revision),
            Outcome::Refused => None,
            Outcome::Unknown => return None,
        };
        match (promised, self.revision_of(id)) {
            (promised, actual) if promised == actual => None,
            (_, None) => Some(format!("acknowledged write {id} is lost: {call:?}")),
            (None, Some(at)) => Some(format!("refused write {id} happened, at revision {at}: {call:?}")),
            (Some(_), Some(at)) => Some(format!("acknowledged write {id} moved to revision {at}: {call:?}")),
        }
    }

    /// No client saw a value that was later rolled back.
    fn check_seen(&self, id: Id, call: &Call) -> Option<String> {
        let Outcome::Answered { answer: Answer { revision, wrote, seen }, .. } = call.outcome else {
            return None;
        };
        let (register, at) = match call.request {
            Request::LedgerPut => return None,
            Request::Read { register, mode: ReadMode::At(at) } => (register, at),
            Request::Read { register, .. } => (register, revision),
            Request::Write { register, .. } => (register, revision - Revision::from(wrote)),
        };
        let held = self.cell(Key::Register(register), at);
        (seen != held)
            .then(|| format!("call {id} saw what is not in the history, which has {held:?}: {call:?}"))
    }

    fn check_one_write_a_revision(&self) -> Vec<String> {
        let mut first_at = BTreeMap::new();
        let clash = |(&id, &revision)| {
            let other = first_at.insert(revision, id)?;
            Some(format!("writes {other} and {id} share revision {revision}"))
        };
        self.written.iter().filter_map(clash).collect()
    }

    /// Linearizability across keys: no call is placed before one that was answered before it was sent.
    fn check_real_time(&self, calls: &[Call]) -> Vec<String> {
        let answer = |call: &Call| match call.outcome {
            Outcome::Answered { at, answer } => Some((at, answer.revision)),
            _ => None,
        };
        let mut known: Vec<_> = calls.iter().filter_map(answer).collect();
        known.sort_unstable();
        for i in 1..known.len() {
            known[i].1 = known[i].1.max(known[i - 1].1);
        }
        let too_early = |(id, call): (Id, &Call)| {
            let found_state = match (self.revision_of(id), call.request) {
                (Some(revision), _) => revision - 1,
                (None, Request::Read { mode: ReadMode::Serializable, .. }) => return None,
                (None, _) => answer(call)?.1,
            };
            let (_, floor) = *known[..known.partition_point(|&(at, _)| at < call.sent)].last()?;
            (found_state < floor).then(|| {
                format!("call {id} ran on revision {found_state}, after a client had seen {floor}: {call:?}")
            })
        };
        calls.iter().enumerate().filter_map(too_early).collect()
    }

    fn check_read_back(&self, read_back: &ReadBack) -> Option<String> {
        let ReadBack { node, revision, cells } = read_back;
        let mut keys = cells.keys().chain(self.events.iter().map(|event| &event.key));
        let &key = keys.find(|&&key| cells.get(&key).copied() != self.cell(key, *revision))?;
        let (has, expected) = (cells.get(&key), self.cell(key, *revision));
        Some(format!("node {node} at revision {revision} has {has:?} for {key:?}, and not {expected:?}"))
    }

    /// A watch shows every event from its start, once, in order, and stops only between revisions.
    fn check_watch(&self, watch: &Watch) -> Option<String> {
        let Watch { node, from, events } = watch;
        let expected = &self.events[self.events.partition_point(|event| event.revision < *from)..];
        let last = events.last()?.revision;
        let due = expected.partition_point(|event| event.revision <= last).max(events.len());
        let agrees = |i: &usize| match (events.get(*i), expected.get(*i)) {
            // As in etcd, the previous value is left out if it has been compacted.
            (Some(got), Some(real)) if got.previous.is_none() => *got == Event { previous: None, ..*real },
            (got, real) => got == real,
        };
        let i = (0..due).find(|i| !agrees(i))?;
        Some(format!(
            "a watch on node {node} from {from} showed {:?} for {:?}",
            events.get(i),
            expected.get(i)
        ))
    }
}
