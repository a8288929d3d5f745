//! Rebuilds the response to a write whose leader failed before it could answer.
//!
//! An entry holds what a write changed, but not what it read: which branch a transaction took, its ranges, or
//! `prev_kv`. Logging responses would make every entry pay for a rare failure. But the node that forwarded the write
//! still has the command, and execution is deterministic. So it executes the command again, on a scratch copy of the
//! keys as they were just before the entry, and believes the response only if the changes are the entry's own.
//!
//! Thousands of writes may be in doubt at once, each at its own revision. The past of one key is cheap to find, and that of all
//! keys is not. So the copy has only the keys that the command reads.

use crate::absent::Absent;
use crate::api::{AuthOutcome, Command, Keys, Op, Outcome, Response, Revision};
use crate::effects::{Action, Effects};
use crate::execute::ExecContext;
use crate::leases::MIN_TTL_SECONDS;
use crate::read::NotRun;
use crate::record::Record;
use crate::store::Store;
use crate::tree::Tree;
use crate::view::HistoricalView;
use std::time::Duration;

/// A transaction that reads more different keys, or more than one range, gets one view from the first of them to the last.
const MOST_VIEWS: usize = 16;

/// Why a response was not rebuilt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NotRebuilt {
    /// Try again, with a [`HistoricalView`] that covers these keys at this revision.
    Needs(Keys, Revision),
    /// Try again, once these values have been read.
    Absent(Absent),
    /// The command does not have these effects.
    Mismatch,
}

impl Effects {
    /// The response that the leader had, when `command` gave these effects.
    pub fn rebuild_response(
        &self,
        command: &Command,
        views: &[HistoricalView],
    ) -> Result<Response, NotRebuilt> {
        let outcome = match (command, &self.action) {
            (Command::Op(Op::Put(put)), Action::None) if !put.prev_kv => Outcome::Put { previous: None },
            (Command::Op(op), Action::None) => return self.execute_again(command, &op.keys_read(), views),
            (Command::Compact(_), Action::Compact(_)) => Outcome::Compacted,
            (Command::Grant { .. }, &Action::Grant { lease, ttl_seconds }) => {
                Outcome::Granted { lease, ttl_seconds }
            }
            (Command::Revoke(_), Action::Revoke(_)) => Outcome::Revoked,
            (Command::AuthUpdate(_), Action::Auth(_)) => Outcome::Auth(AuthOutcome::Done),
            _ => return Err(NotRebuilt::Mismatch),
        };
        Ok(Response { revision: self.revision, outcome })
    }

    fn execute_again(
        &self,
        command: &Command,
        read: &[Keys],
        views: &[HistoricalView],
    ) -> Result<Response, NotRebuilt> {
        let before = Revision(self.revision.0 - 1);
        let mut tree = Tree::default();
        for keys in read {
            let view = views.iter().find(|view| view.covers(keys, before));
            let view = view.ok_or_else(|| NotRebuilt::Needs(keys.clone(), before))?;
            match view.tree.get(&keys.key[..]) {
                _ if !keys.is_single() => tree = view.tree.clone(),
                Some(record) => drop(tree.insert(record.clone())),
                None => drop(tree.remove(&keys.key[..])),
            }
        }
        self.execute_on(tree, command, read, views)
    }

    /// `tree` has the keys that are `read` as they were just before this entry.
    pub(crate) fn execute_on(
        &self,
        tree: Tree<Record>,
        command: &Command,
        read: &[Keys],
        views: &[HistoricalView],
    ) -> Result<Response, NotRebuilt> {
        let mut scratch = Store::scratch(tree, Revision(self.revision.0 - 1));
        // Leases have no history, but those that the write used must have existed.
        for lease in self.changes.iter().map(|(record, _)| record.header().lease).filter(|lease| lease.0 != 0)
        {
            scratch.import_lease(lease, MIN_TTL_SECONDS);
        }
        let context = ExecContext { offset: self.offset, lease_clock: Duration::ZERO, salt: 0 };
        match scratch.execute(command, views, context) {
            Ok((response, Some(again))) if again.has_the_changes_of(self, read) => Ok(response),
            Err(NotRun::Needs(keys, revision)) => Err(NotRebuilt::Needs(keys, revision)),
            Err(NotRun::Absent(absent)) => Err(NotRebuilt::Absent(absent)),
            _ => Err(NotRebuilt::Mismatch),
        }
    }

    /// The version of a key that was not `read` is not known.
    fn has_the_changes_of(&self, other: &Effects, read: &[Keys]) -> bool {
        self.changes.len() == other.changes.len()
            && self.changes.iter().zip(&other.changes).all(|((one, _), (other, _))| {
                let is_unread = !read.iter().any(|keys| keys.contains(one.key()));
                one == other || is_unread && one.key() == other.key() && one.value() == other.value()
            })
    }
}

/// The least range that covers them all.
pub(crate) fn span(all: &[Keys]) -> Keys {
    let end_of =
        |it: &Keys| if it.is_single() { [&it.key[..], &[0]].concat().into() } else { it.end.clone() };
    let key = all.iter().map(|keys| keys.key.clone()).min().unwrap_or_default();
    match all.iter().any(Keys::is_open_ended) {
        true => Keys { key, ..Keys::all() },
        false => Keys { key, end: all.iter().map(end_of).max().unwrap_or_default() },
    }
}

impl Op {
    /// Covers all keys on whose past its answer depends. Only the first may be a range.
    fn keys_read(&self) -> Vec<Keys> {
        let mut read = Vec::new();
        self.note_keys_read(&mut read);
        read.sort_by_key(Keys::is_single);
        let is_too_many = read.len() > MOST_VIEWS || read.get(1).is_some_and(|keys| !keys.is_single());
        if is_too_many { vec![span(&read)] } else { read }
    }

    pub(crate) fn note_keys_read(&self, read: &mut Vec<Keys>) {
        let mut note = |keys: &Keys| {
            if read.len() > MOST_VIEWS || !read.contains(keys) {
                read.push(keys.clone());
            }
        };
        match self {
            Op::Range(range) => note(&range.keys),
            Op::Put(put) if put.prev_kv || put.ignore_value || put.ignore_lease => {
                note(&Keys { key: put.key.clone(), ..Keys::default() })
            }
            Op::Put(_) => {}
            Op::Delete(delete) => note(&delete.keys),
            Op::Txn(txn) => {
                txn.compares.iter().for_each(|compare| note(&compare.keys));
                txn.ops().for_each(|op| op.note_keys_read(read));
            }
        }
    }
}
