//! Asks each cluster who its members are, with one question if that finds the leader.
//!
//! A heal changes no file, so a command that relies on the lock first brings its own copy up to date with these answers.

use super::census::ask;
use super::holds::founded;
use crate::asker::Asker;
use caulk_fleet::{Founding, Lock, Member, Roll};
use caulk_node::{MemberKind, Status};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// How long a leader may take to confirm a heal that its followers tell of. That is time for a few elections.
const CONFIRMATION: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);

/// By cluster: the leader's status, or else that of the member that knows most. A cluster of which nobody answers is left out.
#[derive(Default)]
pub struct Rolls(pub BTreeMap<String, Status>);

impl Rolls {
    /// Of the clusters that a healer may have changed.
    pub async fn of_healed(asker: &Asker, lock: &Lock) -> Rolls {
        if lock.is_healed() { Rolls::default().renewed(asker, lock).await } else { Rolls::default() }
    }

    /// The same for a command that writes the heals down, and must not miss one because the lead is just moving.
    pub async fn confirmed(asker: &Asker, lock: &Lock) -> Rolls {
        let (mut rolls, began) = (Rolls::of_healed(asker, lock).await, Instant::now());
        let heals = |rolls: &Rolls, for_good| rolls.enter_in(&mut lock.clone(), for_good).len();
        while heals(&rolls, true) < heals(&rolls, false) && began.elapsed() < CONFIRMATION {
            tokio::time::sleep(PAUSE).await;
            rolls = rolls.renewed(asker, lock).await;
        }
        rolls
    }

    /// Of all that are founded. Whoever led last time is asked first.
    pub async fn renewed(&self, asker: &Asker, lock: &Lock) -> Rolls {
        let one =
            async |name: &String| Some((name.clone(), word_of(asker, lock, name, self.0.get(name)).await?));
        Rolls(join_all(founded(lock).map(|(name, _)| one(name))).await.into_iter().flatten().collect())
    }

    /// Records the heals that have ended, and returns their clusters. Only a leader's word is `for_good`.
    pub fn enter_in(&self, lock: &mut Lock, for_good: bool) -> Vec<String> {
        let mut healed = Vec::new();
        for (name, word) in self.0.iter().filter(|(_, it)| it.takes_writes || !for_good) {
            let is_meant =
                lock.clusters.get(name).is_some_and(|it| it.state == Founding::with_id(word.cluster_id));
            if is_meant && lock.record_heals(name, &roll(word)) {
                healed.push(name.clone());
            }
        }
        healed
    }
}

/// `lock`, with the heals that it has missed.
pub async fn with_heals(asker: &Asker, mut lock: Lock) -> Lock {
    Rolls::of_healed(asker, &lock).await.enter_in(&mut lock, false);
    lock
}

/// Whether `status` has a member or a keeper at `address`.
pub fn lists(status: &Status, address: &str) -> bool {
    status.members.iter().any(|it| it.address == address)
        || status.keepers.iter().any(|it| it.address == address)
}

/// A member that has been removed may still list itself. If it has led, its log may also be the longest, but ends in an earlier term.
pub fn best_informed<'a>(members: impl Iterator<Item = &'a Status>) -> Option<&'a Status> {
    members.max_by_key(|status| (status.last_term, status.last_index))
}

async fn word_of(asker: &Asker, lock: &Lock, name: &str, last: Option<&Status>) -> Option<Status> {
    let cluster = &lock.clusters[name];
    let own = async |member: &Member| {
        let status = ask(asker, lock, name, member).await.ok();
        status.filter(|it| Founding::with_id(it.cluster_id) == cluster.state && it.last_index > 0)
    };
    let mut members = Vec::from_iter(cluster.members.iter().chain(cluster.spare_voter()));
    members.sort_by_key(|it| (last.is_none_or(|last| last.address != lock.peer_url(it)), it.rank != 1));
    let mut heard = Vec::from_iter(own(members[0]).await);
    let mut others = FuturesUnordered::from_iter(members[1..].iter().map(|it| own(it)));
    while !heard.last().is_some_and(|it| it.takes_writes) {
        match others.next().await {
            Some(status) => heard.extend(status),
            None => return best_informed(heard.iter()).cloned(),
        }
    }
    heard.pop()
}

fn roll(status: &Status) -> Roll {
    let members = |votes| {
        let those = status.members.iter().filter(|it| (it.kind == MemberKind::Voter) == votes);
        those.map(|it| it.address.clone()).collect()
    };
    let keepers = status.keepers.iter().map(|it| it.address.clone()).collect();
    Roll { voters: members(true), learners: members(false), keepers }
}
