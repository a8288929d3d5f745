//! All that can be the matter with one keeper, and what to do about it.

use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "trouble", rename_all = "snake_case")]
pub enum KeeperTrouble {
    NotStarted {
        address: String,
    },
    Silent,
    /// It is silent, or its disk fails, while no writes are taken.
    Missed,
    /// It answers here, and not the leader.
    CutOff,
    /// A voter knows why its calls fail.
    Link {
        cause: String,
    },
    NotCounted,
    Leaving,
    Disk,
    /// It runs with `--power-safe-disk`, on a disk that is on record.
    LostStanding,
    /// It runs with that flag, in a cluster whose version cannot say so.
    NotYetPowerSafe,
    /// It is the only one that is not power-safe, and a majority needs both.
    HoldsUpSafeKeeper,
    /// It runs, and the cluster has no record of it.
    NotAdded {
        address: String,
    },
    OtherCluster,
    /// The node at its address is no keeper.
    NoFlag,
    /// Its rack holds several voters, so it would fail just when it is needed.
    Misplaced {
        rack: String,
        voters: usize,
    },
    /// Two of three voters need two more machines.
    Alone,
    Needless {
        flag: &'static str,
    },
}

impl KeeperTrouble {
    pub fn words(&self, name: &str) -> String {
        let rest = match self {
            KeeperTrouble::NotStarted { address } => format!(
                "was added, and has not answered yet. Start `caulk serve --keeper` at {address}, or run `caulk keeper remove {name}`."
            ),
            KeeperTrouble::Silent => format!(
                "does not answer. Bring it back, with its old data directory or an empty one, or run `caulk keeper remove {name}` \
                 and add another."
            ),
            KeeperTrouble::Missed => "does not answer, or cannot use its disk, and may have the only copy of the last writes. Bring it back on \
                 its own data directory. An empty one gives those up, and the cluster may then need `caulk recover`.".into(),
            KeeperTrouble::CutOff => {
                "is not heard by the leader. If this lasts, read its log, and check the network between the peer ports.".into()
            }
            KeeperTrouble::Link { cause } => format!("cannot be reached: {cause}. Give it the voters' settings, and after a restore an empty directory."),
            KeeperTrouble::NotCounted => "does not count yet. That takes a few seconds after its start.".into(),
            KeeperTrouble::Leaving => "is being removed, which ends once every voter answers. Let it run until then.".into(),
            KeeperTrouble::Disk => "is full, or has a disk that is full or fails. It empties itself once the leader has its whole log again. \
                 Otherwise make room, or start it on another disk while every voter is ready.".into(),
            KeeperTrouble::LostStanding => "was declared power-safe, but its disk has dropped synced writes, so it counts as an ordinary keeper. \
                 Drop --power-safe-disk on every disk of that kind, until it has passed a power cut.".into(),
            KeeperTrouble::NotYetPowerSafe => "runs with --power-safe-disk, which does nothing until `caulk finalize`.".into(),
            KeeperTrouble::HoldsUpSafeKeeper => "is not power-safe, so the other keeper too stands in only after 5 s. Give both such disks.".into(),
            KeeperTrouble::NotAdded { address } => {
                format!("is not on the cluster's record. Stop it, or run `caulk keeper add {name} --peer-urls {address}`.")
            }
            KeeperTrouble::OtherCluster => {
                "is of another cluster than the voters. If they were restored, start the keeper on an empty directory, and add it again.".into()
            }
            KeeperTrouble::Needless { flag } => format!("never counts under {flag}. Run `caulk keeper remove {name}`."),
            KeeperTrouble::NoFlag => "was started without --keeper. Start it with that, on an empty directory.".into(),
            KeeperTrouble::Misplaced { rack, voters } => format!(
                "shares rack {rack} with {voters} voters, so it would fail just when it is needed. Put it in a rack with at most one."
            ),
            KeeperTrouble::Alone => "counts only together with a second, since two of three voters need two more machines.".into(),
        };
        format!("The keeper {name} {rest}")
    }
}
