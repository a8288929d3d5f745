//! The settings that the protocol depends on. Who the members are is not among them: that is in the log.

use crate::rules::{Assumptions, Rules};
use crate::{AfterBlackout, Introduction, Member, Outage, Secret};
use std::time::Duration;

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who this node is.
    pub own: Introduction,
    /// `own.member()`.
    pub me: Member,
    /// The addresses of `--initial-cluster`. They are only somewhere to ask, and never count towards anything.
    pub seeds: Vec<String>,
    /// W: how far back a disk may silently forget. What has been on a disk for this long is *aged*.
    pub fsync_window: Duration,
    /// Decides which commits wait until they have aged (R13), and so what a survey may conclude from that.
    pub survives: Outage,
    /// No node's records rule out a quorum (R5), so a recovery needs a majority of witnesses or everyone.
    // Off by default, since it gives up resuming on three nodes. For its unmeasured gain, and when to turn it on, see
    // the flag in crates/server/src/settings/args.rs, and journal/bugs/k05-an-image-looks-like-a-power-loss.md.
    pub strict_recovery: bool,
    /// R5: whether this voter demands proof that a blackout has cost no commit.
    pub after_blackout: AfterBlackout,
    /// While this node leads, the voters may change from one to two, or from two to one (R11).
    // Off by default, since a lone voter's image can fork the history. For its unmeasured gain, and when to turn it on,
    // see the flag in crates/server/src/settings/args.rs, and journal/bugs/l06-an-old-copy-forks-the-history.md.
    pub allows_lone_voter_changes: bool,
    /// How a leader gets the secret that follows a removal (R11). `None` if peers prove nothing, so that it would be of no use.
    pub draw_secret: Option<fn() -> Secret>,
    /// Raft's. A busy leader is suspected after one and a half of these.
    pub heartbeat_interval: Duration,
    /// Raft's.
    pub election_timeout: Duration,
    /// How long news of a commit waits for an append to ride on.
    pub commit_delay: Duration,
    /// The size of one fetch. Windows and buffers are multiples of it.
    pub io_unit_bytes: u64,
    /// How many chunks of a checkpoint make an I/O unit.
    pub io_unit_chunks: u32,
    /// The most log that pins may keep below the trim point.
    pub pin_bytes: u64,
    /// R9: a node that lacks more of the log than this is far behind.
    pub far_bytes: u64,
}

impl Config {
    pub(crate) fn assumptions(&self) -> Assumptions {
        let Config { fsync_window, survives, strict_recovery, .. } = *self;
        Assumptions { fsync_window, survives, strict_recovery }
    }

    pub(crate) fn rules(&self) -> Rules {
        Rules::of(self.assumptions())
    }

    /// How long a peer may take to see an entry age, by this node's clock. Clocks differ, and ageing is counted in steps.
    pub(crate) fn longest_window(&self) -> Duration {
        self.fsync_window * 4 / 3
    }

    pub(crate) fn chunk_bytes(&self) -> u64 {
        self.io_unit_bytes / u64::from(self.io_unit_chunks)
    }

    /// R9: the log may always grow by this much in an election timeout, whoever asks for less. It is an I/O unit, unless that
    /// alone would soon use up a pin.
    pub(crate) fn least_pace_bytes(&self) -> u64 {
        (self.pin_bytes / 16).clamp(self.io_unit_bytes.div_ceil(16), self.io_unit_bytes)
    }

    /// R14: a node that usually keeps messages waiting for this long is too slow to lead.
    pub(crate) fn slow_delay(&self) -> Duration {
        self.heartbeat_interval / 4
    }

    /// R14: the shortest silence after which a leader or a follower is suspected.
    pub(crate) fn shortest_silence(&self) -> Duration {
        (self.heartbeat_interval * 3 / 2).min(self.election_timeout)
    }
}
