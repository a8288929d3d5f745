//! How far every copy of the metadata had got, in the name of an empty file (R6).
//!
//! Old metadata that is put back into the same files looks as if it had always been there, and its records would deny quorums that the
//! node has joined since. Writing over files leaves their names alone. So this one outlasts that, and shows the metadata to be old.

use crate::Disk;
use crate::failure::{Failure, sync_file, sync_names};

pub const MARKER_PREFIX: &str = "saved-";

/// Every copy has had at least this sequence number for longer than a disk can forget.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Saved(pub u64);

impl Saved {
    /// What the markers among `files` say. Files that were put back can bring an older one with them.
    pub fn marked(files: &[(String, u64)]) -> Saved {
        let named = files.iter().filter_map(|(name, _)| name.strip_prefix(MARKER_PREFIX)?.parse().ok());
        // A node counts on from here, so it must be far from the end of the numbers.
        named.filter(|&sequence| sequence < u64::MAX / 2).map(Saved).max().unwrap_or_default()
    }

    /// Makes its marker, durably, out of that of `old` if there is one.
    pub fn mark(self, disk: &dyn Disk, old: Saved) -> Result<(), Failure> {
        if disk.rename(&old.name(), &self.name()).is_err() {
            sync_file(&*disk.create(&self.name())?)?;
        }
        sync_names(disk)
    }

    fn name(self) -> String {
        format!("{MARKER_PREFIX}{}", self.0)
    }
}
