//! Runs a range of seeds on every core. The answer does not depend on how many there are.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::schedule;
use crate::switch::Switch;
use crate::world::Stats;

/// Returns the lowest failing seed in `seeds`, if any.
pub fn search(
    switch: Switch,
    strict: bool,
    seeds: std::ops::Range<u64>,
) -> (Option<(u64, &'static str)>, Stats) {
    let (next, stop) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
    let work = || {
        let mut stats = Stats::default();
        loop {
            let seed = next.fetch_add(1, Relaxed);
            if seed >= stop.load(Relaxed) {
                return (None, stats);
            }
            stats.add("schedules", 1);
            if let Err(why) = schedule::run(seed, switch, strict, false, &mut stats) {
                stop.fetch_min(seed, Relaxed);
                return (Some((seed, why)), stats);
            }
        }
    };
    let results: Vec<_> = std::thread::scope(|s| {
        let threads: Vec<_> =
            (0..std::thread::available_parallelism().map_or(1, usize::from)).map(|_| s.spawn(work)).collect();
        threads.into_iter().map(|t| t.join().unwrap()).collect()
    });
    let mut total = Stats::default();
    results.iter().flat_map(|r| &r.1.0).for_each(|(what, n)| total.add(what, *n));
    (results.iter().filter_map(|r| r.0).min(), total)
}
