//! Shows how far a drill has come: a bar on a terminal, and a line now and then anywhere else.

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use std::time::{Duration, Instant};

const TEMPLATE: &str = "{elapsed:>4} {prefix:22} {bar:30} {pos}/{len} {wide_msg}";
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    last_line: Mutex<Instant>,
}

impl Progress {
    pub fn new() -> Progress {
        let bar =
            ProgressBar::new(0).with_style(ProgressStyle::with_template(TEMPLATE).expect("a valid template"));
        bar.enable_steady_tick(Duration::from_millis(250));
        Progress { bar, last_line: Mutex::new(Instant::now()) }
    }

    pub fn begin(&self, stage: &str, steps: usize) {
        self.bar.reset();
        self.bar.set_prefix(stage.to_owned());
        self.bar.set_length(steps as u64);
        self.bar.set_message("");
        self.line(Duration::ZERO);
    }

    pub fn advance(&self) {
        self.bar.inc(1);
        self.line(LINE_INTERVAL);
    }

    pub fn show(&self, done: usize, message: String) {
        self.bar.set_position(done as u64);
        self.bar.set_message(message);
        self.line(LINE_INTERVAL);
    }

    pub fn say(&self, text: &str) {
        self.bar.suspend(|| eprintln!("{text}"));
    }

    fn line(&self, interval: Duration) {
        let (bar, mut last) = (&self.bar, self.last_line.lock());
        if bar.is_hidden() && last.elapsed() >= interval {
            *last = Instant::now();
            let now = humantime::format_rfc3339_seconds(std::time::SystemTime::now());
            eprintln!(
                "{now} {} {}/{} {}",
                bar.prefix(),
                bar.position(),
                bar.length().unwrap_or(0),
                bar.message()
            );
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
