//! What one machine did and saw, with no judgement. Times are seconds since the power was cut.

use super::plan::Plan;
use crate::load::{Checks, Latencies, Window};
use caulk_node::{Counters, State, Status};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

/// Negative for a moment before the cut.
pub fn since(cut: Instant, moment: Instant) -> f64 {
    (moment - cut).as_secs_f64() - (cut - moment).as_secs_f64()
}

#[derive(Serialize, Deserialize)]
pub struct Share {
    pub plan: Plan,
    pub machine: usize,
    pub machines: usize,
    pub outages: Vec<Outage>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outage {
    /// Those of the rack that lost power.
    pub nodes: Vec<NodeRecord>,
    pub clients: Vec<ClientRecord>,
    pub traffic: Vec<Traffic>,
    pub trace: Vec<Sample>,
    pub readings: Vec<Reading>,
    /// Survivors included: those that ran, and knew of no leader or did not serve, when the watch ended.
    pub stalled: Vec<Stalled>,
    /// What went wrong that no figure shows, such as a process that ended by itself.
    pub problems: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Stalled {
    pub cluster: usize,
    pub member: usize,
    pub status: Result<Status, String>,
}

/// What a node's damage has left of its metadata, which says with whom it may have formed a quorum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Metadata {
    #[default]
    Readable,
    /// Every copy was hit, though perhaps in bytes that do not matter.
    Doubtful,
    Lost,
}

/// What a returning node is at, or waits for. Where several apply, the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has yet to answer.
    Starting,
    /// It asks its peers what it may have forgotten, and fetches that.
    Proving,
    Leaderless,
    Loading,
    Fetching,
    Verifying,
    Done,
}

impl Stage {
    pub fn of(status: &Status) -> Stage {
        let stages = [
            (!status.proven, Stage::Proving),
            (status.leader.is_none(), Stage::Leaderless),
            (!status.loaded, Stage::Loading),
            (status.lacking_bytes > 0, Stage::Fetching),
            (!status.verified, Stage::Verifying),
        ];
        stages.into_iter().find(|&(applies, _)| applies).map_or(Stage::Done, |(_, stage)| stage)
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeRecord {
    pub cluster: usize,
    pub member: usize,
    pub damage: Vec<String>,
    pub metadata: Metadata,
    pub killed: f64,
    pub started: Option<f64>,
    pub serving: Option<f64>,
    /// Proven, and holding all that its leader had committed a quarter of a second before.
    pub acknowledges: Option<f64>,
    /// Serving, and no learner.
    pub votes: Option<f64>,
    /// Counting in quorums, with its state loaded.
    pub ready: Option<f64>,
    /// Serving, with every byte verified and no damage left.
    pub whole: Option<f64>,
    /// When it was first seen in each stage, every time that changed.
    pub stages: Vec<(f64, Stage)>,
    /// The rest is as of its last status, which is taken until it has got everywhere.
    pub state: State,
    pub detail: String,
    pub counters: Counters,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClientRecord {
    pub cluster: usize,
    pub rate: u32,
    /// Of the writes that were acknowledged before the power came back, the newest was sent no sooner than this.
    /// It allows for other machines' clocks.
    pub last_sent: f64,
    /// The longest time without an acknowledged write while the power was off.
    pub longest_dark_gap: f64,
    pub first_write: Option<f64>,
    pub full_rate: Option<f64>,
    /// Of the writes shortly before anything failed.
    pub usual: Latencies,
    pub sequel: Sequel,
    /// From the full rate until the watch ended.
    pub falls: Vec<Fall>,
    /// When each member that returned first showed a watch a new write.
    pub watches: BTreeMap<usize, f64>,
    /// The bystander's figures while the others recover.
    pub meanwhile: Option<Window>,
    pub checks: Checks,
    /// All its writes, if it is one of the busy clusters.
    pub seconds: Vec<Second>,
}

/// The writes that were acknowledged in about a second.
#[derive(Clone, Serialize, Deserialize)]
pub struct Second {
    pub from: f64,
    pub until: f64,
    /// Each latency, with how often it occurred. That takes far less memory than [`Latencies`].
    pub micros: Vec<(u64, u64)>,
}

impl Second {
    pub fn latencies(&self) -> Latencies {
        self.micros.clone().into()
    }
}

/// The writes of the time just after the full rate was back.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sequel {
    pub seconds: f64,
    pub latencies: Latencies,
    pub failed_calls: u64,
}

/// Seconds in a row in which a cluster was not at its full rate.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fall {
    pub from: f64,
    pub until: f64,
    /// Of the writes that were offered.
    pub lowest_share: f64,
    /// Of writes or events.
    pub highest_p99_ms: f64,
}

/// What the disk and the processors did: totals, or how those have grown.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Work {
    /// Calls, bytes and seconds, by a name such as `scrub read`.
    pub disk: BTreeMap<String, [f64; 3]>,
    /// Seconds, by whose they are.
    pub cpu: BTreeMap<String, f64>,
}

/// About a second of `--trace`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    pub from: f64,
    pub until: f64,
    #[serde(flatten)]
    pub work: Work,
}

/// Totals since the machine started. One that its kernel does not keep stays zero.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reading {
    pub at: f64,
    /// Seconds for each core.
    pub computing: f64,
    /// The part of that which is the drill's own process, with its clients.
    pub clients: f64,
    pub stolen: f64,
    /// Seconds in which some thread waited for a core.
    pub short_of_cores: f64,
    /// Seconds in which the real disk had a call in hand.
    pub device: f64,
    /// To other machines.
    pub sent_bytes: f64,
}

/// Bytes that this machine's part of the rack has moved since the cut.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub at: f64,
    pub read: u64,
    pub written: u64,
    pub received: u64,
    pub sent: u64,
    /// Parts of those, by the nodes' own counts.
    pub read_at_start: u64,
    pub scrubbed: u64,
    pub fetched: u64,
}
