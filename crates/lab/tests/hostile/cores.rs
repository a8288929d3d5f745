//! Keeps trials that run at the same time off each other's cores.

use anyhow::Result;
use caulk_lab::cluster::BACKGROUND;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use std::sync::LazyLock;
use std::{env, fs};

/// As `threads-required` in `.config/nextest.toml`.
const EACH: usize = 8;

/// Confines this process, and the nodes that it will start. A trial that runs alone keeps the whole machine.
pub fn keep_to_own() -> Result<()> {
    let (allowed, mut own) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    // Outside a group, the slot is "none".
    let slot = env::var("NEXTEST_TEST_GROUP_SLOT").ok().and_then(|slot| slot.parse::<usize>().ok());
    let (Some(slot), shares @ 2..) = (slot, cores.len() / EACH) else { return Ok(()) };
    let each = cores.len() / shares;
    cores[slot * each..][..each].iter().for_each(|&core| own.set(core));
    // The attacker gets as many threads as on the whole machine.
    LazyLock::force(&BACKGROUND);
    for thread in fs::read_dir("/proc/self/task")? {
        sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), &own)?;
    }
    Ok(())
}
