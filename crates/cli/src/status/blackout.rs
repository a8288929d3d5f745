//! Says beforehand which power cuts would end in a refusal, and so need a person.

use super::keepers::could_help;
use caulk_node::{MemberKind, Status, Version};
use serde::Serialize;
use std::collections::BTreeMap;

/// So many voters can commit at once by themselves, unless there are fewer.
const VOTERS_OF_A_COMMIT: usize = 4;

/// When a power loss of all its machines makes a cluster need a person. The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Blackout {
    DisksOnRecord,
    WithoutABackstop,
    GatesAlwaysOpen,
    WhileKeepersStandIn,
    OnlyAfterHarm,
}

impl Blackout {
    /// `keepers` says of each whether it is power-safe. One such is enough.
    pub fn with_keepers(keepers: &[bool], is_strict: bool, demands_proof: bool) -> Blackout {
        match () {
            () if demands_proof && !keepers.contains(&true) => Blackout::WithoutABackstop,
            () if is_strict && !keepers.is_empty() => Blackout::GatesAlwaysOpen,
            () if keepers.is_empty() || keepers.contains(&true) => Blackout::OnlyAfterHarm,
            () => Blackout::WhileKeepersStandIn,
        }
    }

    /// Of a cluster that runs. `nodes` are its members that have answered.
    pub fn of(leader: &Status, nodes: &[&Status]) -> Blackout {
        let voters = || leader.members.iter().filter(|it| it.kind != MemberKind::Learner);
        let on_record =
            voters().filter(|voter| nodes.iter().any(|it| it.address == voter.address && it.drops_syncs));
        let is = |setting: &str, value: &str| leader.settings.get(setting).is_some_and(|it| it == value);
        if on_record.count() >= voters().count().clamp(1, VOTERS_OF_A_COMMIT)
            && !is("survive-power-loss-of", "all")
        {
            return Blackout::DisksOnRecord;
        }
        let are_used = super::keepers::needless_under(leader).is_none();
        let keepers = leader.keepers.iter().filter(|it| are_used && could_help(it, leader));
        let reports = |node: &&Status| {
            voters().any(|it| it.address == node.address)
                && node.settings.get("after-blackout").is_some_and(|it| it == "report")
        };
        let demands_proof = are_used
            && voters().count() > 1
            && leader.cluster_version >= Some(Version::FIFTH)
            && nodes.iter().any(reports);
        Blackout::with_keepers(
            &Vec::from_iter(keepers.map(|it| it.power_safe)),
            is("strict-recovery", "true"),
            demands_proof,
        )
    }

    /// It follows "A blackout needs a person".
    pub fn when(self) -> &'static str {
        match self {
            Blackout::DisksOnRecord => "every time, since the voters' disks are on record for dropping syncs",
            Blackout::WithoutABackstop => {
                "every time, to run `caulk recover`, unless you add a power-safe keeper or set --after-blackout resume"
            }
            Blackout::GatesAlwaysOpen => "whenever it takes the keepers too, because of --strict-recovery",
            Blackout::WhileKeepersStandIn => {
                "if a machine stays away, if disks lose writes, or if keepers that are not power-safe were standing in, as when one \
                 rack goes dark seconds before the rest"
            }
            Blackout::OnlyAfterHarm => "only if a machine stays away, or disks lose writes",
        }
    }
}

/// For `caulk status`.
pub fn words(leader: &Status, nodes: &[&Status]) -> String {
    let voters = Vec::from_iter(leader.members.iter().filter(|it| it.kind != MemberKind::Learner));
    let mut racks = BTreeMap::<_, usize>::new();
    voters.iter().for_each(|voter| *racks.entry(voter.rack.as_deref()).or_default() += 1);
    let of_a_rack = match racks.iter().find(|&(_, &count)| 2 * count >= voters.len()) {
        _ if racks.len() < 2 || racks.contains_key(&None) => String::new(),
        Some((Some(rack), _)) => {
            format!("An outage of rack {rack} needs a person if too few of its machines return. ")
        }
        _ => "One rack's outage needs no person. ".into(),
    };
    format!("{of_a_rack}A blackout needs a person {}.", Blackout::of(leader, nodes).when())
}

#[test]
fn it_tells_of_racks_keepers_and_disks() {
    use caulk_node::{KeeperStatus, MemberStatus};
    let said = |racks: &str, keepers: &[bool], on_record: usize, is_strict: bool| {
        let member = |(at, rack): (usize, char)| MemberStatus {
            address: at.to_string(),
            rack: (rack != '-').then(|| rack.into()),
            ..MemberStatus::default()
        };
        let keeper = |&power_safe| KeeperStatus { rack: Some("k".into()), power_safe, ..Default::default() };
        let leader = Status {
            members: racks.chars().enumerate().map(member).collect(),
            keepers: keepers.iter().map(keeper).collect(),
            settings: [("strict-recovery".into(), is_strict.to_string())].into(),
            ..Status::default()
        };
        let node = |at: usize| Status { address: at.to_string(), drops_syncs: true, ..Status::default() };
        words(&leader, &Vec::from_iter(&Vec::from_iter((0..on_record).map(node))))
    };
    let harm = "A blackout needs a person only if a machine stays away, or disks lose writes.";
    assert_eq!(said("-----", &[], 3, true), harm);
    assert_eq!(said("aabbc", &[true, false], 0, false), format!("One rack's outage needs no person. {harm}"));
    assert!(said("aaabc", &[], 0, false).starts_with("An outage of rack a needs a person if"));
    assert!(said("aabbc", &[false, false], 0, false).contains("were standing in"));
    assert!(said("aabbc", &[true, true], 0, true).contains("--strict-recovery"));
    assert!(
        [said("aabbc", &[], 4, false), said("abc", &[], 3, false)].iter().all(|it| it.contains("every time"))
    );
}

#[test]
fn one_voter_that_demands_proof_makes_every_blackout_need_a_person() {
    use caulk_node::MemberStatus;
    let of = |settings: [&str; 3], cluster_version| {
        let node = |(at, setting): (usize, &str)| Status {
            address: at.to_string(),
            settings: [("after-blackout".into(), setting.into())].into(),
            ..Status::default()
        };
        let members = (0..3).map(|at| MemberStatus { address: at.to_string(), ..MemberStatus::default() });
        let leader = Status { members: members.collect(), cluster_version, ..Status::default() };
        Blackout::of(&leader, &Vec::from_iter(&Vec::from_iter(settings.into_iter().enumerate().map(node))))
    };
    assert_eq!(of(["resume", "resume", "report"], Some(Version::FIFTH)), Blackout::WithoutABackstop);
    assert_eq!(of(["resume"; 3], Some(Version::FIFTH)), Blackout::OnlyAfterHarm);
    assert_eq!(of(["report"; 3], Some(Version::FOURTH)), Blackout::OnlyAfterHarm);
}
