//! Asks each cluster who its members are, with one question if that finds the leader.
//!
//! A heal changes no file, so a command that relies on the lock first brings its own copy up to date with these answers.

use super::census::{ask, best_informed, is_beside, lists};
use super::holds::founded;
use crate::asker::Asker;
use caulk_fleet::{Cluster, Founding, Lock, Member, Retirement, Roll};
use caulk_node::{MemberKind, Status};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// How long a leader may take to confirm a heal that its followers tell of. That is time for a few elections.
const CONFIRMATION: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);

/// By cluster. One of which nobody answers is left out.
#[derive(Default)]
pub struct Rolls(pub BTreeMap<String, Word>);

pub struct Word {
    /// The leader's, or else that of the member that knows most.
    pub status: Status,
    /// If there is no leader, those that have some of the log in the directory that the lock gives them.
    pub with_a_log: Vec<Member>,
}

impl From<Status> for Word {
    fn from(status: Status) -> Word {
        Word { status, with_a_log: Vec::new() }
    }
}

impl Word {
    /// Whether the change from `before` to `after` can be relied on. A change of voters that has ended in any log is never undone.
    /// But a follower's log may be older than the lock, and list a former member whose ports a spare has now. So each newcomer itself
    /// must have a log, or a person must have given up both it and whoever is dropped.
    fn proves(&self, before: &Cluster, after: &Cluster, is_given_up: impl Fn(&Member) -> bool) -> bool {
        let is_among = |list: &[&Member], member: &Member| {
            list.iter().any(|it| (&it.machine, &it.dir) == (&member.machine, &member.dir))
        };
        let [before, after] = [before, after].map(|it| Vec::from_iter(it.settled().chain(&it.keepers)));
        let with_a_log = Vec::from_iter(&self.with_a_log);
        let new = after.iter().filter(|it| !is_among(&before, it));
        let dropped = before.iter().filter(|it| !is_among(&after, it));
        let unproven = Vec::from_iter(new.clone().filter(|it| !is_among(&with_a_log, it)));
        self.status.takes_writes
            || new.count() > 0 && unproven.is_empty()
            || unproven.into_iter().chain(dropped).all(|it| is_given_up(it))
    }
}

impl Rolls {
    /// Of the clusters that a healer may have changed.
    pub async fn of_healed(asker: &Asker, lock: &Lock) -> Rolls {
        if lock.is_healed() { Rolls::default().renewed(asker, lock).await } else { Rolls::default() }
    }

    /// The same for a command that writes the heals down, and must not miss one because the lead is just moving.
    pub async fn confirmed(asker: &Asker, lock: &Lock) -> Rolls {
        let (mut rolls, began) = (Rolls::of_healed(asker, lock).await, Instant::now());
        while rolls.record_in(&mut lock.clone(), |_| false).len()
            < rolls.record_in(&mut lock.clone(), |_| true).len()
            && began.elapsed() < CONFIRMATION
        {
            tokio::time::sleep(PAUSE).await;
            rolls = rolls.renewed(asker, lock).await;
        }
        rolls
    }

    /// Of all that are founded. Whoever led last time is asked first.
    pub async fn renewed(&self, asker: &Asker, lock: &Lock) -> Rolls {
        let one =
            async |name: &String| Some((name.clone(), word_of(asker, lock, name, self.of(name)).await?));
        Rolls(join_all(founded(lock).map(|(name, _)| one(name))).await.into_iter().flatten().collect())
    }

    pub fn of(&self, cluster: &str) -> Option<&Status> {
        Some(&self.0.get(cluster)?.status)
    }

    /// Records the heals that are proven, and returns their clusters. The machines that `lock` retires as dead are given up, and so are those named `gone`.
    pub fn enter_in(&self, lock: &mut Lock, gone: &BTreeSet<String>) -> Vec<String> {
        let dead = lock
            .machines
            .iter()
            .filter(|(name, it)| it.retired == Some(Retirement::Dead) || gone.contains(*name));
        let hosts = BTreeSet::from_iter(dead.map(|(_, it)| it.host.clone()));
        self.record_in(lock, |host| hosts.contains(host))
    }

    /// The same, where `is_given_up` says that of a host.
    pub fn record_in(&self, lock: &mut Lock, is_given_up: impl Fn(&str) -> bool) -> Vec<String> {
        let mut healed = Vec::new();
        for (name, word) in &self.0 {
            let meant =
                lock.clusters.get(name).filter(|it| it.state == Founding::with_id(word.status.cluster_id));
            let Some(before) = meant.cloned() else { continue };
            let roll = roll(&word.status);
            lock.record_heals(name, &roll);
            // With a leader, `apply` ends a move.
            if !word.status.takes_writes {
                lock.record_moves(name, &roll);
            }
            let after = &lock.clusters[name];
            if *after != before && word.proves(&before, after, |it| is_given_up(&lock.machine_of(it).host)) {
                healed.push(name.clone());
            } else {
                lock.clusters.insert(name.clone(), before);
            }
        }
        healed
    }
}

/// `lock`, with the heals that it has missed. A person has given up the machines that are `gone`.
pub async fn with_heals(asker: &Asker, mut lock: Lock, gone: &BTreeSet<String>) -> Lock {
    Rolls::of_healed(asker, &lock).await.enter_in(&mut lock, gone);
    lock
}

async fn word_of(asker: &Asker, lock: &Lock, name: &str, last: Option<&Status>) -> Option<Word> {
    let cluster = &lock.clusters[name];
    let own = async |member: &Member| {
        let status = ask(asker, lock, name, member).await.ok();
        let status =
            status.filter(|it| Founding::with_id(it.cluster_id) == cluster.state && it.last_index > 0)?;
        Some(((!is_beside(member, &status.data_dir)).then(|| member.clone()), status))
    };
    let mut members = Vec::from_iter(cluster.members.iter().chain(cluster.spare_voter()));
    members.sort_by_key(|it| (last.is_none_or(|last| last.address != lock.peer_url(it)), it.rank != 1));
    let mut heard = Vec::from_iter(own(members[0]).await);
    let mut others = FuturesUnordered::from_iter(members[1..].iter().map(|it| own(it)));
    while !heard.last().is_some_and(|(_, it)| it.takes_writes) {
        match others.next().await {
            Some(answer) => heard.extend(answer),
            None => {
                let status = best_informed(heard.iter().map(|(_, it)| it))?.clone();
                if let Some(spare) = cluster.spare_keeper().filter(|it| lists(&status, &lock.peer_url(it))) {
                    heard.extend(own(spare).await);
                }
                return Some(Word {
                    status,
                    with_a_log: heard.into_iter().filter_map(|(it, _)| it).collect(),
                });
            }
        }
    }
    heard.pop().map(|(_, status)| status.into())
}

pub fn roll(status: &Status) -> Roll {
    let members = |votes| {
        let those = status.members.iter().filter(|it| (it.kind == MemberKind::Voter) == votes);
        those.map(|it| it.address.clone()).collect()
    };
    let keepers = status.keepers.iter().map(|it| it.address.clone()).collect();
    Roll { voters: members(true), learners: members(false), keepers }
}
