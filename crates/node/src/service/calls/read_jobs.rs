//! The few jobs that reads may have, and the lines in which they wait for one.
//!
//! A read in line costs nothing until its turn, however many wait. Addresses take turns, and so do the lines.

use super::line::Line;
use crate::api::ClientAddress;

const MAX_JOBS: usize = 8;
const MAX_LONG_JOBS: usize = 2;
/// How many may read the log while that has a bulky entry. They then wait for each other, each on a thread that others need.
const MAX_BULKY_JOBS: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Work {
    Short,
    Long,
    /// It reads the log.
    Log,
}

const ALL_WORK: [Work; 3] = [Work::Short, Work::Long, Work::Log];

#[derive(Default)]
pub(super) struct ReadJobs {
    running: Vec<(u64, Work)>,
    lines: [Line<u64>; ALL_WORK.len()],
    /// The line that last had a turn.
    turn: usize,
}

impl ReadJobs {
    pub fn has_one_for(&self, work: Work, is_log_bulky: bool) -> bool {
        let most = match work {
            Work::Long => MAX_LONG_JOBS,
            Work::Log if is_log_bulky => MAX_BULKY_JOBS,
            Work::Short | Work::Log => MAX_JOBS,
        };
        self.running.len() < MAX_JOBS && self.running.iter().filter(|(_, it)| *it == work).count() < most
    }

    pub fn wait(&mut self, call: u64, address: Option<ClientAddress>, work: Work) {
        self.lines[work as usize].push(address, call);
    }

    /// A call that has waited, and for which there now is a job.
    pub fn next(&mut self, is_log_bulky: bool) -> Option<u64> {
        let mut lines = (1..=ALL_WORK.len()).map(|later| (self.turn + later) % ALL_WORK.len());
        self.turn =
            lines.find(|&at| self.lines[at].len() > 0 && self.has_one_for(ALL_WORK[at], is_log_bulky))?;
        self.lines[self.turn].pop()
    }

    pub fn begin(&mut self, call: u64, work: Work) {
        self.running.push((call, work));
    }

    pub fn end(&mut self, call: u64) {
        self.running.retain(|&(other, _)| other != call);
    }

    pub fn retain_waiting(&mut self, keep: impl Fn(&u64) -> bool) {
        self.lines.iter_mut().for_each(|line| line.retain(&keep));
    }
}

#[test]
fn a_job_that_ends_wakes_one_read_and_no_line_is_passed_over() {
    let mut jobs = ReadJobs::default();
    (0..8).for_each(|call| jobs.begin(call, Work::Log));
    (100..10_000).for_each(|call| jobs.wait(call, None, Work::Log));
    jobs.wait(20, Some(ClientAddress([1; 16])), Work::Log);
    jobs.wait(30, None, Work::Short);
    let woken = (0..3).map(|ended| {
        assert_eq!(jobs.next(false), None);
        jobs.end(ended);
        jobs.next(false).inspect(|&call| jobs.begin(call, Work::Log))
    });
    assert_eq!(Vec::from_iter(woken), [Some(100), Some(30), Some(20)]);
}
