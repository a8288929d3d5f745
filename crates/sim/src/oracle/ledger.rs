//! Every entry and checkpoint that any node ever wrote, as it was written, and which entries were committed.

use super::format;
use crate::host::Host;
use crate::outcome::{Check, Stop};
use bytes::Bytes;
use caulk_consensus::{Configuration, EntryId, EntryRange, Hash, Index, Offset};
use caulk_node::ClusterId;
use caulk_storage::{Content, HEADER_BYTES};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

pub struct Written {
    pub parent: EntryId,
    pub id: EntryId,
    pub content: Content,
    pub configuration: Option<Arc<Configuration>>,
    /// Its header and payload. Padding holds nothing that could be lost.
    pub bytes: Bytes,
    pub(super) fate: Cell<Fate>,
}

/// What faults have done to an entry's copies.
#[derive(Clone, Copy, Default)]
pub(super) struct Fate {
    /// A disk has lost one without a sign.
    pub dropped: bool,
    /// A disk has lost one to damage.
    pub destroyed: bool,
    /// It was a fault that took the last one, and not the cluster itself.
    pub extinct: bool,
}

impl Written {
    pub fn start(&self) -> Offset {
        self.parent.end
    }
}

pub struct Ledger {
    pub cluster: ClusterId,
    /// By where they end.
    entries: BTreeMap<(Offset, Hash), Rc<Written>>,
    /// Entry 1 first.
    committed: Vec<Rc<Written>>,
    /// For each of those, the first entry that could not have been committed without it, of the leadership that did.
    committers: Vec<EntryId>,
    /// The highest trim point that is in force, and the highest that a leader has written.
    pub trim: EntryId,
    pub written_trim: EntryId,
    /// By file name.
    pub checkpoints: BTreeMap<String, Bytes>,
}

impl Ledger {
    /// Of every branch, committed or not.
    pub fn ending_after(&self, offset: Offset) -> impl Iterator<Item = &Written> {
        self.entries.range((offset + 1, Hash::default())..).map(|(_, entry)| &**entry)
    }

    pub fn ids(&self) -> impl Iterator<Item = EntryId> {
        self.entries.values().map(|entry| entry.id)
    }

    pub fn new(cluster: ClusterId) -> Ledger {
        let (entries, committed, committers, checkpoints) = Default::default();
        Ledger {
            cluster,
            entries,
            committed,
            committers,
            trim: EntryId::GENESIS,
            written_trim: EntryId::GENESIS,
            checkpoints,
        }
    }

    pub fn get(&self, id: EntryId) -> Option<&Rc<Written>> {
        self.entries.get(&(id.end, id.hash)).filter(|entry| entry.id == id)
    }

    /// Of every branch.
    pub fn ending_in(&self, span: Range<Offset>) -> impl Iterator<Item = &Rc<Written>> {
        let entries = self.entries.range((span.start.saturating_add(1), Hash::default())..);
        entries.map(|(_, entry)| entry).take_while(move |entry| entry.id.end <= span.end)
    }

    pub fn top(&self) -> EntryId {
        self.committed.last().map_or(EntryId::GENESIS, |entry| entry.id)
    }

    pub fn committed(&self, index: Index) -> Option<&Written> {
        self.committed.get(index.0.checked_sub(1)? as usize).map(Rc::as_ref)
    }

    pub fn committed_after(&self, index: Index) -> &[Rc<Written>] {
        self.committed.get(index.0 as usize..).unwrap_or_default()
    }

    pub fn is_committed(&self, id: EntryId) -> bool {
        id == EntryId::GENESIS || self.committed(id.index).is_some_and(|entry| entry.id == id)
    }

    pub fn committer(&self, index: Index) -> Option<EntryId> {
        self.committers.get(index.0.checked_sub(1)? as usize).copied()
    }

    /// The first entry that was committed by `index` or a later one.
    pub fn first_resting_on(&self, index: Index) -> Index {
        Index(self.committers.partition_point(|committer| committer.index < index) as u64 + 1)
    }

    /// The entries that lead to `end` and are not committed, newest first.
    pub fn branch(&self, end: EntryId) -> impl Iterator<Item = &Rc<Written>> {
        let chain = std::iter::successors(self.get(end), |entry| self.get(entry.parent));
        chain.take_while(|entry| !self.is_committed(entry.id))
    }

    /// The first index at which the chain to `end` has another entry than the committed one.
    pub fn fork(&self, end: EntryId) -> Check<Option<Index>> {
        let root = if self.is_committed(end) {
            end
        } else {
            self.branch(end).last().map_or(end, |entry| entry.parent)
        };
        if !self.is_committed(root) {
            return Err(Stop::Violation(format!("{root:?} is in a log, and nobody ever wrote it")));
        }
        Ok((root != end && root != self.top()).then_some(Index(root.index.0 + 1)))
    }

    /// Returns what is new. `end` must not fork.
    pub fn commit(&mut self, end: EntryId) -> Vec<Rc<Written>> {
        if end.index <= self.top().index {
            return Vec::new();
        }
        let mut new: Vec<_> = self.branch(end).cloned().collect();
        new.reverse();
        let opening =
            new.iter().map(|entry| entry.id).find(|entry| entry.leader_id == end.leader_id).unwrap_or(end);
        for entry in &new {
            self.committers.push(if entry.id.leader_id == end.leader_id { entry.id } else { opening });
            self.committed.push(entry.clone());
            if let Content::Trim(to) = entry.content {
                self.trim = std::cmp::max_by_key(self.trim, to, |trim| trim.index);
            }
        }
        new
    }

    /// Notes the new entries in what was just written, and any checkpoint under a new name.
    pub fn read_writes(&mut self, host: &Host, writes: &[(u64, Range<u64>)]) {
        let place = |name: &str, inode: u64| {
            let written = writes.iter().filter(move |(file, _)| *file == inode);
            let start =
                written.clone().next().and_then(|_| format::segment(name)).map(|segment| segment.start);
            start
                .into_iter()
                .flat_map(move |start| written.clone().map(move |(_, span)| (start, span.clone())))
        };
        let mut pieces = Vec::new();
        host.disk.visit(|name, inode, bytes| {
            if name.starts_with(format::CHECKPOINT) && !self.checkpoints.contains_key(name) {
                self.checkpoints.insert(name.into(), Bytes::copy_from_slice(bytes));
            }
            for (start, span) in place(name, inode) {
                let bytes = bytes.get(span.start as usize..bytes.len().min(span.end as usize));
                pieces.push((start + span.start, bytes.unwrap_or_default().to_vec()));
            }
        });
        let mut vanished = Vec::new();
        for (name, file) in &host.state().unlinked {
            for (start, span) in place(name, file.origin().expect("memory does not fail").inode) {
                let mut bytes = vec![0; (span.end - span.start) as usize];
                file.read(span.start, &mut bytes).expect("memory does not fail");
                pieces.push((start + span.start, bytes));
                vanished.push(start + span.start..start + span.end);
            }
        }
        pieces.sort_by_key(|&(start, _)| start);
        // Writes overlap where a block was filled and then written in one step. An entry may span several of them.
        pieces.dedup_by(|(start, more), (first, bytes)| {
            let overlap = (*first + bytes.len() as u64).checked_sub(*start);
            overlap.map(|overlap| bytes.extend(more.iter().skip(overlap as usize))).is_some()
        });
        pieces.iter().for_each(|(start, bytes)| self.read_entries(*start, bytes));
        for span in vanished {
            let entries = self.ending_in(span.start..Offset::MAX).filter(|entry| entry.start() < span.end);
            entries.for_each(|entry| {
                entry.fate.set(Fate { destroyed: true, extinct: true, ..entry.fate.get() })
            });
        }
    }

    /// A new entry can begin only where a known one ends.
    pub fn read_entries(&mut self, start: Offset, bytes: &[u8]) {
        let known = self.ending_in(start.saturating_sub(1)..start + bytes.len() as u64).map(|entry| entry.id);
        let mut parents: Vec<_> = known.chain((start == 0).then_some(EntryId::GENESIS)).collect();
        while let Some(parent) = parents.pop() {
            let rest = &bytes[(parent.end - start) as usize..];
            if let Some((id, length)) =
                rest.get(..HEADER_BYTES).and_then(|header| format::header(parent, header))
                && self.get(id).is_none()
                && let Some(bytes) = rest.get(..length as usize)
                && let Some((entry, configuration)) =
                    format::entry(self.cluster, EntryRange { after: parent, last: id }, bytes)
            {
                if let Content::Trim(to) = entry.content
                    && to.index > self.written_trim.index
                {
                    self.written_trim = to;
                }
                let (content, bytes, fate) = (entry.content, Bytes::copy_from_slice(bytes), Cell::default());
                self.entries.insert(
                    (id.end, id.hash),
                    Rc::new(Written { parent, id, content, configuration, bytes, fate }),
                );
                parents.extend(Some(id).filter(|_| id.end - parent.end <= rest.len() as u64));
            }
        }
    }
}
