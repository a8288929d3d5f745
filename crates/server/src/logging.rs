//! Lines for the operator, on standard error.
//!
//! Whoever reads that may stall. So one thread does nothing but write the lines, and no other waits long for it.

use crate::settings::LoggingArgs;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::io::{self, Write};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Further lines are left out, and counted.
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;
/// While the reader keeps up, a line is written before its author goes on. So a node that is killed has said all that it did.
const PATIENCE: Duration = Duration::from_millis(10);
/// How long a process that is ending waits for its last words to be taken.
pub(crate) const LAST_PATIENCE: Duration = Duration::from_secs(1);

static LINES: LazyLock<Arc<Lines>> = LazyLock::new(Arc::default);

#[derive(Default)]
struct Lines {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    unwritten: Vec<u8>,
    is_writing: bool,
    left_out: u64,
}

impl Queue {
    fn is_busy(&mut self) -> bool {
        self.is_writing || !self.unwritten.is_empty()
    }
}

/// Each write is one whole line.
impl Write for &Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue.lock();
        let is_behind = queue.is_busy();
        match queue.unwritten.len() < MAX_UNWRITTEN_BYTES {
            true => queue.unwritten.extend_from_slice(line),
            false => queue.left_out += 1,
        }
        if !is_behind {
            self.changed.notify_all();
            self.changed.wait_while_for(&mut queue, Queue::is_busy, PATIENCE);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Lines {
    fn write_for_ever(&self, mut out: impl Write) {
        let mut queue = self.queue.lock();
        loop {
            self.changed.wait_while(&mut queue, |queue| queue.unwritten.is_empty());
            let Queue { unwritten, left_out, .. } = std::mem::take(&mut *queue);
            queue.is_writing = true;
            MutexGuard::unlocked(&mut queue, || {
                // One at a time, for other processes may share the pipe. A reader that has gone is no reason to stop the node.
                unwritten.split_inclusive(|&byte| byte == b'\n').for_each(|line| _ = out.write_all(line));
                if left_out > 0 {
                    tracing::warn!(
                        "{left_out} lines were left out, because standard error was not being read"
                    );
                }
            });
            queue.is_writing = false;
            self.changed.notify_all();
        }
    }
}

/// Before the process ends.
pub(crate) fn flush() {
    LINES.changed.wait_while_for(&mut LINES.queue.lock(), Queue::is_busy, LAST_PATIENCE);
}

pub(crate) fn start(args: &LoggingArgs) -> io::Result<()> {
    std::thread::Builder::new().name("log".into()).spawn(|| LINES.write_for_ever(io::stderr()))?;
    let lines = tracing_subscriber::fmt().with_writer(LINES.clone()).with_max_level(args.log_level);
    let lines = lines.with_target(false).log_internal_errors(false);
    // A library may log once for each frame that a stranger sends, and knows no `Throttle`.
    let ours = Targets::new().with_target("caulk", args.log_level);
    // It fails only if the program around this library has a logger already.
    let _ = if args.log_format == "json" {
        lines.json().flatten_event(true).finish().with(ours).try_init()
    } else {
        lines.finish().with(ours).try_init()
    };
    Ok(())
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

#[test]
fn a_reader_that_stalls_holds_up_nobody_and_gets_the_first_lines_when_it_goes_on() {
    use std::io::Read;
    let (lines, (mut reader, writer)) = (Arc::<Lines>::default(), io::pipe().unwrap());
    let writing = lines.clone();
    std::thread::spawn(move || writing.write_for_ever(writer));
    let all = Vec::from_iter((0..40_000).map(|number| format!("{number:99}\n")));
    all.iter().for_each(|line| (&*lines).write_all(line.as_bytes()).unwrap());
    assert!(lines.queue.lock().left_out > 0);
    let mut first = vec![0; MAX_UNWRITTEN_BYTES];
    reader.read_exact(&mut first).unwrap();
    assert!(all.concat().as_bytes().starts_with(&first));
}
