//! What a node is told at start: its settings, and the machine that it runs on.

use caulk_consensus::{AfterBlackout, DirectoryId, Introduction, Member, Outage, Secret, Time, Versions};
use caulk_storage::{Compression, Disk, Effort, Memory, Owner};
use std::sync::Arc;
use std::time::Duration;

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This member's name, for people to read.
    pub name: String,
    /// The peer address that this node advertises. That is what makes it the member that it is (R11).
    pub address: String,
    /// The names and peer addresses of `--initial-cluster`. They are only somewhere to ask: who the members are is in the
    /// log.
    pub initial_cluster: Vec<(String, String)>,
    /// That list was given, and with `--initial-cluster-state existing`. So it is believed even if it names nobody else.
    pub lists_existing_cluster: bool,
    /// This member's rack, or whatever else it loses power together with.
    pub rack: Option<String>,
    /// `--keeper`: it holds only the entries that have not aged, and serves no client.
    pub is_keeper: bool,
    /// `--power-safe-disk`: this keeper's disk is declared to keep every sync through a power cut.
    pub has_power_safe_disk: bool,
    /// What its program supports. Only the simulator, which plays older and newer programs, has any other than
    /// [`Versions::SUPPORTED`].
    pub versions: Versions,
    /// W: how far back a disk may silently forget.
    pub fsync_window: Duration,
    /// `--survive-power-loss-of`: it decides which commits wait until they have aged.
    pub survives: Outage,
    /// `--strict-recovery`: no node's records rule out a quorum, so a recovery needs more of the members.
    // Off by default, since it gives up resuming on three nodes. For its unmeasured gain, and when to turn it on, see
    // the flag in crates/server/src/settings/args.rs, and journal/bugs/k05-an-image-looks-like-a-power-loss.md.
    pub strict_recovery: bool,
    /// `--after-blackout`: whether the cluster goes on without proof that a blackout has cost no write.
    pub after_blackout: AfterBlackout,
    /// `--allow-lone-voter-changes`: while this node leads, the voters may change from one to two, or from two to one.
    // Off by default, since a lone voter's image can fork the history. For its unmeasured gain, and when to turn it on,
    // see the flag in crates/server/src/settings/args.rs, and journal/bugs/l06-an-old-copy-forks-the-history.md.
    pub allows_lone_voter_changes: bool,
    /// How a leader gets the secret that follows a removal (R11). `None` if peers prove nothing, so that it would be of no use.
    pub draw_secret: Option<fn() -> Secret>,
    /// Raft's.
    pub heartbeat_interval: Duration,
    /// Raft's.
    pub election_timeout: Duration,
    /// How long a request may wait for an answer, apart from the time that commits take to age. See
    /// [`Config::call_timeout`].
    pub request_timeout: Duration,
    /// A busy leader starts at most one batch in this time, on average.
    pub batch_interval: Duration,
    /// A batch of this many commands is made by a job.
    pub background_batch_commands: usize,
    /// An entry whose deletions and copies of old versions would take more gets [a preface](caulk_kv::Preface).
    pub huge_entry_bytes: u64,
    /// Rounded up to whole blocks.
    pub segment_bytes: u64,
    /// The most segments that a busy log has ready, beyond the one that it needs next. Of those that are cheap to recycle,
    /// it has five times as many.
    pub segments_in_stock: u64,
    /// How values are stored while this node leads.
    pub compression: Compression,
    /// How much of the log is kept, for watches and reads of old revisions.
    pub retain_bytes: u64,
    /// `--retain-time`: more is kept until the history reaches this far back.
    // Zero by default, since the disk must then be larger. For its gain, and when to set it, see the flag in
    // crates/server/src/settings/args.rs, and journal/scaled-units.md.
    pub retain_time: Duration,
    /// The most log that is kept for the sake of that.
    pub max_retain_bytes: u64,
    /// With more keys and values than this, trim units are scaled to the state.
    pub large_state_bytes: u64,
    /// Checkpoints are put off until replaying the log since the last would take as long as reading this much.
    pub replay_bytes: u64,
    /// The index gets a delta for this much log, or more with a large state. A node that would read less than this anyway has no
    /// index. With `None`, index files are neither written nor read.
    pub index_bytes: Option<u64>,
    /// The most log that pins may keep below the trim point.
    pub pin_bytes: u64,
    /// A node that lacks more than this many I/O units of the log may pass over them, and fetch them later.
    pub far_units: u64,
    /// The unit of bulk work: one fetch (more if they crawl), one read of the scrubber. Buffers and windows are multiples of it.
    pub io_unit_bytes: u64,
    /// The usual size of a checkpoint's chunks. The same on every member.
    pub chunk_bytes: u64,
    /// How much of the log is read before the node may vote.
    pub verify_on_start: VerifyOnStart,
    /// The scrubber reads everything at least once in this time, unless the machine's budget holds it back.
    pub scrub_interval: Duration,
    /// The most operations in one transaction, as in etcd.
    pub max_txn_ops: usize,
    /// While this node leads, a state that takes up this much memory may not grow.
    pub quota_bytes: u64,
    /// How often an idle watch that asked for it is told how far it is.
    pub watch_progress_interval: Duration,
}

impl Config {
    /// Twice etcd's. It has room for a million keys of 2 kB.
    pub const DEFAULT_QUOTA_BYTES: u64 = 4 << 30;

    /// What ageing can add to a call (R13). In a failover among three nodes the votes, the new leader's first entry and
    /// the write itself age one after another.
    pub fn longest_ageing(&self) -> Duration {
        3 * self.fsync_window
    }

    /// How long anything may wait that needs a commit.
    pub fn call_timeout(&self) -> Duration {
        self.request_timeout + self.longest_ageing()
    }

    /// A node goes on beside a write for so long. Then it waits for the disk, and is silent like a dead node. So its peers replace it, and
    /// nothing piles up behind a disk that hangs.
    pub(crate) fn write_patience(&self) -> Duration {
        self.election_timeout / 4
    }

    /// A lease outlasts its time to live by this much, for the reply to its last renewal to arrive.
    pub(crate) fn lease_grace(&self) -> Duration {
        self.election_timeout / 4
    }

    /// A checkpoint's snapshot keeps alive the versions that later entries replace. Where that may be more than this,
    /// memory counts for more than time. The usual state is smaller.
    pub(crate) fn old_version_bytes(&self) -> u64 {
        64 * self.io_unit_bytes
    }

    /// For a start that would otherwise read so many `bytes` of checkpoint and log.
    pub(crate) fn is_worth_an_index(&self, bytes: u64) -> bool {
        self.index_bytes.is_some_and(|least| bytes >= least)
    }

    /// `replay_bytes`, but less for a short log, which cannot be trimmed beyond its last checkpoint.
    pub(crate) fn longest_replay_bytes(&self) -> u64 {
        self.replay_bytes.min(self.retain_bytes / 10 * 3)
    }

    /// The disk that a member needs for so much log, and so many bytes of keys and values. The manual gives the reasons.
    pub fn needed_disk_bytes(&self, retained_bytes: u64, data_bytes: u64) -> u64 {
        let parts = [retained_bytes, retained_bytes / 2, self.pin_bytes, data_bytes.saturating_mul(6)];
        parts.into_iter().fold(17 * self.segment_bytes, u64::saturating_add)
    }

    /// What it needs besides, if the log grows by so many bytes a second. That can be twice what clients write.
    ///
    /// Old log waits for a checkpoint to age, and then for each resting copy of the metadata. The checkpoints that are ageing take up
    /// the rest. With the defaults it comes to 15 s of the log.
    pub fn disk_bytes_for_writes(&self, log_bytes_per_second: u64) -> u64 {
        let time = 6 * self.fsync_window + 2 * self.election_timeout + Duration::from_secs(1);
        (log_bytes_per_second as f64 * time.as_secs_f64()) as u64
    }

    /// `retain_bytes`, or what `retain_time` may keep if that is more.
    pub fn most_retained_bytes(&self) -> u64 {
        if self.retain_time.is_zero() {
            self.retain_bytes
        } else {
            self.retain_bytes.max(self.max_retain_bytes)
        }
    }

    pub(crate) fn is_large(&self, data_bytes: u64) -> bool {
        data_bytes > self.large_state_bytes
    }

    /// The log is trimmed by about this much at a time, unless the state is large.
    pub(crate) fn trim_unit_bytes(&self) -> u64 {
        self.retain_bytes / 16
    }

    /// The least of the log that is history. That begins two units into it.
    pub(crate) fn history_bytes(&self) -> u64 {
        self.retain_bytes - 2 * self.trim_unit_bytes()
    }

    /// Room for all the segments of one trim, which the log takes up again before the next. More would only sit idle.
    pub(crate) fn recyclable_bytes(&self) -> u64 {
        self.trim_unit_bytes().min(256 * self.io_unit_bytes) + 2 * self.segment_bytes
    }

    /// The log has no more room than this, unless segments that were cheap to recycle have gone into stock.
    pub(crate) fn usual_room_bytes(&self) -> u64 {
        (self.segments_in_stock + 2) * self.segment_bytes
    }

    /// The most of those. It covers a usual trim, and is bounded since a start looks at each segment.
    pub(crate) fn cheap_stock_bytes(&self) -> u64 {
        5 * self.segments_in_stock * self.segment_bytes
    }

    /// The defaults of `caulk serve`.
    pub fn new(name: String, address: String, initial_cluster: Vec<(String, String)>) -> Config {
        Config {
            name,
            address,
            initial_cluster,
            lists_existing_cluster: false,
            rack: None,
            is_keeper: false,
            has_power_safe_disk: false,
            versions: Versions::SUPPORTED,
            fsync_window: Duration::from_secs(2),
            survives: Outage::Three,
            strict_recovery: false,
            after_blackout: AfterBlackout::Report,
            allows_lone_voter_changes: false,
            draw_secret: None,
            heartbeat_interval: Duration::from_millis(100),
            election_timeout: Duration::from_secs(1),
            request_timeout: Duration::from_secs(7),
            batch_interval: Duration::from_millis(1),
            background_batch_commands: 128,
            huge_entry_bytes: 4 << 20,
            segment_bytes: 16 << 20,
            segments_in_stock: 2,
            retain_bytes: 2_000_000_000,
            retain_time: Duration::ZERO,
            max_retain_bytes: 16_000_000_000,
            large_state_bytes: 100_000_000,
            replay_bytes: 600_000_000,
            index_bytes: Some(16 << 20),
            compression: Compression::default(),
            pin_bytes: 1 << 30,
            far_units: 8,
            io_unit_bytes: 1 << 20,
            chunk_bytes: 64 << 10,
            verify_on_start: VerifyOnStart::Budget,
            scrub_interval: Duration::from_secs(3600),
            max_txn_ops: 128,
            quota_bytes: Config::DEFAULT_QUOTA_BYTES,
            watch_progress_interval: Duration::from_secs(5),
        }
    }

    pub(crate) fn storage(&self) -> caulk_storage::Settings {
        caulk_storage::Settings {
            owner: Owner { name: self.name.clone(), address: self.address.clone() },
            versions: self.versions,
            segment_bytes: self.segment_bytes,
            recyclable_bytes: self.recyclable_bytes(),
            io_unit_bytes: self.io_unit_bytes,
            may_lie: !self.fsync_window.is_zero() || self.strict_recovery,
            is_unpacking: false,
            effort: if self.verify_on_start == VerifyOnStart::Full { Effort::Full } else { Effort::Glance },
            gives_up_unreadable: false,
            only_reads: false,
        }
    }

    /// `sponsors` count as if they were in `--initial-cluster`.
    pub(crate) fn for_consensus(
        &self,
        directory: DirectoryId,
        sponsors: &[String],
    ) -> caulk_consensus::Config {
        caulk_consensus::Config {
            own: self.introduction(directory),
            me: self.me(),
            seeds: self.seeds().chain(sponsors).cloned().collect(),
            fsync_window: self.fsync_window,
            survives: self.survives,
            strict_recovery: self.strict_recovery,
            after_blackout: self.after_blackout,
            allows_lone_voter_changes: self.allows_lone_voter_changes,
            draw_secret: self.draw_secret,
            heartbeat_interval: self.heartbeat_interval,
            election_timeout: self.election_timeout,
            commit_delay: (self.batch_interval * 3 / 2).max(Duration::from_micros(500)),
            io_unit_bytes: self.io_unit_bytes,
            io_unit_chunks: (self.io_unit_bytes / self.chunk_bytes).clamp(1, 1024) as u32,
            pin_bytes: self.pin_bytes,
            far_bytes: self.far_units * self.io_unit_bytes,
        }
    }

    /// The member that this node is.
    pub fn me(&self) -> Member {
        Member::at(&self.address)
    }

    pub(crate) fn seeds(&self) -> impl Iterator<Item = &String> {
        self.initial_cluster.iter().map(|(_, address)| address)
    }

    pub(crate) fn introduction(&self, directory: DirectoryId) -> Introduction {
        Introduction {
            name: self.name.clone(),
            address: self.address.clone(),
            rack: self.rack.clone(),
            directory,
            versions: self.versions,
        }
    }
}

/// How much of the log is read before the node may vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerifyOnStart {
    /// The metadata and the newest part.
    Tail,
    /// Then as much more as the machine's budget allows in half a second.
    Budget,
    /// All of it.
    Full,
}

/// The machine's clock. The node reads it itself because time passes while it waits for the disk.
pub trait Clock: Send + Sync {
    /// The time since some moment in the past. It never goes back.
    fn now(&self) -> Time;
    /// In microseconds since 1970. It may be wrong, and may jump.
    fn wall_clock(&self) -> u64;
    /// This thread has waited for another, which read `time` as it ended. Only a simulated clock can be behind that.
    fn catch_up_with(&self, _time: Time) {}
}

/// All that a node can observe, apart from what it is handed.
pub struct Machine {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// Where the memo is kept.
    pub memory: Box<dyn Memory>,
    /// The time.
    pub clock: Arc<dyn Clock>,
    /// Fresh for every process.
    pub seed: u64,
}
