//! Says on standard error how far a long step has come: in place on a terminal, and now and then in a log.

use std::io::{IsTerminal, stderr};
use std::time::{Duration, Instant};

pub struct Progress {
    /// Such as "Copying keys".
    step: &'static str,
    total: u64,
    done: u64,
    began: Instant,
    shown: Instant,
    on_terminal: bool,
}

impl Progress {
    pub fn new(step: &'static str, total: u64) -> Progress {
        let now = Instant::now();
        Progress { step, total, done: 0, began: now, shown: now, on_terminal: stderr().is_terminal() }
    }

    pub fn add(&mut self, count: usize) {
        self.done += count as u64;
        if self.shown.elapsed() >= Duration::from_millis(if self.on_terminal { 100 } else { 5000 }) {
            self.shown = Instant::now();
            // The total was counted at the start, and writers may have added to it.
            self.show(format_args!("{} of {}", self.done, self.total.max(self.done)), false);
        }
    }

    pub fn finish(self) {
        self.show(format_args!("{} in {:.1} s", self.done, self.began.elapsed().as_secs_f64()), true);
    }

    fn show(&self, text: std::fmt::Arguments, is_last: bool) {
        let clear = if self.on_terminal { "\r\x1b[K" } else { "" };
        let end = if self.on_terminal && !is_last { "" } else { "\n" };
        eprint!("{clear}{}: {text}{end}", self.step);
    }
}
