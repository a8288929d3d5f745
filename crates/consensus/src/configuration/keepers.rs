//! The keepers of a configuration. They are a list of their own, so that no rule for voters or learners can take one for either.

use super::{ChangeError, Configuration, are_short};
use crate::{DirectoryId, Member, Members};
use serde::{Deserialize, Serialize};

/// The most keepers that a cluster can have.
pub const MAX_KEEPERS: usize = 2;
/// Fewer voters gain nothing from keepers, since every commit of theirs needs them all.
pub(super) const LEAST_VOTERS_FOR_KEEPERS: usize = 3;

/// The names of keepers that are not at their addresses on record, each with its new one.
///
/// Nothing shows that the node there has that keeper's disk, and no copy of it. But an entry's hash proves it wherever it comes from, so
/// the node is as good a source. It vouches for nothing, because rosters name a keeper by its address.
pub type MovedKeepers = std::collections::BTreeMap<String, String>;

/// R16: whether commits wait for a keeper. Since version 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// They do not.
    #[default]
    None,
    /// It is on its way to being a backstop, or from that. A survey after a blackout waits for it.
    Changing,
    /// So it does for this one. Each commit waits for it, or for another such.
    Backstop,
    /// As `None`, but it has been given up, and an operator should know.
    Lapsed,
}

/// What the cluster has on record of one keeper.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperInfo {
    /// The name that it was added under.
    pub name: String,
    /// Its peer address.
    pub address: String,
    /// `None` until it has answered a leader, and its addition has aged on a majority. Until then it does not count.
    pub rack: Option<String>,
    /// It is being removed: no leader names it any more, but a survey still asks it.
    pub is_leaving: bool,
    /// It is written after the rest of the configuration.
    #[serde(skip)]
    pub duty: Duty,
    /// Since version 5: while it is on duty, the only directory whose word counts. It is written with the duty.
    #[serde(skip)]
    pub directory: Option<DirectoryId>,
    /// Follows from `address`. A leader asks for it many times in each step.
    #[serde(skip)]
    pub(super) member: Member,
}

impl KeeperInfo {
    /// The keeper that this is of.
    pub fn member(&self) -> Member {
        self.member
    }

    /// Whether `directory` is another than the one that is on duty.
    pub(crate) fn expects_other_than(&self, directory: DirectoryId) -> bool {
        self.directory.is_some_and(|named| named != directory)
    }
}

impl Configuration {
    /// In the order in which they were added.
    pub fn keepers(&self) -> &[KeeperInfo] {
        &self.keepers
    }

    /// What is on record of `member`, if it is a keeper.
    pub fn keeper(&self, member: Member) -> Option<&KeeperInfo> {
        self.keepers.iter().find(|info| info.member() == member)
    }

    /// The keepers, with those that are leaving.
    pub fn keeper_set(&self) -> Members {
        self.keepers.iter().map(KeeperInfo::member).collect()
    }

    /// Those that have this `duty`.
    pub fn keepers_with(&self, duty: Duty) -> Members {
        self.keepers.iter().filter(|info| info.duty == duty).map(KeeperInfo::member).collect()
    }

    /// The keepers that may be all that knows of a commit, if every voter has dropped it.
    pub(crate) fn keepers_on_duty(&self) -> Members {
        self.keepers_with(Duty::Backstop).union(self.keepers_with(Duty::Changing))
    }

    pub(crate) fn with_duties(
        &self,
        duty: impl Fn(&KeeperInfo) -> (Duty, Option<DirectoryId>),
    ) -> Configuration {
        let mut next = self.clone();
        next.keepers.iter_mut().for_each(|info| (info.duty, info.directory) = duty(info));
        next
    }

    /// The peer address of every voter, learner and keeper.
    pub fn addresses(&self) -> impl Iterator<Item = &String> {
        self.members.iter().map(|info| &info.address).chain(self.keepers.iter().map(|info| &info.address))
    }

    /// Whether `member` is a voter, a learner or a keeper.
    pub fn lists(&self, member: Member) -> bool {
        self.get(member).is_some() || self.keeper(member).is_some()
    }

    pub(crate) fn with_keeper(&self, name: String, address: String) -> Result<Configuration, ChangeError> {
        if self.lists(Member::at(&address)) {
            return Err(ChangeError::Exists);
        }
        let unlabelled = self.voters.filter(|voter| self.get(voter).is_some_and(|info| info.rack.is_none()));
        let is_taken =
            self.members.iter().any(|it| it.name == name) || self.keepers.iter().any(|it| it.name == name);
        let mut next = self.clone();
        next.keepers.push(KeeperInfo {
            member: Member::at(&address),
            name,
            address,
            rack: None,
            is_leaving: false,
            duty: Duty::None,
            directory: None,
        });
        match next.checked() {
            Ok(_) | Err(ChangeError::TooManyKeepers) if is_taken => Err(ChangeError::NameTaken),
            Ok(_) if !unlabelled.is_empty() => Err(ChangeError::Unlabelled(unlabelled)),
            checked => checked,
        }
    }

    /// Changes the record of a keeper, which keeps its address. Returns `None` if a label is too long.
    pub(crate) fn with_keeper_edit(
        &self,
        keeper: Member,
        edit: impl FnOnce(&mut KeeperInfo),
    ) -> Option<Configuration> {
        let mut next = self.clone();
        edit(next.keepers.iter_mut().find(|info| info.member() == keeper)?);
        next.checked().ok()
    }

    /// R10: the same with these keepers at their new addresses. One may be a voter's old address, so this is fit only to be replaced.
    pub(crate) fn with_keepers_at(&self, moved: &MovedKeepers) -> Configuration {
        let mut next = self.clone();
        for info in &mut next.keepers {
            if let Some(address) = moved.get(&info.name) {
                (info.address, info.member) = (address.clone(), Member::at(address));
            }
        }
        next
    }

    /// The same with the keepers of `old`, if these members can have them.
    pub(super) fn with_keepers_of(self, old: &Configuration) -> Configuration {
        let keepers = old.keepers.iter().filter(|info| self.get(info.member()).is_none()).cloned().collect();
        let without = Configuration { keepers: Vec::new(), ..self };
        Configuration { keepers, ..without.clone() }.checked().unwrap_or(without)
    }

    pub(super) fn check_keepers(&self) -> Result<(), ChangeError> {
        let is_well_formed = |KeeperInfo { name, address, rack, .. }: &KeeperInfo| {
            !name.is_empty() && !address.is_empty() && are_short(name, address, rack)
        };
        match () {
            () if self.keepers.is_empty() => Ok(()),
            () if self.keepers.len() > MAX_KEEPERS => Err(ChangeError::TooManyKeepers),
            () if !self.keepers.iter().all(is_well_formed) => Err(ChangeError::BadAddress),
            () if self.keeper_set().except(self.everyone()).len() < self.keepers.len() => {
                Err(ChangeError::Exists)
            }
            () if self.voters.len().min(self.other_voters.len()) < LEAST_VOTERS_FOR_KEEPERS => {
                Err(ChangeError::TooFewVoters)
            }
            () => Ok(()),
        }
    }
}

#[test]
fn a_keeper_is_added_only_where_it_can_help_and_is_no_learner() {
    let founded = |size| (*crate::tests::founded(size).newest().unwrap().configuration).clone();
    let ready = |size| {
        let mut configuration = founded(size);
        configuration.members.iter_mut().for_each(|info| info.rack = Some("a".into()));
        configuration
    };
    let add = |to: &Configuration, name: &str, address: &str| to.with_keeper(name.into(), address.into());
    let one = add(&ready(3), "k1", "k1").unwrap();
    let two = add(&one, "k2", "k2").unwrap();
    let refusals = [
        (add(&founded(3), "k1", "k1"), ChangeError::Unlabelled(one.voters)),
        (add(&ready(2), "k1", "k1"), ChangeError::TooFewVoters),
        (add(&two, "k3", "k3"), ChangeError::TooManyKeepers),
        (add(&two, "k2", "k3"), ChangeError::NameTaken),
        (add(&two, "k2", "k2"), ChangeError::Exists),
        (add(&one, "n1", "k2"), ChangeError::NameTaken),
        (add(&one, "k2", "n1"), ChangeError::Exists),
        (add(&one, "k2", "k1"), ChangeError::Exists),
        (one.with_learner("k1".into(), false), ChangeError::Exists),
        (one.announce(one.voters.without(Member::at("n1"))), ChangeError::TooFewVoters),
    ];
    refusals.into_iter().for_each(|(result, error)| assert_eq!(result, Err(error)));
    assert!(two.learners().is_empty() && two.without_member(Member::at("k2")).was_removed(Member::at("k2")));
    assert_eq!(ready(5).replacing(&two).keepers, two.keepers);
    assert!(ready(1).replacing(&two).was_removed(Member::at("k1")));
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&two).unwrap()), Ok(two));
}
