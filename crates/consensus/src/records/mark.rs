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
pub(crate) struct MarkWriter {
    mark: Mark,
    ageing: Ageing,
    /// See [`MarkWriter::is_presumed`].
    is_presumed: bool,
}

impl MarkWriter {
    pub fn new(saved: Mark) -> MarkWriter {
        MarkWriter { mark: saved, ageing: Ageing::default(), is_presumed: false }
    }

    pub fn get(&self) -> Mark {
        self.mark
    }

    pub fn timer(&mut self) -> &mut Ageing {
        &mut self.ageing
    }

    /// Whether a power loss could leave this disk with the mark.
    pub fn may_show(&self) -> bool {
        self.mark != Mark::None
    }

    /// Whether that is so only if a copy of the metadata that was twice read as damaged is intact after all. A rack's outage often
    /// leaves such copies, and its return must not wait for them.
    pub fn is_presumed(&self) -> bool {
        self.is_presumed
    }

    pub fn presume(&mut self) {
        self.is_presumed = true;
    }

    pub fn has_stopped(&self) -> bool {
        self.mark == Mark::Stopped
    }

    pub fn leave(&mut self) {
        *self = MarkWriter::new(Mark::Stopped);
    }

    /// A promise is about to be made.
    #[must_use]
    pub fn withdraw(&mut self, now: Time) -> bool {
        let next = match self.mark {
            Mark::Stopped => Mark::Withdrawn,
            Mark::Withdrawn if self.ageing.is_done(now) => Mark::None,
            _ => return false,
        };
        *self = MarkWriter::new(next);
        true
    }
}
