//! Keeps a `caulk backup follow` going for each cluster, in this process, and starts it afresh when the lock moves a member.

use super::folders::folder;
use super::whereabouts;
use crate::backup::follow::follow;
use crate::backup::manner::Manner;
use crate::fleet::census::{Reach, client_url, see};
use crate::fleet::work::{Hindrance, Work};
use anyhow::Result;
use caulk_fleet::{Backups, Founding, Lock};
use caulk_server::Url;
use caulk_server::dial::DialArgs;
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;

/// So many questions fit into the time by which the changes may lag, which leaves room for a member that is silent.
const ASKS_IN_LAG: u32 = 4;
/// A time can be restored only if the cluster was asked within the ten seconds before it.
const LONGEST_PAUSE: Duration = Duration::from_millis(2500);

pub struct Followers {
    running: BTreeMap<String, Follower>,
    turns: Arc<Semaphore>,
    is_json: bool,
}

struct Follower {
    id: Founding,
    endpoints: Vec<Url>,
    backups: Backups,
    complete_at: watch::Receiver<Option<SystemTime>>,
    task: JoinHandle<Result<()>>,
}

impl Followers {
    pub fn new(backups_at_once: usize, is_json: bool) -> Followers {
        Followers { running: BTreeMap::new(), turns: Semaphore::new(backups_at_once).into(), is_json }
    }

    /// A follower takes the full backups too.
    pub fn covers(&self, cluster: &str) -> bool {
        self.running.contains_key(cluster)
    }

    /// Every write that `cluster` acknowledged before this is saved. It is not known without a follower.
    pub fn complete_at(&self, cluster: &str) -> Option<SystemTime> {
        *self.running.get(cluster)?.complete_at.borrow()
    }

    /// Returns whether any has failed. Such a cluster goes without one until the next call, and so still gets its full backups.
    pub async fn attend(
        &mut self,
        work: &Work<'_>,
        reach: &Reach,
        lock: &Lock,
        clusters: &[&String],
    ) -> bool {
        let endpoints =
            |name: &String| Vec::from_iter(lock.clusters[name].members.iter().map(|it| client_url(lock, it)));
        let mut new = Vec::from_iter(clusters.iter().copied().filter(|name| !self.covers(name)).cloned());
        let is_over = |name: &String, it: &mut Follower| {
            it.task.is_finished()
                || !clusters.contains(&name)
                || it.id != lock.clusters[name].state
                || it.endpoints != endpoints(name)
                || lock.backups.as_ref() != Some(&it.backups)
        };
        let mut has_failed = false;
        for (name, Follower { task, .. }) in self.running.extract_if(.., is_over) {
            task.abort();
            match task.await {
                Ok(ended) => has_failed |= work.note(&name, ended.map_err(Hindrance::from)).is_none(),
                Err(_) => new.extend(clusters.contains(&&name).then_some(name)),
            }
        }
        let Some((backups, lag)) = lock.backups.as_ref().and_then(|it| Some((it, it.changes_s?))) else {
            return has_failed;
        };
        let seen = join_all(new.iter().map(|name| see(&work.asker, lock, name))).await;
        for seen in seen.iter().filter(|seen| seen.leader().is_some() && seen.is_the_one_meant()) {
            whereabouts::record(seen, backups);
            let manner = Manner {
                every: Duration::from_secs(backups.every_s),
                ask_every: pause_for(Duration::from_secs(lag)),
                finish_every: backups
                    .ship
                    .as_ref()
                    .map_or(Duration::MAX, |it| Duration::from_secs(it.every_s)),
                turns: self.turns.clone(),
                label: format!("{}: ", seen.name),
                is_json: self.is_json,
                complete_at: watch::Sender::default(),
            };
            let complete_at = manner.complete_at.subscribe();
            let dial = reach.dial_args(lock.tls.as_ref(), endpoints(seen.name));
            let dial = DialArgs { cluster: Some(seen.id()), ..dial };
            let task = tokio::spawn(follow(folder(lock, backups, seen.name), manner, dial));
            self.running.insert(
                seen.name.clone(),
                Follower {
                    id: seen.cluster.state.clone(),
                    endpoints: endpoints(seen.name),
                    backups: backups.clone(),
                    complete_at,
                    task,
                },
            );
        }
        has_failed
    }
}

fn pause_for(lag: Duration) -> Duration {
    (lag / ASKS_IN_LAG).min(LONGEST_PAUSE)
}

#[test]
fn every_time_can_be_restored_however_long_the_changes_may_lag() {
    assert_eq!(pause_for(Duration::from_secs(1)), Duration::from_millis(250));
    assert!(pause_for(Duration::from_secs(120)) < Duration::from_secs(5));
}
