//! What a person is told of a plan, and the hash by which they accept just that.

use caulk_node::{EntryId, Index, KeeperHeard, Plan};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

/// A stretch of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries {
    /// The index of its first entry.
    pub first: u64,
    /// That of its last.
    pub last: u64,
}

/// What a plan keeps and gives up. The lists of names are sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// In hexadecimal, as `caulk status` prints it.
    pub cluster_id: String,
    /// The index of the last entry that is kept.
    pub kept: u64,
    /// That entry's name, which no entry of another history has.
    pub branch: String,
    /// Later entries that some member knows of.
    pub given_up: Option<Entries>,
    /// Committed entries of a second history, which are given up.
    pub supplanted: Option<Entries>,
    /// Whatever only another branch has is given up.
    pub has_other_branches: bool,
    /// Some entries are given up in whose place a later leader's are kept.
    pub has_replaced_entries: bool,
    /// Their effects on keys and leases are kept, but any records of the log service in them are not.
    pub unreadable: Vec<Entries>,
    /// A search may complete a damaged checkpoint that has later writes.
    pub may_keep_more: bool,
    /// The nodes that may have acknowledged more than anyone can show.
    pub open_ended: Vec<String>,
    /// The voters that lost power together, and may all have dropped later writes without a trace.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unproven: Vec<String>,
    /// The voters that did not answer.
    pub absent: Vec<String>,
    /// The learners that did not.
    pub absent_learners: Vec<String>,
    /// The keepers with whom a majority may have committed more, and that cannot rule it out.
    #[serde(default)]
    pub keepers_relied_on: Vec<String>,
    /// The keepers that are given new addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moved_keepers: Vec<String>,
    /// The keepers that may have the last copy of a write, on a disk that the voters have not wholly heard.
    #[serde(default)]
    pub unheard_keepers: BTreeMap<String, KeeperHeard>,
    /// The voters that answered from another address or directory than the one on record.
    pub moved: Vec<String>,
    /// The nodes that answered, and will not vote.
    pub strangers: Vec<String>,
    /// The members afterwards.
    pub members: Vec<String>,
    /// The disks cannot show that the voters have not changed since.
    pub members_may_be_outdated: bool,
    /// Authentication has been on, and nothing shows that it is on in what is kept.
    pub may_turn_auth_off: bool,
    /// The revision goes on from here, or from higher.
    pub first_revision: i64,
    /// That is not taken from the clock, so only the disks remember it.
    pub revision_is_not_the_time: bool,
    /// Nothing is compacted, and the revisions only have a gap. The last two fields then do not apply.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_history: bool,
}

impl Summary {
    pub(super) fn of(plan: &Plan) -> Summary {
        let recovery = &plan.recovery;
        let end = recovery.forced_recovery.chain.end();
        let entries = |(first, last): (Index, Index)| Entries { first: first.0, last: last.0 };
        let sorted = |names: &[String]| {
            let mut names = names.to_vec();
            names.sort();
            names
        };
        let members = recovery.forced_recovery.configuration.members().iter().map(|info| info.name.clone());
        let keeps_history = plan.resume().is_some();
        let last = recovery.discarded_to.filter(|&last| last > end.index && !keeps_history);
        Summary {
            cluster_id: format!("{:x}", plan.cluster().public()),
            kept: end.index.0,
            branch: name_of(end),
            given_up: last.map(|last| Entries { first: end.index.0 + 1, last: last.0 }),
            supplanted: recovery.supplanted.map(entries),
            has_other_branches: recovery.branches.len() > 1,
            has_replaced_entries: recovery.discarded_to != last,
            unreadable: recovery.unreadable().into_iter().map(entries).collect(),
            may_keep_more: !recovery.partial_checkpoints.is_empty(),
            open_ended: sorted(&recovery.open_ended),
            unproven: sorted(&recovery.unproven),
            absent: sorted(&recovery.absent),
            absent_learners: sorted(&recovery.absent_learners),
            keepers_relied_on: sorted(&recovery.keepers_relied_on),
            moved_keepers: sorted(&recovery.moved_keepers),
            unheard_keepers: recovery.unheard_keepers.clone(),
            moved: sorted(&recovery.moved),
            strangers: sorted(&recovery.strangers),
            members: sorted(&Vec::from_iter(members)),
            members_may_be_outdated: recovery.voters_may_be_outdated,
            may_turn_auth_off: plan.may_turn_authentication_off(),
            first_revision: if keeps_history { 0 } else { plan.first_revision().0 },
            revision_is_not_the_time: !keeps_history && plan.revision_is_not_the_time(),
            keeps_history,
        }
    }

    /// Whether it keeps nothing, or gives up writes that some member knows of.
    pub fn gives_up_writes(&self) -> bool {
        self.kept == 0 || self.given_up.is_some() || self.supplanted.is_some() || self.has_other_branches
    }

    /// False only if the members can show that no acknowledged write or record is given up.
    pub fn may_give_up_writes(&self) -> bool {
        self.gives_up_writes()
            || self.keeps_history
            || self.members_may_be_outdated
            || !self.unreadable.is_empty()
            || [
                &self.open_ended,
                &self.unproven,
                &self.absent,
                &self.absent_learners,
                &self.keepers_relied_on,
            ]
            .iter()
            .any(|names| !names.is_empty())
    }

    /// Whether a majority may have overruled the last entries that are kept, and can no longer show it.
    pub fn may_keep_failed_writes(&self) -> bool {
        self.kept > 0 && 2 * (self.open_ended.len() + self.absent.len()) > self.members.len()
    }

    /// Of all but the revision, which follows the clock.
    pub fn hash(&self) -> PlanHash {
        let timeless = Summary { first_revision: 0, revision_is_not_the_time: false, ..self.clone() };
        let digest = Sha256::digest(postcard::to_stdvec(&timeless).expect("it is plain data"));
        PlanHash(u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")))
    }

    /// Whether this gives up known writes that `accepted` did not mention.
    pub(super) fn shows_more_loss_than(&self, accepted: &Summary) -> bool {
        let last = |entries: Option<Entries>| entries.map(|it| it.last);
        last(self.given_up) > last(accepted.given_up) || last(self.supplanted) > last(accepted.supplanted)
    }
}

/// Two leaders can have one term, so only the hash tells their entries apart.
pub fn name_of(branch: EntryId) -> String {
    let [a, b, c, d, ..] = branch.hash.0;
    format!("{}-{:08x}", branch.index.0, u32::from_be_bytes([a, b, c, d]))
}

/// Names one plan for one cluster. It is written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct PlanHash(u64);

impl fmt::Display for PlanHash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for PlanHash {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<PlanHash, Self::Err> {
        let hash = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        hash.map(PlanHash)
            .ok_or("a plan's name has 16 hexadecimal digits, and a run without --accept-loss prints it")
    }
}

impl From<PlanHash> for String {
    fn from(hash: PlanHash) -> String {
        hash.to_string()
    }
}

impl TryFrom<String> for PlanHash {
    type Error = &'static str;

    fn try_from(text: String) -> Result<PlanHash, Self::Error> {
        text.parse()
    }
}

#[test]
fn a_search_that_finds_more_to_give_up_voids_the_consent_and_one_that_keeps_more_does_not() {
    let plan = |kept, last: Option<u64>| Summary {
        kept,
        given_up: last.map(|last| Entries { first: kept + 1, last }),
        ..Summary::default()
    };
    assert!(plan(5, Some(9)).shows_more_loss_than(&plan(5, None)));
    assert!(plan(5, Some(9)).shows_more_loss_than(&plan(5, Some(8))));
    assert!(!plan(7, Some(9)).shows_more_loss_than(&plan(5, Some(9))));
    assert!(!plan(9, None).shows_more_loss_than(&plan(5, Some(9))));
}
