//! Starting from a local index, before the values have been read.
//!
//! The `writer` keeps an index of the state on the disk, a little behind the log. A node that starts has `load` read that instead of
//! its checkpoint and the log after it. Its state is then *cold*: it has every key, follows the log and executes commands, but values
//! are absent. The `warmer` reads those from their `sources`, first the ones that a command waits for, until the state is *warm*.
//!
//! Only a warm state counts as a copy of the state, or is made into a checkpoint, a backup or a hash. Nothing is trimmed on the
//! strength of an index, and consensus never hears of one.

mod load;
mod sources;
mod warmer;
mod writer;

pub(super) use load::{Attempt, Started};
pub(super) use warmer::{Warmed, Warmer, Warmth};
pub(super) use writer::{IndexWriter, Written};
