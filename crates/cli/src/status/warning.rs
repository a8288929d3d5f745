//! Risks in how a cluster is set up. Nothing is wrong yet, so they change neither its condition nor the exit code.

use super::list;
use caulk_node::Status;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// Of five members, this many are a majority.
const CROWDED_RACK: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Warning {
    NoRackLabel { members: Vec<String> },
    CrowdedRack { rack: String, members: Vec<String> },
}

/// `nodes` are those that answered.
pub fn warnings(nodes: &[&Status]) -> Vec<Warning> {
    let mut racks: BTreeMap<_, Vec<String>> = BTreeMap::new();
    // A cluster of one has no outage that a label could help it through.
    for node in nodes.iter().filter(|node| node.members.len() > 1) {
        racks.entry(node.rack.clone()).or_default().push(node.name.clone());
    }
    let warning = |(rack, members): (Option<String>, Vec<String>)| match rack {
        None => Some(Warning::NoRackLabel { members }),
        Some(rack) => (members.len() >= CROWDED_RACK).then_some(Warning::CrowdedRack { rack, members }),
    };
    racks.into_iter().filter_map(warning).collect()
}

impl fmt::Display for Warning {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Warning::NoRackLabel { members } => write!(
                f,
                "No --rack is given to {}. Without labels, a rack's outage stops writes for longer, and can lose \
                 some if its disks drop fsyncs.",
                list(members)
            ),
            Warning::CrowdedRack { rack, members } => write!(
                f,
                "{} are all in rack {rack}, so its outage stops writes. Put at most two members in a rack.",
                list(members)
            ),
        }
    }
}
