//! What is the matter with a cluster's keepers. Writes go on without them, so all of it is only warned of.

use super::keeper_trouble::KeeperTrouble;
use super::warning::Warning;
use crate::asker::Answer;
use caulk_node::{KeeperStatus, MemberKind, MemberStatus, Role, Status};

/// Whether `node` is a keeper, or stands where one of the `others` expects one.
pub fn is_keeper<'a>(node: &Status, others: impl IntoIterator<Item = &'a Status>) -> bool {
    let newest = others.into_iter().max_by_key(|other| (other.takes_writes, other.commit_index));
    node.role == Role::Keeper
        || newest.is_some_and(|it| it.keepers.iter().any(|it| it.address == node.address))
}

/// `guide` is the leader, or else the voter that is furthest on.
pub fn warnings(guide: &Status, answers: &[Answer]) -> Vec<Warning> {
    let heard = || answers.iter().flat_map(|answer| &answer.status);
    let listed = guide.keepers.iter().filter_map(|keeper| {
        let own = heard().find(|node| node.address == keeper.address);
        let has_failed =
            |it: &Answer| it.status.is_err() && keeper.client_urls.contains(&it.endpoint.to_string());
        let trouble = match own {
            Some(own) => own_trouble(own, guide)
                .or_else(|| standing(keeper, KeeperTrouble::CutOff))
                .or_else(|| declaration(own, guide)),
            None if keeper.leaving => Some(KeeperTrouble::Leaving),
            None if answers.iter().any(has_failed) => Some(KeeperTrouble::Silent),
            None if keeper.rack.is_some() => standing(keeper, KeeperTrouble::Silent),
            None => standing(keeper, KeeperTrouble::NotStarted { address: keeper.address.clone() }),
        };
        let trouble = trouble.map(|it| match it {
            KeeperTrouble::Silent | KeeperTrouble::Disk if guide.leader.is_none() && !guide.takes_writes => {
                KeeperTrouble::Missed
            }
            other => other,
        });
        let trouble = link_trouble(keeper, guide).filter(|_| !keeper.leaving).or(trouble);
        let is_placed_ill = || placement_of(keeper, guide).is_some() || !could_help(keeper, guide);
        Some(warning(
            &keeper.name,
            trouble.filter(|it| *it != KeeperTrouble::NotCounted || !is_placed_ill())?,
        ))
    });
    let strays = heard().filter(|node| {
        node.role == Role::Keeper && guide.keepers.iter().all(|it| it.address != node.address)
    });
    let stray = |node: &Status| {
        let not_added = KeeperTrouble::NotAdded { address: node.address.clone() };
        warning(&node.name, own_trouble(node, guide).unwrap_or(not_added))
    };
    let unbacked = (guide.has_backstop() == Some(false)).then_some(Warning::NoBackstop);
    listed.chain(strays.map(stray)).chain(placement(guide)).chain(unbacked).collect()
}

/// What the node at a keeper's address shows of itself.
pub fn own_trouble(own: &Status, guide: &Status) -> Option<KeeperTrouble> {
    match () {
        () if own.role != Role::Keeper => Some(KeeperTrouble::NoFlag),
        () if ![0, guide.cluster_id].contains(&own.cluster_id) => Some(KeeperTrouble::OtherCluster),
        () => (own.disk_full || !own.damage.is_empty()).then_some(KeeperTrouble::Disk),
    }
}

/// Why it does not stand in at once, if it or the other keeper was meant to.
fn declaration(own: &Status, guide: &Status) -> Option<KeeperTrouble> {
    match own.declared_power_safe {
        _ if own.power_safe => None,
        true if own.drops_syncs => Some(KeeperTrouble::LostStanding),
        true => own.cluster_version.map(|_| KeeperTrouble::NotYetPowerSafe),
        false => guide
            .keepers
            .iter()
            .any(|it| it.power_safe && it.address != own.address)
            .then_some(KeeperTrouble::HoldsUpSafeKeeper),
    }
}

/// What a voter's calls to the keeper show. One that refuses them never tells where its own status is.
pub fn link_trouble(keeper: &KeeperStatus, guide: &Status) -> Option<KeeperTrouble> {
    let cause = guide.link_troubles.iter().find(|it| it.split(' ').any(|word| word == keeper.address))?;
    (keeper.answers != Some(true)).then(|| KeeperTrouble::Link { cause: cause.clone() })
}

/// By the leader's word, if there is one. `unheard` is what its silence means.
fn standing(keeper: &KeeperStatus, unheard: KeeperTrouble) -> Option<KeeperTrouble> {
    match keeper.answers? {
        _ if keeper.leaving => Some(KeeperTrouble::Leaving),
        true => (!keeper.counts).then_some(KeeperTrouble::NotCounted),
        false => Some(unheard),
    }
}

/// A keeper is no help to a majority that may lose power with it.
pub fn could_help(keeper: &KeeperStatus, guide: &Status) -> bool {
    let sharers = voters(guide).filter(|voter| voter.rack.is_none() || voter.rack == keeper.rack);
    !keeper.leaving && keeper.rack.is_some() && 2 * sharers.count() <= voters(guide).count()
}

/// Whether there are three voters, and no second keeper works.
pub fn is_alone(keeper: &KeeperStatus, guide: &Status) -> bool {
    let works = |other: &KeeperStatus| could_help(other, guide) && other.answers != Some(false);
    voters(guide).count() == 3 && !guide.keepers.iter().any(|other| other != keeper && works(other))
}

fn voters(guide: &Status) -> impl Iterator<Item = &MemberStatus> {
    guide.members.iter().filter(|member| member.kind != MemberKind::Learner)
}

/// The flag under which keepers never count, if `node` runs with one.
pub fn needless_under(node: &Status) -> Option<&'static str> {
    let is = |setting: &str, value: &str| node.settings.get(setting).is_some_and(|it| it == value);
    let all = is("survive-power-loss-of", "all").then_some("--survive-power-loss-of all");
    is("fsync-window", "0ns").then_some("--fsync-window 0").or(all)
}

/// What is wrong with keepers even though they work.
pub fn placement(guide: &Status) -> Vec<Warning> {
    guide
        .keepers
        .iter()
        .filter_map(|keeper| Some(warning(&keeper.name, placement_of(keeper, guide)?)))
        .collect()
}

pub fn placement_of(keeper: &KeeperStatus, guide: &Status) -> Option<KeeperTrouble> {
    let rack = keeper.rack.clone().filter(|_| !keeper.leaving)?;
    match (needless_under(guide), voters(guide).filter(|voter| voter.rack == keeper.rack).count()) {
        (Some(flag), _) => Some(KeeperTrouble::Needless { flag }),
        (None, voters @ 2..) => Some(KeeperTrouble::Misplaced { rack, voters }),
        _ => (is_alone(keeper, guide) && keeper.answers != Some(false)).then_some(KeeperTrouble::Alone),
    }
}

fn warning(keeper: &str, trouble: KeeperTrouble) -> Warning {
    Warning::Keeper { keeper: keeper.into(), trouble }
}

#[test]
fn no_empty_directory_is_advised_for_a_keeper_while_writes_have_stopped() {
    let endpoint = "http://127.0.0.1:2379";
    let keeper = KeeperStatus { name: "k1".into(), client_urls: vec![endpoint.into()], ..Default::default() };
    let answers = [Answer { endpoint: endpoint.parse().unwrap(), status: Err("no answer".into()) }];
    for (takes_writes, trouble) in [(true, KeeperTrouble::Silent), (false, KeeperTrouble::Missed)] {
        let guide = Status { keepers: vec![keeper.clone()], takes_writes, ..Status::default() };
        assert!(warnings(&guide, &answers).contains(&warning("k1", trouble)));
    }
}

#[test]
fn a_declaration_that_is_not_in_force_is_warned_of() {
    let listed = |address: &str, power_safe| KeeperStatus {
        address: address.into(),
        power_safe,
        ..Default::default()
    };
    let guide = Status { keepers: vec![listed("k1", false), listed("k2", true)], ..Status::default() };
    let own = |declared_power_safe, power_safe, drops_syncs| Status {
        address: "k1".into(),
        cluster_version: Some(caulk_node::Version::THIRD),
        declared_power_safe,
        power_safe,
        drops_syncs,
        ..Status::default()
    };
    assert_eq!(declaration(&own(true, true, false), &guide), None);
    assert_eq!(declaration(&own(true, false, true), &guide), Some(KeeperTrouble::LostStanding));
    assert_eq!(declaration(&own(true, false, false), &guide), Some(KeeperTrouble::NotYetPowerSafe));
    assert_eq!(declaration(&own(false, false, false), &guide), Some(KeeperTrouble::HoldsUpSafeKeeper));
    assert_eq!(declaration(&own(false, false, false), &Status::default()), None);
}

#[test]
fn writes_without_a_backstop_are_warned_of_only_if_one_is_meant_to_be() {
    for (duties, warns) in
        [([None, None], false), ([Some(false), None], true), ([Some(false), Some(true)], false)]
    {
        let keepers = duties.map(|backstop| KeeperStatus { backstop, ..Default::default() }).into();
        assert_eq!(
            warnings(&Status { keepers, ..Status::default() }, &[]).contains(&Warning::NoBackstop),
            warns
        );
    }
}
