//! How much of this machine's processors others want, as the kernel counts it. A leader's beat follows that.

use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Crowding begins at more cores than a whole busy cluster and its clients take, but between these shares of the machine.
const CORES_OF_A_CLUSTER: f64 = 6.0;
const BEGINS_BETWEEN: (f64, f64) = (0.25, 0.7);
/// It is complete when this much more of the machine is busy.
const RISES_OVER: f64 = 0.2;

pub(crate) struct Crowding {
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
    pub fn new() -> Crowding {
        Crowding { last: None, looked_at: Instant::now(), level: 0.0 }
    }

    /// From 0 to 1. It stays 0 on a machine that does not tell.
    pub fn level(&mut self, now: Instant) -> f64 {
        if now >= self.looked_at + LOOK_EVERY {
            self.looked_at = now;
            let ticks =
                std::fs::File::open("/proc/stat").ok().and_then(|file| Ticks::read(BufReader::new(file)));
            let found = std::mem::replace(&mut self.last, ticks).zip(ticks);
            // Every leader on the machine acts on it at once, so it must not swing.
            self.level = self.level.midpoint(found.map_or(0.0, |(before, now)| now.crowding_since(before)));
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

    fn crowding_since(self, before: Ticks) -> f64 {
        let share =
            self.busy.saturating_sub(before.busy) as f64 / self.all.saturating_sub(before.all).max(1) as f64;
        let begins = (CORES_OF_A_CLUSTER / self.cores as f64).clamp(BEGINS_BETWEEN.0, BEGINS_BETWEEN.1);
        ((share - begins) / RISES_OVER).clamp(0.0, 1.0)
    }
}

#[test]
fn one_cluster_crowds_no_machine_and_many_do() {
    let crowding = |cores: usize, busy: usize| {
        let stat = format!("cpu  {busy} 0 0 {} 0 0 0 0\n{}intr 7\n", cores - busy, "cpu0 1\n".repeat(cores));
        Ticks::read(stat.as_bytes()).unwrap().crowding_since(Ticks { busy: 0, all: 0, cores })
    };
    assert_eq!([crowding(8, 5), crowding(32, 5), crowding(8, 8), crowding(32, 20)], [0.0, 0.0, 1.0, 1.0]);
    assert!(Ticks::read(&b"cpu  1 2\n"[..]).is_none());
}
