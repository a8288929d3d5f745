//! R9: the plan by which a member catches up. It acknowledges new entries first, gets the state by the cheapest way second, and fetches
//! old log last.
//!
//! This file only weighs the ways, by the bytes that each moves through the member's disk. The leader asks how to bring a member to the
//! end of the log, and the member asks where to get its state. `repair/plan.rs` turns the answers into requests.

use crate::message::Fitness;
use crate::{Config, Version};

/// A member that gives up its vote must be able to get it back within promise 5's time, at a node's share of a disk. So it may have no
/// more than this to fetch, in I/O units.
const UNITS_TO_VOTE_AGAIN: u64 = 256;
/// Log that is sent in order is written, has its fill written, and is read back. A fetched checkpoint is written, read back and loaded.
const PASSES: u64 = 3;
/// A gap of so many times `far_bytes` takes long to close in order, whatever else it costs.
const FARS_OF_A_LONG_GAP: u64 = 8;

/// How a leader brings a follower to the end of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It reads the log for it. The follower keeps its vote, and acknowledges new entries last.
    InOrder,
    /// The follower skips to the commit, since there is no other way.
    Jump,
    /// It skips to the commit, since that is quicker. That never lets it vote without the state.
    Shortcut,
}

/// What a leader knows of a follower whose next entry is no longer in memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Laggard {
    /// How much of the committed log it has yet to be sent.
    pub gap_bytes: u64,
    /// The leader does not hold its next entry.
    pub is_trimmed: bool,
    pub fitness: Fitness,
    /// Its disk has room for another segment.
    pub can_grow: bool,
    /// It has not served since its last jump. One that is slower than the load would otherwise skip for ever, and never vote.
    pub has_jumped: bool,
    /// The leader's reads gain too little on the log.
    pub is_chase_lost: bool,
    /// No majority keeps up without it.
    pub is_needed: bool,
    /// Commits must age until it keeps up.
    pub is_awaited: bool,
}

impl Laggard {
    pub fn way(&self, state_bytes: Option<u64>, version: Version, config: &Config) -> Way {
        let Laggard { gap_bytes, fitness, .. } = *self;
        let may_skip = gap_bytes > config.far_bytes && fitness.has_room;
        let state_bytes = state_bytes.unwrap_or(u64::MAX);
        let is_soon_fetched = gap_bytes.min(state_bytes) <= UNITS_TO_VOTE_AGAIN * config.io_unit_bytes;
        let soon_votes_again = is_soon_fetched && self.can_grow && !self.has_jumped;
        let is_worth_it =
            self.is_awaited || !fitness.serving || is_cheaper_than_log(state_bytes, gap_bytes, config);
        if self.is_trimmed || may_skip && (self.is_needed || self.is_chase_lost) {
            Way::Jump
        } else if may_skip && is_worth_it && soon_votes_again && version >= Version::FOURTH {
            Way::Shortcut
        } else {
            Way::InOrder
        }
    }
}

/// Whether it pays to fetch a checkpoint of so many bytes, in place of log that the member could also be sent or replay.
pub fn is_cheaper_than_log(checkpoint_bytes: u64, log_bytes: u64, config: &Config) -> bool {
    log_bytes > checkpoint_bytes.saturating_mul(PASSES).max(FARS_OF_A_LONG_GAP * config.far_bytes)
}

/// Whether it pays to load a checkpoint that is already on the disk, in place of replaying the log up to it.
pub fn is_quicker_to_load(checkpoint_bytes: u64, log_bytes: u64, config: &Config) -> bool {
    log_bytes > checkpoint_bytes.saturating_mul(2).max(FARS_OF_A_LONG_GAP * config.far_bytes)
}

/// Whether it pays to fetch a checkpoint that lets so much trimmed log be deleted. The less room is left, the sooner it does.
pub fn is_worth_freeing(
    checkpoint_bytes: u64,
    log_bytes: u64,
    free_bytes: Option<u64>,
    config: &Config,
) -> bool {
    let enough = checkpoint_bytes.saturating_mul(PASSES).min(free_bytes.unwrap_or(u64::MAX));
    log_bytes > enough.max(checkpoint_bytes).max(config.far_bytes)
}
