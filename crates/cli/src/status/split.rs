//! Tells a member that has been removed from a cluster that has split. A leader leaves out both.

use caulk_node::Status;

pub(super) fn leaves_out(leader: &Status, node: &Status) -> bool {
    let is_listed = leader.members.iter().any(|member| member.address == node.address);
    leader.takes_writes && leader.cluster_id == node.cluster_id && !is_listed
}

/// Two leaders of one cluster, with a history each. Those who were left behind by a recovery still list the one that was recovered.
///
/// For a moment, a leader that has just been removed and its successor look the same.
pub(super) fn rivals<'a>(nodes: &[&'a Status]) -> Option<(&'a Status, &'a Status)> {
    let mut pairs = nodes.iter().flat_map(|&one| nodes.iter().map(move |&other| (one, other)));
    pairs.find(|(one, other)| one.address != other.address && leaves_out(one, other) && other.takes_writes)
}
