//! What the node needs in order to recycle segments cheaply, also after a restart.

use super::Storage;
use crate::HEADER_BYTES;
use crate::header_map::SavedMaps;
use caulk_consensus::{Holdings, Offset};

impl Storage {
    /// A tear that spares no old header looks like a corrupt entry. Peers can settle that, but a lone member would have to report a loss.
    /// The fill shows a tear to the word.
    pub fn may_recycle(&self) -> bool {
        !self.metadata.is_lone()
    }

    /// Takes over those of the `saved` maps whose segments are as they were then, given what is `held` and the `trim` point.
    /// Call it before any are saved.
    pub fn adopt_maps(&mut self, saved: SavedMaps, held: &Holdings, trim: Offset) {
        self.log.headers.adopt(saved, held, trim);
    }

    /// The scrubber has verified what is `held`, and is about to check the blank space. A segment that was trimmed before its turn is in
    /// neither, and may have been damaged while the node was down. So a map of an earlier run no longer vouches for it.
    pub fn distrust_adopted_maps(&mut self, held: &Holdings) {
        self.log.distrust_adopted_maps(held.first().map_or(u64::MAX, |range| range.after.end));
    }

    /// How much of the log a restart would have to read before recycling it, unless the maps are saved again.
    pub fn bytes_with_unsaved_maps(&self) -> u64 {
        self.log.headers.unsaved_bytes()
    }

    /// What to write to the [`MapFiles`](crate::MapFiles).
    pub fn maps_for_saving(&mut self) -> SavedMaps {
        self.log.headers.for_saving()
    }

    /// Whether the next segment would be a recycled file that needs no reading, and hardly any fill.
    pub fn is_next_spare_cheap(&self) -> bool {
        self.log.is_next_spare_cheap()
    }

    /// Gives up the segments beyond `kept` bytes of [room](Self::room), because something else needs the space. The log's end must be known.
    pub fn release_stock(&mut self, kept: u64) {
        assert!(kept >= HEADER_BYTES as u64, "nothing would show where the log ends");
        self.retired.extend(self.log.give_up_stock(kept));
    }
}
