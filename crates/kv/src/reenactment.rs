//! Rebuilds the responses to many writes from one look at the past.
//!
//! Each was executed at a revision of its own, and a view of a range for each would take too long. So the keys that any of them
//! reads are found once, as they were before the first, and are then moved forward entry by entry.

use crate::api::{Command, Keys, Outcome, Response};
use crate::effects::Effects;
use crate::rebuild::span;
use crate::record::Record;
use crate::tree::Tree;
use crate::view::HistoricalView;

/// Each may take a search of the log. In place of more, there is one from the first key to the last.
const MOST_RANGES: usize = 64;

/// Some ranges of keys, as they were between two entries.
pub struct Reenactment {
    /// In order, and no two overlap.
    ranges: Vec<Keys>,
    tree: Tree<Record>,
}

impl Reenactment {
    /// It needs a view of each of its [`ranges`](Reenactment::ranges), from just before the first of these commands.
    pub fn of<'a>(commands: impl Iterator<Item = &'a Command>) -> Reenactment {
        let mut read = Vec::from_iter(commands.flat_map(keys_read));
        read.retain(|keys| keys.contains(&keys.key));
        read.sort_by(|one, other| one.key.cmp(&other.key));
        let mut ranges = Vec::<Keys>::new();
        for keys in read {
            match ranges.last_mut() {
                Some(last) if last.covers(&keys) => {}
                Some(last) if last.contains(&keys.key) => *last = span(&[last.clone(), keys]),
                _ => ranges.push(keys),
            }
        }
        if ranges.len() > MOST_RANGES {
            ranges = vec![span(&ranges)];
        }
        Reenactment { ranges, tree: Tree::default() }
    }

    /// The keys that it follows.
    pub fn ranges(&self) -> Vec<Keys> {
        self.ranges.clone()
    }

    /// Takes in the view that was made for one of its ranges.
    pub fn begin_with(&mut self, view: &HistoricalView) {
        if self.ranges.len() == 1 {
            return self.tree = view.tree.clone();
        }
        view.keys.select(&view.tree).for_each(|record| drop(self.tree.insert(record.clone())));
    }

    /// The response to the command of the next entry. `None` if that takes more, such as a still older revision.
    pub fn response(&self, effects: &Effects, command: &Command) -> Option<Response> {
        effects.execute_on(self.tree.clone(), command, &keys_read(command), &[]).ok()
    }

    /// Moves past the next entry.
    pub fn pass(&mut self, effects: &Effects) {
        for (record, _) in &effects.changes {
            let begun = self.ranges.partition_point(|keys| &keys.key[..] <= record.key());
            if !self.ranges[..begun].last().is_some_and(|keys| keys.contains(record.key())) {
                continue;
            }
            match record.is_deletion() {
                true => drop(self.tree.remove(record.key())),
                false => drop(self.tree.insert(record.clone())),
            }
        }
    }
}

fn keys_read(command: &Command) -> Vec<Keys> {
    let mut read = Vec::new();
    if let Command::Op(op) = command {
        op.note_keys_read(&mut read);
    }
    read
}

impl Response {
    /// How many keys it shows, on all levels.
    pub fn key_count(&self) -> usize {
        match &self.outcome {
            Outcome::Range { kvs, .. } | Outcome::Delete { previous: kvs, .. } => kvs.len(),
            Outcome::Put { previous } => usize::from(previous.is_some()),
            Outcome::Txn { responses, .. } => responses.iter().map(Response::key_count).sum(),
            _ => 0,
        }
    }
}
