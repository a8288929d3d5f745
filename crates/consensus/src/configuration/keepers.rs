//! The keepers of a configuration. They are a list of their own, so that no rule for voters or learners can take one for either.

use super::{ChangeError, Configuration, Step, are_short};
use crate::secrets::Secrets;
use crate::{Member, MemberInfo, Members, Version};
use serde::{Deserialize, Serialize};

/// The most keepers that a cluster can have.
pub const MAX_KEEPERS: usize = 2;
/// Fewer voters gain nothing from keepers, since every commit of theirs needs them all.
pub(super) const LEAST_VOTERS_FOR_KEEPERS: usize = 3;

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
}

impl KeeperInfo {
    /// The keeper that this is of.
    pub fn member(&self) -> Member {
        Member::at(&self.address)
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

    /// The peer address of every voter, learner and keeper.
    pub fn addresses(&self) -> impl Iterator<Item = &String> {
        self.members.iter().map(|info| &info.address).chain(self.keepers.iter().map(|info| &info.address))
    }

    /// Whether `member` is a voter, a learner or a keeper.
    pub fn lists(&self, member: Member) -> bool {
        self.get(member).is_some() || self.keeper(member).is_some()
    }

    pub(crate) fn with_keeper(&self, name: String, address: String) -> Result<Configuration, ChangeError> {
        let unlabelled = self.voters.filter(|voter| self.get(voter).is_some_and(|info| info.rack.is_none()));
        let is_taken =
            self.members.iter().any(|it| it.name == name) || self.keepers.iter().any(|it| it.name == name);
        let mut next = self.clone();
        next.keepers.push(KeeperInfo { name, address, rack: None, is_leaving: false });
        let next = next.checked()?;
        match () {
            () if is_taken => Err(ChangeError::NameTaken),
            () if !unlabelled.is_empty() => Err(ChangeError::Unlabelled(unlabelled)),
            () => Ok(next),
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
            () if self.version < Version::SECOND => Err(ChangeError::NotFinalized),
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

/// A configuration as it is written and sent. Without keepers, these are the bytes of version 1.
#[derive(Serialize, Deserialize)]
pub(super) struct Encoded {
    version: Version,
    members: Vec<MemberInfo>,
    voters: Members,
    other_voters: Members,
    step: EncodedStep,
    removed: Vec<Member>,
    secrets: Secrets,
}

#[derive(Serialize, Deserialize)]
enum EncodedStep {
    Announce,
    Switch,
    Finish,
    WithKeepers(Step, Vec<KeeperInfo>),
}

impl From<Configuration> for Encoded {
    fn from(configuration: Configuration) -> Encoded {
        let Configuration { version, members, voters, other_voters, step, removed, secrets, keepers } =
            configuration;
        let step = match step {
            _ if !keepers.is_empty() => EncodedStep::WithKeepers(step, keepers),
            Step::Announce => EncodedStep::Announce,
            Step::Switch => EncodedStep::Switch,
            Step::Finish => EncodedStep::Finish,
        };
        Encoded { version, members, voters, other_voters, step, removed, secrets }
    }
}

/// A configuration from a disk or a peer is checked like one that is made here.
impl TryFrom<Encoded> for Configuration {
    type Error = ChangeError;

    fn try_from(encoded: Encoded) -> Result<Configuration, ChangeError> {
        let Encoded { version, members, voters, other_voters, step, removed, secrets } = encoded;
        let (step, keepers) = match step {
            EncodedStep::Announce => (Step::Announce, Vec::new()),
            EncodedStep::Switch => (Step::Switch, Vec::new()),
            EncodedStep::Finish => (Step::Finish, Vec::new()),
            EncodedStep::WithKeepers(step, keepers) => (step, keepers),
        };
        Configuration { version, members, voters, other_voters, step, removed, secrets, keepers }.checked()
    }
}
