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

/// For a warning that a stranger can cause at will.
#[derive(Default)]
pub(crate) struct Throttle(Mutex<Vec<(&'static str, Instant)>>);

impl Throttle {
    const PERIOD: Duration = Duration::from_secs(10);

    /// At most one line of each `kind` in a period, so that a flood of one kind does not hide another.
    pub fn warn(&self, kind: &'static str, line: std::fmt::Arguments) {
        let mut recent = self.0.lock();
        recent.retain(|(_, at)| at.elapsed() < Self::PERIOD);
        if recent.iter().all(|&(other, _)| other != kind) {
            recent.push((kind, Instant::now()));
            tracing::warn!("{line}");
        }
    }
}
