//! R10: what a forced recovery left behind, if that could carry the old history on. It is kept with the members, so that
//! every later one knows whom to warn.

use super::{Configuration, DirectoryId, MAX_LABEL_BYTES, MAX_MEMBERS, MemberInfo};
use crate::secrets::Secrets;
use crate::{MAX_VOTERS, Member};
use serde::{Deserialize, Serialize};

/// A voter whose data took part in a forced recovery. If that was no copy, the old history has not heard of it since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Donor {
    /// As the old history had it on record.
    pub member: Member,
    pub directory: DirectoryId,
    /// The term and index of the highest entry that this data holds or names. `None` if its last save of the metadata is lost, which may have named more.
    pub reached: Option<(u32, u64)>,
}

/// A voter's directory that has been taken off the record. A forced recovery may have been made from it before that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retired {
    pub member: Member,
    pub directory: DirectoryId,
    /// When, in microseconds since 1970.
    pub at: u64,
    /// The term and index of a commit that its metadata is known to have named for good.
    pub named: (u32, u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Succession {
    /// The addresses of the old voters that gave no data, and are no members any more.
    pub replaced: Vec<String>,
    pub donors: Vec<Donor>,
    /// The old history's newest, which shows that this is not the work of a member that it had removed.
    pub secret: Secrets,
}

impl Succession {
    pub(super) fn is_well_formed(&self) -> bool {
        self.replaced.len().max(self.donors.len()) <= MAX_MEMBERS
            && self.replaced.iter().all(|address| address.len() <= MAX_LABEL_BYTES)
            && self.secret.is_well_formed(0)
    }
}

impl Configuration {
    pub(crate) fn succession(&self) -> Option<&Succession> {
        self.succession.as_ref()
    }

    pub(crate) fn retired(&self, member: Member, directory: DirectoryId) -> Option<&Retired> {
        self.retired.iter().rfind(|it| (it.member, it.directory) == (member, directory))
    }

    /// The same, with a record of the voters' directories that `old` names, and this no longer does `at` that time.
    pub(crate) fn retiring(
        mut self,
        old: &Configuration,
        named: impl Fn(Member, DirectoryId) -> (u32, u64),
        at: u64,
    ) -> Configuration {
        for info in old.members.iter().filter(|info| !old.learners().contains(info.member())) {
            let member = info.member();
            if let Some(directory) = info.directory.filter(|&it| !self.names(member, it)) {
                let named = named(member, directory);
                self.retired.push(Retired { member, directory, at, named });
            }
        }
        self.retired.drain(..self.retired.len().saturating_sub(MAX_VOTERS));
        self
    }

    /// The same, as the successor of `old`. A recovery that leaves no majority behind keeps the record of the last that did.
    pub(crate) fn succeeding(self, old: &Configuration, donors: Vec<Donor>) -> Configuration {
        let rest = old.voters.filter(|voter| donors.iter().all(|donor| donor.member != voter));
        let is_replaced = |info: &&MemberInfo| rest.contains(info.member()) && !self.lists(info.member());
        let replaced =
            Vec::from_iter(old.members.iter().filter(is_replaced).map(|info| info.address.clone()));
        let may_split = rest.len() >= old.voters.majority() && !replaced.is_empty();
        let own = (may_split && !donors.is_empty()).then(|| Succession {
            replaced,
            donors,
            secret: old.secrets.newest(),
        });
        Configuration { succession: own.or(old.succession.clone()), ..self }
    }
}
