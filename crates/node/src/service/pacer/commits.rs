//! Tells why commits take as long as they do, from nothing but their times.
//!
//! A slow disk or a long link delays every commit alike. A crowded disk or processor is free now and then. So whatever the
//! usual commit takes beyond the quickest is taken for queueing, as in TCP Vegas. The two call for opposite things: a long
//! link can carry several batches at once, while more batches only make a queue longer.

use caulk_consensus::{Index, Time};
use std::time::Duration;

/// The quickest is that of the last one or two such windows, so that a path which has become longer is soon accepted.
const WINDOW: Duration = Duration::from_secs(1);
/// One sample counts for at most twice the usual and this much more. A single stall is no sign of a crowd.
const MOST_RISE: Duration = Duration::from_millis(1);
/// The usual time is a moving average over about this many samples. Fewer say nothing of the distance.
const SAMPLES_AVERAGED: u32 = 16;
/// A commit holds two syncs, one after the other. Followers are far if it always takes longer than this many,
const FAR_SYNCS: u32 = 4;
/// and than this many batch intervals. Below that, overlapping was measured to gain nothing.
const FAR_INTERVALS: u32 = 2;

#[derive(Default)]
pub(super) struct CommitTimes {
    /// The last entry of the batch that is being timed, and when that was proposed.
    timed: Option<(Index, Time)>,
    usual: Duration,
    samples: u32,
    quickest_commit: Quickest,
    quickest_sync: Quickest,
    window_ends: Time,
}

/// In the window before this one, and in this one.
struct Quickest([Duration; 2]);

impl Default for Quickest {
    fn default() -> Quickest {
        Quickest([Duration::MAX; 2])
    }
}

impl Quickest {
    fn observe(&mut self, took: Duration, begins_window: bool) {
        let [before, this] = self.0;
        self.0 = if begins_window { [this, took] } else { [before, this.min(took)] };
    }

    fn get(&self) -> Duration {
        self.0[0].min(self.0[1])
    }
}

impl CommitTimes {
    pub fn begin(&mut self, now: Time, last: Index) {
        self.timed.get_or_insert((last, now));
    }

    pub fn end(&mut self, now: Time, commit: Index, sync: Duration) {
        let Some((_, began)) = self.timed.take_if(|(last, _)| *last <= commit) else { return };
        let took = now.saturating_sub(began);
        if self.is_forgotten(now) {
            *self = CommitTimes::default();
        }
        let begins_window = now >= self.window_ends;
        if begins_window {
            self.window_ends = now + WINDOW;
        }
        self.quickest_commit.observe(took, begins_window);
        self.quickest_sync.observe(sync, begins_window);
        let sample = took.min(self.usual * 2 + MOST_RISE);
        self.usual = (self.usual * (SAMPLES_AVERAGED - 1) + sample) / SAMPLES_AVERAGED;
        self.samples = self.samples.saturating_add(1);
    }

    /// When the batch that is being timed was proposed.
    pub fn began(&self) -> Option<Time> {
        self.timed.map(|(_, began)| began)
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// Up to half of the quickest is let pass as jitter, which even an empty machine has.
    pub fn queueing(&self, now: Time) -> Duration {
        let quickest = self.quickest_commit.get();
        let queueing = self.usual.saturating_sub(quickest.saturating_add(quickest / 2));
        if self.is_forgotten(now) { Duration::ZERO } else { queueing }
    }

    pub fn is_far(&self, interval: Duration) -> bool {
        let near = self.quickest_sync.get().saturating_mul(FAR_SYNCS).max(interval * FAR_INTERVALS);
        self.samples >= SAMPLES_AVERAGED && self.quickest_commit.get() > near
    }

    fn is_forgotten(&self, now: Time) -> bool {
        now >= self.window_ends + WINDOW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    impl CommitTimes {
        fn observe(&mut self, now: Time, took: Duration, sync: Duration) {
            self.begin(now - took, Index(1));
            self.end(now, Index(1), sync);
        }
    }

    /// The queueing in whole ms and the distance, after each of `phases`, which lasts 3 s and goes round its times in ms.
    fn verdicts<const N: usize>(sync: Duration, phases: [&[u32]; N]) -> [(u128, bool); N] {
        let (mut commits, mut now) = (CommitTimes::default(), 100 * MS);
        phases.map(|times| {
            for &ms in times.iter().cycle().take(300) {
                now += 10 * MS;
                commits.observe(now, ms * MS, sync);
            }
            (commits.queueing(now).as_millis(), commits.is_far(MS))
        })
    }

    #[test]
    fn a_crowd_is_queueing_and_a_slow_path_is_a_distance() {
        let found = verdicts(MS / 3, [&[2], &[2, 10, 10, 10], &[20, 25], &[2]]);
        assert_eq!(found, [(0, false), (5, false), (0, true), (0, false)]);
    }

    #[test]
    fn a_slow_disk_is_no_distance() {
        assert_eq!(verdicts(5 * MS / 2, [&[6, 7], &[30, 31]]), [(0, false), (0, true)]);
    }

    #[test]
    fn one_stall_changes_little_and_a_pause_forgets_all() {
        let mut commits = CommitTimes::default();
        (1..100).for_each(|at| commits.observe(at * MS, MS, MS));
        commits.observe(600 * MS, 500 * MS, MS);
        assert_eq!(commits.queueing(600 * MS), Duration::ZERO);
        (600..700).for_each(|at| commits.observe(at * MS, 9 * MS, MS));
        assert!(commits.queueing(700 * MS) > 5 * MS);
        assert_eq!(commits.queueing(3000 * MS), Duration::ZERO);
    }
}
