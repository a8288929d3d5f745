//! A fleet of clusters as two files, and the step from one to the other.
//!
//! A person writes a [`FleetFile`], which says what machines there are and which clusters are wanted. [`plan`] turns it into a
//! [`Lock`], which says where each member runs, and from which its command line follows.
//!
//! Nothing here reads a file, a clock or the network, so the same inputs give the same lock on any machine.

mod file;
mod flags;
mod lock;
pub mod names;
mod plan;
mod ports;
mod select;
mod spares;

pub use file::FleetFile;
pub use lock::{Backups, Cluster, Founding, Lock, Machine, Member, Needs, Retirement, Stage, Tls, Trial};
pub use lock::{Heal, PeerTls, Restored, Shipping};
pub use plan::{Consent, Move, Plan, Reason, Running, RunningMember, plan};
pub use plan::{TRIAL_VARIABLE, is_smallest, restore};
pub use ports::FORGOTTEN;
pub use select::{Selection, Selector};
pub use spares::Roll;

use std::collections::BTreeMap;
use std::fmt;

/// Flags of `caulk serve`, without their dashes, and their values.
pub type Settings = BTreeMap<String, String>;

/// A write on fewer disks has to age, unless every voter has it (R13).
const MACHINES_FOR_FULL_SPEED: usize = 4;

/// Whether a cluster of so many `voters` commits at once while a majority of `up` of them run, and so many `keepers`.
pub fn is_quick(voters: usize, up: usize, keepers: usize) -> bool {
    up == voters || up + keepers >= MACHINES_FOR_FULL_SPEED
}

/// What only `caulk serve` knows about its settings. An error is in words for whoever wrote the value.
pub trait Server {
    fn size(&self, text: &str) -> Result<u64, String>;
    fn seconds(&self, text: &str) -> Result<u64, String>;
    /// An error names the setting at fault as a flag, with its dashes.
    fn profile(&self, settings: &Settings) -> Result<Profile, String>;
    /// Whether this setting is a name or a path, in which `007` is not `7`.
    fn takes_text(&self, setting: &str) -> bool;
}

/// What some settings come to for a member.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Profile {
    pub disk: u64,
    pub memory: u64,
    /// Without keepers, some failure would make its writes slow.
    pub gains_by_keepers: bool,
    /// Those on which members must agree, but for the token. Defaults are included, and each has one spelling.
    pub agreed: Settings,
}

/// Why a fleet file cannot be used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// Of the fleet file, if one line is at fault.
    pub line: Option<u64>,
    pub cause: String,
}

impl Refusal {
    fn at(line: impl Into<Option<u64>>, cause: impl Into<String>) -> Refusal {
        Refusal { line: line.into(), cause: cause.into() }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.line {
            Some(line) => write!(f, "line {line}: {}", self.cause),
            None => f.write_str(&self.cause),
        }
    }
}

impl std::error::Error for Refusal {}
