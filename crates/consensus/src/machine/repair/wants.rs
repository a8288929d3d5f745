//! What repair should fetch next, in slices, and what it concludes when nobody has it.

use super::checkpoints::MAX_UNFINISHED;
use crate::fetch::MAX_REFUSALS;
use crate::machine::Consensus;
use crate::message::Pin;
use crate::{ChunkSet, EntryId, EntryRange, FetchRequest, Stage};
use std::ops::Range;

/// How many slices of each kind are considered at a time.
const LOOKAHEAD: usize = 16;
// Otherwise a peer's first refusal is forgotten before its last, and the wants after those are never asked for.
const _: () = assert!((MAX_UNFINISHED + 2) * LOOKAHEAD < MAX_REFUSALS);

impl Consensus {
    /// About how much repair has yet to fetch.
    pub fn lacking_bytes(&self) -> u64 {
        let chunks =
            self.log.checkpoints().iter().filter_map(|checkpoint| checkpoint.lacking()).map(ChunkSet::count);
        self.log.holes().iter().map(EntryRange::bytes).sum::<u64>() + chunks.sum::<u64>() * self.piece_bytes()
    }

    /// What to fetch next: first the state, then the log, unless trimming is gaining on it.
    pub(super) fn wants(&self) -> Vec<FetchRequest> {
        let (config, mut wants) = (&self.config, Vec::new());
        let stride = self.repair.fetcher.stride(config.io_unit_bytes);
        let holes = self.repair.unreadable.yet_to_come(self.wanted_holes());
        if self.log.rebuild_from().is_none() && !self.has_hope() {
            wants.push(FetchRequest::AnyCheckpoint);
        }
        let in_chain = self.log.checkpoints().iter().rev().filter(|held| self.log.chain().contains(held.at));
        for (at, lacking) in in_chain.filter_map(|held| Some((held.at, held.lacking()?))).take(MAX_UNFINISHED)
        {
            if lacking.contains(0) {
                wants.push(FetchRequest::Chunks { at, chunks: 0..1 });
                continue;
            }
            let spans = lacking.ranges().iter().map(|chunks| chunks.start.into()..chunks.end.into());
            let slices = spans
                .flat_map(|span| slices(span, stride * u64::from(config.io_unit_chunks)))
                .take(LOOKAHEAD);
            wants.extend(
                slices.map(|slice| FetchRequest::Chunks { at, chunks: slice.start as u32..slice.end as u32 }),
            );
        }
        let (below_trim, owed): (Vec<EntryRange>, Vec<EntryRange>) =
            holes.iter().partition(|hole| hole.last.end <= self.log.trim().end);
        for holes in [below_trim, owed] {
            wants.extend(slice_up(&holes, stride * config.io_unit_bytes, stride > 1));
        }
        // A pin keeps a checkpoint for as long as it is wanted, but only so much of the log that leads on from it.
        if self.repair.fetcher.is_hurried() {
            let base = self.bases().last().unwrap_or_default();
            wants.sort_by_key(|request| match request {
                FetchRequest::AnyCheckpoint => 0,
                FetchRequest::Entries { span, .. } if span.end > base.end => 1,
                FetchRequest::Chunks { .. } => 2,
                FetchRequest::Entries { .. } => 3,
            });
        }
        wants
    }

    /// The holes, and whatever else is lacking between the likeliest checkpoint and the trim point.
    pub(super) fn wanted_holes(&self) -> Vec<EntryRange> {
        let hopeful = self.bases().filter(|base| !self.repair.hopeless.contains(base)).last();
        match hopeful.or(self.bases().next()) {
            Some(base) if self.log.rebuild_from().is_none() && base.end < self.log.trim().end => {
                self.log.lacking_after(base)
            }
            _ => self.log.holes().to_vec(),
        }
    }

    /// Where the state could be rebuilt from, once enough is fetched. Oldest first.
    fn bases(&self) -> impl Iterator<Item = EntryId> {
        let checkpoints = self.log.checkpoints().iter().map(|checkpoint| checkpoint.at);
        std::iter::once(EntryId::GENESIS).chain(checkpoints).filter(|&base| self.log.chain().contains(base))
    }

    pub(super) fn has_hope(&self) -> bool {
        self.bases().any(|base| !self.repair.hopeless.contains(&base))
    }

    pub(super) fn on_nobody_has(&mut self, request: &FetchRequest) {
        let hopeless: Vec<EntryId> = match request {
            FetchRequest::Entries { span, .. } if span.start < self.log.trim().end => {
                self.bases().filter(|base| base.end <= span.start).collect()
            }
            FetchRequest::Chunks { at, .. } => vec![*at],
            FetchRequest::Entries { .. } | FetchRequest::AnyCheckpoint => return self.on_repair_stalled(),
        };
        self.repair.hopeless.retain(|base| !hopeless.contains(base) && self.log.chain().contains(*base));
        self.repair.hopeless.extend(hopeless);
    }

    /// What this node could not do without, if its sources trimmed it now.
    pub(super) fn pin(&self) -> Pin {
        let newest = self.bases().last().unwrap_or(self.log.trim());
        let log_after = self.log.lacking_after(newest).first().map_or(self.log.end(), |hole| hole.after);
        let unfinished = matches!(self.log.stage(newest), Some(Stage::Lacking(_)));
        Pin { log_after, checkpoint: unfinished.then_some(newest) }
    }

    fn piece_bytes(&self) -> u64 {
        self.config.io_unit_bytes / u64::from(self.config.io_unit_chunks)
    }

    pub(super) fn size_of(&self, request: &FetchRequest) -> u64 {
        match request {
            FetchRequest::Entries { span, .. } => span.end - span.start,
            FetchRequest::Chunks { chunks, .. } => chunks.len() as u64 * self.piece_bytes(),
            FetchRequest::AnyCheckpoint => 0,
        }
    }
}

/// Cuts `span` at the multiples of `size`, so that the slices stay the same while the span shrinks.
fn slices(span: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    (span.start / size..span.end.div_ceil(size))
        .map(move |n| (n * size).max(span.start)..((n + 1) * size).min(span.end))
}

/// The first slices of `holes`. With `across_reigns`, adjoining holes share one, under the first one's reign: a
/// log of many short reigns would otherwise take a round trip for each.
fn slice_up(holes: &[EntryRange], size: u64, across_reigns: bool) -> Vec<FetchRequest> {
    let mut wants = Vec::new();
    for (leader_id, span) in
        holes.iter().flat_map(|hole| slices(hole.span(), size).map(|span| (hole.leader_id(), span)))
    {
        let is_full = wants.len() == LOOKAHEAD;
        match wants.last_mut() {
            Some(FetchRequest::Entries { span: last, .. })
                if across_reigns && last.end == span.start && span.start % size != 0 =>
            {
                last.end = span.end
            }
            _ if is_full => break,
            _ => wants.push(FetchRequest::Entries { leader_id, span }),
        }
    }
    wants
}
