//! Rebuilds the response to a write whose leader failed before it could answer.
//!
//! An entry holds what a write changed, but not what it read: which branch a transaction took, its ranges, or
//! `prev_kv`. Logging responses would make every entry pay for a rare failure. But the node that forwarded the write
//! still has the command, and execution is deterministic. So it executes the command again, on a scratch copy of the
//! keys as they were just before the entry, and believes the response only if the changes are the entry's own.

use crate::api::{AuthOutcome, Command, Keys, Op, Outcome, Response, Revision};
use crate::effects::{Action, Effects};
use crate::execute::ExecContext;
use crate::leases::MIN_TTL_SECONDS;
use crate::read::NotRun;
use crate::store::Store;
use crate::view::HistoricalView;
use std::time::Duration;

/// Why a response was not rebuilt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NotRebuilt {
    /// Try again, with a [`HistoricalView`] that covers these keys at this revision.
    Needs(Keys, Revision),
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
            (Command::Op(op), Action::None) => return self.execute_again(command, op.keys_touched(), views),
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
        keys: Keys,
        views: &[HistoricalView],
    ) -> Result<Response, NotRebuilt> {
        let before = Revision(self.revision.0 - 1);
        let view =
            views.iter().find(|view| view.covers(&keys, before)).ok_or(NotRebuilt::Needs(keys, before))?;
        let mut scratch = Store::scratch(view.tree.clone(), before);
        // Leases have no history, but those that the write used must have existed.
        for lease in self.changes.iter().map(|(record, _)| record.header().lease).filter(|lease| lease.0 != 0)
        {
            scratch.import_lease(lease, MIN_TTL_SECONDS);
        }
        let context = ExecContext { offset: self.offset, lease_clock: Duration::ZERO, salt: 0 };
        match scratch.execute(command, views, context) {
            Ok((response, Some(again))) if again.records().eq(self.records()) => Ok(response),
            Err(NotRun::Needs(keys, revision)) => Err(NotRebuilt::Needs(keys, revision)),
            _ => Err(NotRebuilt::Mismatch),
        }
    }

    fn records(&self) -> impl Iterator<Item = &crate::Record> {
        self.changes.iter().map(|(record, _)| record)
    }
}

impl Op {
    /// Covers all that it reads or writes. The usual transaction is about one key, whose past is the cheapest to find.
    fn keys_touched(&self) -> Keys {
        match self {
            Op::Range(range) => range.keys.clone(),
            Op::Put(put) => Keys { key: put.key.clone(), ..Keys::default() },
            Op::Delete(delete) => delete.keys.clone(),
            Op::Txn(txn) => {
                let compared = txn.compares.iter().map(|compare| compare.keys.clone());
                let touched = compared.chain(txn.ops().map(Op::keys_touched));
                touched
                    .reduce(|one, other| if one == other { one } else { Keys::all() })
                    .unwrap_or_else(Keys::all)
            }
        }
    }
}
