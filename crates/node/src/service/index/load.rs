//! Makes a cold state from the newest index file that can be believed.
//!
//! A file may be of any age and any history: a program that ignores them may have run since, or an older copy may have been put back.
//! But the state after a committed entry never changes, and an entry's id has the hash of all that led to it. So a section is believed
//! if its entry is committed in this node's log, in this era. It is of use if it is no older than the checkpoint that the values will
//! come from.

use super::writer::Written;
use crate::job::{Pace, decode_ahead};
use crate::log::Replica;
use caulk_consensus::{Chain, EntryId, LeaderId};
use caulk_kv::{ColdStore, IndexLoader, IndexPart, Malformed, Store};
use caulk_storage::{IndexLabel, IndexSection, Indexes, Reader};

/// A part of the keys has one block of the index for so many bytes of an I/O unit: 65,536 keys as a rule.
const IO_UNIT_BYTES_PER_BLOCK: u64 = 2048;

/// What a job needs to know of the log, in order to judge the files.
pub(in crate::service) struct Attempt {
    indexes: Indexes,
    reader: Reader,
    era: LeaderId,
    /// From the checkpoint that the node would otherwise load, to the commit.
    committed: Chain,
    io_unit: u64,
}

pub(in crate::service) struct Started {
    pub cold: ColdStore,
    /// The state at the last checkpoint point, if the node has yet to write that checkpoint.
    pub owed: Option<(EntryId, Store)>,
    pub last: Written,
}

impl Attempt {
    pub fn new(replica: &Replica, io_unit: u64) -> Option<Attempt> {
        let (indexes, reader, committed) =
            (replica.indexes()?, replica.reader()?, replica.committed_since_base()?);
        Some(Attempt { indexes, reader, era: replica.era().leader_id, committed, io_unit })
    }

    pub fn run(&self, pace: &mut dyn Pace) -> Option<Started> {
        self.indexes.list().iter().find_map(|(name, _)| {
            let is_committed =
                |label: &IndexLabel| label.era == self.era && self.committed.contains(label.at);
            let mut sections = self.indexes.read(name, is_committed, &mut |bytes| pace.spend(bytes));
            while sections.pop_if(|last| !self.is_in_log(last.label.at)).is_some() {}
            self.build(sections, pace)
        })
    }

    /// A chain knows the hashes of only a few of its entries.
    fn is_in_log(&self, at: EntryId) -> bool {
        at == self.committed.start() || self.reader.entry_at(at.end - 1).is_ok_and(|entry| entry.id == at)
    }

    fn build(&self, sections: Vec<IndexSection>, pace: &mut dyn Pace) -> Option<Started> {
        let (first, last) = sections.first().zip(sections.last())?;
        let (point, whole_bytes) = (first.label, first.end.bytes());
        let last = Written { at: last.label.at, end: last.end.clone(), whole_bytes };
        let base = self.committed.start();
        let mut sections = Vec::from_iter(sections.into_iter().map(|section| section.chunks));
        if !point.is_checkpoint_point || point.at == base {
            return Some(Started { cold: self.merge(sections, None, pace).ok()?, owed: None, last });
        }
        let deltas = sections.split_off(1);
        let earlier = self.merge(sections, None, pace).ok()?;
        let owed = Some((point.at, earlier.store.clone()));
        let cold = if deltas.is_empty() { earlier } else { self.merge(deltas, Some(earlier), pace).ok()? };
        Some(Started { cold, owed, last })
    }

    fn merge(
        &self,
        sections: Vec<Vec<bytes::Bytes>>,
        earlier: Option<ColdStore>,
        pace: &mut dyn Pace,
    ) -> Result<ColdStore, Malformed> {
        let mut loader = IndexLoader::new(sections, earlier)?;
        let parts = loader.parts(self.io_unit.div_ceil(IO_UNIT_BYTES_PER_BLOCK) as usize);
        decode_ahead(pace, parts.map(|part| (part, 0)), IndexPart::decode, |keys| loader.push(keys?))?;
        loader.finish()
    }
}
