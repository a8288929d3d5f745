//! Tells whether commits are slow because the followers are far away, or because disks or processors are busy.
//!
//! The two call for opposite things. A long network path can carry several batches at once, while more batches
//! only make a busy disk or processor slower. A busy one is idle now and then, but a distance never shrinks. So
//! the *quickest* of many commits tells them apart.

use caulk_consensus::{Index, Time};
use std::time::Duration;

/// How many commits each verdict rests on.
const COMMITS: u32 = 64;
/// A commit holds two syncs, one after the other. Followers are far if it always takes longer than this many,
const FAR_SYNCS: u32 = 4;
/// and than this many batch intervals. Below that, overlapping was measured to gain nothing.
const FAR_INTERVALS: u32 = 2;

pub(super) struct FollowerDistance {
    interval: Duration,
    /// The last entry of the batch that is being timed, and when that was proposed.
    timed: Option<(Index, Time)>,
    /// These three are since the last verdict.
    commits: u32,
    quickest_commit: Duration,
    quickest_sync: Duration,
    is_far: bool,
}

impl FollowerDistance {
    pub fn new(interval: Duration) -> FollowerDistance {
        let (quickest_commit, quickest_sync) = (Duration::MAX, Duration::MAX);
        FollowerDistance { interval, timed: None, commits: 0, quickest_commit, quickest_sync, is_far: false }
    }

    pub fn is_far(&self) -> bool {
        self.is_far
    }

    pub fn proposed(&mut self, now: Time, last: Index) {
        self.timed.get_or_insert((last, now));
    }

    /// `sync` is how long the leader's own syncs take just now. If the batch that was being timed is now committed, this
    /// returns how long that took.
    pub fn committed(&mut self, now: Time, commit: Index, sync: Duration) -> Option<Duration> {
        let took = now.saturating_sub(self.timed.take_if(|(last, _)| *last <= commit)?.1);
        self.quickest_commit = self.quickest_commit.min(took);
        self.quickest_sync = self.quickest_sync.min(sync);
        self.commits += 1;
        if self.commits == COMMITS {
            let near = (self.quickest_sync * FAR_SYNCS).max(self.interval * FAR_INTERVALS);
            *self = FollowerDistance {
                is_far: self.quickest_commit > near,
                ..FollowerDistance::new(self.interval)
            };
        }
        Some(took)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each of `phases`, whose commits take its two times by turns. All are in µs.
    fn verdicts<const N: usize>(sync: u64, phases: [[u64; 2]; N]) -> [bool; N] {
        let (mut distance, mut now) = (FollowerDistance::new(Duration::from_millis(1)), Time::ZERO);
        phases.map(|times| {
            for (index, &micros) in (1..=COMMITS.into()).map(Index).zip(times.iter().cycle()) {
                distance.proposed(now, index);
                now += Duration::from_micros(micros);
                distance.committed(now, index, Duration::from_micros(sync));
            }
            distance.is_far()
        })
    }

    #[test]
    fn followers_are_far_for_as_long_as_no_commit_is_quick() {
        assert_eq!(verdicts(300, [[1000, 1400], [3000, 5000], [1500, 20_000]]), [false, true, false]);
    }

    #[test]
    fn a_slow_disk_is_no_distance() {
        assert_eq!(verdicts(2500, [[6000, 7000], [30_000, 31_000]]), [false, true]);
    }
}
