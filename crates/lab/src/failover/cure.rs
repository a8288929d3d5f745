//! The ways to keep writes quick on a bare majority, which every scenario can be run with.

use serde::Serialize;
use std::fmt;

pub const TWO_TWO_ONE: &[&str] = &["a", "a", "b", "b", "c"];
pub const THREE_ONE_ONE: &[&str] = &["a", "a", "a", "b", "c"];
pub const ONE_EACH: &[&str] = &["a", "b", "c"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cure {
    /// The default settings
    None,
    /// Two keepers, in the racks with the fewest voters
    Keepers,
    /// The same two, with --power-safe-disk
    PowerSafe,
    /// --survive-power-loss-of rack
    Rack,
    /// --fsync-window 0
    NoWindow,
}

impl Cure {
    pub fn flags(self) -> Vec<String> {
        match self {
            Cure::None | Cure::Keepers | Cure::PowerSafe => Vec::new(),
            Cure::Rack => vec!["--survive-power-loss-of=rack".into()],
            Cure::NoWindow => vec!["--fsync-window=0s".into()],
        }
    }

    /// The rack of each keeper, for voters in these `racks`.
    pub fn keepers(self, racks: &[&str]) -> &'static [&'static str] {
        match self {
            _ if !self.has_keepers() => &[],
            _ if racks == THREE_ONE_ONE => &["b", "c"],
            _ => &["c", "c"],
        }
    }

    pub fn has_keepers(self) -> bool {
        matches!(self, Cure::Keepers | Cure::PowerSafe)
    }

    /// What the keepers get besides `flags`.
    pub fn keepers_flags(self) -> Option<String> {
        (self == Cure::PowerSafe).then(|| "--power-safe-disk".into())
    }

    pub fn needs_labels(self) -> bool {
        self.has_keepers() || self == Cure::Rack
    }
}

impl fmt::Display for Cure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}
