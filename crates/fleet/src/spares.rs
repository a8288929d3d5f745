//! A spare is a blank process that waits to take a dead member's place, so that no lock has to travel at night.
//!
//! A heal changes the cluster, and no file. So a lock learns of it only from the cluster's own list of members.

use crate::lock::{Cluster, Lock, Member, Stage};

/// The peer addresses that a cluster has on record.
#[derive(Clone, Debug, Default)]
pub struct Roll {
    pub voters: Vec<String>,
    /// With those that are joining or leaving.
    pub learners: Vec<String>,
    pub keepers: Vec<String>,
}

impl Roll {
    fn has_member(&self, address: &String) -> bool {
        self.voters.contains(address) || self.learners.contains(address)
    }
}

impl Cluster {
    pub fn spare_voter(&self) -> Option<&Member> {
        self.spares.iter().find(|it| it.keeper.is_none())
    }

    pub fn spare_keeper(&self) -> Option<&Member> {
        self.spares.iter().find(|it| it.keeper.is_some())
    }

    pub fn spare_on(&self, machine: &str) -> Option<&Member> {
        self.spares.iter().find(|it| it.machine == machine)
    }

    /// All that are to run: the members, the keepers and the spares.
    pub fn processes(&self) -> impl Iterator<Item = &Member> + Clone {
        self.everyone().chain(&self.spares)
    }
}

impl Lock {
    /// Whether a healer may have changed its clusters.
    pub fn is_healed(&self) -> bool {
        self.heal.is_some() || self.clusters.values().any(|it| !it.spares.is_empty())
    }

    /// Whether the rack of `new` still lacks a majority once that has taken the place of `old`, or had one before.
    pub fn may_replace(&self, cluster: &Cluster, old: &Member, new: &Member) -> bool {
        let is_near = |it: &Member| self.machine_of(it).rack == self.machine_of(new).rack;
        let neighbours = cluster.planned().filter(|it| *it != new && is_near(it)).count();
        is_near(old) || 2 * (neighbours + 1) < cluster.planned().count()
    }

    /// Puts each spare that the cluster has finished taking in into the place of the one that has gone. Returns whether there was any.
    pub fn record_heals(&mut self, name: &str, roll: &Roll) -> bool {
        let mut cluster = self.clusters[name].clone();
        let is_in = |list: &[String], it: &Member| list.contains(&self.peer_url(it));
        let is_gone = |it: &&Member| !roll.has_member(&self.peer_url(it));
        // A plan that knew nothing of the heal may have meant the spare for a member that is still there.
        let is_misplanned = |it: &&Member| cluster.predecessors(it).all(|old| !is_gone(&old));
        let mut newcomers = cluster.spare_voter().into_iter().chain(cluster.arriving().filter(is_misplanned));
        let new = newcomers.find(|it| is_in(&roll.voters, it)).cloned();
        drop(newcomers);
        let gone = Vec::from_iter(cluster.settled().filter(is_gone).cloned());
        if let (Some(new), [old]) = (new, &gone[..])
            && (new.replaces.is_none() || cluster.planned().any(|it| it == old))
        {
            // Whoever was planned to replace the old member is no longer needed, and its place has the rank.
            let mut heirs = Vec::from_iter(cluster.members.iter().cloned());
            heirs.retain(|it| it == old || cluster.predecessors(it).any(|earlier| earlier == old));
            if heirs.iter().all(|it| is_gone(&it)) {
                let rank = heirs.iter().map(|it| it.rank).min().unwrap_or(old.rank);
                cluster.spares.retain(|it| *it != new);
                cluster.members.retain(|it| *it != new && !heirs.contains(it));
                let displaced =
                    cluster.members.iter_mut().find(|it| Some(&it.machine) == new.replaces.as_ref());
                displaced.into_iter().for_each(|it| it.rank = new.rank);
                cluster.members.push(Member { rank, replaces: None, ..new });
            }
        }
        let is_lost = |it: &Member| it.keeper == Some(Stage::Added) && !is_in(&roll.keepers, it);
        if let Some(new) = cluster.spare_keeper().filter(|it| is_in(&roll.keepers, it)).cloned() {
            cluster.spares.retain(|it| *it != new);
            cluster
                .keepers
                .iter()
                .position(is_lost)
                .into_iter()
                .for_each(|at| _ = cluster.keepers.remove(at));
            cluster.keepers.insert(0, Member { keeper: Some(Stage::Added), ..new });
        }
        self.clusters.insert(name.into(), cluster.clone()) != Some(cluster)
    }

    /// Ends each move whose newcomer votes, and whose predecessors have gone.
    pub fn record_moves(&mut self, name: &str, roll: &Roll) {
        let mut cluster = self.clusters[name].clone();
        for new in self.clusters[name].arriving().filter(|it| roll.voters.contains(&self.peer_url(it))) {
            if self.clusters[name].predecessors(new).all(|old| !roll.has_member(&self.peer_url(old))) {
                cluster.finish_move(&new.machine);
            }
        }
        self.clusters.insert(name.into(), cluster);
    }

    /// If the spare's host is given up after a heal has removed the old voter, and before the spare votes, no healer can go on. This
    /// enters that heal as a move, so that a plan replaces both.
    pub fn record_failed_heal(&mut self, name: &str, roll: &Roll, is_given_up: impl Fn(&str) -> bool) {
        let cluster = &self.clusters[name];
        let is_stuck = |it: &&Member| {
            roll.learners.contains(&self.peer_url(it)) && is_given_up(&self.machine_of(it).host)
        };
        let gone = Vec::from_iter(cluster.planned().filter(|it| !roll.has_member(&self.peer_url(it))));
        if let (Some(spare), [old]) = (cluster.spare_voter().filter(is_stuck), &gone[..]) {
            let mut cluster = cluster.clone();
            cluster.spares.retain(|it| it != spare);
            cluster.members.push(Member {
                rank: old.rank,
                replaces: Some(old.machine.clone()),
                ..spare.clone()
            });
            self.clusters.insert(name.into(), cluster);
        }
    }
}
