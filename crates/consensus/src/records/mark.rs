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
    /// Since version 5: as `Stopped`, and the node promises nothing while this could come back, whatever `--after-blackout` it next
    /// starts with. Only this kind is proof by itself (R5, row 4c).
    Binding,
    /// Since version 5: until this has aged, a power loss can bring `Binding` back.
    BindingWithdrawn,
}

impl Mark {
    pub fn withdrawn(self) -> Mark {
        match self {
            Mark::None => Mark::None,
            Mark::Stopped | Mark::Withdrawn => Mark::Withdrawn,
            Mark::Binding | Mark::BindingWithdrawn => Mark::BindingWithdrawn,
        }
    }

    pub fn is_a_stop(self) -> bool {
        matches!(self, Mark::Stopped | Mark::Binding)
    }

    /// Whether a power loss could leave this disk with a binding mark.
    pub fn binds(self) -> bool {
        matches!(self, Mark::Binding | Mark::BindingWithdrawn)
    }
}

#[derive(Debug)]
pub(crate) struct MarkWriter {
    mark: Mark,
    ageing: Ageing,
}

impl MarkWriter {
    pub fn new(saved: Mark) -> MarkWriter {
        MarkWriter { mark: saved, ageing: Ageing::default() }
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

    pub fn has_stopped(&self) -> bool {
        self.mark.is_a_stop()
    }

    /// A binding mark that could still come back must go on binding the next start.
    pub fn leave(&mut self, binds: bool) {
        *self = MarkWriter::new(if binds || self.mark.binds() { Mark::Binding } else { Mark::Stopped });
    }

    /// A promise is about to be made.
    #[must_use]
    pub fn withdraw(&mut self, now: Time) -> bool {
        let next = match self.mark {
            Mark::Stopped | Mark::Binding => self.mark.withdrawn(),
            Mark::Withdrawn | Mark::BindingWithdrawn if self.ageing.is_done(now) => Mark::None,
            _ => return false,
        };
        *self = MarkWriter::new(next);
        true
    }
}
