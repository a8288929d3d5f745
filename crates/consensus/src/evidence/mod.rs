//! R5: all that a node can tell a recovery which its log does not show.
//!
//! Some of it is kept in the metadata, some in the memo, and some is found anew by each boot. [`Evidence`] owns it all, and is the
//! only code that changes it. It queues no write: a method says if one is due.

mod bounds;

pub use bounds::{Bounds, kept_of};

use crate::testimony::Testimony;
use crate::{AckBound, DiskRecord, Found, SeenStamps, Term, TermIndex};

/// The default is of a proven node that has nothing to tell.
#[derive(Default)]
pub(crate) struct Evidence {
    /// `None` just if the node is proven. [`crate::health::Health`] sets it.
    bounds: Option<Bounds>,
    /// R6: the highest entry that this machine knows to have been written, from the memo of a directory that is gone, or from
    /// an answer that it passed on to a client. It may be all that is left of a commit.
    remembered: TermIndex,
    /// The same, but only what is surely a commit. The metadata has that too.
    passed_on: TermIndex,
    /// The last of those that has called for a save.
    saved_passed_on: TermIndex,
    /// See [`crate::Metadata::reported`].
    owed: TermIndex,
    /// See [`crate::Metadata::outlived`].
    outlived: TermIndex,
    disk_record: DiskRecord,
    /// See [`crate::Metadata::is_blamed`].
    is_blamed: bool,
    /// See [`crate::MemoFile::is_led`].
    is_led: bool,
    /// See [`crate::MemoFile::owes_check`].
    owes_check: bool,
    /// See [`Testimony::left_first`].
    left_first: bool,
    /// See [`Found::is_torn`].
    is_torn: bool,
    /// See `Stance::is_unused`.
    is_unused: bool,
    /// Of the entries that the boot read, and of all that have been written since.
    pub stamps: SeenStamps,
    /// R12: another machine has run on this directory, or on an image of it, and this node has not been proven since.
    pub is_moving: bool,
}

/// The node's own log.
impl Evidence {
    /// Every node begins unproven, even if the boot table says that it `resumes`.
    pub fn at_boot(found: &Found, bounds: Bounds, remembered: TermIndex, resumes: bool) -> Evidence {
        let saved = found.metadata.as_ref();
        let passed_on = saved.map(|it| it.passed_on).unwrap_or_default();
        let is_led = resumes && found.memo.as_ref().is_some_and(|memo| memo.file.is_led);
        Evidence {
            bounds: Some(bounds),
            remembered: remembered.max(passed_on),
            passed_on,
            saved_passed_on: TermIndex::default(),
            owed: saved.map(|it| it.reported).unwrap_or_default(),
            outlived: saved.map(|it| it.outlived).unwrap_or_default(),
            disk_record: if found.drops_syncs { DiskRecord::Caught } else { DiskRecord::Clear },
            is_blamed: saved.is_some_and(|it| it.is_blamed),
            is_led,
            owes_check: resumes && found.memo.as_ref().is_some_and(|memo| memo.file.owes_check),
            left_first: is_led,
            is_torn: found.is_torn,
            is_unused: false,
            stamps: found.stamps.clone(),
            is_moving: false,
        }
    }

    /// `None` if the node is proven.
    pub fn bounds(&self) -> Option<Bounds> {
        self.bounds
    }

    pub fn is_proven(&self) -> bool {
        self.bounds.is_none()
    }

    pub fn set_bounds(&mut self, bounds: Option<Bounds>) {
        self.bounds = bounds;
        self.is_unused &= !self.is_proven();
    }

    pub fn is_unused(&self) -> bool {
        self.is_unused
    }

    pub fn on_unused(&mut self) {
        self.is_unused = !self.is_proven();
    }
}

/// Entries that its log may lack. A forced recovery voids those from before its `era`.
impl Evidence {
    /// The process has been told that `commit` is committed, and may have told a client.
    pub fn remember(&mut self, commit: TermIndex) {
        (self.remembered, self.passed_on) = (self.remembered.max(commit), self.passed_on.max(commit));
    }

    /// R6: a survey is about to be told of those. Returns whether one beyond the log's `end` has yet to be saved.
    #[must_use]
    pub fn on_surveyed(&mut self, end: TermIndex) -> bool {
        let is_unsaved = self.passed_on > self.saved_passed_on.max(end);
        if is_unsaved {
            self.saved_passed_on = self.passed_on;
        }
        is_unsaved
    }

    /// The node needs a person, and has seen that `entry` is owed. Returns whether that must be saved.
    #[must_use]
    pub fn owe(&mut self, entry: TermIndex) -> bool {
        let is_news = entry > self.owed;
        if is_news {
            (self.owed, self.remembered) = (entry, self.remembered.max(entry));
        }
        is_news
    }

    /// A target has every commit.
    pub fn on_target(&mut self) {
        (self.remembered, self.passed_on) = Default::default();
    }

    /// For a node that is proven: once its log reaches what is owed, that is settled for good.
    pub fn on_log_reaches(&mut self, end: TermIndex) {
        if end >= self.owed {
            self.owed = TermIndex::default();
        }
    }

    /// No target may be short of this.
    pub fn owed(&self, era: Term) -> TermIndex {
        since(era, self.owed)
    }

    /// See [`crate::answer::Answer::remembered`].
    pub fn to_tell(&self, era: Term) -> TermIndex {
        since(era, self.remembered.max(self.owed))
    }

    /// See [`crate::MemoFile::remembered`].
    pub fn remembered(&self) -> TermIndex {
        self.remembered
    }

    /// See [`crate::Metadata::passed_on`].
    pub fn passed_on(&self, era: Term) -> TermIndex {
        self.passed_on.max(self.owed(era))
    }
}

fn since(era: Term, entry: TermIndex) -> TermIndex {
    if entry.term >= era { entry } else { TermIndex::default() }
}

/// Its disk, and how it met an outage.
impl Evidence {
    pub fn testimony(&self) -> Testimony {
        Testimony {
            drops_syncs: self.bounds.is_some_and(|it| it.is_blamed),
            is_torn: self.is_torn && self.bounds.is_some_and(|it| it.refilling == AckBound::default()),
            outlived: self.outlived,
            left_first: self.left_first,
        }
    }

    pub fn drops_syncs(&self) -> bool {
        self.disk_record != DiskRecord::Clear
    }

    pub fn is_only_warned(&self) -> bool {
        self.disk_record == DiskRecord::Warned
    }

    pub fn set_disk_record(&mut self, record: DiskRecord) {
        self.disk_record = record;
    }

    /// A survey has shown that the disk lacks what the node acknowledged. Returns whether that is news.
    #[must_use]
    pub fn on_caught(&mut self) -> bool {
        std::mem::replace(&mut self.disk_record, DiskRecord::Caught) != DiskRecord::Caught
    }

    pub fn is_blamed(&self) -> bool {
        self.is_blamed
    }

    /// Returns whether the metadata must be saved.
    #[must_use]
    pub fn review_blame(&mut self) -> bool {
        let is_blamed = self.drops_syncs() || self.testimony().drops_syncs;
        std::mem::replace(&mut self.is_blamed, is_blamed) != is_blamed
    }

    pub fn is_led(&self) -> bool {
        self.is_led
    }

    /// Returns whether the memo must be written.
    #[must_use]
    pub fn review_leader(&mut self, has_leader: bool) -> bool {
        self.left_first &= !has_leader;
        let is_led = has_leader || self.left_first;
        std::mem::replace(&mut self.is_led, is_led) != is_led && self.is_proven()
    }

    pub fn owes_check(&self) -> bool {
        self.owes_check
    }

    /// Returns whether the memo must be written.
    #[must_use]
    pub fn review_check(&mut self, is_owed: bool) -> bool {
        std::mem::replace(&mut self.owes_check, is_owed) != is_owed && self.is_proven()
    }

    pub fn outlived(&self) -> TermIndex {
        self.outlived
    }

    /// The node is proven, and has held its log up to `end` for W. The caller saves that.
    pub fn outlive(&mut self, end: TermIndex) {
        self.outlived = end;
    }
}
