//! Founds clusters, and records their ids. A cluster that has one in the lock is never founded again.

use super::destination::check_free;
use super::restoring;
use crate::fleet::census::{Identity, Seen, client_url, see};
use crate::fleet::work::{Hindrance, STEP_TIMEOUT, Work};
use crate::fleet::writer::change_lock;
use anyhow::Result;
use caulk_fleet::{Cluster, Founding, Lock};
use caulk_server::admin;
use futures_util::future::{join_all, try_join_all};
use std::path::Path;

/// Returns how many have newly been recorded, and the lock.
pub async fn found_and_record(
    work: &Work<'_>,
    clusters: &[&Seen<'_>],
    may_found: bool,
    path: &Path,
) -> Result<(usize, Lock)> {
    // First, so that no plan takes a cluster for an empty one if this is killed before it has recorded the id.
    let begun = change_lock(path, |lock| {
        for seen in clusters.iter().filter(|seen| seen.identity() == Identity::Unfounded) {
            match unrecorded(lock, seen) {
                Some(cluster) if may_found && seen.silent().next().is_none() => {
                    cluster.state = Founding::Begun
                }
                // A founding that had begun came to nothing, and a plan may do without the members that are silent.
                Some(cluster) if may_found && seen.is_mostly_blank() => cluster.state = Founding::Planned,
                _ => {}
            }
        }
    })?;
    let id = async |seen: &Seen<'_>| {
        let has_begun = begun.clusters.get(seen.name).is_some_and(|it| it.state == Founding::Begun);
        let outcome = match (seen.identity(), seen.silent().next()) {
            (Identity::Unrecorded(id), _) => Ok(id),
            (Identity::Unfounded, _) if seen.cluster.restored.is_some() => {
                // The lock has the consent, so this needs no --found.
                let begin = || {
                    change_lock(path, |lock| {
                        unrecorded(lock, seen).into_iter().for_each(|it| it.state = Founding::Begun)
                    })
                };
                restoring::restore(work, seen, begin).await
            }
            (Identity::Unfounded, _) if !may_found => {
                Err(Hindrance::for_now("not founded. If they are new, add --found"))
            }
            (Identity::Unfounded, Some((member, error))) => {
                Err(Hindrance::for_now(format!("waiting for {}: {error}", member.machine)))
            }
            (Identity::Unfounded, None) if has_begun => {
                work.patiently(async || found(work, seen).await).await
            }
            (Identity::Emptied | Identity::Other, _) => Err(Hindrance::for_a_person(
                "founded before, so never again, but the members do not have that cluster; see `caulk fleet status`",
            )),
            _ => return None,
        };
        work.note(seen.name, outcome)
    };
    let (ids, mut recorded) = (join_all(clusters.iter().copied().map(id)).await, 0);
    let lock = change_lock(path, |lock| {
        for (seen, id) in clusters.iter().zip(ids) {
            if let Some((cluster, id)) = unrecorded(lock, seen).zip(id) {
                cluster.state = Founding::with_id(id);
                recorded += 1;
            }
        }
    })?;
    clusters.iter().for_each(|seen| restoring::tidy(seen, &lock));
    Ok((recorded, lock))
}

/// The cluster's entry, unless another command has meanwhile recorded its id or placed it anew.
fn unrecorded<'a>(lock: &'a mut Lock, seen: &Seen) -> Option<&'a mut Cluster> {
    let places = |cluster: &Cluster| {
        Vec::from_iter(cluster.members.iter().map(|it| (it.machine.clone(), it.dir.clone())))
    };
    let cluster = lock.clusters.get_mut(seen.name)?;
    (!matches!(cluster.state, Founding::Founded(_)) && places(cluster) == places(seen.cluster))
        .then_some(cluster)
}

async fn found(work: &Work<'_>, seen: &Seen<'_>) -> Result<u64, Hindrance> {
    try_join_all(seen.cluster.members.iter().map(|it| check_free(work, seen.lock, &it.machine))).await?;
    let _turn = work.turns.acquire().await;
    // Another operator may have been quicker, or an earlier try.
    if let Identity::Unrecorded(id) = see(&work.asker, seen.lock, seen.name).await.identity() {
        return Ok(id);
    }
    let endpoints = Vec::from_iter(seen.cluster.members.iter().map(|member| client_url(seen.lock, member)));
    Ok(admin::init(&work.asker.dialer, &endpoints, STEP_TIMEOUT).await?.cluster_id)
}
