//! R6: the mark of a clean stop, by which a node denies having promised anything since.

use super::Ageing;
use crate::Time;
use serde::{Deserialize, Serialize};

/// What a disk says of a clean stop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mark {
    #[default]
    None,
    /// The node has promised nothing since it stopped. Its term and `synced_to` were saved with this, so they are complete.
    Stopped,
    /// It has promised more. Until this has aged, a power loss can bring `Stopped` back.
    Withdrawn,
}

impl Mark {
    pub fn withdrawn(self) -> Mark {
        if self == Mark::None { Mark::None } else { Mark::Withdrawn }
    }
}

#[derive(Debug)]
pub(crate) struct MarkWriter(Mark, Ageing);

impl MarkWriter {
    pub fn new(saved: Mark) -> MarkWriter {
        MarkWriter(saved, Ageing::default())
    }

    pub fn get(&self) -> Mark {
        self.0
    }

    pub fn timer(&mut self) -> &mut Ageing {
        &mut self.1
    }

    /// Whether a power loss could leave this disk with the mark.
    pub fn may_show(&self) -> bool {
        self.0 != Mark::None
    }

    pub fn has_stopped(&self) -> bool {
        self.0 == Mark::Stopped
    }

    pub fn leave(&mut self) {
        *self = MarkWriter::new(Mark::Stopped);
    }

    /// A promise is about to be made.
    #[must_use]
    pub fn withdraw(&mut self, now: Time) -> bool {
        let next = match *self {
            MarkWriter(Mark::Stopped, _) => Mark::Withdrawn,
            MarkWriter(Mark::Withdrawn, ageing) if ageing.is_done(now) => Mark::None,
            _ => return false,
        };
        *self = MarkWriter::new(next);
        true
    }
}
