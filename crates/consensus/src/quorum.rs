//! R3 and R13: which sets of voters may elect a leader or commit an entry.
//!
//! A disk can report an fsync and still lose the write in a power cut. If A, B and C commit an entry, lose power together
//! and all forget it, their disks look perfect, and they outvote D and E. So five voters normally need four: any two
//! survivors then hold every commit between them. Three, which are a *trio*, may commit alone only after each has named them
//! in its roster, long enough ago that no disk can take it back. They may elect once their votes are that old.
//!
//! Fewer than five voters use plain majorities.
//!
//! A quorum makes sure that the others learn of a commit, but not that it survives. So an entry that one outage could take
//! from all who hold it is committed only once it has aged.
//!
//! R16: keepers can supply the machines that a bare majority lacks. It then elects and commits at once.

use crate::records::Conditions;
use crate::{Configuration, DirectoryId, Member, Members, Run};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// R13: how long a trio inside one rack waits for the other two before it goes on alone.
pub const RACK_PATIENCE: Duration = Duration::from_secs(10);

/// R13: so many machines outlast the outage of any three.
const ENOUGH_MACHINES: usize = 4;

/// R13: the worst power cut that every commit must survive, on disks that all drop their last writes in it. This is
/// `--survive-power-loss-of`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outage {
    /// Of any three machines, or of one labelled rack.
    #[default]
    Three,
    /// Of every machine.
    All,
    /// Of one labelled rack. Where the labels say nothing, of any three machines.
    Rack,
}

impl Outage {
    /// The one that lets fewer disks commit at once.
    pub(crate) fn milder(self, other: Outage) -> Outage {
        if self == Outage::All || other == Outage::Rack { other } else { self }
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Outage::Three => "three",
            Outage::All => "all",
            Outage::Rack => "rack",
        })
    }
}

impl FromStr for Outage {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Outage, Self::Err> {
        let mut outages = [Outage::Three, Outage::All, Outage::Rack].into_iter();
        outages.find(|outage| outage.to_string() == word).ok_or("it must be three, all or rack")
    }
}

/// Why an entry must age before it is committed: how one [`Outage`] could take every copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exposure {
    /// Fewer than four voters hold it, and there are others.
    FewDisks,
    /// Those who hold it are all in one labelled rack, and others are not.
    OneRack,
    /// [`Outage::All`].
    EveryDisk,
}

impl Members {
    /// Whether more than half of `voters` are among these.
    pub fn has_majority_of(self, voters: Members) -> bool {
        self.iter().filter(|&member| voters.contains(member)).count() >= voters.majority()
    }

    pub(crate) fn is_trio(self) -> bool {
        self.len() == 3
    }
}

/// What a configuration means for quorums, worked out once.
#[derive(Clone, Debug, Default)]
pub struct Voters {
    all: Members,
    /// The voters that are not vacant.
    directories: Vec<(Member, DirectoryId)>,
    /// The voters of each labelled rack, unless one rack has them all. Then nothing can be done about its outage.
    racks: Vec<Members>,
    /// The keepers whose racks cannot hold a majority. A voter without a label may be in any rack.
    keepers: Members,
}

impl Voters {
    pub fn of(configuration: &Configuration) -> Voters {
        Voters::among(configuration, configuration.voters())
    }

    /// The same, for either of its sets of voters during a change.
    pub fn among(configuration: &Configuration, all: Members) -> Voters {
        let infos = || configuration.members().iter().filter(|info| all.contains(info.member()));
        let in_rack = |rack| {
            infos().filter(|info| info.rack.as_ref() == Some(rack)).map(|info| info.member()).collect()
        };
        let may_hold_a_majority = |rack: &String| {
            infos().filter(|info| info.rack.as_ref().is_none_or(|own| own == rack)).count() >= all.majority()
        };
        let keepers = configuration.keepers().iter();
        let keepers = keepers.filter(|info| !info.rack.as_ref().is_none_or(may_hold_a_majority));
        Voters {
            all,
            keepers: keepers.map(|info| info.member()).collect(),
            directories: infos().filter_map(|info| Some((info.member(), info.directory?))).collect(),
            racks: infos()
                .filter_map(|info| info.rack.as_ref())
                .map(in_rack)
                .filter(|&rack| rack != all)
                .collect(),
        }
    }

    pub fn all(&self) -> Members {
        self.all
    }

    /// The directory that counts for `member`, if it is a voter and is not vacant.
    pub fn directory(&self, member: Member) -> Option<DirectoryId> {
        self.directories.iter().find(|(voter, _)| *voter == member).map(|(_, directory)| *directory)
    }

    pub fn majority(&self) -> usize {
        self.all.majority()
    }

    pub fn has_trios(&self) -> bool {
        self.all.len() == 5
    }

    /// The size of a *wide* quorum, which is any but a trio.
    fn wide_quorum(&self) -> usize {
        if self.has_trios() { 4 } else { self.majority() }
    }

    /// Whether these voters are enough for a wide quorum.
    pub fn are_a_wide_quorum(&self, members: Members) -> bool {
        members.iter().filter(|&member| self.all.contains(member)).count() >= self.wide_quorum()
    }

    /// Every trio that could be named.
    pub fn trios(&self) -> impl Iterator<Item = Members> {
        self.all.subsets(3).filter(|_| self.has_trios())
    }

    /// R5: whether these `others` may have made a quorum by themselves. It must allow for all that [`Voters::quorums`] can give.
    pub fn may_have_formed_a_quorum(&self, others: Members, is_denied: impl Fn(Members) -> bool) -> bool {
        // Only among five voters can a quorum be denied.
        let are_all_denied = || self.has_trios() && others.subsets(3).chain(others.subsets(4)).all(is_denied);
        others.has_majority_of(self.all) && !are_all_denied()
    }

    /// R16: the keepers that may be counted. One rack's outage could take any other together with a whole majority.
    pub fn well_placed_keepers(&self) -> Members {
        self.keepers
    }

    pub fn has_keepers(&self) -> bool {
        !self.keepers.is_empty()
    }

    /// R16: whether these `keepers` and a bare majority are enough machines.
    pub fn are_enough_keepers(&self, keepers: Members) -> bool {
        self.majority() + keepers.len() >= ENOUGH_MACHINES
    }

    /// The bare majorities `among` these voters. [`Voters::kept_quorum`] gives only such, and a recovery allows for each.
    pub fn majorities(&self, among: Members) -> impl Iterator<Item = Members> + use<> {
        among.subsets(self.majority())
    }

    /// R13: whether one rack's outage would take all of `members`, and leave other voters.
    pub fn share_a_rack(&self, members: Members) -> bool {
        self.racks.iter().any(|rack| rack.contains_all(members))
    }

    /// R14: whether `members` are all the voters of a rack, and the rest are spread over others.
    pub fn are_one_rack_of_several(&self, members: Members) -> bool {
        self.racks.contains(&members) && !self.share_a_rack(self.all.except(members))
    }

    /// R13: the voters whose rack has more than some other. A voter without a label counts as a rack of one.
    pub fn in_larger_racks(&self) -> Members {
        let size = |voter| self.racks.iter().find(|rack| rack.contains(voter)).map_or(1, |rack| rack.len());
        let least = self.all.iter().map(size).min();
        self.all.filter(|voter| Some(size(voter)) > least)
    }

    /// R13: how `outage` could take an entry that has not aged from all its `holders`, if it could. One to three voters
    /// cannot do better than to have it on every disk.
    pub fn exposure(&self, holders: Members, outage: Outage) -> Option<Exposure> {
        let is_labelled = |holder| self.racks.iter().any(|rack| rack.contains(holder));
        let labelled = holders.filter(is_labelled);
        match outage {
            Outage::All => Some(Exposure::EveryDisk),
            // A member without a label may be in any rack.
            Outage::Rack if !labelled.is_empty() && !self.share_a_rack(labelled) => None,
            _ if holders.len() < self.all.len().min(ENOUGH_MACHINES) => Some(Exposure::FewDisks),
            _ => self.share_a_rack(holders).then_some(Exposure::OneRack),
        }
    }

    /// The smallest quorums among `willing`, given the conditions that came with each one's reply. Wide ones come first.
    pub fn quorums(
        &self,
        willing: Members,
        conditions: impl Fn(Member) -> Conditions + Copy,
    ) -> impl Iterator<Item = Members> {
        assert!(self.all.contains_all(willing));
        let is_named = move |trio: &Members| {
            trio.is_trio()
                && willing.contains_all(*trio)
                && trio.iter().all(|voter| conditions(voter).roster.trio == Some(*trio))
        };
        let trios = willing.iter().filter_map(move |voter| conditions(voter).roster.trio).filter(is_named);
        let quorums = willing.subsets(self.wide_quorum()).chain(trios.take(self.has_trios().into()));
        quorums.filter(move |&quorum| self.count_together(quorum, conditions))
    }

    /// R16: a majority among `willing` that has with it all the keepers that its rosters name.
    pub fn kept_quorum(
        &self,
        willing: Members,
        conditions: impl Fn(Member) -> Conditions + Copy,
        has_replied: impl Fn(Run) -> bool + Copy,
    ) -> Option<Members> {
        let has_its_keepers = |voter| {
            let runs = conditions(voter).roster.keepers;
            runs.iter().all(has_replied)
                && self.are_enough_keepers(runs.keepers())
                && self.keepers.contains_all(runs.keepers())
        };
        // However few the voters are, a recovery believes the marks of a whole majority.
        let has_one_unmarked = |quorum: &Members| quorum.iter().any(|voter| !conditions(voter).may_show_mark);
        self.majorities(willing.filter(has_its_keepers))
            .filter(has_one_unmarked)
            .find(|&quorum| self.count_together(quorum, conditions))
    }

    /// Whether no disk of `quorum` could deny it for having one of them away, or by marks.
    fn count_together(&self, quorum: Members, conditions: impl Fn(Member) -> Conditions) -> bool {
        // A recovery believes the marks of all but one of a quorum, so two must be unable to show any.
        let needed = if self.has_trios() { 2 } else { 0 };
        quorum.iter().all(|voter| conditions(voter).roster.admits(quorum))
            && quorum.filter(|voter| !conditions(voter).may_show_mark).len() >= needed
    }

    /// The first of those, if it is wide.
    pub fn wide_quorum_among(
        &self,
        willing: Members,
        conditions: impl Fn(Member) -> Conditions + Copy,
    ) -> Option<Members> {
        self.quorums(willing, conditions).next().filter(|&quorum| self.are_a_wide_quorum(quorum))
    }

    /// Those of `voting` whose votes have aged, if they are a majority. None of them can forget the election, whatever its records say.
    pub fn aged_majority(
        &self,
        voting: Members,
        conditions: impl Fn(Member) -> Conditions,
    ) -> Option<Members> {
        Some(voting.filter(|voter| conditions(voter).is_vote_aged))
            .filter(|aged| aged.has_majority_of(self.all))
    }
}
