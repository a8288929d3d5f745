//! Gives each machine its share of leaders, since a leader costs several times the CPU of a follower.
//!
//! A busy machine may share no cluster with an idle one. So leaders are passed along chains
//! of clusters, from a busy machine to an idle one. When no such chain is left, no assignment is more even.
//!
//! Only a member in one of its cluster's smallest racks is chosen, as the members themselves would (R13).

use crate::lock::{Cluster, Lock, Member};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A cluster in which nothing else changes keeps its leader, unless machines differ by more than this.
const TOLERANCE: usize = 2;

/// `touched` are the clusters that have new members. Only the `selected` may change at all.
pub(super) fn spread(lock: &mut Lock, touched: &BTreeSet<&String>, selected: &BTreeSet<&String>) {
    let names = Vec::from_iter(lock.machines.keys());
    let numbers = BTreeMap::from_iter(names.iter().copied().zip(0..));
    let rank = |(name, cluster): (&String, &Cluster)| {
        let mut members = Vec::from_iter(cluster.planned());
        let racks = Vec::from_iter(members.iter().map(|member| &*lock.machine_of(member).rack));
        let may_lead = |member: &Member| is_smallest(&lock.machine_of(member).rack, &racks);
        members.sort_by_key(|member| (selected.contains(name) && !may_lead(member), member.rank));
        let choices = members.iter().filter(|member| may_lead(member)).count();
        (Vec::from_iter(members.iter().map(|member| numbers[&member.machine])), choices)
    };
    let (ranked, choices) = lock.clusters.iter().map(rank).unzip();
    let mut seats = Seats { ranked, choices, led: vec![Vec::new(); names.len()] };
    for (cluster, machines) in seats.ranked.iter().enumerate() {
        machines.iter().take(1).for_each(|&leader| seats.led[leader].push(cluster));
    }
    for (free, tolerance) in [(touched, 1), (selected, TOLERANCE)] {
        let is_free = Vec::from_iter(lock.clusters.keys().map(|name| free.contains(name)));
        while seats.pass_one_on(&is_free, tolerance) {}
    }
    for (cluster, machines) in lock.clusters.values_mut().zip(seats.ranked) {
        for member in &mut cluster.members {
            let position = machines.iter().position(|&number| *names[number] == member.machine);
            member.rank = position.unwrap_or(machines.len()) as u8 + 1;
        }
    }
}

/// Whether no rack has fewer of a cluster's voters than `rack`. `racks` has that of each voter.
pub fn is_smallest(rack: &str, racks: &[&str]) -> bool {
    let size = |rack: &str| racks.iter().filter(|it| **it == rack).count();
    racks.iter().all(|other| size(rack) <= size(other))
}

/// Clusters and machines go by their positions in the lock.
struct Seats {
    /// Each cluster's machines, with its leader's first.
    ranked: Vec<Vec<usize>>,
    /// How many of those, from the first, may lead.
    choices: Vec<usize>,
    /// The clusters that each machine leads.
    led: Vec<Vec<usize>>,
}

impl Seats {
    /// Finds a chain from some machine to one that has over `tolerance` leaders fewer, and shifts the leaders along it.
    fn pass_one_on(&mut self, is_free: &[bool], tolerance: usize) -> bool {
        let mut busiest_first = Vec::from_iter(0..self.led.len());
        busiest_first.sort_by_key(|&machine| Reverse(self.led[machine].len()));
        // What a busier machine could not reach, an idler one need not look for.
        let mut is_seen = vec![false; self.led.len()];
        let mut reached_by = vec![None; self.led.len()];
        for start in busiest_first {
            let mut queue =
                VecDeque::from_iter((!std::mem::replace(&mut is_seen[start], true)).then_some(start));
            while let Some(machine) = queue.pop_front() {
                if self.led[machine].len() + tolerance < self.led[start].len() {
                    self.shift(machine, &reached_by);
                    return true;
                }
                for &cluster in self.led[machine].iter().filter(|&&cluster| is_free[cluster]) {
                    for &next in &self.ranked[cluster][..self.choices[cluster]] {
                        if !std::mem::replace(&mut is_seen[next], true) {
                            reached_by[next] = Some(cluster);
                            queue.push_back(next);
                        }
                    }
                }
            }
        }
        false
    }

    fn shift(&mut self, mut to: usize, reached_by: &[Option<usize>]) {
        while let Some(cluster) = reached_by[to] {
            let from = self.ranked[cluster][0];
            self.ranked[cluster].sort_by_key(|&machine| machine != to);
            self.led[from].retain(|&other| other != cluster);
            self.led[to].push(cluster);
            to = from;
        }
    }
}
