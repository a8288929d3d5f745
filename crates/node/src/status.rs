//! What a node says about itself: the body of `GET /status`.

use caulk_consensus::{KeeperInfo, Tenure, Version, Versions};
use serde::{Deserialize, Serialize};

/// What a leader ends leases by.
pub struct LeaseKeeping<'a> {
    /// The leadership.
    pub leader_id: caulk_consensus::LeaderId,
    /// How many grants and renewals it has made.
    pub renewals: u64,
    /// Has their deadlines, with those that are in no entry.
    pub store: &'a caulk_kv::Store,
}

/// The little of a [`Status`] that serving a client depends on. Unlike the whole, it is cheap enough for every step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Headline {
    /// See [`Status::cluster_id`].
    pub cluster_id: u64,
    /// See [`Status::term`].
    pub term: u32,
    /// How long the leader has been silent, if one is known. See [`Status::leader_silent_ms`].
    pub leader_silence: Option<std::time::Duration>,
    /// This node's [`MemberStatus::tenure`].
    pub tenure: Tenure,
    /// The cluster has only one voter.
    pub has_lone_voter: bool,
    /// See [`Status::revision`].
    pub revision: i64,
    /// See [`Status::state_bytes`].
    pub state_bytes: u64,
    /// `revision` is no lower than any that this node showed before it was started.
    pub has_caught_up: bool,
    /// See [`Status::auth_enabled`].
    pub auth_enabled: bool,
    /// Authentication has been on, so `recover` needs an administrator.
    pub is_guarded: bool,
    /// While commits are slow, how much that may add to a call. Otherwise zero.
    pub ageing: std::time::Duration,
    /// Any such delay comes of the load, and not of a lack of voters.
    pub is_delay_due_to_load: bool,
}

/// A missing field reads as its default, so that one version's tools can read another version's nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// This node's `--name`.
    pub name: String,
    /// Its health.
    pub state: State,
    /// Raft's.
    pub role: Role,
    /// Raft's. It never falls while the process lives.
    pub term: u32,
    /// Known and unrepaired.
    pub damage: Vec<Damage>,
    /// The members without whom this node, or the cluster, cannot go on.
    pub waiting_for: Vec<String>,
    /// What is lost, if `state` says so.
    pub loss: Option<Loss>,
    /// One sentence: what is going on, and why.
    pub detail: String,
    /// What a person must do, if the cluster has no member at this node's address.
    pub misplaced: Option<String>,
    /// What is wrong with its links, such as a look-up that fails, each in words. The links may work all the same.
    pub link_troubles: Vec<String>,
    /// The cluster's public id; zero while the node is blank.
    pub cluster_id: u64,
    /// The version of the formats that it knows the cluster to use. `None` while it is blank.
    pub cluster_version: Option<Version>,
    /// The versions that its program supports.
    pub supported_versions: Versions,
    /// This node's directory id, in hexadecimal. It has none while it is blank.
    pub directory: Option<String>,
    /// As the end of this node's log has them, or `--initial-cluster` while it has no configuration.
    pub members: Vec<MemberStatus>,
    /// As the end of this node's log has them. They are not among `members`.
    pub keepers: Vec<KeeperStatus>,
    /// The addresses of those of both that are held for maintenance.
    pub held: Vec<String>,
    /// Only from a leader, at version 4 or later. It changes with the leadership, the configuration, the holds, and whenever a member
    /// falls silent, returns or finds damage. A change of members may be made to depend on it.
    pub standing: Option<String>,
    /// How far a change of voters has come at the end of its log, if one is under way.
    pub change: Option<ChangeStep>,
    /// It follows the log without counting: it is no voter, or its directory is not yet the one on record.
    pub learner: bool,
    /// It is serving, is a voter on the directory on record, lacks none of the log, and its leader counts it.
    pub counts: bool,
    /// Its directory holds a backup that the members have yet to unpack.
    pub restoring: bool,
    /// The id that the restored cluster has, while this node unpacks its backup or fails to. Otherwise zero.
    pub restored_cluster_id: u64,
    /// Its directory is of an older version, or may be, and it changes nothing until the voters are ready to migrate.
    pub migrating: bool,
    /// It knows that it has been removed from the cluster.
    pub removed: bool,
    /// The member that this node has on record as away, and is not counted together with.
    pub away: Option<String>,
    /// This node's peer address.
    pub address: String,
    /// This node's `--rack`.
    pub rack: Option<String>,
    /// The name of the leader that it knows of.
    pub leader: Option<String>,
    /// How long ago this node last heard from that leader, or as the leader from a majority.
    pub leader_silent_ms: u64,
    /// This node leads, and has a quorum that could commit a write now.
    pub takes_writes: bool,
    /// This node leads, and each write has to age before it is committed.
    pub slow_writes: Option<SlowWrites>,
    /// How many seconds ago this node last led, and found its own link slow, if it has since it started.
    pub slow_link_ago_s: Option<u64>,
    /// It is known to hold every vote and acknowledgement that it ever gave.
    pub proven: bool,
    /// False while its disk lacks some of the state in its memory, which may be the last copy. `None` if it cannot tell, as with a failed disk.
    pub restart_is_safe: Option<bool>,
    /// Why it cannot keep its memo, if so. A restart then counts as a power loss.
    pub memo_error: Option<String>,
    /// Its disk has been caught dropping synced writes, and no person has deleted the record of that.
    pub drops_syncs: bool,
    /// It is a keeper that runs with `--power-safe-disk`.
    pub declared_power_safe: bool,
    /// That declaration is in force.
    pub power_safe: bool,
    /// It may be the only survivor of an outage, and its disk will show that within the fsync window. A clean stop waits for it.
    #[serde(skip)]
    pub is_outliving_its_log: bool,
    /// The trios that this node may have acted in, for all that its disk could show after a power loss.
    pub permits: Vec<Vec<String>>,
    /// The quorums in which it may be counted: those that all of these allow. The oldest is first.
    pub rosters: Vec<RosterStatus>,
    /// The term and index that a recovery must reach before those deny anything.
    pub roster_floor: (u32, u64),
    /// So few voters keep up that writes would have to age, but for the keepers.
    pub on_keepers: bool,
    /// It leads, and a voter is stopping or held for which the keepers' gates have yet to open.
    pub opening_gates: bool,
    /// It is stopping, and writes would be slow if it went before the keepers' gates are open.
    #[serde(skip)]
    pub awaits_gates: bool,
    /// Its own disk has no room for the log to grow, or for a checkpoint that it needs. Or too few of the cluster's have.
    pub disk_full: bool,
    /// It has been waiting for its disk for seconds, so the rest of this status is as old.
    pub disk_hangs: bool,
    /// The oldest entry that is retained.
    pub first_index: u64,
    /// The end of its log.
    pub last_index: u64,
    /// That entry's term.
    pub last_term: u32,
    /// The newest entry that it knows to be committed.
    pub commit_index: u64,
    /// That entry's term.
    pub commit_term: u32,
    /// The checkpoint that it would load its state from, or zero.
    pub checkpoint_index: u64,
    /// It is writing a newer one, or reading that back.
    pub writing_checkpoint: bool,
    /// The size of the entries that it holds.
    pub log_bytes: u64,
    /// What repair or recovery has still to fetch.
    pub lacking_bytes: u64,
    /// Every byte has been read and checked since this process started, and no log is left to fetch.
    pub verified: bool,
    /// About how many seconds the first reading of everything will still take, at its present pace. `None` until that is known, and afterwards.
    pub verified_in_s: Option<u64>,
    /// The scrubber may have left some bytes unread for longer than `--scrub-interval`.
    pub scrub_overdue: bool,
    /// The key-value state is in memory, with all its values, and follows the log. A node may serve before that.
    pub loaded: bool,
    /// How far the node has come, while it reads that state from its disk.
    pub loading: Option<LoadProgress>,
    /// The last entry that the state in memory includes.
    pub applied_index: u64,
    /// That state's revision, or the highest that this node has shown, if that is higher.
    pub revision: i64,
    /// The revisions that it has skipped, after power losses that may have taken writes with them. Oldest first.
    pub revision_gaps: Vec<caulk_kv::RevisionGap>,
    /// How many keys it has.
    pub keys: u64,
    /// How many leases it has.
    pub leases: u64,
    /// How many watches this node serves.
    pub watches: u64,
    /// About what the keys and leases take up in memory.
    pub state_bytes: u64,
    /// The quota on that.
    pub quota_bytes: u64,
    /// How many seconds back the log's history reaches, whatever clients have compacted. `None` until a trim has cut it
    /// short, and for what was written at version 1.
    pub history_s: Option<u64>,
    /// Its `--retain-time`.
    pub retain_time_s: u64,
    /// Clients need permission, by the state that this node has. False while it has none.
    pub auth_enabled: bool,
    /// Requests that it has taken and not yet answered.
    pub pending_requests: u64,
    /// Why the node has lately turned clients away for lack of room, if it has.
    pub overloads: Vec<Overload>,
    /// Totals since the process started.
    pub counters: Counters,
    /// The commit that its program was built from. The server fills in this and the rest.
    pub build: String,
    /// Its `--data-dir`.
    pub data_dir: String,
    /// The flags that should be the same on every member, and their values.
    pub settings: std::collections::BTreeMap<String, String>,
    /// A hash of its `--initial-cluster-token`.
    pub token_digest: String,
    /// Of the certificates and authorities that it needs, the one that expires first.
    pub certificate: Option<CertificateLife>,
    /// The files of its certificates that would fail a new connection or a restart, each with the reason.
    pub certificate_troubles: std::collections::BTreeMap<String, String>,
    /// Those files have just changed, and it has yet to try them on its peers.
    pub certificate_untried: bool,
}

impl Status {
    /// Whether writes that would grow the state are refused, if the leader has this node's quota.
    pub fn is_over_quota(&self) -> bool {
        self.quota_bytes > 0 && self.state_bytes >= self.quota_bytes
    }

    /// Says that the cluster has a member of this node's name at `expected`, and not where it was started.
    pub fn report_misplaced(&mut self, expected: &str) {
        let Status { name, address, .. } = self;
        self.detail = format!("it was started at {address}, but the cluster has {name} at {expected}");
        self.misplaced = Some(format!(
            "If {name}'s address is a mistake, start it with {expected} as its peer URL. If it is to move, \
             `caulk replace` admits it, and without a leader `caulk recover` does."
        ));
    }

    /// The names of `members`, in order. One that has not yet started has none, and is given by its address.
    pub fn member_names(&self) -> Vec<String> {
        self.members.iter().map(|member| member.name_or_address().to_owned()).collect()
    }
}

/// One of a node's rosters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RosterStatus {
    /// The voters together with whom it is not counted.
    pub away: Vec<String>,
    /// The three that may commit with nobody else, or none.
    pub trio: Vec<String>,
    /// The keepers together with whom any majority may commit at once.
    #[serde(default)]
    pub keepers: Vec<String>,
}

/// What one node knows of a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemberStatus {
    /// As it last told them to this node. Empty until that has reached it.
    pub client_urls: Vec<String>,
    /// Empty until it has started.
    pub name: String,
    /// Its peer address.
    pub address: String,
    /// Its `--rack`.
    pub rack: Option<String>,
    /// Whether it votes.
    pub kind: MemberKind,
    /// It is a learner that becomes a voter as soon as it has caught up.
    pub promote: bool,
    /// A member at its address has lately been removed.
    pub added_again: bool,
    /// Tells it from earlier members at its address.
    pub tenure: Tenure,
    /// The only directory that counts for it, in hexadecimal. With `None`, none does.
    pub directory: Option<String>,
    /// How far it is behind, if it follows as a learner and this node leads.
    pub lag_bytes: Option<u64>,
    /// Only a leader can tell.
    pub contact: Option<Contact>,
    /// What its program supports, if this node has lately heard from it. Only a leader hears from every member.
    pub supported_versions: Option<Versions>,
}

impl MemberStatus {
    /// One that has not yet started has no name.
    pub fn name_or_address(&self) -> &str {
        if self.name.is_empty() { &self.address } else { &self.name }
    }
}

/// Whether a member or a keeper answers its leader. One whose disk has failed does not, nor does a keeper that is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// It does now.
    pub answers: bool,
    /// For how long it has, or has not. That is at most the age of the leadership.
    pub for_ms: u64,
}

/// What one node knows of a keeper.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct KeeperStatus {
    /// The name that it was added under.
    pub name: String,
    /// Its peer address.
    pub address: String,
    /// As it last told them to this node. Empty until that has reached it.
    pub client_urls: Vec<String>,
    /// Its `--rack`, once that is on record.
    pub rack: Option<String>,
    /// It is being removed.
    pub leaving: bool,
    /// Whether it answers. Only a leader can tell.
    pub answers: Option<bool>,
    /// The same, and for how long.
    pub contact: Option<Contact>,
    /// This node leads, and a majority could commit together with that keeper now.
    pub counts: bool,
    /// This node leads, and that keeper has told it that its disk is power-safe.
    #[serde(default)]
    pub power_safe: bool,
    /// Whether commits wait for it, or for another such. `None` unless it is meant to be a backstop.
    pub backstop: Option<bool>,
    /// What its program supports, if this node has lately heard from it.
    pub supported_versions: Option<Versions>,
}

impl Status {
    /// Whether a power-safe keeper has every write before it is acknowledged. `None` if none is meant to.
    pub fn has_backstop(&self) -> Option<bool> {
        self.keepers.iter().filter_map(|keeper| keeper.backstop).max()
    }
}

impl KeeperStatus {
    /// By a leader's word, it could stand in for a voter that stopped now.
    pub fn is_ready(&self) -> bool {
        self.counts && !self.leaving && self.answers == Some(true)
    }
}

impl From<&KeeperInfo> for KeeperStatus {
    fn from(info: &KeeperInfo) -> KeeperStatus {
        let KeeperInfo { name, address, rack, is_leaving: leaving, .. } = info.clone();
        KeeperStatus { name, address, rack, leaving, ..KeeperStatus::default() }
    }
}

/// The two steps of a change of voters that come before its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeStep {
    /// Quorums are still among the old voters, and the change may yet be given up.
    Announce,
    /// Quorums are among the new voters.
    Switch,
}

/// A member's part in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberKind {
    /// It counts in quorums.
    #[default]
    Voter,
    /// It only follows the log.
    Learner,
    /// A change that makes it a voter is under way.
    Joining,
    /// A change that removes it is under way.
    Leaving,
}

/// A node's health.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// No data, and knows of no cluster.
    Blank,
    /// Unproven: verifying its disk, surveying, or fetching its target.
    #[default]
    Recovering,
    /// Proven, and filling holes.
    Repairing,
    /// It cannot go on without the members in `waiting_for`.
    Waiting,
    /// Proven, and with no known damage. Only such a node votes or leads.
    Serving,
    /// The cluster has stopped, because an acknowledged write may be gone.
    Lost,
    /// It is no longer a member, and can be stopped. The server says so, for only it hears a peer's word on that.
    Removed,
}

/// Writes that have to age (R13).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowWrites {
    /// How long each takes, which is `--fsync-window`.
    pub delay_ms: u64,
    /// Why.
    pub cause: SlowWritesCause,
}

/// How one outage could take every copy of a write that has not aged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowWritesCause {
    /// Too few voters keep up.
    FewDisks,
    /// Those that do are all in one rack.
    OneRack,
    /// `--survive-power-loss-of all`.
    Setting,
}

/// Raft's roles. A node that is not serving counts as a follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It follows a leader, or waits for one.
    #[default]
    Follower,
    /// It is campaigning.
    Candidate,
    /// It leads.
    Leader,
    /// It only holds the entries that have not aged, and never votes or leads.
    Keeper,
}

/// Something that a node has found wrong with its files, and has not yet repaired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Damage {
    /// Entries of its log that it has no intact copy of.
    Entries {
        /// The index of the first.
        first: u64,
        /// The index of the last.
        last: u64,
        /// Their size.
        bytes: u64,
    },
    /// Bytes at the log's end that may once have been acknowledged entries.
    Tail {
        /// The last intact entry before them.
        after: u64,
    },
    /// A checkpoint that is damaged, or missing.
    Checkpoint {
        /// The entry that it was cut at. Zero if the node has no checkpoint at all, and needs one.
        index: u64,
        /// How many of its chunks are bad.
        chunks: u64,
    },
    /// The disk refuses to read, write or sync.
    Disk {
        /// What the disk said.
        error: String,
    },
}

/// What a cluster has stopped for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// False if a loss only cannot be ruled out.
    pub certain: bool,
    /// The first entry of which no intact copy is left. Zero while `caulk recover` has halted the cluster.
    pub first: u64,
    /// The last one of that stretch, if anyone knows.
    pub last: Option<u64>,
    /// What kind of loss it is.
    pub cause: LossCause,
    /// What is lost and how that is known, in words. It holds no advice.
    pub reason: String,
}

/// Why a cluster has stopped. Each cause has its own way out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossCause {
    /// No member has an intact copy of an entry that may have been acknowledged.
    NoIntactCopy,
    /// Members hold different entries at a committed index.
    TwoHistories,
    /// So many voters run on other directories than the ones on record that the rest are no majority. Mounting the right
    /// disks ends it.
    OtherDirectories,
    /// `caulk recover` has halted the cluster, and has not finished.
    ForcedRecovery,
    /// A majority of the voters lost power, and no keeper that they relied on is known to have run ever since. So nobody can say whether they
    /// had acknowledged more.
    KeepersRestarted,
    /// After a blackout, nothing proves that the disks kept their last writes. Nothing shows that they did not, either.
    Unproven,
}

/// How long a certificate lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateLife {
    /// From now. Negative once it has expired.
    pub left_s: i64,
    /// From when it became valid.
    pub whole_s: i64,
}

/// One way in which a node is short of room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    /// What there is too much of.
    pub cause: OverloadCause,
    /// The address that last wanted more than its share, if one is to blame.
    pub source: Option<String>,
}

/// What a node has too much of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OverloadCause {
    /// Connections to one of its ports.
    Connections,
    /// Requests and streams that are open, or their bytes.
    Requests,
    /// Answers that their clients have not read.
    UnreadAnswers,
    /// Its thread has been busy for seconds, and not because of the disk.
    Work,
}

/// Of a checkpoint and the log after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadProgress {
    /// About how much has been read.
    pub read_bytes: u64,
    /// It grows if the log does.
    pub total_bytes: u64,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Times that it has come to know a new leader.
    pub leader_changes: u64,
    /// Votes that it has granted.
    pub votes_cast: u64,
    /// Elections that it has begun.
    pub campaigns: u64,
    /// Times that it has become proven again.
    pub recoveries: u64,
    /// Times that it has found damage.
    pub damage_found: u64,
    /// Read from its disk before it said a word.
    pub bytes_read_at_start: u64,
    /// Received from peers for repair.
    pub bytes_fetched: u64,
    /// Sent to peers for their repair or catching up.
    pub bytes_served: u64,
    /// Verified by the scrubber.
    pub bytes_scrubbed: u64,
    /// Passes that the scrubber has finished.
    pub scrub_passes: u64,
    /// Entries that it has removed from its log and kept a copy of.
    pub bytes_set_aside: u64,
    /// Entries that it knew to be committed, and has set aside for a forced recovery that it had missed.
    pub commits_set_aside: u64,
    /// Checkpoints that it has written.
    pub checkpoints_written: u64,
    /// Times that it has loaded its keys from its index.
    pub starts_from_index: u64,
    /// Requests that it has answered with an error.
    pub requests_failed: u64,
    /// Writes whose leader failed before it answered, that were not in the log, and were sent to the next.
    pub writes_resent: u64,
    /// Such writes that were in the log, and were answered from it.
    pub responses_rebuilt: u64,
    /// Gaps in the revisions from which a client has tried to watch. It may only have been waiting for the future.
    pub gaps_seen_by_watches: u64,
    /// Gaps in which a client has named a revision in a read or a comparison. So acknowledged writes were probably lost.
    pub gaps_seen_by_commands: u64,
}
