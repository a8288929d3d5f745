//! What a node may ask of its files while a write has taken the [`Storage`] to another thread.

use super::Storage;
use crate::checkpoint::{self, Checkpoints};
use crate::header_map::MapFiles;
use crate::index::Indexes;
use crate::segments::Segments;
use crate::{ClusterId, Draft, Guard, HEADER_BYTES, Reader, scan};
use caulk_consensus::{
    AckBound, Configuration, DirectoryId, EntryId, Holdings, LeaderId, Offset, Unchained, Version,
};
use std::ops::Range;
use std::sync::Arc;

/// The files as they were at one moment. It changes neither the log nor the metadata, and what it reads can race with a write.
pub struct View {
    pub(super) segments: Segments,
    checkpoints: Checkpoints,
    segment_bytes: u64,
    end: Offset,
    deletable_to: Offset,
    next_log_start: Offset,
    version: Version,
    guard: Guard,
    is_guard_everywhere: bool,
    remembered_bound: Option<AckBound>,
    voters: Vec<(String, String)>,
    memo_error: Option<String>,
    bytes_set_aside: u64,
    has_unread_metadata: bool,
    wants_reserve: bool,
    has_adopted_maps: bool,
    is_next_spare_cheap: bool,
    bytes_with_unsaved_maps: u64,
    may_recycle: bool,
    segments_carried: u64,
}

impl Storage {
    /// It is cheap enough to take after each write.
    pub fn view(&self) -> View {
        View {
            segments: self.log.segments.clone(),
            checkpoints: self.checkpoints.clone(),
            segment_bytes: self.settings.segment_bytes,
            end: self.log.end(),
            deletable_to: self.deletable_to,
            next_log_start: self.metadata.next_log_start(),
            version: self.version(),
            guard: self.guard(),
            is_guard_everywhere: self.has_guard_marker() && self.metadata.is_guarded(),
            remembered_bound: self.remembered_bound(),
            voters: self.memo_file.voters.clone(),
            memo_error: self.memo_error.clone(),
            bytes_set_aside: self.bytes_set_aside,
            has_unread_metadata: self.has_unread_metadata(),
            may_recycle: self.may_recycle(),
            bytes_with_unsaved_maps: self.bytes_with_unsaved_maps(),
            is_next_spare_cheap: self.is_next_spare_cheap(),
            has_adopted_maps: self.log.headers.has_adopted,
            segments_carried: self.log.segments_carried,
            wants_reserve: self.log.wants_reserve,
        }
    }
}

impl View {
    /// See [`Storage::cluster`].
    pub fn cluster(&self) -> ClusterId {
        self.segments.cluster
    }

    /// See [`Storage::directory`].
    pub fn directory(&self) -> DirectoryId {
        self.segments.directory
    }

    /// See [`Storage::version`].
    pub fn version(&self) -> Version {
        self.version
    }

    /// See [`Storage::guard`].
    pub fn guard(&self) -> Guard {
        self.guard
    }

    /// See [`Storage::remembered_bound`].
    pub fn remembered_bound(&self) -> Option<AckBound> {
        self.remembered_bound
    }

    /// See [`Storage::remembered_voters`].
    pub fn remembered_voters(&self) -> &[(String, String)] {
        &self.voters
    }

    /// See [`Storage::memo_error`].
    pub fn memo_error(&self) -> Option<&str> {
        self.memo_error.as_deref()
    }

    /// See [`Storage::bytes_set_aside`].
    pub fn bytes_set_aside(&self) -> u64 {
        self.bytes_set_aside
    }

    /// See [`Storage::checkpoints`].
    pub fn checkpoints(&self) -> &Checkpoints {
        &self.checkpoints
    }

    /// See [`Storage::room`].
    pub fn room(&self) -> u64 {
        self.segments.unbroken_to(self.end) - self.end
    }

    /// See [`Storage::has_unread_metadata`].
    pub fn has_unread_metadata(&self) -> bool {
        self.has_unread_metadata
    }

    /// See [`Storage::may_recycle`].
    pub fn may_recycle(&self) -> bool {
        self.may_recycle
    }

    /// See [`Storage::bytes_with_unsaved_maps`].
    pub fn bytes_with_unsaved_maps(&self) -> u64 {
        self.bytes_with_unsaved_maps
    }

    /// See [`Storage::is_next_spare_cheap`].
    pub fn is_next_spare_cheap(&self) -> bool {
        self.is_next_spare_cheap
    }

    /// The files in which the maps of headers outlast a run.
    pub fn map_files(&self) -> MapFiles {
        MapFiles { disk: self.segments.disk.clone(), cluster: self.cluster() }
    }

    /// Whether the marker and the metadata both record `guard`.
    pub fn records(&self, guard: Guard) -> bool {
        self.guard == guard && (self.is_guard_everywhere || guard == Guard::Never)
    }

    /// Whether [`Storage::renew_reserve`] may have anything to do.
    pub fn wants_reserve(&self) -> bool {
        self.wants_reserve
    }

    /// Whether [`Storage::distrust_adopted_maps`] may have anything to do.
    pub fn has_adopted_maps(&self) -> bool {
        self.has_adopted_maps
    }

    /// How many unwritten segments have been taken along by a jump of the log's end, since the disk was opened.
    pub fn segments_carried(&self) -> u64 {
        self.segments_carried
    }

    /// Whether a write of `span` would share no block with other entries.
    pub fn is_aligned(&self, span: &Range<Offset>) -> bool {
        self.segments.is_aligned(span)
    }

    /// Begins a batch of this leader's that follows `after`. Whichever of its entries state a configuration, state this one.
    pub fn draft(&self, after: EntryId, leader_id: LeaderId, configuration: Arc<Configuration>) -> Draft {
        Draft::new(
            self.cluster(),
            self.segments.block_bytes(),
            self.segment_bytes,
            after,
            leader_id,
            configuration,
            self.version(),
        )
    }

    /// A reader of these entries, and of the checkpoints, for any thread.
    pub fn reader(&self, holdings: &Holdings) -> Reader {
        let (segments, checkpoints) = (self.segments.clone(), self.checkpoints.clone());
        Reader { segments, checkpoints, holdings: holdings.clone(), turn: None }
    }

    /// The index files.
    pub fn indexes(&self) -> Indexes {
        Indexes { disk: self.segments.disk.clone(), cluster: self.cluster() }
    }

    /// Whether there is a file for this checkpoint, whole or not.
    pub fn has_checkpoint_file(&self, at: EntryId) -> bool {
        self.segments.disk.open(&checkpoint::name(at)).is_ok()
    }

    /// The size of the checkpoint files together, or zero if they cannot be listed.
    pub fn checkpoint_file_bytes(&self) -> u64 {
        let files = self.segments.disk.list().unwrap_or_default();
        files.iter().filter(|(name, _)| name.starts_with(checkpoint::PREFIX)).map(|(_, bytes)| bytes).sum()
    }

    /// The part of the segments that is yet to be written.
    pub fn unwritten(&self) -> Range<Offset> {
        self.end..self.segments.end()
    }

    /// Whether entries can be put in `span` without first making a segment.
    pub fn has_room_for(&self, span: Range<Offset>) -> bool {
        self.segments.unbroken_to(span.start) >= span.end + HEADER_BYTES as u64
    }

    /// Whether the next segment could be made, as far as the disk can tell. One that waits to be recycled does not count: the
    /// trim that would free the next needs room for a checkpoint.
    pub fn can_grow(&self) -> bool {
        self.free_bytes().is_none_or(|free| free >= self.segment_bytes)
    }

    /// How much of the disk is free, if it can tell.
    pub fn free_bytes(&self) -> Option<u64> {
        self.segments.disk.free_bytes()
    }

    /// Whether segments from before a jump will be deleted as soon as the resting copies of the metadata allow.
    pub fn is_deleting_old_log(&self) -> bool {
        let (segments, end) = (&self.segments, self.deletable_to.min(self.next_log_start));
        let first = segments.all().next().filter(|first| first.end <= end);
        first.is_some_and(|first| segments.unbroken_to(first.start) < self.deletable_to)
    }

    /// Whether deleting the log up to `end` would free a segment.
    pub fn has_segment_before(&self, end: Offset) -> bool {
        self.first_segment_end() <= end
    }

    /// It is [`Offset::MAX`] unless another segment follows, since the last is never deleted.
    pub fn first_segment_end(&self) -> Offset {
        let first = self.segments.all().next().filter(|first| first.end < self.segments.end());
        first.map_or(Offset::MAX, |first| first.end)
    }

    /// How much of the disk will be free again once the resting copies of the metadata allow.
    pub fn deletable_bytes(&self) -> u64 {
        self.bytes_before(self.deletable_to)
    }

    /// The size of the segments that end by `end`.
    pub fn bytes_before(&self, end: Offset) -> u64 {
        self.segments.all().take_while(|segment| segment.end <= end).map(|it| it.end - it.start).sum()
    }

    /// How many bytes of entries can be set aside, if the disk can tell. The rest is left for the node to run on.
    pub fn room_to_set_aside(&self) -> Option<u64> {
        let spare = self.free_bytes()?.saturating_sub(4 * self.segment_bytes);
        // The copy is a little larger than its entries.
        Some(spare - spare / 32)
    }

    /// What is free, and what a trim at this entry would free, if the disk can tell.
    pub fn room_after_trim(&self, trim: EntryId) -> Option<u64> {
        let is_trimmed = |name: &str| {
            crate::segments::parse_name(name).is_some_and(|name| name.span.end <= trim.end)
                || checkpoint::parse_name(name).is_some_and(|index| index < trim.index)
        };
        let files = self.segments.disk.list().ok()?;
        Some(self.free_bytes()? + files.iter().filter(|it| is_trimmed(&it.0)).map(|it| it.1).sum::<u64>())
    }

    /// How much of `span` is in no segment, so that it would take new room.
    pub fn bytes_without_segment(&self, span: Range<Offset>) -> u64 {
        let shared = |it: Range<Offset>| it.end.min(span.end).saturating_sub(it.start.max(span.start));
        span.end
            .saturating_sub(span.start)
            .saturating_sub(self.segments.within(span.clone()).map(shared).sum())
    }

    /// Searches `span` for intact entries that are not `held`. What is about to be deleted is left out.
    pub fn search(&self, held: &Holdings, span: Range<Offset>) -> Unchained {
        scan::unlisted_in(&self.segments, held, span.start.max(self.deletable_to)..span.end)
    }
}
