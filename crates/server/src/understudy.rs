//! The second thread, which serves clients only when the node's own cannot.
//!
//! To pass a call to another thread and its answer back costs more than the call. So the node's thread also runs
//! the clients' tasks, between its steps. Any thread may drive a tokio runtime, one at a time, and the understudy
//! takes that over while a step hangs, so that `/status` answers, and while there is work enough for two.

use parking_lot::Mutex;
use std::thread::Thread;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

/// How often the understudy looks, and how long a step must have lasted to be taken for stuck.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// It looks more rarely at a node that spends less than [`IDLE_SHARE`] of its time in steps.
const IDLE_LOOK_EVERY: Duration = Duration::from_millis(500);
const IDLE_SHARE: f64 = 0.01;
/// The shares of one thread's time, taken by steps and clients together, at which it joins in and leaves.
const JOIN_SHARE: f64 = 0.85;
const LEAVE_SHARE: f64 = 0.7;
/// With less than this for clients, the rest is mostly a slow disk, and a second thread costs more than it gains.
const LEAST_CLIENT_SHARE: f64 = 0.2;

pub(crate) struct Understudy {
    thread: Thread,
    absences: Mutex<Absences>,
}

/// The time for which the node's thread has left the runtime alone.
#[derive(Clone, Copy)]
struct Absences {
    since: Option<Instant>,
    total: Duration,
    /// The node is not open yet, or has stopped.
    off_stage: bool,
}

/// What the understudy saw when it last looked.
struct Look {
    at: Instant,
    absent: Duration,
    serving: Duration,
    crowded: bool,
    idle: bool,
}

impl Understudy {
    /// The calling thread is the understudy.
    pub fn new() -> Understudy {
        let absences = Absences { since: None, total: Duration::ZERO, off_stage: true };
        Understudy { thread: std::thread::current(), absences: Mutex::new(absences) }
    }

    /// For the node's thread: does something that may block.
    pub fn cover<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.absences.lock().since = Some(began);
        let result = work();
        let mut absences = self.absences.lock();
        *absences = Absences { since: None, total: absences.total + began.elapsed(), off_stage: false };
        result
    }

    /// From now on the runtime is the understudy's alone.
    pub fn take_over(&self) {
        self.absences.lock().off_stage = true;
        self.thread.unpark();
    }

    /// Runs `task` on the runtime, which it drives whenever it is needed until that has ended.
    pub fn attend<T: Send + 'static>(
        &self,
        runtime: &Runtime,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut task = runtime.spawn(task);
        let (absent, serving) = Default::default();
        let mut look = Look { at: Instant::now(), absent, serving, crowded: false, idle: false };
        loop {
            while !task.is_finished() && !self.is_needed(runtime, &mut look) {
                std::thread::park_timeout(if look.idle { IDLE_LOOK_EVERY } else { LOOK_EVERY });
            }
            let ended = runtime.block_on(async {
                loop {
                    match tokio::time::timeout(LOOK_EVERY, &mut task).await {
                        Ok(ended) => return Some(ended.expect("a panic ends the process")),
                        Err(_) if self.is_needed(runtime, &mut look) => {}
                        Err(_) => return None,
                    }
                }
            });
            if let Some(ended) = ended {
                return ended;
            }
        }
    }

    fn is_needed(&self, runtime: &Runtime, look: &mut Look) -> bool {
        let (absences, now) = (*self.absences.lock(), Instant::now());
        if now >= look.at + LOOK_EVERY {
            look.renew(now, absences.total, runtime.metrics().worker_total_busy_duration(0));
        }
        let stuck = absences.since.is_some_and(|since| now >= since + LOOK_EVERY);
        absences.off_stage || stuck || look.crowded
    }
}

impl Look {
    fn renew(&mut self, now: Instant, absent: Duration, serving: Duration) {
        let share = |time: Duration| time.div_duration_f64(now - self.at);
        let (steps, clients) = (share(absent - self.absent), share(serving.saturating_sub(self.serving)));
        let enough = if self.crowded { LEAVE_SHARE } else { JOIN_SHARE };
        let crowded = clients >= LEAST_CLIENT_SHARE && steps + clients >= enough;
        *self = Look { at: now, absent, serving, crowded, idle: steps < IDLE_SHARE };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;
    use tokio::sync::oneshot;

    #[test]
    fn tasks_run_while_a_step_hangs_and_after_the_node_has_stopped() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let understudy = Understudy::new();
        let (stop, stopped) = oneshot::channel();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..3 {
                    // Long enough for the understudy to leave, and this thread to drive the runtime.
                    understudy.cover(|| ());
                    runtime.block_on(async { tokio::time::sleep(3 * LOOK_EVERY).await });
                    let (answer, answered) = mpsc::channel();
                    understudy.cover(|| {
                        runtime.spawn(async move { answer.send(()) });
                        answered.recv().unwrap();
                    });
                }
                understudy.take_over();
                stop.send(7).unwrap();
            });
            assert_eq!(understudy.attend(&runtime, stopped), Ok(7));
        });
    }
}
