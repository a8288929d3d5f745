//! Shares the node's thread between sources, and between them and the node.
//!
//! Tokio runs tasks in the order in which they were woken, and looks at the sockets after a *number* of them. So one
//! source's thousands of tasks would run before another's one, and a few hundred costly ones would keep the node from its
//! peers for seconds. Instead, each source's tasks run for a slice of time, and then wait until the sockets have been
//! looked at and everybody else has run.

use super::relief::{self, Relief};
use futures_util::future::{FutureExt, lazy};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

const SLICE_NANOS: u64 = 2_000_000;
/// While there are other sources, each run counts this many times. A request takes several turns, and in each it may
/// wait for a slice of every other source.
const SHARED_WEIGHT: u64 = 4;
/// A source that is alone is not charged for a shorter run. Tokio's own limit does for those, and waiting has a cost.
const ORDINARY_NANOS: u64 = 100_000;
/// More would not fit in a slice, and to wake thousands only to make them wait again is costly too.
const WOKEN_PER_SLICE: usize = 128;
/// No slice can cut short the one run in which a connection begins thousands of calls. So after this many, from all sources,
/// connections are read only a little until the sockets have been looked at.
const BEGUN_AT_A_TIME: usize = 1024;
/// A call is charged to its source only when it first runs. While so many have yet to, the source's connections are not read.
const MOST_UNSTARTED: usize = 1024;

/// Makes a [`TimeSlicer`] for each source, and so knows whether there are several.
#[derive(Default)]
pub(super) struct TimeSlicers(Arc<Crowd>);

/// The calls that all the sources have just begun.
#[derive(Default)]
struct Crowd {
    begun: AtomicUsize,
    /// How often those have come to [`BEGUN_AT_A_TIME`], and the sockets been looked at since.
    number: AtomicU64,
    relief: Arc<Relief>,
}

/// Spawns the tasks of one source.
#[derive(Clone)]
pub(crate) struct TimeSlicer(Arc<TimeSlice>);

struct TimeSlice {
    /// Held by each source's slice, and by their maker.
    sources: Arc<Crowd>,
    /// For its tasks on the node's thread, and for those on relief threads.
    lanes: [Lane; 2],
    /// Its calls that have begun, and not yet run.
    unstarted: AtomicUsize,
}

#[derive(Default)]
struct Lane {
    spent_nanos: AtomicU64,
    waiting: Mutex<Waiting>,
}

/// Tasks in the order in which they came, so that none starves. One that is woken again may be here twice.
#[derive(Default)]
struct Waiting {
    /// They were woken for a slice that ended before they ran, and keep their places.
    again: Vec<Waker>,
    rest: VecDeque<Waker>,
    /// A task is running that begins new slices until none waits.
    is_attended: bool,
}

impl TimeSlicers {
    pub fn for_new_source(&self) -> TimeSlicer {
        let (lanes, unstarted) = Default::default();
        TimeSlicer(Arc::new(TimeSlice { sources: self.0.clone(), lanes, unstarted }))
    }

    pub fn relief(&self) -> &Relief {
        &self.0.relief
    }
}

impl TimeSlicer {
    pub fn spawn(&self, task: impl Future + Send + 'static) {
        self.0.sources.relief.spawn(self.slice(task).map(drop));
    }

    /// Begins a call that has a task of its own.
    pub fn execute(&self, task: impl Future + Send + 'static) {
        self.spawn(self.begun(task));
    }

    /// Counts `call` as begun until it first runs.
    pub fn begun<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        let unstarted = self.begin_call();
        lazy(move |_| drop(unstarted)).then(|()| call)
    }

    pub fn begin_call(&self) -> Unstarted {
        if self.0.sources.begun.fetch_add(1, Relaxed) + 1 == BEGUN_AT_A_TIME {
            let slice = self.0.clone();
            tokio::spawn(async move {
                tokio::task::yield_now().await;
                slice.sources.number.fetch_add(1, Relaxed);
                slice.sources.begun.store(0, Relaxed);
            });
        }
        self.0.unstarted.fetch_add(1, Relaxed);
        Unstarted(self.0.clone())
    }

    /// A number for this spell, if too many calls have just begun for much to be read from any connection.
    pub fn crowd(&self) -> Option<u64> {
        let Crowd { begun, number, .. } = &*self.0.sources;
        (begun.load(Relaxed) >= BEGUN_AT_A_TIME).then(|| number.load(Relaxed))
    }

    /// Whether the source's connections must wait for the calls that they have begun.
    pub fn has_backlog(&self) -> bool {
        self.0.unstarted.load(Relaxed) >= MOST_UNSTARTED
    }

    /// For the part of a task that is done for the source.
    pub fn slice<F: Future>(&self, task: F) -> impl Future<Output = F::Output> + use<F> {
        // Boxed, or the wrapping future would hold it twice. Fused, so that it is dropped in its last run, and pays for that.
        let (slice, mut task, mut has_waited) = (self.0.clone(), Box::pin(task.fuse()), false);
        poll_fn(move |context| {
            has_waited = slice.is_over() && slice.wait(context.waker(), has_waited);
            if has_waited {
                return Poll::Pending;
            }
            let began = Instant::now();
            let poll = task.as_mut().poll(context);
            slice.charge(began.elapsed());
            poll
        })
    }
}

impl TimeSlice {
    /// That of the calling thread.
    fn lane(&self) -> &Lane {
        &self.lanes[usize::from(relief::is_relief_thread())]
    }

    fn is_over(&self) -> bool {
        self.lane().spent_nanos.load(Relaxed) >= SLICE_NANOS
    }

    fn charge(&self, run: Duration) {
        let (nanos, is_alone) = (run.as_nanos() as u64, Arc::strong_count(&self.sources) <= 2);
        if !is_alone {
            self.lane().spent_nanos.fetch_add(SHARED_WEIGHT * nanos, Relaxed);
        } else if nanos > ORDINARY_NANOS {
            self.lane().spent_nanos.fetch_add(nanos, Relaxed);
        }
    }

    /// Returns false if the next slice has just begun.
    fn wait(self: &Arc<TimeSlice>, waker: &Waker, has_waited: bool) -> bool {
        let mut waiting = self.lane().waiting.lock();
        if !self.is_over() {
            return false;
        }
        if !std::mem::replace(&mut waiting.is_attended, true) {
            relief::spawn_here(self.clone().begin_slices());
        }
        if has_waited {
            waiting.again.push(waker.clone())
        } else {
            waiting.rest.push_back(waker.clone())
        }
        true
    }

    async fn begin_slices(self: Arc<TimeSlice>) {
        loop {
            // Tokio resumes a task that yields only after it has looked at the sockets.
            tokio::task::yield_now().await;
            let Waiting { again, rest, is_attended } = &mut *self.lane().waiting.lock();
            self.lane().spent_nanos.store(0, Relaxed);
            let more = WOKEN_PER_SLICE.saturating_sub(again.len()).min(rest.len());
            again.drain(..).chain(rest.drain(..more)).for_each(Waker::wake);
            *is_attended = !rest.is_empty();
            if !*is_attended {
                return;
            }
        }
    }
}

/// A call that has begun, until it first runs.
pub(crate) struct Unstarted(Arc<TimeSlice>);

impl Drop for Unstarted {
    fn drop(&mut self) {
        self.0.unstarted.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::UnixDatagram;
    use tokio::sync::mpsc;

    #[tokio::test]
    async fn one_sources_task_does_not_wait_for_the_thousands_of_another() {
        let slicers = TimeSlicers::default();
        let (flood, other) = (slicers.for_new_source(), slicers.for_new_source());
        let (finish, mut finished) = mpsc::unbounded_channel();
        for (slicer, is_flood) in std::iter::repeat_n((&flood, true), 1000).chain([(&other, false)]) {
            let finish = finish.clone();
            slicer.spawn(async move {
                std::thread::sleep(Duration::from_micros(20));
                finish.send(is_flood)
            });
        }
        drop(finish);
        let mut order = Vec::new();
        while finished.recv_many(&mut order, usize::MAX).await > 0 {}
        assert!(order.len() == 1001 && order[..500].contains(&false));
    }

    #[tokio::test]
    async fn a_socket_is_heard_between_costly_tasks_and_they_keep_their_order() {
        let (slicer, (near, far)) =
            (TimeSlicers::default().for_new_source(), std::os::unix::net::UnixDatagram::pair().unwrap());
        near.set_nonblocking(true).unwrap();
        let (near, far) = (UnixDatagram::from_std(near).unwrap(), Arc::new(far));
        let (finish, mut finished) = mpsc::unbounded_channel();
        for number in 0..20 {
            let (far, finish) = (far.clone(), finish.clone());
            slicer.spawn(async move {
                if number == 5 {
                    far.send(b"an acknowledgement").unwrap();
                }
                std::thread::sleep(Duration::from_nanos(SLICE_NANOS));
                finish.send(number)
            });
        }
        near.readable().await.unwrap();
        assert_eq!(finished.len(), 6);
        for number in 0..20 {
            assert_eq!(finished.recv().await, Some(number));
        }
    }
}
