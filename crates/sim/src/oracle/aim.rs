//! Where on a disk an entry lies, so that a fault can be aimed at it.

use super::{Oracle, format};
use crate::disk::Rng;
use crate::disk::damage::Spot;
use crate::nodes::NodeId;
use caulk_consensus::EntryId;

impl Oracle {
    /// A byte of one of the newest entries, or just past them.
    pub fn spot_near_end(&self, member: NodeId, rng: &mut Rng) -> Option<Spot> {
        let end = if rng.bool() { self.nodes[member].end.end } else { self.ledger.top().end };
        let back = [100, 512, 512, 1500][rng.usize(..4)];
        self.spot(member, (end + 40).saturating_sub(rng.u64(..back + 40)))
    }

    /// A byte of an entry's header or payload. Most of a log with small batches is padding.
    pub fn spot_in_log(&self, member: NodeId, rng: &mut Rng) -> Option<Spot> {
        let entry = rng.choice(self.ledger.committed_after(self.nodes[member].trim))?;
        self.spot_in_entry(member, entry.id, rng)
    }

    pub fn spot_in_entry(&self, member: NodeId, entry: EntryId, rng: &mut Rng) -> Option<Spot> {
        let entry = self.ledger.get(entry)?;
        self.spot(member, entry.start() + rng.u64(..(entry.bytes.len() as u64).min(160)))
    }

    /// Where a byte of the log lies.
    pub fn spot(&self, member: NodeId, offset: u64) -> Option<Spot> {
        let mut spot = None::<Spot>;
        self.hosts[member.position()].disk.visit(|name, _, bytes| {
            if let Some(span) = format::segment(name).filter(|span| span.contains(&offset))
                && !spot.as_ref().is_some_and(|it| format::are_rivals(name, &it.file))
                && offset - span.start < bytes.len() as u64
            {
                spot = Some(Spot { file: name.into(), offset: offset - span.start });
            }
        });
        spot
    }

    /// The word of fill that this node's segment has at `at`, until that is written.
    pub(super) fn fill(&self, member: NodeId, at: u64) -> [u8; 8] {
        format::fill(self.cluster(), self.spot(member, at).map_or(at, |it| format::fill_place(&it.file, at)))
    }

    /// Puts the fill back, as if the disk had dropped that one write.
    #[cfg(test)]
    pub fn unwrite(&self, member: NodeId, entry: &super::Written) {
        for at in (entry.start()..entry.id.end).step_by(8) {
            self.overwrite(member, at, &self.fill(member, at));
        }
    }

    /// Puts an entry back, as if the disk had dropped that part of what was written over it, or had kept only that write. Its file
    /// must be there.
    pub fn resurface(&self, member: NodeId, entry: &super::Written) {
        let [first, last] = [entry.start(), entry.id.end - 1].map(|at| Some(self.spot(member, at)?.file));
        if first.is_some() && first == last {
            self.overwrite(member, entry.start(), &entry.bytes);
        }
    }

    fn overwrite(&self, member: NodeId, offset: u64, bytes: &[u8]) {
        use caulk_storage::Disk;
        let spot = self.spot(member, offset).expect("it is on the disk");
        let file = self.host(member).disk.open(&spot.file);
        file.and_then(|file| file.write(spot.offset, bytes)).expect("memory does not fail");
    }

    /// The entry that holds `value`, and where in it that is.
    #[cfg(test)]
    pub fn find(&self, value: &[u8]) -> Option<(&super::Written, u64)> {
        let mut entries = self.ledger.ending_in(0..u64::MAX);
        let block = crate::setup::BLOCK_BYTES as usize;
        let divided = |bytes| crate::disk::damage::find_divided(bytes, value, block).first().copied();
        entries.find_map(|entry| {
            Some((
                &**entry,
                memchr::memmem::find(&entry.bytes, value).or_else(|| divided(&entry.bytes))? as u64,
            ))
        })
    }
}
