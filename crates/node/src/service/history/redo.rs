//! Every entry after a given one, for a backup that follows the cluster.

use super::History;
use crate::api::{Error, Receipt, Verdict};
use crate::redo::{Redo, RedoPage};
use caulk_consensus::{Index, Version};
use caulk_kv::{Action, Effects};
use caulk_storage::{Content, ReadError};

impl History {
    /// One page of them. It ends before anything that a forced recovery did, and the next is then refused. It also ends before
    /// an entry that may raise the version, so that all of a page is of one.
    pub fn redo_page(&self, after: Receipt, version: Version) -> Result<Result<RedoPage, Error>, ReadError> {
        let stretch @ (before, end) = self.stretch_at(Index(after.index.0.saturating_add(1)));
        match self.check(after)? {
            Verdict::InHistory if before.index <= after.index => {}
            Verdict::Trimmed => return Ok(Err(Error::Trimmed { oldest: Index(self.trim.index.0 + 1) })),
            Verdict::InHistory | Verdict::Contradicted => return Ok(Err(Error::Contradicted)),
        }
        let start = self.seek(stretch, |entry| Ok(Some(entry.id.index <= after.index)))?;
        let (mut entries, mut revision, mut stated) = (Vec::new(), None, Some(Version::FIRST));
        for entry in self.entries_between(start, end) {
            let entry = entry?;
            if entry.id.index <= after.index {
                continue;
            }
            if let Content::Opening(version) | Content::Configuration(version) = entry.content {
                if !entries.is_empty() {
                    break;
                }
                stated = Some(version);
            }
            let redo = Redo::of(&entry);
            if let Redo::Effects(payload) = &redo {
                match Effects::action_of(payload).map_err(|_| ReadError::Absent)? {
                    (Action::Era(_), _) if entries.is_empty() => return Ok(Err(Error::Contradicted)),
                    (Action::Era(_), _) => break,
                    (_, reached) => revision = Some(reached),
                }
            }
            entries.push((Receipt::from(entry.id), redo));
            if self.is_enough(0, entry.id.end - start.end) {
                break;
            }
        }
        let last = entries.last().map_or(after, |&(receipt, _)| receipt);
        Ok(Ok(RedoPage { version, entries, last, revision, more: last.index < self.end.index, stated }))
    }
}
