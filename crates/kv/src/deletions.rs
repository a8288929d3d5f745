//! The keys that were deleted lately, and where the log says so.
//!
//! A key that exists leads to its own past: its record says which entry wrote it. A deleted key leaves nothing in
//! the store, so without this list a read at an old revision would have to search all the log since then for such
//! keys. The list only saves time. It is not replicated, and it forgets its oldest part when it is full.

use crate::api::{Keys, Revision};
use crate::codec::{Malformed, Sink, Source};
use crate::record::{Change, LogOffset};
use std::collections::VecDeque;
use std::sync::Arc;

/// The list is cut into this many blocks, which is the unit of forgetting and of copying on write.
const BLOCKS: usize = 128;

/// A bounded list of the latest deletions. A clone is a snapshot, and shares the blocks.
#[derive(Clone)]
pub struct Deletions {
    /// Oldest first.
    blocks: VecDeque<Arc<Block>>,
    /// Every deletion above this revision is listed.
    pub(crate) floor: Revision,
    bytes: usize,
    max_bytes: usize,
}

/// Deletions are packed end to end, so that each takes little more than its key, and a search of them all is quick.
#[derive(Clone, Default)]
struct Block {
    packed: Vec<u8>,
    /// Of its last deletion.
    revision: Revision,
}

struct Deletion<'a> {
    key: &'a [u8],
    /// The key existed from the first of these revisions until just before the second.
    created: Revision,
    deleted: Revision,
    offset: LogOffset,
}

impl Deletions {
    /// For the changes that follow `revision`.
    pub fn new(revision: Revision, max_bytes: u64) -> Deletions {
        Deletions { blocks: VecDeque::new(), floor: revision, bytes: 0, max_bytes: max_bytes as usize }
    }

    /// Must be shown every change, in order.
    pub fn note(&mut self, change: &Change) {
        let record = &change.record;
        let Some(previous) = change.previous.as_ref().filter(|_| record.is_deletion()) else { return };
        if self.blocks.back().is_none_or(|block| block.packed.len() >= self.max_bytes / BLOCKS) {
            if let Some(full) = self.blocks.back_mut().and_then(Arc::get_mut) {
                full.packed.shrink_to_fit();
            }
            self.blocks.push_back(Arc::default());
        }
        let block = Arc::make_mut(self.blocks.back_mut().expect("there is one now"));
        let before = block.packed.len();
        block.packed.bytes(record.key());
        block.packed.signed(previous.header().created.0);
        block.packed.signed(record.revision().0);
        block.packed.number(record.offset());
        block.revision = record.revision();
        self.bytes += block.packed.len() - before;
        while let Some(oldest) = self.blocks.pop_front_if(|_| self.bytes > self.max_bytes) {
            self.bytes -= oldest.packed.len();
            self.floor = oldest.revision;
        }
    }

    /// Those of `keys` that existed at `revision` and have since been deleted, each with the entry that did it.
    pub(crate) fn since(&self, keys: &Keys, revision: Revision) -> impl Iterator<Item = (&[u8], LogOffset)> {
        let blocks = self.blocks.iter().filter(move |block| block.revision > revision);
        let deletions = blocks.flat_map(|block| {
            let mut from = Source(&block.packed);
            std::iter::from_fn(move || {
                (!from.is_empty()).then(|| Deletion::unpack(&mut from).expect("`note` packed it"))
            })
        });
        deletions
            .filter(move |it| (it.created..it.deleted).contains(&revision) && keys.contains(it.key))
            .map(|it| (it.key, it.offset))
    }
}

impl<'a> Deletion<'a> {
    fn unpack(from: &mut Source<'a>) -> Result<Deletion<'a>, Malformed> {
        let (key, created, deleted) = (from.bytes()?, Revision(from.signed()?), Revision(from.signed()?));
        Ok(Deletion { key, created, deleted, offset: from.signed()?.cast_unsigned() })
    }
}
