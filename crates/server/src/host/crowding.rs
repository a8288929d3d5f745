//! How much of this machine's processors its nodes take. A leader's beat follows that.
//!
//! Other programs do not count. A beat would delay every write by milliseconds, and give them next to nothing.

use super::RunDir;
use super::tally::{Tally, own_time};
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Crowding begins at more cores than a whole busy cluster and its clients take, but between these shares of the machine.
const CORES_OF_A_CLUSTER: f64 = 6.0;
const BEGINS_BETWEEN: (f64, f64) = (0.25, 0.7);
/// It is complete when this much more of the machine is busy.
const RISES_OVER: f64 = 0.2;
/// The nodes' clients and the kernel's threads may take half as much again as they do.
const WITH_CLIENTS: f64 = 1.5;

pub(crate) struct Crowding {
    tallies: Vec<Tally>,
    added_at: Instant,
    last: Option<Ticks>,
    looked_at: Instant,
    level: f64,
}

/// Of all processors together, since the machine started.
#[derive(Clone, Copy)]
struct Ticks {
    busy: u64,
    all: u64,
    cores: usize,
}

impl Crowding {
    /// Nodes with run directories of their own meet in the default one, and those in containers in one that they share.
    pub fn new(run_dir: RunDir) -> Crowding {
        let default = RunDir::open(None).ok().filter(|default| default.path != run_dir.path);
        let (tallies, now) = (default.into_iter().chain([run_dir]).map(Tally::new).collect(), Instant::now());
        Crowding { tallies, added_at: now, last: None, looked_at: now, level: 0.0 }
    }

    /// Every node calls it often, whether it leads or not.
    pub fn add_own_time(&mut self, now: Instant) {
        if now >= self.added_at + LOOK_EVERY {
            self.added_at = now;
            let own = own_time();
            self.tallies.iter_mut().for_each(|tally| tally.add(own));
        }
    }

    /// From 0 to 1. It stays 0 on a machine that does not tell.
    pub fn level(&mut self, now: Instant) -> f64 {
        if now >= self.looked_at + LOOK_EVERY {
            let passed = now - std::mem::replace(&mut self.looked_at, now);
            let by_nodes = self.tallies.iter_mut().map(Tally::growth).max().unwrap_or_default();
            let nodes_cores = by_nodes.div_duration_f64(passed);
            let ticks =
                std::fs::File::open("/proc/stat").ok().and_then(|file| Ticks::read(BufReader::new(file)));
            let found = std::mem::replace(&mut self.last, ticks).zip(ticks);
            // Every leader on the machine acts on it at once, so it must not swing.
            self.level = self
                .level
                .midpoint(found.map_or(0.0, |(before, now)| now.crowding_since(before, nodes_cores)));
        }
        self.level
    }
}

impl Ticks {
    fn read(stat: impl BufRead) -> Option<Ticks> {
        let mut lines = stat.lines().map_while(Result::ok).take_while(|line| line.starts_with("cpu"));
        let sums =
            Vec::from_iter(lines.next()?.split_whitespace().filter_map(|word| word.parse::<u64>().ok()));
        let &[user, nice, system, idle, io_wait, interrupts, soft_interrupts] = sums.first_chunk()?;
        // Work that has been made nice wants only what is left over.
        let busy = user + system + interrupts + soft_interrupts;
        Some(Ticks { busy, all: busy + nice + idle + io_wait, cores: lines.count().max(1) })
    }

    fn crowding_since(self, before: Ticks, nodes_cores: f64) -> f64 {
        let share =
            self.busy.saturating_sub(before.busy) as f64 / self.all.saturating_sub(before.all).max(1) as f64;
        let share = share.min(WITH_CLIENTS * nodes_cores / self.cores as f64);
        let begins = (CORES_OF_A_CLUSTER / self.cores as f64).clamp(BEGINS_BETWEEN.0, BEGINS_BETWEEN.1);
        ((share - begins) / RISES_OVER).clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many cores are `busy`, and the `nodes` take so many.
    fn crowding(cores: usize, busy: usize, nodes: f64) -> f64 {
        let stat = format!("cpu  {busy} 0 0 {} 0 0 0 0\n{}intr 7\n", cores - busy, "cpu0 1\n".repeat(cores));
        Ticks::read(stat.as_bytes()).unwrap().crowding_since(Ticks { busy: 0, all: 0, cores }, nodes)
    }

    #[test]
    fn one_cluster_crowds_no_machine_and_many_do() {
        let found =
            [(8, 5), (32, 5), (8, 8), (32, 20)].map(|(cores, busy)| crowding(cores, busy, busy as f64 * 0.7));
        assert_eq!(found, [0.0, 0.0, 1.0, 1.0]);
        assert!(Ticks::read(&b"cpu  1 2\n"[..]).is_none());
    }

    #[test]
    fn other_programs_crowd_no_machine() {
        assert_eq!([crowding(32, 16, 0.5), crowding(32, 32, 4.0), crowding(8, 8, 3.0)], [0.0; 3]);
    }
}
