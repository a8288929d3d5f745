//! R11 and R12: who the members are, which directory counts for each, and how that changes.
//!
//! As in Raft, the configuration is an entry of the log, and takes effect as soon as it is appended. Raft's change of one
//! voter in one entry is not safe here, because a node that has forgotten the entry could recover by asking the old
//! voters while the new ones commit. So a change takes three entries, which are the three [`Step`]s.

mod encoding;
mod eras;
mod keepers;
mod leaps;
mod succession;

pub use eras::EraRecord;
pub use keepers::{Duty, KeeperInfo, MAX_KEEPERS, MovedKeepers};
pub(crate) use leaps::Leap;
pub(crate) use succession::{Donor, Retired, Succession};

use crate::secrets::Secrets;
use crate::{Member, Members, Secret, Version, Versions};
use keepers::LEAST_VOTERS_FOR_KEEPERS;
use serde::{Deserialize, Serialize};

/// The most voters that a cluster can have.
pub const MAX_VOTERS: usize = 5;
/// The most voters and learners together.
pub const MAX_MEMBERS: usize = 8;
/// How many removed members are remembered, so that they can be refused.
const MAX_REMOVED: usize = 16;
/// The longest address, name or rack. Every copy of the metadata holds them all.
const MAX_LABEL_BYTES: usize = 255;

/// Drawn at random when a data directory is first used. A member that refilled an empty directory, and later found its old
/// one mounted again, would deny all that it had promised in between. So only one directory counts for each member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DirectoryId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Tells a member from the others that have had its address. The default is that of a founder, and of a member that was added
/// before version 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure(#[serde(with = "postcard::fixint::le")] pub u32);

/// Who a node is, in its own words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// Its `--name`.
    pub name: String,
    /// Its advertised peer address.
    pub address: String,
    /// Its `--rack`.
    pub rack: Option<String>,
    /// The directory that it runs on.
    pub directory: DirectoryId,
    /// What its program supports.
    pub versions: Versions,
}

impl Introduction {
    /// The member that it speaks for.
    pub fn member(&self) -> Member {
        Member::at(&self.address)
    }
}

/// What the cluster has on record of one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    /// Empty until it has started.
    pub name: String,
    /// Its peer address.
    pub address: String,
    /// Its rack, if it has given one.
    pub rack: Option<String>,
    /// The only directory that votes or acknowledges for it. With `None` the member is *vacant*, and none does.
    pub directory: Option<DirectoryId>,
    /// It is a learner that becomes a voter as soon as it has caught up.
    pub promote: bool,
}

impl MemberInfo {
    /// The member that this is of.
    pub fn member(&self) -> Member {
        Member::at(&self.address)
    }

    fn is_well_formed(&self) -> bool {
        !self.address.is_empty() && are_short(&self.name, &self.address, &self.rack)
    }
}

fn are_short(name: &str, address: &str, rack: &Option<String>) -> bool {
    [name, address].into_iter().chain(rack.as_deref()).all(|label| label.len() <= MAX_LABEL_BYTES)
}

impl From<Introduction> for MemberInfo {
    fn from(Introduction { name, address, rack, directory, .. }: Introduction) -> MemberInfo {
        MemberInfo { name, address, rack, directory: Some(directory), promote: false }
    }
}

/// Where a change of voters stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Quorums are among the old voters. A recovery must satisfy both sets.
    Announce,
    /// Quorums are among the new voters. A recovery must satisfy both sets.
    Switch,
    /// There is one set. After `Announce`, a `Finish` with the old voters gives the change up.
    #[default]
    Finish,
}

/// What an administrator can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Adds a learner.
    Add {
        /// Its peer address.
        address: String,
        /// Make it a voter once it has caught up.
        promote: bool,
    },
    /// Makes a learner a voter.
    Promote(Member),
    /// Removes a learner or a voter.
    Remove(Member),
    /// Raises the cluster's version to this (R15).
    Finalize(Version),
    /// Adds a keeper, which need not have started.
    AddKeeper {
        /// What people call it.
        name: String,
        /// Its peer address.
        address: String,
    },
    /// Removes one, once no recovery can need it.
    RemoveKeeper(Member),
    /// Since version 4: the same as `Remove`, unless another member has taken the address meanwhile.
    RemoveTenant(Member, Tenure),
}

/// Why a change was not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ChangeError {
    #[error("this node does not lead; try again")]
    NotLeader,
    #[error("another change is under way; try again")]
    Busy,
    #[error("a member has that peer address already")]
    Exists,
    #[error("there is no such member")]
    NotFound,
    #[error("that member is not a learner")]
    NotLearner,
    #[error("that learner has not caught up")]
    LearnerBehind,
    #[error(
        "a cluster has at most {MAX_VOTERS} voters; add a learner, and remove a voter before promoting it"
    )]
    TooManyVoters,
    #[error("a cluster has at most {MAX_MEMBERS} members")]
    TooManyMembers,
    #[error("the last voter cannot be removed")]
    LastVoter,
    #[error(
        "a change to or from a single voter is refused, because an old image of that voter's disk could then start a second \
         history; restore a backup on the new members instead, or start the leader with --allow-lone-voter-changes"
    )]
    LoneVoter,
    #[error("only {live} of the voters that would be left are working, and they need {needed}")]
    NoQuorum { live: usize, needed: usize },
    #[error("an address must not be empty, and no address, name or rack may be over {MAX_LABEL_BYTES} bytes")]
    BadAddress,
    /// These have not lately told the leader that they do.
    #[error("not every member is known to support that version")]
    HeldUp(Members),
    #[error("a cluster has at most {MAX_KEEPERS} keepers; remove one first")]
    TooManyKeepers,
    #[error(
        "a cluster with keepers needs at least {LEAST_VOTERS_FOR_KEEPERS} voters; add a voter first, or do without keepers"
    )]
    TooFewVoters,
    /// These have no rack on record.
    #[error("keepers need every voter to have a --rack; restart those that lack one, one at a time")]
    Unlabelled(Members),
    #[error(
        "the cluster's version does not allow that; upgrade every member, and run `caulk finalize` first"
    )]
    NotFinalized,
    #[error("a member or a keeper has that name already")]
    NameTaken,
    /// These do not answer.
    #[error(
        "a voter that does not answer may rely on that keeper; start, replace or remove that voter first"
    )]
    VotersAway(Members),
    #[error("the cluster is no longer as it was when that change was decided on; look again")]
    Outdated,
}

/// The members of a cluster. The default has none, and stands for a configuration that is not known.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configuration {
    /// Once this is committed, its formats are in use (R15). It never falls.
    version: Version,
    /// Voters and learners, in the order in which they were added. Their addresses differ.
    members: Vec<MemberInfo>,
    /// Quorums are counted among these.
    voters: Members,
    /// The new voters in `Announce`, the old ones in `Switch`, and otherwise the same.
    other_voters: Members,
    step: Step,
    /// The most recently removed members, oldest first. One that is added again stays here, so that a full list stays full.
    removed: Vec<Member>,
    secrets: Secrets,
    keepers: Vec<KeeperInfo>,
    succession: Option<Succession>,
    /// The last few, oldest first.
    retired: Vec<Retired>,
    /// Of the members that were added since version 4.
    tenures: Vec<(Member, Tenure)>,
    /// Only in the one that a forced recovery begins with, and only from version 4.
    eras: Vec<EraRecord>,
    /// The last few of this era, oldest first.
    leaps: Vec<Leap>,
}

impl Configuration {
    /// A cluster in which all of `founders` vote, at the newest version that none of them is too old for.
    pub fn founding(founders: &[Introduction]) -> Result<Configuration, ChangeError> {
        let version = founders.iter().map(|founder| founder.versions.newest).min().unwrap_or_default();
        let voters = Configuration::of_voters(founders.iter().cloned().map(MemberInfo::from).collect())?;
        Ok(voters.at_least_at(version))
    }

    pub(crate) fn of_voters(members: Vec<MemberInfo>) -> Result<Configuration, ChangeError> {
        if members.len() > MAX_VOTERS {
            return Err(ChangeError::TooManyVoters);
        }
        let voters = members.iter().map(MemberInfo::member).collect();
        Configuration { members, voters, other_voters: voters, ..Configuration::default() }.checked()
    }

    /// The cluster's version, from the moment that this is committed.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The same members at `version`, unless they are at a higher one.
    pub fn at_least_at(&self, version: Version) -> Configuration {
        Configuration { version: self.version.max(version), ..self.clone() }
    }

    /// Voters and learners.
    pub fn members(&self) -> &[MemberInfo] {
        &self.members
    }

    /// What is on record of `member`.
    pub fn get(&self, member: Member) -> Option<&MemberInfo> {
        self.members.iter().find(|info| info.member() == member)
    }

    /// Which of the members that have had this address is listed now.
    pub fn tenure(&self, member: Member) -> Tenure {
        self.tenures.iter().find(|(it, _)| *it == member).map_or(Tenure::default(), |&(_, tenure)| tenure)
    }

    /// Those among whom quorums are counted.
    pub fn voters(&self) -> Members {
        self.voters
    }

    /// During a change, the voters that it leads to or comes from. Otherwise the same as `voters`.
    pub fn other_voters(&self) -> Members {
        self.other_voters
    }

    /// The members that are in neither set of voters.
    pub fn learners(&self) -> Members {
        self.everyone().except(self.voters).except(self.other_voters)
    }

    /// Where a change of voters stands.
    pub fn step(&self) -> Step {
        self.step
    }

    /// Whether a voter is being added or removed.
    pub fn is_changing(&self) -> bool {
        self.step != Step::Finish
    }

    /// Whether one voter is the whole cluster, so that it has nobody to ask.
    pub fn is_lone(&self) -> bool {
        self.voters.len() == 1 && !self.is_changing()
    }

    /// Whether `directory` is the one that counts for `member`.
    pub fn names(&self, member: Member, directory: DirectoryId) -> bool {
        self.get(member).is_some_and(|info| info.directory == Some(directory))
    }

    /// Whether `member` is being removed, and no longer counts in quorums.
    pub fn is_leaving(&self, member: Member) -> bool {
        self.step == Step::Switch && self.other_voters.except(self.voters).contains(member)
    }

    /// Whether `member` has lately been removed, and not added again.
    pub fn was_removed(&self, member: Member) -> bool {
        self.removed.contains(&member) && !self.lists(member)
    }

    /// Once the list is full, that may be so of anybody who is not a member.
    pub(crate) fn may_have_removed(&self, member: Member) -> bool {
        self.was_removed(member) || self.removed.len() == MAX_REMOVED && !self.lists(member)
    }

    /// Whether `member` has lately been removed, and then added again.
    pub fn has_taken_back(&self, member: Member) -> bool {
        self.removed.contains(&member) && self.lists(member)
    }

    pub(crate) fn secrets(&self) -> &Secrets {
        &self.secrets
    }

    pub(crate) fn with_secret(&self, secret: Secret, behind: Members) -> Configuration {
        let mut next = self.clone();
        next.secrets.renew(secret, self.everyone_with_keepers(), behind);
        next
    }

    /// It has none, and believes no card.
    pub(crate) fn awaiting_a_secret(&self) -> Configuration {
        let mut next = Configuration { secrets: Secrets::default(), ..self.clone() };
        next.secrets.is_stale = true;
        next
    }

    /// For answers to clients. Those may pass through a member that has just been removed.
    pub fn without_secrets(&self) -> Configuration {
        Configuration {
            secrets: Secrets::default(),
            succession: None,
            retired: Vec::new(),
            ..self.without_leaps()
        }
    }

    /// Whether `own` is a member's named directory, and gives another name or rack than the one on record.
    pub(crate) fn is_mislabelled(&self, own: &Introduction) -> bool {
        let mut named = self
            .members
            .iter()
            .filter(|info| info.directory == Some(own.directory) && info.address == own.address);
        named.any(|info| info.name != own.name || info.rack != own.rack)
    }

    /// The same, after `old`: whoever was a member of that and is none of this counts as removed. The version stays.
    pub(crate) fn replacing(self, old: &Configuration) -> Configuration {
        let mut next = Configuration { removed: old.removed.clone(), ..self.at_least_at(old.version) };
        next.tenures =
            old.tenures.iter().copied().filter(|&(member, _)| self.get(member).is_some()).collect();
        // The entries that are given up may have removed somebody too.
        next.secrets.is_stale = true;
        let next = next.with_keepers_of(old);
        let gone = old.everyone_with_keepers().except(next.everyone_with_keepers());
        gone.iter().fold(next, |next, member| next.without_member(member))
    }

    pub(crate) fn everyone(&self) -> Members {
        self.members.iter().map(MemberInfo::member).collect()
    }

    pub(crate) fn everyone_with_keepers(&self) -> Members {
        self.everyone().union(self.keeper_set())
    }

    /// The sets of voters that a recovery must satisfy.
    pub(crate) fn voter_sets(&self) -> [Members; 2] {
        [self.voters, self.other_voters]
    }

    pub(crate) fn with_learner(&self, address: String, promote: bool) -> Result<Configuration, ChangeError> {
        let mut next = self.clone();
        next.members.push(MemberInfo { name: String::new(), address, rack: None, directory: None, promote });
        next.checked()
    }

    /// For a member that has just been added. `draw` must differ from what any earlier one at its address was given.
    pub(crate) fn with_tenure(mut self, member: Member, draw: u64) -> Configuration {
        if self.version >= Version::FOURTH {
            self.tenures.push((member, Tenure((crate::Rng::scramble(draw) as u32).max(1))));
        }
        self
    }

    /// `member` must not be a voter.
    pub(crate) fn without_member(&self, member: Member) -> Configuration {
        let mut next = self.clone();
        next.members.retain(|info| info.member() != member);
        next.keepers.retain(|info| info.member() != member);
        next.tenures.retain(|&(it, _)| it != member);
        next.removed.retain(|&earlier| earlier != member);
        next.removed.push(member);
        next.secrets.is_stale = true;
        next.removed.drain(..next.removed.len().saturating_sub(MAX_REMOVED));
        next.checked().expect("only a learner or a keeper is taken out in one step")
    }

    /// Changes the record of `member`, which keeps its address. Returns `None` if a label is too long.
    pub(crate) fn with_edit(
        &self,
        member: Member,
        edit: impl FnOnce(&mut MemberInfo),
    ) -> Option<Configuration> {
        let mut next = self.clone();
        edit(next.members.iter_mut().find(|info| info.member() == member)?);
        next.checked().ok()
    }

    /// Begins a change to `voters`, which differ from the present ones by one member.
    pub(crate) fn announce(&self, voters: Members) -> Result<Configuration, ChangeError> {
        assert!(!self.is_changing());
        Configuration { other_voters: voters, step: Step::Announce, ..self.clone() }.checked()
    }

    pub(crate) fn switch(&self) -> Configuration {
        assert_eq!(self.step, Step::Announce);
        Configuration {
            voters: self.other_voters,
            other_voters: self.voters,
            step: Step::Switch,
            ..self.clone()
        }
    }

    /// Ends the change with the voters that are in force: after `Switch` that completes it, and before it gives it up.
    pub(crate) fn finish(&self) -> Configuration {
        assert!(self.is_changing());
        let mut next = Configuration { other_voters: self.voters, step: Step::Finish, ..self.clone() };
        next.members.iter_mut().for_each(|info| info.promote &= !self.voters.contains(info.member()));
        let left = self.other_voters.except(self.voters).iter().next().filter(|_| self.step == Step::Switch);
        left.map_or(next.clone(), |member| next.without_member(member))
    }

    /// If the lone voter has `own`'s directory at another address, the same with that voter at `own`'s address.
    pub(crate) fn with_lone_voter_at(&self, own: &Introduction) -> Option<Configuration> {
        let old =
            self.voters.iter().next().filter(|&old| old != own.member() && self.names(old, own.directory))?;
        let voters = Members::default().with(own.member());
        let mut next = Configuration { voters, other_voters: voters, ..self.clone() };
        *next.members.iter_mut().find(|info| info.member() == old)? = own.clone().into();
        next.tenures.retain(|&(member, _)| member != old);
        next.checked().ok().filter(|_| self.is_lone())
    }

    fn checked(self) -> Result<Configuration, ChangeError> {
        if self.members.len() > MAX_MEMBERS
            || self.removed.len() > MAX_REMOVED
            || !self.secrets.is_well_formed(MAX_MEMBERS + MAX_KEEPERS)
            || self.retired.len() > MAX_VOTERS
            || self.tenures.len() > MAX_MEMBERS
            || self.eras.len() > eras::MAX_ERAS
            || self.leaps.len() > leaps::MAX_LEAPS
            || !self.succession.iter().all(Succession::is_well_formed)
        {
            return Err(ChangeError::TooManyMembers);
        }
        let ([voters, others], everyone) = (self.voter_sets(), self.everyone());
        let difference = voters.except(others).len() + others.except(voters).len();
        match () {
            () if !self.members.iter().all(MemberInfo::is_well_formed) => Err(ChangeError::BadAddress),
            () if everyone.len() < self.members.len() => Err(ChangeError::Exists),
            () if voters.is_empty() || others.is_empty() => Err(ChangeError::LastVoter),
            () if voters.len().max(others.len()) > MAX_VOTERS => Err(ChangeError::TooManyVoters),
            () if !everyone.contains_all(voters) || !everyone.contains_all(others) => {
                Err(ChangeError::NotFound)
            }
            () if difference != usize::from(self.is_changing()) => Err(ChangeError::Busy),
            () => self.check_keepers().map(|()| self),
        }
    }
}
