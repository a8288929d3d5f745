//! Moves costly tasks off the thread that serves clients, while they would keep it busy.
//!
//! One thread is the cheapest way to serve small calls. But a crowd of watchers or a few large lists can fill it, and a small call
//! then waits for them all. Such tasks show themselves by running for long without beginning calls. While they take much time
//! together, they run on relief threads, which are started when first needed. See journal/relief-threads.md.

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::cell::Cell;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle};

const MOST_THREADS: usize = 4;
/// What a task may spend for each call that it begins. That clears any debt, or a rare caller with cold caches would be moved among the crowd.
const ALLOWED_PER_CALL: Duration = Duration::from_millis(3);
/// A task is costly once it has spent this much beyond that, and until its next call.
const COSTLY_DEBT: Duration = Duration::from_micros(1200);
/// No run adds more to its debt, since the system may have paused the thread.
const MOST_DEBT_PER_RUN: Duration = Duration::from_micros(300);
/// Nor less. If each of a crowd's short runs counted only for itself, the one thread would be full for seconds before all had moved.
const LEAST_DEBT_PER_RUN: Duration = Duration::from_micros(150);
/// Costly tasks are moved once they have taken so much of one period, with no run counted for more than a tenth of that.
const BUSY_FOR: Duration = Duration::from_millis(25);
const PERIOD: Duration = Duration::from_millis(100);
/// They come back when no period has been like that for so long.
const CALM_FOR: Duration = Duration::from_secs(3);

thread_local! {
    /// The calls that the running task has begun in this run.
    static CALLS: Cell<u32> = const { Cell::new(0) };
    /// Set on relief threads only.
    static SCHEDULER: OnceLock<Handle> = const { OnceLock::new() };
}

#[derive(Default)]
pub(crate) struct Relief {
    is_allowed: AtomicBool,
    load: Mutex<Load>,
    threads: OnceLock<Vec<Handle>>,
    moved: AtomicUsize,
}

/// What costly tasks have lately taken, on whichever thread.
#[derive(Default)]
struct Load {
    period: Option<(Instant, Duration)>,
    busy_until: Option<Instant>,
}

/// What one task has lately spent beyond its calls' allowance.
#[derive(Default)]
struct Debt {
    time: Duration,
    is_costly: bool,
}

struct Movable {
    relief: Arc<Relief>,
    /// It keeps its sockets and timers there, and spawns there, wherever it runs.
    home: Handle,
    task: BoxFuture<'static, ()>,
    debt: Debt,
}

/// Runs a task on one thread, until that ends or moves.
struct Stay(Option<Movable>);

/// The running task has begun a call.
pub(crate) fn note_call() {
    CALLS.set(CALLS.get().saturating_add(1));
}

pub(super) fn is_relief_thread() -> bool {
    SCHEDULER.with(|scheduler| scheduler.get().is_some())
}

/// For a task that must take its turns among those of this thread.
pub(super) fn spawn_here(task: impl Future<Output = ()> + Send + 'static) {
    SCHEDULER.with(|scheduler| scheduler.get().cloned()).unwrap_or_else(Handle::current).spawn(task);
}

impl Relief {
    /// For a runtime that has one thread, and lasts as long as the process.
    pub fn allow(&self) {
        self.is_allowed.store(true, Relaxed);
    }

    pub(super) fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        if self.is_allowed.load(Relaxed) {
            let (relief, home, task) = (self.clone(), Handle::current(), Box::pin(task));
            tokio::spawn(Stay(Some(Movable { relief, home, task, debt: Debt::default() })));
        } else {
            tokio::spawn(task);
        }
    }

    /// `None` if there is only one processor, or the system refuses threads.
    fn next_thread(&self) -> Option<&Handle> {
        let threads = self.threads.get_or_init(|| {
            let spare = std::thread::available_parallelism().map_or(0, |cores| cores.get() - 1);
            (0..spare.min(MOST_THREADS)).map_while(|_| start_thread().ok()).collect()
        });
        threads.get(self.moved.fetch_add(1, Relaxed).checked_rem(threads.len())?)
    }
}

fn start_thread() -> std::io::Result<Handle> {
    let runtime = Builder::new_current_thread().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name("relief".into()).spawn(move || {
        SCHEDULER.with(|scheduler| _ = scheduler.set(runtime.handle().clone()));
        runtime.block_on(std::future::pending::<()>())
    })?;
    Ok(handle)
}

impl Load {
    /// Returns whether costly tasks should be on the relief threads.
    fn note(&mut self, run: Duration, now: Instant) -> bool {
        self.period.take_if(|(began, _)| now > *began + PERIOD);
        let (_, spent) = self.period.get_or_insert((now, Duration::ZERO));
        *spent += run.min(BUSY_FOR / 10);
        if *spent >= BUSY_FOR {
            self.busy_until = Some(now + CALM_FOR);
        }
        self.busy_until.is_some_and(|until| now < until)
    }
}

impl Debt {
    /// Returns whether the task is costly.
    fn note(&mut self, run: Duration, calls: u32) -> bool {
        let run = run.clamp(LEAST_DEBT_PER_RUN, MOST_DEBT_PER_RUN);
        let time = (self.time + run).saturating_sub(ALLOWED_PER_CALL * calls);
        self.time = time.min(2 * COSTLY_DEBT);
        self.is_costly = self.time >= COSTLY_DEBT || self.is_costly && !self.time.is_zero();
        self.is_costly
    }
}

impl Future for Stay {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let Movable { relief, home, task, debt } = self.0.as_mut().expect("it has not ended");
        let (is_away, began) = (is_relief_thread(), Instant::now());
        CALLS.set(0);
        let entered = is_away.then(|| home.enter());
        if task.as_mut().poll(context).is_ready() {
            return Poll::Ready(());
        }
        drop(entered);
        let now = Instant::now();
        let belongs_away = debt.note(now - began, CALLS.get()) && relief.load.lock().note(now - began, now);
        let to = match (is_away, belongs_away) {
            (false, true) => relief.next_thread(),
            (true, false) => Some(&*home),
            _ => None,
        };
        // There it is polled at once, and so gives its new waker to all that it waits for.
        let Some(to) = to.cloned() else { return Poll::Pending };
        to.spawn(Stay(self.0.take()));
        Poll::Ready(())
    }
}

impl Drop for Movable {
    /// A task may spawn another as it ends.
    fn drop(&mut self) {
        let _entered = is_relief_thread().then(|| self.home.enter());
        self.task = Box::pin(async {});
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_does_not_make_a_task_costly_and_a_light_load_moves_none() {
        let (mut caller, mut watcher, micros) = (Debt::default(), Debt::default(), Duration::from_micros);
        assert!((0..1000).all(|run| !caller.note(micros(if run % 10 == 0 { 50_000 } else { 40 }), run % 2)));
        assert_eq!((1..).find(|_| watcher.note(micros(30), 0)), Some(8));
        let (mut load, start) = (Load::default(), Instant::now());
        assert!((0..10_000).all(|run| !load.note(micros(30), start + run * micros(200))));
        assert!((0..10_000).any(|run| load.note(micros(30), start + micros(2_000_000) + run * micros(60))));
        assert!(!load.note(micros(30), start + 2 * CALM_FOR));
    }

    #[tokio::test]
    async fn only_a_costly_task_moves_and_it_keeps_its_timers() {
        let relief = Arc::<Relief>::default();
        relief.allow();
        relief.load.lock().busy_until = Some(Instant::now() + Duration::from_secs(3600));
        let has_moved = async |calls_per_run| {
            let (tell, told) = tokio::sync::oneshot::channel();
            relief.spawn(async move {
                for _ in 0..20 {
                    std::thread::sleep(MOST_DEBT_PER_RUN);
                    (0..calls_per_run).for_each(|_| note_call());
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    tokio::task::yield_now().await;
                }
                tell.send(is_relief_thread()).unwrap();
            });
            told.await.unwrap()
        };
        assert!(!has_moved(10).await && relief.threads.get().is_none());
        assert_eq!(has_moved(0).await, std::thread::available_parallelism().unwrap().get() > 1);
    }
}
