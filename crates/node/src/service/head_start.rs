//! How much of a follower's loading may go ahead of the machine's budget.
//!
//! What clients write meanwhile costs it twice: there is that much more to replay, and that much less of the budget. So for each
//! I/O unit that is committed, it reads two as the clients' work, which never waits. It then gains ground about as fast as it would
//! if they were quiet.

use crate::job::Priority;

const UNITS_PER_COMMITTED: u64 = 2;
const FEWEST_UNITS: u64 = 2;

#[derive(Default)]
pub(super) struct HeadStart {
    /// The commit, in I/O units, up to which it has had its due.
    used_to: Option<u64>,
    /// The size of a job that waits for the budget. Nothing goes ahead meanwhile, so it grows only while the log grows less.
    waiting_units: u64,
}

impl HeadStart {
    /// The next job's priority, and how many I/O units it reads, up to `most`. So many units of the log are `committed`.
    pub fn next_job(&mut self, usual: Priority, committed: u64, most: u64) -> (Priority, u64) {
        let used_to = self.used_to.get_or_insert(committed);
        let arrived = committed.saturating_sub(*used_to).min(most / UNITS_PER_COMMITTED);
        *used_to += arrived;
        if arrived > 0 {
            self.waiting_units = self.waiting_units.saturating_sub(arrived);
            return (Priority::Client, arrived * UNITS_PER_COMMITTED);
        }
        self.waiting_units = (2 * self.waiting_units).clamp(FEWEST_UNITS, most);
        (usual, self.waiting_units)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOADING: Priority = Priority::Loading { behind_bytes: 0 };

    /// How many seconds it takes to gain 64 units, and in how many jobs. Clients write so many units a second of a budget of 8.
    fn catch_up(written: f64) -> (f64, u32) {
        let (mut head_start, mut seconds, mut read, mut jobs) = (HeadStart::default(), 0.0, 0, 0);
        while read < 64 + (seconds * written) as u64 {
            let (priority, units) = head_start.next_job(LOADING, 64 + (seconds * written) as u64, 32);
            let rate = if priority == LOADING { (8.0 - written).max(2.0) } else { 1000.0 };
            (seconds, read, jobs) = (seconds + units as f64 / rate, read + units, jobs + 1);
        }
        (seconds, jobs)
    }

    #[test]
    fn clients_that_use_the_budget_do_not_slow_the_loading() {
        for written in [2.0, 4.0, 6.0, 20.0] {
            let (seconds, _) = catch_up(written);
            assert!(seconds < 10.0, "{seconds} s, with {written} written");
        }
    }

    #[test]
    fn with_quiet_clients_it_keeps_to_the_budget_and_its_jobs_are_soon_long() {
        let (seconds, jobs) = catch_up(0.0);
        assert!(seconds >= 8.0 && jobs <= 6, "{seconds} s, {jobs} jobs");
    }
}
