//! The second thread, which serves clients only when the node's own cannot.
//!
//! To pass a call to another thread and its answer back costs more than the call. So the node's thread also runs the
//! clients' tasks, between its steps. But a step can hang in the disk, and `/status` must still answer; and one thread
//! may not be enough. Any thread may drive a tokio runtime, one at a time, so in both cases the standby thread takes
//! that over.

use crate::host::Naps;
use parking_lot::Mutex;
use std::sync::Arc;
use std::thread::Thread;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

/// How often the standby thread checks, and how long a step must have lasted to count as stuck.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// Where every sync is slow, both are this many times the longest recent step. Taking over for each would only add to the crowd.
const PATIENCE_IN_STEPS: u32 = 4;
/// A step is forgotten over about this many later ones.
const STEPS_REMEMBERED: u32 = 16;
/// It checks most rarely on a node that spends less than [`IDLE_SHARE`] of its time in steps.
const IDLE_CHECK_EVERY: Duration = Duration::from_millis(500);
/// On a keeper only probes wait for it, and its checks would be a third of all that the process does.
const KEEPER_CHECKS_EVERY: Duration = Duration::from_secs(3);
const IDLE_SHARE: f64 = 0.01;
/// The shares of one thread's time, taken by steps and clients together, at which it starts and stops helping.
const JOIN_SHARE: f64 = 0.85;
const LEAVE_SHARE: f64 = 0.7;
/// With less than this for clients, the rest is mostly a slow disk, and a second thread costs more than it gains.
const LEAST_CLIENT_SHARE: f64 = 0.2;

pub(crate) struct StandbyThread {
    thread: Thread,
    steps: Mutex<Steps>,
    naps: Arc<Naps>,
    idle_check_every: Duration,
}

/// The time that the node's thread has spent in steps, during which it runs no client's task.
#[derive(Clone, Copy)]
struct Steps {
    since: Option<Instant>,
    total: Duration,
    /// How long one may last before it counts as stuck.
    patience: Duration,
    /// The node is not open yet, or has stopped.
    node_is_away: bool,
}

/// What the standby thread saw at its last check.
struct Sample {
    at: Instant,
    in_steps: Duration,
    serving: Duration,
    busy: bool,
    idle: bool,
}

impl StandbyThread {
    /// The calling thread becomes the standby thread.
    pub fn new(naps: Arc<Naps>) -> StandbyThread {
        let steps = Steps { since: None, total: Duration::ZERO, patience: CHECK_EVERY, node_is_away: true };
        StandbyThread {
            thread: std::thread::current(),
            steps: Mutex::new(steps),
            naps,
            idle_check_every: IDLE_CHECK_EVERY,
        }
    }

    pub fn for_keeper(self, is_keeper: bool) -> StandbyThread {
        StandbyThread {
            idle_check_every: if is_keeper { KEEPER_CHECKS_EVERY } else { IDLE_CHECK_EVERY },
            ..self
        }
    }

    /// For the node's thread: runs a step, which may block.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.steps.lock().since = Some(began);
        let result = work();
        let (took, mut steps) = (began.elapsed(), self.steps.lock());
        let patience = (steps.patience - steps.patience / STEPS_REMEMBERED)
            .max(took * PATIENCE_IN_STEPS)
            .clamp(CHECK_EVERY, IDLE_CHECK_EVERY);
        *steps = Steps { since: None, total: steps.total + took, patience, node_is_away: false };
        result
    }

    /// From now on only the standby thread drives the runtime.
    pub fn take_over(&self) {
        self.steps.lock().node_is_away = true;
        self.thread.unpark();
    }

    /// For the standby thread: spawns `task`, and until that has ended drives the runtime whenever it is needed.
    pub fn run_until<T: Send + 'static>(
        &self,
        runtime: &Runtime,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut task = runtime.spawn(task);
        let (in_steps, serving) = Default::default();
        let mut sample = Sample { at: Instant::now(), in_steps, serving, busy: false, idle: false };
        loop {
            while !task.is_finished() && !self.is_needed(runtime, &mut sample) {
                let patience = self.steps.lock().patience;
                std::thread::park_timeout(if sample.idle { self.idle_check_every } else { patience });
            }
            let ended = runtime.block_on(async {
                loop {
                    match tokio::time::timeout(CHECK_EVERY, &mut task).await {
                        Ok(ended) => return Some(ended.expect("a panic ends the process")),
                        Err(_) if self.is_needed(runtime, &mut sample) => {}
                        Err(_) => return None,
                    }
                }
            });
            if let Some(ended) = ended {
                return ended;
            }
        }
    }

    fn is_needed(&self, runtime: &Runtime, sample: &mut Sample) -> bool {
        let (steps, now) = (*self.steps.lock(), Instant::now());
        if now >= sample.at + CHECK_EVERY {
            // The runtime counts a nap as work.
            let serving = runtime.metrics().worker_total_busy_duration(0).saturating_sub(self.naps.total());
            sample.renew(now, steps.total, serving);
        }
        let stuck = steps.since.is_some_and(|since| now >= since + steps.patience);
        steps.node_is_away || stuck || sample.busy
    }
}

impl Sample {
    fn renew(&mut self, now: Instant, in_steps: Duration, serving: Duration) {
        let share = |time: Duration| time.div_duration_f64(now - self.at);
        let (steps, clients) = (share(in_steps - self.in_steps), share(serving.saturating_sub(self.serving)));
        let enough = if self.busy { LEAVE_SHARE } else { JOIN_SHARE };
        let busy = clients >= LEAST_CLIENT_SHARE && steps + clients >= enough;
        *self = Sample { at: now, in_steps, serving, busy, idle: steps < IDLE_SHARE };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;
    use tokio::sync::oneshot;

    #[test]
    fn a_slow_step_raises_the_patience_within_a_bound_until_quick_ones_follow() {
        let standby = StandbyThread::new(Naps::new().unwrap().into());
        standby.during(|| std::thread::sleep(IDLE_CHECK_EVERY / 2));
        assert_eq!(standby.steps.lock().patience, IDLE_CHECK_EVERY);
        assert!((0..1000).any(|_| {
            standby.during(|| ());
            standby.steps.lock().patience == CHECK_EVERY
        }));
    }

    #[test]
    fn tasks_run_while_a_step_hangs_and_after_the_node_has_stopped() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let standby = StandbyThread::new(Naps::new().unwrap().into());
        let (stop, stopped) = oneshot::channel();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..3 {
                    // Long enough for the standby thread to stop, and for this one to drive the runtime.
                    standby.during(|| ());
                    runtime.block_on(async { tokio::time::sleep(3 * CHECK_EVERY).await });
                    let (answer, answered) = mpsc::channel();
                    standby.during(|| {
                        runtime.spawn(async move { answer.send(()) });
                        answered.recv().unwrap();
                    });
                }
                standby.take_over();
                stop.send(7).unwrap();
            });
            assert_eq!(standby.run_until(&runtime, stopped), Ok(7));
        });
    }
}
