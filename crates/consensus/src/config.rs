//! The settings that the protocol depends on.

use crate::{Member, Members, Seats};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Member,
    /// 1, 3 or 5.
    pub size: usize,
    /// This node's peer address, which it must hold the seat for (R7).
    pub address: String,
    /// W: how far back a disk may silently forget.
    pub fsync_window: Duration,
    /// Gives up R5's second row.
    pub strict_recovery: bool,
    pub heartbeat_interval: Duration,
    pub election_timeout: Duration,
    /// How long news of a commit waits for an append to ride on.
    pub commit_delay: Duration,
    /// The size of one fetch. Windows and buffers are multiples of it.
    pub io_unit_bytes: u64,
    /// How many pieces of a checkpoint make a slice.
    pub io_unit_chunks: u32,
    /// The most log that pins may keep below the trim point.
    pub pin_bytes: u64,
}

impl Config {
    pub fn everyone(&self) -> Members {
        Members::all(self.size)
    }

    pub fn peers(&self) -> Members {
        self.everyone().without(self.me)
    }

    /// Whether another machine may be speaking for this member (R7).
    pub(crate) fn is_displaced(&self, seats: &Seats) -> bool {
        self.size > 1 && seats.is_elsewhere(self.me, &self.address)
    }

    /// Whether an unfinished write proves that nothing after it was acknowledged. A lone member must take it so, or
    /// refuse after an honest power loss.
    pub(crate) fn trusts_gaps(&self) -> bool {
        self.fsync_window.is_zero() || self.size == 1
    }

    pub(crate) fn chunk_bytes(&self) -> u64 {
        self.io_unit_bytes / u64::from(self.io_unit_chunks)
    }

    pub fn majority(&self) -> usize {
        self.size / 2 + 1
    }

    /// Only five members have the four-node quorums and trios of R3. Fewer use plain majorities.
    pub fn has_trios(&self) -> bool {
        self.size == 5
    }

    /// The quorum that needs no permits.
    pub fn wide_quorum(&self) -> usize {
        if self.has_trios() { 4 } else { self.majority() }
    }
}
