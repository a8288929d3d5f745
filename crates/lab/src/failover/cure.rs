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
    /// --survive-power-loss-of rack
    Rack,
    /// --fsync-window 0
    NoWindow,
}

impl Cure {
    pub fn flags(self) -> Vec<String> {
        match self {
            Cure::None | Cure::Keepers => Vec::new(),
            Cure::Rack => vec!["--survive-power-loss-of=rack".into()],
            Cure::NoWindow => vec!["--fsync-window=0s".into()],
        }
    }

    /// The rack of each keeper, for voters in these `racks`.
    pub fn keepers(self, racks: &[&str]) -> &'static [&'static str] {
        match self {
            Cure::Keepers if racks == THREE_ONE_ONE => &["b", "c"],
            Cure::Keepers => &["c", "c"],
            _ => &[],
        }
    }

    pub fn needs_labels(self) -> bool {
        matches!(self, Cure::Keepers | Cure::Rack)
    }
}

impl fmt::Display for Cure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}
