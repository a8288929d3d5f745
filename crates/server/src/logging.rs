//! Lines for the operator, on standard error.

use crate::settings::LoggingArgs;
use parking_lot::Mutex;
use std::time::{Duration, Instant};

pub(crate) fn start(args: &LoggingArgs) {
    let lines = tracing_subscriber::fmt().with_writer(std::io::stderr).with_max_level(args.log_level);
    // A reader that has gone away is no reason to stop the node.
    let lines = lines.with_target(false).log_internal_errors(false);
    // It fails only if the program around this library has a logger already.
    let _ = if args.log_format == "json" {
        lines.json().flatten_event(true).try_init()
    } else {
        lines.try_init()
    };
}

/// For warnings that a stranger can cause at will, and that would otherwise fill the disk or hide the others.
#[derive(Default)]
pub(crate) struct Throttle(Mutex<Vec<Kind>>);

struct Kind {
    name: &'static str,
    logged_at: Instant,
    left_out: u64,
}

impl Throttle {
    const PERIOD: Duration = Duration::from_secs(10);

    /// At most one line of each `kind` in a period, so that a flood of one kind does not hide another.
    pub fn warn(&self, kind: &'static str, line: std::fmt::Arguments) {
        match self.pass(kind, Instant::now()) {
            None => {}
            Some(0) => tracing::warn!("{line}"),
            Some(left_out) => tracing::warn!("{line} ({left_out} more of this kind were not logged)"),
        }
    }

    /// If a line may be logged now, the number that were left out since the last.
    fn pass(&self, name: &'static str, now: Instant) -> Option<u64> {
        let mut kinds = self.0.lock();
        let Some(kind) = kinds.iter_mut().find(|kind| kind.name == name) else {
            kinds.push(Kind { name, logged_at: now, left_out: 0 });
            return Some(0);
        };
        if now < kind.logged_at + Self::PERIOD {
            kind.left_out += 1;
            return None;
        }
        kind.logged_at = now;
        Some(std::mem::take(&mut kind.left_out))
    }
}

#[test]
fn a_flood_of_one_kind_is_counted_and_hides_no_other() {
    let (throttle, now) = (Throttle::default(), Instant::now());
    assert_eq!(["a", "a", "a", "b"].map(|kind| throttle.pass(kind, now)), [Some(0), None, None, Some(0)]);
    assert_eq!(throttle.pass("a", now + Throttle::PERIOD), Some(2));
}
