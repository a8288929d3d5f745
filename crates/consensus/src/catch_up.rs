//! R9: the plan by which a member catches up. It acknowledges new entries first, gets the state by the cheapest way second, and fetches
//! old log last.
//!
//! This file only weighs the ways, by the bytes that each moves through the member's disk. The leader asks how to bring a member to the
//! end of the log, and the member asks where to get its state. `repair/plan.rs` turns the answers into requests.

use crate::{Config, Version};

/// Log that is sent in order is written, has its fill written, and is read back. A fetched checkpoint is written, read back and loaded.
const PASSES: u64 = 3;
/// A gap of so many times `far_bytes` takes long to close in order, whatever else it costs.
const FARS_OF_A_LONG_GAP: u64 = 8;
/// A jump may have to fill a segment, which costs as much as writing a gap of so many.
const FARS_OF_A_SEGMENT: u64 = 2;

/// How a leader brings a follower to the end of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It reads the log for it. The follower keeps its state, and acknowledges new entries last.
    InOrder,
    /// The follower skips to the commit, and acknowledges new entries first.
    Jump,
}

/// What a leader knows of a follower whose next entry is no longer in memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Laggard {
    /// How much of the committed log it has yet to be sent.
    pub gap_bytes: u64,
    /// What a checkpoint of the leader's state would hold.
    pub state_bytes: u64,
    /// The leader does not hold its next entry.
    pub is_trimmed: bool,
    pub has_room: bool,
    /// The leader's reads gain too little on the log.
    pub is_chase_lost: bool,
    /// No majority keeps up without it.
    pub is_needed: bool,
    /// It has been away, and has room for a jump. One that has merely been too slow would fall behind again.
    pub has_returned: bool,
    /// Commits must age until more voters keep up.
    pub would_end_ageing: bool,
    /// A majority keep up and have the state, so any majority has a member that can take writes.
    pub is_covered: bool,
}

impl Laggard {
    /// A jump costs a member its state for a while, so it is made only if writes gain by it, or the member would never catch up.
    pub fn way(&self, version: Version, config: &Config) -> Way {
        let may_skip = self.gap_bytes > config.far_bytes && self.has_room;
        // A large state that has once fallen behind is slow to catch up, since its checkpoints hold the replay up (H3037).
        let is_long = self.gap_bytes > (FARS_OF_A_SEGMENT * config.far_bytes).max(self.state_bytes / 2);
        // Before version 5 the member may run a program whose vote waits after a jump (H1860).
        let keeps_its_vote = version >= Version::FIFTH;
        let quickens_writes =
            self.has_returned && self.would_end_ageing && is_long && self.is_covered && keeps_its_vote;
        if self.is_trimmed || may_skip && (self.is_needed || self.is_chase_lost || quickens_writes) {
            Way::Jump
        } else {
            Way::InOrder
        }
    }
}

/// Whether it pays to fetch a checkpoint of so many bytes, in place of log that the member could also be sent or replay.
pub fn is_cheaper_than_log(checkpoint_bytes: u64, log_bytes: u64, config: &Config) -> bool {
    log_bytes > checkpoint_bytes.saturating_mul(PASSES).max(FARS_OF_A_LONG_GAP * config.far_bytes)
}

/// Whether it pays to write a checkpoint of so many bytes, which spares a peer that much log before it votes.
///
/// With no leader an election waits, so it must be written and read back in less time than the log would take to fetch. Under a leader
/// the peer's disk has the clients' writes to take too. Much of the log would go in slices between those, and all of it be read again.
pub fn is_worth_writing(checkpoint_bytes: u64, log_bytes: u64, has_leader: bool, config: &Config) -> bool {
    let least = if has_leader { checkpoint_bytes / 4 } else { checkpoint_bytes.saturating_mul(2) };
    log_bytes > least.max(config.far_bytes)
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
