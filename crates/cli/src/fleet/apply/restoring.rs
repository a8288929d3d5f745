//! Sends the members of a cluster the backup that they await, and waits until they have begun with it.

use crate::fleet::backup::staged;
use crate::fleet::census::{Identity, Seen, client_url, see};
use crate::fleet::work::{Hindrance, STEP_TIMEOUT, Work};
use anyhow::Result;
use caulk_fleet::{Cluster, Founding, Lock};
use caulk_node::State;
use caulk_server::admin;
use futures_util::future::try_join_all;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// Each has a piece in memory for each of its members.
static CLUSTERS_AT_ONCE: Semaphore = Semaphore::const_new(16);
/// After the last piece, a member reads the whole backup.
const PIECE_TIMEOUT: Duration = Duration::from_secs(600);
const PAUSE: Duration = Duration::from_millis(200);

/// Returns the new cluster's id. `begin` records in the lock that the members may come to have data.
pub async fn restore(
    work: &Work<'_>,
    first: &Seen<'_>,
    begin: impl Fn() -> Result<Lock>,
) -> Result<u64, Hindrance> {
    let attempt = async || {
        send(work, first, &begin).await?;
        // The members listen for other clusters before they begin, and so never do at once.
        let sent = Instant::now();
        loop {
            let seen = see(&work.asker, first.lock, first.name).await;
            match seen.identity() {
                Identity::Unrecorded(id) if seen.leader().is_some() => return Ok(id),
                _ if sent.elapsed() < STEP_TIMEOUT => tokio::time::sleep(PAUSE.max(sent.elapsed() / 8)).await,
                _ => {
                    let waiting = seen.heard().find(|(_, it)| it.restoring).map(|(_, it)| it.detail.clone());
                    return Err(waiting.map_or_else(Hindrance::no_writes, Hindrance::for_now));
                }
            }
        }
    };
    work.patiently(attempt).await
}

async fn send(work: &Work<'_>, first: &Seen<'_>, begin: impl Fn() -> Result<Lock>) -> Result<(), Hindrance> {
    let (Seen { lock, name, cluster, .. }, _turn) = (first, CLUSTERS_AT_ONCE.acquire().await);
    let seen = see(&work.asker, lock, name).await;
    // Once any has begun, a blank member has lost its disk, and is repaired by the others.
    if seen.heard().any(|(_, it)| it.cluster_id != 0) {
        return Ok(());
    }
    if let Some((member, error)) = seen.silent().next() {
        return Err(Hindrance::for_now(format!(
            "waiting for {} to run this lock: {error}. If it is dead, retire it, and run `caulk fleet restore` again",
            member.machine
        )));
    }
    let (Some(backups), Some(restored)) = (&lock.backups, &cluster.restored) else {
        return Err(Hindrance::for_a_person("awaiting a backup, but the lock has no `backups`"));
    };
    let path = staged(backups, name, &restored.backup);
    let blank = Vec::from_iter(seen.heard().filter(|(_, it)| it.state == State::Blank));
    if !blank.is_empty() && !path.exists() {
        return Err(Hindrance::for_a_person(format!(
            "the backup that was chosen is not in {} here. Run this where `caulk fleet restore` ran, or run that again",
            backups.to
        )));
    }
    if cluster.state != Founding::Begun {
        begin()?;
    }
    let send = async |member| {
        admin::send_backup(
            &work.asker.dialer,
            &client_url(lock, member),
            &path,
            &restored.backup,
            PIECE_TIMEOUT,
        )
        .await
    };
    Ok(try_join_all(blank.iter().map(|&(member, _)| send(member))).await.map(drop)?)
}

/// Deletes the copies that `restore` has made for a cluster that `lock` records as founded. The backups themselves stay.
pub fn tidy(seen: &Seen, lock: &Lock) {
    let cluster = lock
        .clusters
        .get(seen.name)
        .filter(|it| Cluster::is_founded(it) && seen.cluster.pending_restore().is_some());
    if let (Some(backups), Some(restored)) = (&lock.backups, cluster.and_then(|it| it.restored.as_ref())) {
        staged(backups, seen.name, &restored.backup).parent().inspect(|it| _ = std::fs::remove_dir_all(it));
    }
}
