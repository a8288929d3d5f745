//! Decides whether what the scrubber or a reader suspects is really damaged, and repairs what needs no peer.
//!
//! Those run on other threads, and can race with a write. This has the storage to itself, so none is under way.

use super::Storage;
use crate::failure::Failure;
use crate::reserve;
use crate::scan::{self, Findings};
use caulk_consensus::{EntryRange, Holdings, Offset, Unchained};
use std::ops::Range;

impl Storage {
    /// Checks the held entries that touch `span`, and repairs their padding. Returns the damaged entries, which need
    /// a peer, and whether any padding was bad.
    pub fn examine(
        &mut self,
        holdings: &Holdings,
        span: Range<Offset>,
    ) -> Result<(Vec<EntryRange>, bool), Failure> {
        self.log.relist()?;
        let findings = self.check(holdings.touching(span.clone()), span);
        if self.settings.only_reads {
            return Ok((findings.holes, false));
        }
        findings.holes.iter().for_each(|hole| self.log.headers.forget(hole.span()));
        self.restore_padding(&findings)?;
        self.log.sync()?;
        Ok((findings.holes, !findings.bad_padding.is_empty()))
    }

    /// Returns the damaged ones among the unchained entries that touch `span`. Their padding is left alone, since
    /// another entry may lie in it.
    pub fn examine_unchained(&self, unchained: &Unchained, span: Range<Offset>) -> Vec<EntryRange> {
        self.check(unchained.ranges(), span).holes
    }

    pub(super) fn check<'a>(
        &self,
        ranges: impl IntoIterator<Item = &'a EntryRange>,
        span: Range<Offset>,
    ) -> Findings {
        let mut findings = Findings::default();
        ranges
            .into_iter()
            .for_each(|range| scan::check(&self.log.segments, range, span.clone(), &mut findings));
        findings
    }

    /// A short file may have no room to grow back, and cannot be split before the log's end is known. The padding that it lacks is
    /// then left for a later pass of the scrubber.
    pub(super) fn restore_padding(&mut self, findings: &Findings) -> Result<(), Failure> {
        let mut spans = Vec::from_iter(findings.bad_padding.iter().map(|bad| bad.padding.clone()));
        if !spans.is_empty() && self.log.end() == 0 {
            let (segments, disk) = (&self.log.segments, &self.log.segments.disk);
            let short = scan::short_parts(segments, &disk.list()?);
            let needed = short.iter().map(|part| part.end - part.start).sum();
            if disk.free_bytes().is_some_and(|free| free < needed) {
                spans
                    .retain(|span| short.iter().all(|part| span.end <= part.start || part.end <= span.start));
            }
        }
        self.log.restore_padding(&spans)
    }

    /// The block that a write which begins or ends at `edge` would share, if that cannot be read.
    pub fn unreadable_at(&self, edge: Offset) -> Option<Range<Offset>> {
        self.log.unreadable_at(edge)
    }

    /// Reads the blocks at both ends of a hole that is about to be filled. If it returns false, ask [`Self::unreadable_at`].
    pub fn read_ends(&mut self, hole: Range<Offset>) -> bool {
        let segments = &self.log.segments;
        segments.is_aligned(&hole) || self.log.ends.read(segments, hole)
    }

    /// Writes the fill over whatever in `span` should be blank and is not. Returns whether there was any.
    pub fn repair_fill(&mut self, span: Range<Offset>) -> Result<bool, Failure> {
        self.log.relist()?;
        let repaired = self.log.restore_fill(span)?;
        self.log.sync()?;
        Ok(repaired)
    }

    /// The parts of the segments whose files have gone, or shrunk, under the running node. A reserve that has shrunk is noted too.
    pub fn absent_parts(&mut self) -> Result<Vec<Range<Offset>>, Failure> {
        let segments = &self.log.segments;
        let files = segments.disk.list()?;
        self.log.wants_reserve |= reserve::has_shrunk(&files, self.settings.segment_bytes);
        let gone =
            segments.all().filter(|segment| scan::file_length(&files, &segments.name(segment)).is_none());
        Ok(gone.chain(scan::short_parts(segments, &files)).collect())
    }

    /// After a failure that [`Failure::is_displacement`], and just before the directory is opened again. If it has been
    /// emptied, it would otherwise pass for a new one, although this process still knows its id and all that it promised.
    pub fn restore_metadata(&mut self) -> Result<(), Failure> {
        self.metadata.restore(&*self.log.segments.disk)
    }

    /// Rewrites the bad copies of the metadata. Returns whether there were any.
    pub fn repair_metadata(&mut self) -> Result<bool, Failure> {
        Ok(self.metadata.scrub(&*self.log.segments.disk)? > 0)
    }
}
