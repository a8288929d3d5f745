//! Whether authentication has ever been on in this directory's cluster.
//!
//! A node that waits, or reports a loss, may never load the state that says so, and it is just then that `caulk recover`
//! is asked of it. So the answer is also kept in the name of an empty file, which no damage to a block can change.
//! The metadata and the memo have it too, in case that file is deleted.

use crate::Disk;
use crate::failure::{Failure, sync_file, sync_names};
use caulk_consensus::Index;
use serde::{Deserialize, Serialize};

pub const MARKER: &str = "authentication";

/// What a node knows of authentication, without its state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Guard {
    /// Nobody that it has heard from has ever seen authentication on.
    #[default]
    Never,
    /// It has been on, at some time. Or a member that had only checkpoints left could not tell.
    Once,
    /// The node saw it on after this entry, and has not seen it off since.
    Since(Index),
}

impl Guard {
    fn name(self) -> Option<String> {
        match self {
            Guard::Never => None,
            Guard::Once => Some(MARKER.into()),
            Guard::Since(index) => Some(format!("{MARKER}-since-{}", index.0)),
        }
    }

    /// What the markers among `files` say. A crash can leave two.
    pub(crate) fn marked(files: &[(String, u64)]) -> Guard {
        let parse = |rest: &str| rest.strip_prefix("-since-")?.parse().ok().map(Index).map(Guard::Since);
        let rests = files.iter().filter_map(|(name, _)| name.strip_prefix(MARKER));
        rests.map(|rest| parse(rest).unwrap_or(Guard::Once)).max().unwrap_or_default()
    }

    /// Makes its marker, durably, and then removes that of `old`.
    pub(crate) fn mark(self, disk: &dyn Disk, old: Guard) -> Result<(), Failure> {
        let Some(name) = self.name() else { return Ok(()) };
        sync_file(&*disk.create(&name)?)?;
        sync_names(disk)?;
        // One that stays only makes `caulk recover` more careful.
        old.name().into_iter().for_each(|old| _ = disk.remove(&old));
        Ok(())
    }
}
