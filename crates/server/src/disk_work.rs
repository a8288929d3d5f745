//! Counts the disk's calls by purpose, so that `/metrics` can tell where its bytes and its time go.
//!
//! The purpose of a job's call is the job's name. Any other call is put down to the kind of its file, with `own-` before that.
//! Nearly all of those are made by the log's writes, so every client that writes waits for them.

use parking_lot::Mutex;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

/// Until it is whole, a segment has a temporary name, and is written only with its fill.
const FILES: [(&str, &str); 6] = [
    ("log-", LOG),
    ("meta", "own-metadata"),
    ("tmp-", "own-fill"),
    ("repair-", "own-repair-journal"),
    ("checkpoint-", "own-checkpoint"),
    ("index-", "own-index"),
];
pub const LOG: &str = "own-log";
/// For the directory itself, and the many small files that only mark something.
pub const OTHER_FILES: &str = "own-other";

thread_local! {
    static JOB: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Puts the calls that this thread makes in `work` down to the job of that `name`.
pub fn as_job<T>(name: &'static str, work: impl FnOnce() -> T) -> T {
    let outer = JOB.replace(Some(name));
    let result = work();
    JOB.set(outer);
    result
}

/// The purpose of calls on this file, unless a job makes them.
pub fn purpose_of_file(name: &str) -> &'static str {
    FILES.iter().find(|(prefix, _)| name.starts_with(prefix)).map_or(OTHER_FILES, |&(_, purpose)| purpose)
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tally {
    pub calls: u64,
    pub bytes: u64,
    pub time: Duration,
}

/// By purpose and kind of call. Both come from fixed lists, which bounds it.
#[derive(Default)]
pub struct DiskWork(Mutex<BTreeMap<(&'static str, &'static str), Tally>>);

impl DiskWork {
    pub fn note(&self, file: &'static str, call: &'static str, bytes: usize, time: Duration) {
        let mut tallies = self.0.lock();
        let tally = tallies.entry((JOB.get().unwrap_or(file), call)).or_default();
        *tally = Tally { calls: tally.calls + 1, bytes: tally.bytes + bytes as u64, time: tally.time + time };
    }

    pub fn totals(&self) -> BTreeMap<(&'static str, &'static str), Tally> {
        self.0.lock().clone()
    }
}

#[test]
fn a_call_is_put_down_to_its_job_or_else_to_its_file() {
    let (work, segment) = (DiskWork::default(), purpose_of_file("log-0"));
    as_job("scrub", || (0..2).for_each(|_| work.note(segment, "read", 10, Duration::ZERO)));
    work.note(segment, "read", 1, Duration::ZERO);
    let counted = work.totals().into_iter().map(|((purpose, _), tally)| (purpose, tally.calls, tally.bytes));
    assert_eq!(counted.collect::<Vec<_>>(), [("own-log", 1, 1), ("scrub", 2, 20)]);
}
