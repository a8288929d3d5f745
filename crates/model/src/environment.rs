//! What a node is given besides its messages (the clock, nonces, rack labels), and where it leaves its output.

use crate::switch::Switch;
use crate::types::*;

/// What the checker is told.
#[derive(Debug)]
pub enum Event {
    Voted,
    /// With the directories that were counted.
    Elected(Names),
    /// With the keepers too.
    Committed(EntryId, Names, u8),
    Read(EntryId),
    Recovered {
        by_all: bool,
    },
    /// It took a target, from these serving nodes or from everyone.
    Target {
        witnesses: Option<u32>,
        voters: u32,
    },
}

pub struct Environment {
    pub switch: Switch,
    pub now: u32,
    pub tree: Tree,
    pub out: Vec<Message>,
    pub events: Vec<Event>,
    pub nonces: u32,
    /// Each node's rack label.
    pub racks: [u8; N],
    /// Any three machines may lose power together. Otherwise only one rack may.
    pub any_three: bool,
    /// The keepers in the configuration, one bit each.
    pub keepers: u8,
    pub keeper_racks: [u8; KEEPERS],
    /// Those that answer within the short time for which a survey of everyone waits for any keeper.
    pub prompt_keepers: u8,
    /// Leaders have the keepers' gates open though they have enough voters, as before a clean stop.
    pub opens_gates: bool,
    /// Holes are not filled once their node is proven.
    pub slow_repair: bool,
    /// Leaders count turns in place of time before they strike anyone off a roster.
    pub is_hasty: bool,
}

impl Environment {
    /// Whether this run is of the variant `s`.
    pub fn on(&self, s: Switch) -> bool {
        self.switch == s
    }
    /// Stands for a random number: it is only ever compared for equality.
    pub fn nonce(&mut self) -> u32 {
        self.nonces += 1;
        self.nonces
    }
    pub fn share_a_rack(&self, set: NodeSet) -> bool {
        members(set).all(|n| self.racks[n] == self.racks[set.trailing_zeros() as usize])
    }
    /// Whether one rack has keeper `k` and all of `set`.
    pub fn is_beside(&self, k: usize, set: NodeSet) -> bool {
        members(set).all(|n| self.racks[n] == self.keeper_racks[k]) && !self.on(Switch::KeeperInRack)
    }
    /// Whether `trio` acts at once with neither keepers nor a record.
    pub fn stands(&self, trio: NodeSet) -> bool {
        self.on(Switch::RackAtOnce) && !self.any_three && !self.share_a_rack(trio)
    }
    /// Whether the directory `name` may be counted at address `n`.
    pub fn counts(&self, config: &Config, n: usize, name: u8) -> bool {
        config.names[n] == name || self.on(Switch::NoDirectories)
    }
    /// Whether one outage could take an entry that has not aged from all its `holders`, and spare some of the `voters`.
    pub fn is_exposed(&self, holders: NodeSet, voters: NodeSet) -> bool {
        let is_few = holders.count_ones() < voters.count_ones().min(4) && !self.on(Switch::HastyTrio);
        let is_few = is_few && !(self.on(Switch::ReportingTrios) && voters.count_ones() == 5);
        match self.share_a_rack(holders) {
            true if !self.share_a_rack(voters) => !self.on(Switch::HastyRack),
            true => is_few,
            false => is_few && self.any_three,
        }
    }
    /// Whether terms that may have been forgotten are skipped.
    pub fn has_epochs(&self, voters: NodeSet) -> bool {
        !self.switch.trusts_disks() && !self.on(Switch::NoEpochs) && voters.count_ones() > 1
    }
}
