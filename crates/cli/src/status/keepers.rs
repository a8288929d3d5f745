//! What is the matter with a cluster's keepers. Writes go on without them, so all of it is only warned of.

use super::keeper_trouble::KeeperTrouble;
use super::warning::Warning;
use crate::asker::Answer;
use caulk_node::{KeeperStatus, MemberKind, Role, Status};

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
            Some(own) => own_trouble(own, guide).or_else(|| standing(keeper, KeeperTrouble::CutOff)),
            None if keeper.leaving => Some(KeeperTrouble::Leaving),
            None if answers.iter().any(has_failed) => Some(KeeperTrouble::Silent),
            None if keeper.rack.is_some() => standing(keeper, KeeperTrouble::Silent),
            None => standing(keeper, KeeperTrouble::NotStarted { address: keeper.address.clone() }),
        };
        Some(warning(&keeper.name, trouble?))
    });
    let strays = heard().filter(|node| {
        node.role == Role::Keeper && guide.keepers.iter().all(|it| it.address != node.address)
    });
    let stray = |node: &Status| {
        let not_added = KeeperTrouble::NotAdded { address: node.address.clone() };
        warning(&node.name, own_trouble(node, guide).unwrap_or(not_added))
    };
    listed.chain(strays.map(stray)).chain(placement(guide)).collect()
}

/// What the node at a keeper's address shows of itself.
pub fn own_trouble(own: &Status, guide: &Status) -> Option<KeeperTrouble> {
    match () {
        () if own.role != Role::Keeper => Some(KeeperTrouble::NoFlag),
        () if ![0, guide.cluster_id].contains(&own.cluster_id) && guide.cluster_id != 0 => {
            Some(KeeperTrouble::OtherCluster)
        }
        () => (own.disk_full || !own.damage.is_empty()).then_some(KeeperTrouble::Disk),
    }
}

/// By the leader's word, if there is one. `unheard` is what its silence means.
fn standing(keeper: &KeeperStatus, unheard: KeeperTrouble) -> Option<KeeperTrouble> {
    match keeper.answers? {
        _ if keeper.leaving => Some(KeeperTrouble::Leaving),
        true => (!keeper.counts).then_some(KeeperTrouble::NotCounted),
        false => Some(unheard),
    }
}

/// What would be wrong even if all of them ran.
pub fn placement(guide: &Status) -> Vec<Warning> {
    let voters = || guide.members.iter().filter(|member| member.kind != MemberKind::Learner);
    let staying = Vec::from_iter(guide.keepers.iter().filter(|keeper| !keeper.leaving));
    let misplaced = staying.iter().filter_map(|keeper| {
        let (rack, voters) =
            (keeper.rack.clone()?, voters().filter(|voter| voter.rack == keeper.rack).count());
        (voters > 1).then(|| warning(&keeper.name, KeeperTrouble::Misplaced { rack, voters }))
    });
    let alone = staying.iter().filter(|_| staying.len() == 1 && voters().count() == 3);
    misplaced.chain(alone.map(|keeper| warning(&keeper.name, KeeperTrouble::Alone))).collect()
}

fn warning(keeper: &str, trouble: KeeperTrouble) -> Warning {
    Warning::Keeper { keeper: keeper.into(), trouble }
}
