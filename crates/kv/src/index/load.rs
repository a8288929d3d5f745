//! Makes a store from the sections of an index.
//!
//! The keys are divided into *parts*, each of which is merged from all the sections by itself. That is nearly all of the work, and any
//! thread can do it. A part takes its blocks with it, so the file leaves memory as the store enters it.

use super::{BLOCK, REST, TOTALS, Trail, decode_stub};
use crate::checkpoint::Loader;
use crate::codec::{Malformed, Source};
use crate::record::Record;
use crate::sorted::{SortedKeys, Stretch};
use crate::store::Store;
use bytes::Bytes;
use std::collections::VecDeque;

/// A store, and all the records without values that were made for it.
pub struct ColdStore {
    /// It has every key.
    pub store: Store,
    /// Some may have been replaced since.
    pub absent: Vec<Record>,
}

#[derive(Default)]
struct Section {
    totals: (u64, u64),
    rest: Vec<Bytes>,
    blocks: VecDeque<Bytes>,
}

impl Section {
    fn new(chunks: &[Bytes]) -> Result<Section, Malformed> {
        let mut section = Section::default();
        for chunk in chunks {
            let from = &mut Source(chunk);
            while !from.is_empty() {
                match (from.array()?, from.bytes()?) {
                    ([TOTALS], totals) => {
                        let totals = &mut Source(totals);
                        section.totals = (totals.number()?, totals.number()?);
                    }
                    ([REST], rest) => section.rest.push(chunk.slice_ref(rest)),
                    ([BLOCK], block) => {
                        first_key(block)?;
                        section.blocks.push_back(chunk.slice_ref(block));
                    }
                    _ => return Err(Malformed),
                }
            }
        }
        Ok(section)
    }

    /// The blocks that may have keys before `end`. It keeps only those that may have later ones.
    fn take_blocks(&mut self, end: Option<&[u8]>) -> Vec<Bytes> {
        let is_before = |block: &Bytes| end.is_none_or(|end| first_key(block).is_ok_and(|key| key < end));
        let taken = Vec::from_iter(std::iter::from_fn(|| self.blocks.pop_front_if(|block| is_before(block))));
        taken.last().into_iter().for_each(|last| self.blocks.push_front(last.clone()));
        taken
    }
}

/// Adds the keys of one section's `blocks` from `first` on, and before `end`, to `trail`.
fn copy(blocks: &[Bytes], first: &[u8], end: Option<&[u8]>, trail: &mut Trail) -> Result<(), Malformed> {
    let mut key = Vec::new();
    for block in blocks {
        let from = &mut Source(block);
        while !from.is_empty() {
            let shared = usize::try_from(from.number()?).ok().filter(|&shared| shared <= key.len());
            key.truncate(shared.ok_or(Malformed)?);
            key.extend_from_slice(from.bytes()?);
            let stub = from.bytes()?;
            if end.is_some_and(|end| *key >= *end) {
                return Ok(());
            } else if *key >= *first {
                trail.push(&key, stub);
            }
        }
    }
    Ok(())
}

fn first_key(block: &[u8]) -> Result<&[u8], Malformed> {
    Source(block.strip_prefix(&[0]).ok_or(Malformed)?).bytes()
}

/// A range of the keys, which has yet to be decoded.
pub struct IndexPart {
    /// Of each section.
    blocks: Vec<Vec<Bytes>>,
    first: Bytes,
    end: Option<Bytes>,
    is_change: bool,
}

/// What an [`IndexPart`] has.
#[derive(Default)]
pub struct IndexedKeys {
    /// For a store that has no keys yet.
    stretch: Stretch,
    /// For one that has.
    changes: Vec<Record>,
    absent: Vec<Record>,
}

impl IndexPart {
    /// It needs no other part.
    pub fn decode(self) -> Result<IndexedKeys, Malformed> {
        let (mut trail, mut keys) = (Trail::default(), IndexedKeys::default());
        for blocks in self.blocks {
            copy(&blocks, &self.first, self.end.as_deref(), &mut trail)?;
        }
        for (key, stub) in trail.latest().into_iter().filter(|(_, stub)| self.is_change || !stub.is_empty()) {
            let record = decode_stub(key, stub)?;
            keys.absent.extend(record.is_absent().then(|| record.clone()));
            if self.is_change { keys.changes.push(record) } else { keys.stretch.push(record)? }
        }
        Ok(keys)
    }
}

/// Makes the state as of the last of some sections.
pub struct IndexLoader {
    sections: Vec<Section>,
    /// What the last of them announces.
    totals: (u64, u64),
    /// The state of the last section, apart from its keys.
    store: Store,
    /// Those, unless the store has the keys of an earlier state, which are changed one by one.
    keys: Option<SortedKeys>,
    absent: Vec<Record>,
}

impl IndexLoader {
    /// Each section is a list of chunks. The first is whole, or else is a delta that follows `earlier`.
    pub fn new(sections: Vec<Vec<Bytes>>, earlier: Option<ColdStore>) -> Result<IndexLoader, Malformed> {
        let sections: Vec<_> =
            sections.iter().map(|chunks| Section::new(chunks)).collect::<Result<_, _>>()?;
        let mut loader = Loader::default();
        let &Section { totals, ref rest, .. } = sections.last().ok_or(Malformed)?;
        rest.iter().try_for_each(|chunk| loader.push(chunk))?;
        let mut store = Some(loader.finish()?).filter(|store| store.key_count() == 0).ok_or(Malformed)?;
        let Some(ColdStore { store: earlier, absent }) = earlier else {
            return Ok(IndexLoader {
                sections,
                totals,
                store,
                keys: Some(SortedKeys::default()),
                absent: Vec::new(),
            });
        };
        for old in earlier.leases.by_id.iter() {
            if let Some(lease) = store.leases.by_id.get_mut(&old.id) {
                (lease.keys, lease.key_bytes) = (old.keys.clone(), old.key_bytes);
            }
        }
        store.sizes = earlier.sizes;
        store.keys = earlier.keys;
        Ok(IndexLoader { sections, totals, store, keys: None, absent })
    }

    /// Parts that have about so many blocks each. They must all be pushed, in this order.
    pub fn parts(&mut self, blocks: usize) -> impl Iterator<Item = IndexPart> + use<> {
        let all = self.sections.iter().flat_map(|section| &section.blocks);
        let mut firsts =
            Vec::from_iter(all.filter_map(|block| Some(block.slice_ref(first_key(block).ok()?))));
        firsts.sort();
        let mut edges = firsts.into_iter().step_by(blocks).peekable();
        let (mut sections, is_change) = (std::mem::take(&mut self.sections), self.keys.is_none());
        std::iter::from_fn(move || {
            let (first, end) = (edges.next()?, edges.peek().cloned());
            let blocks = sections.iter_mut().map(|section| section.take_blocks(end.as_deref())).collect();
            Some(IndexPart { blocks, first, end, is_change })
        })
    }

    /// Takes the next part.
    pub fn push(&mut self, mut keys: IndexedKeys) -> Result<(), Malformed> {
        self.absent.append(&mut keys.absent);
        for record in keys.changes {
            self.store.set(record);
        }
        self.keys.as_mut().map_or(Ok(()), |sorted| sorted.append(keys.stretch, &mut self.store))
    }

    /// The store, unless it differs from what the last section announced.
    pub fn finish(self) -> Result<ColdStore, Malformed> {
        let IndexLoader { totals, mut store, keys, absent, .. } = self;
        keys.into_iter().for_each(|keys| keys.finish(&mut store));
        let is_whole = totals == (store.key_count(), store.sizes.bytes);
        if is_whole { Ok(ColdStore { store, absent }) } else { Err(Malformed) }
    }
}
