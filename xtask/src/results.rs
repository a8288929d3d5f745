//! What the stages print: the results of single tests, and the words with which a stage failed.

use std::collections::VecDeque;
use std::fmt;

const SLOWEST_SHOWN: usize = 25;
const LAST_LINES_SHOWN: usize = 30;

/// The end of a stage's output, for a reader who is shown only the end of a long log.
#[derive(Default)]
pub struct LastWords(VecDeque<String>);

impl LastWords {
    /// Backtraces and blank lines are left out, since they would push out the cause.
    pub fn note(&mut self, line: String) {
        let words = line.trim_start();
        let is_frame = words.split_once(": ").is_some_and(|(number, _)| number.parse::<u8>().is_ok());
        if !(words.is_empty() || is_frame || words.starts_with("at ")) {
            self.0.push_back(line);
            self.0.drain(..self.0.len().saturating_sub(LAST_LINES_SHOWN));
        }
    }
}

impl fmt::Display for LastWords {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}

pub struct TestResult {
    name: String,
    seconds: f64,
    passed: bool,
}

impl TestResult {
    /// From a line such as `PASS [   1.204s] ( 3/40) caulk-lab::faults outages::all_five`.
    pub fn parse(line: &str) -> Option<TestResult> {
        let (status, rest) = line.trim_start().split_once(" [")?;
        let (seconds, rest) = rest.split_once("s] ")?;
        let name = rest.split_once(") ").map_or(rest, |(_count, name)| name).into();
        let is_status = status.bytes().all(|letter| letter.is_ascii_uppercase());
        let passed = matches!(status, "PASS" | "LEAK");
        is_status.then_some(TestResult { name, seconds: seconds.trim().parse().ok()?, passed })
    }
}

/// The slowest tests, and then the count of all.
pub fn summary(results: &mut Vec<TestResult>) -> String {
    results.sort_by(|a, b| b.seconds.total_cmp(&a.seconds).then(a.name.cmp(&b.name)));
    // nextest repeats each failure at its end.
    results.dedup_by(|a, b| a.name == b.name);
    let slowest = results.iter().take(SLOWEST_SHOWN);
    let slowest = String::from_iter(slowest.map(|test| format!("{:>5.0} s  {}\n", test.seconds, test.name)));
    let failed = Vec::from_iter(results.iter().filter(|test| !test.passed));
    let failures = String::from_iter(failed.iter().map(|test| format!("FAILED: {}\n", test.name)));
    let (passed, failed) = (results.len() - failed.len(), failed.len());
    format!("The slowest tests:\n{slowest}\n{failures}tests: {passed} passed, {failed} failed")
}

#[test]
fn each_test_counts_once_and_the_slowest_comes_first() {
    let printed = "    Starting 2 tests across 1 binary
        PASS [   1.204s] (1/2) caulk-lab::faults short
        SLOW [>180.000s] (───) caulk-lab::faults long
        FAIL [ 200.100s] (2/2) caulk-lab::faults long
     Summary [ 200.101s] 2 tests run: 1 passed, 1 failed, 0 skipped
        FAIL [ 200.100s] (2/2) caulk-lab::faults long";
    assert_eq!(
        summary(&mut printed.lines().filter_map(TestResult::parse).collect()),
        "The slowest tests:\n  200 s  caulk-lab::faults long\n    1 s  caulk-lab::faults short\n\n\
         FAILED: caulk-lab::faults long\ntests: 1 passed, 1 failed"
    );
}

#[test]
fn a_long_backtrace_does_not_push_out_the_cause() {
    let mut words = LastWords::default();
    (0..100).for_each(|number| words.note(format!("test {number} passed")));
    words.note("Error: etcdserver: request timed out".into());
    for frame in 0..100 {
        words.note(format!("  {frame}: std::rt::lang_start"));
        words.note("      at library/std/src/rt.rs:171:5".into());
    }
    let shown = words.to_string();
    assert_eq!(shown.lines().count(), LAST_LINES_SHOWN);
    assert!(shown.ends_with("test 99 passed\nError: etcdserver: request timed out\n"), "{shown}");
}
