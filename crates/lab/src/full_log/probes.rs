//! What else was going on during a gap in acknowledgements. It only explains: a gap counts whatever its cause.
//!
//! A thread on each processor does nothing but sleep, so if it wakes late, that processor was not to be had. Another
//! writes and syncs one block of a file of its own, beside the nodes' files. And a node's status says when it finished
//! a checkpoint or trimmed its log.

use super::Figure;
use crate::cluster::Node;
use crate::load::Gap;
use anyhow::Result;
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

/// Between two probes. A stall is measured short by up to this.
const REST: Duration = Duration::from_millis(5);
const SHORTEST_STALL: Duration = Duration::from_millis(10);
const STALLS_KEPT: usize = 100_000;
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Probe {
    Processor(usize),
    Disk,
}

type Stalls = Mutex<Vec<(Probe, Gap)>>;

/// Its threads end when it is dropped.
pub(super) struct Probes {
    processors: u32,
    stalls: Arc<Stalls>,
    checkpoints: Changes,
    trims: Changes,
}

/// When a number was seen to change.
#[derive(Default)]
struct Changes {
    last: Option<u64>,
    times: Vec<Instant>,
}

impl Probes {
    pub fn start(dir: &Path) -> Result<Probes> {
        let (stalls, allowed) = (Arc::default(), sched_getaffinity(None)?);
        for processor in (0..CpuSet::MAX_CPU).filter(|&processor| allowed.is_set(processor)) {
            let (stalls, mut only) = (Arc::downgrade(&stalls), CpuSet::new());
            only.set(processor);
            spawn(move || {
                repeat(Probe::Processor(processor), stalls, || Ok(sched_setaffinity(None, &only)?))
            });
        }
        let (file, weak) = (tempfile::tempfile_in(dir)?, Arc::downgrade(&stalls));
        spawn(move || repeat(Probe::Disk, weak, || file.write_all_at(&[1; 4096], 0).and(file.sync_data())));
        let (checkpoints, trims) = Default::default();
        Ok(Probes { processors: allowed.count(), stalls, checkpoints, trims })
    }

    /// One node will do, since all take their checkpoints and trim at the same entries.
    pub async fn watch(&mut self, node: &Node, time: Duration) {
        let began = Instant::now();
        while began.elapsed() < time {
            tokio::time::sleep(STATUS_INTERVAL).await;
            if let Ok(status) = node.status() {
                self.checkpoints.see(status.counters.checkpoints_written);
                self.trims.see(status.first_index);
            }
        }
    }

    pub fn explain(&self, gap: &Gap) -> String {
        let stalls = self.stalls.lock();
        let (disk, processors): (Vec<&(Probe, Gap)>, Vec<_>) = stalls
            .iter()
            .filter(|(_, stall)| stall.from < gap.until && gap.from < stall.until)
            .partition(|(probe, _)| *probe == Probe::Disk);
        format!(
            "{} of {} processors stalled, for up to {:.0} ms; the disk's probe stalled for {:.0} ms; the nearest \
             checkpoint ended {}, and the nearest trim came {}",
            processors.iter().map(|(probe, _)| probe).collect::<BTreeSet<_>>().len(),
            self.processors,
            longest_ms(processors),
            longest_ms(disk),
            self.checkpoints.nearest(gap.until),
            self.trims.nearest(gap.until),
        )
    }

    pub fn figures(&self) -> [Figure; 2] {
        let stalls = self.stalls.lock();
        let (disk, processors) = stalls.iter().partition(|(probe, _)| *probe == Probe::Disk);
        [("a processor", processors), ("the disk's probe", disk)]
            .map(|(name, stalls)| Figure::new(format!("longest stall of {name}, ms"), longest_ms(stalls)))
    }
}

impl Changes {
    fn see(&mut self, number: u64) {
        if self.last.replace(number).is_some_and(|last| last != number) {
            self.times.push(Instant::now());
        }
    }

    fn nearest(&self, moment: Instant) -> String {
        match self.times.iter().min_by_key(|&&time| time.max(moment) - time.min(moment)) {
            Some(&time) if time < moment => format!("{:.1?} before", moment - time),
            Some(&time) => format!("{:.1?} after", time - moment),
            None => "never".into(),
        }
    }
}

fn repeat(probe: Probe, stalls: Weak<Stalls>, act: impl Fn() -> io::Result<()>) {
    while let Some(stalls) = stalls.upgrade() {
        let from = Instant::now() + REST;
        sleep(REST);
        if let Err(error) = act() {
            return eprintln!("a probe has stopped, and will report no more stalls: {error}");
        }
        let until = Instant::now();
        if until - from >= SHORTEST_STALL {
            let mut stalls = stalls.lock();
            if stalls.len() < STALLS_KEPT {
                stalls.push((probe, Gap { from, until }));
            }
        }
    }
}

fn longest_ms(stalls: Vec<&(Probe, Gap)>) -> f64 {
    stalls.iter().map(|(_, stall)| stall.until - stall.from).max().unwrap_or_default().as_secs_f64() * 1e3
}
