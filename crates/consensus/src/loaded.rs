//! How much of the state a node has in memory. Leadership and recovery ask different things of that.

/// The node around consensus says which it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Loaded {
    /// There is no state, or it cannot follow the log yet.
    #[default]
    No,
    /// The state follows the log, but some of its values are only on the disk.
    Cold,
    /// The state exists with all its values, and is not held up by anything but the arrival of entries.
    Whole,
}

impl Loaded {
    /// Whether the node could answer clients at once, if it led.
    pub fn can_execute_writes(self) -> bool {
        self != Loaded::No
    }

    /// Whether its memory counts as a copy of the state, from which a checkpoint could be written.
    pub fn holds_whole_state(self) -> bool {
        self == Loaded::Whole
    }
}
