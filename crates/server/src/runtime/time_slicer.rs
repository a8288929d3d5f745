//! Limits by time how long clients' tasks can keep the runtime from its sockets.
//!
//! The node hears its peers and its alarm only when the runtime looks at the sockets, and tokio does that after a
//! *number* of tasks. A few hundred costly requests to a leader would hold up the whole cluster for seconds.

use parking_lot::Mutex;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Instant;

/// Once the tasks have run for this long together, the rest wait until the sockets have been looked at.
const SLICE_NANOS: u64 = 2_000_000;
/// A shorter run is not counted. Tokio's own limit does for those, and to make thousands wait is itself costly.
const ORDINARY_NANOS: u64 = 100_000;

#[derive(Clone, Default)]
pub(crate) struct TimeSlicer(Arc<TimeSlice>);

#[derive(Default)]
struct TimeSlice {
    spent_nanos: AtomicU64,
    /// In the order in which they came, so that none starves. A task that is woken again may be here twice.
    waiting: Mutex<Vec<Waker>>,
}

impl TimeSlicer {
    pub fn spawn(&self, task: impl Future + Send + 'static) {
        // Boxed, or the wrapping future would hold it twice.
        let (slice, mut task) = (self.0.clone(), Box::pin(task));
        tokio::spawn(poll_fn(move |context| {
            if slice.is_over() && slice.wait(context.waker()) {
                return Poll::Pending;
            }
            let began = Instant::now();
            let poll = task.as_mut().poll(context);
            let nanos = began.elapsed().as_nanos() as u64;
            if nanos > ORDINARY_NANOS {
                slice.spent_nanos.fetch_add(nanos, Relaxed);
            }
            poll.map(drop)
        }));
    }
}

impl TimeSlice {
    fn is_over(&self) -> bool {
        self.spent_nanos.load(Relaxed) >= SLICE_NANOS
    }

    /// Returns false if the next turn has just begun. The first to wait sees to it that one will.
    fn wait(self: &Arc<TimeSlice>, waker: &Waker) -> bool {
        let mut waiting = self.waiting.lock();
        if !self.is_over() {
            return false;
        }
        if waiting.is_empty() {
            tokio::spawn(self.clone().begin_next());
        }
        waiting.push(waker.clone());
        true
    }

    async fn begin_next(self: Arc<TimeSlice>) {
        // Tokio resumes a task that yields only after it has looked at the sockets.
        tokio::task::yield_now().await;
        let mut waiting = self.waiting.lock();
        self.spent_nanos.store(0, Relaxed);
        waiting.drain(..).for_each(Waker::wake);
    }
}

impl<F: Future + Send + 'static> hyper::rt::Executor<F> for TimeSlicer {
    fn execute(&self, task: F) {
        self.spawn(task);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tokio::net::UnixDatagram;
    use tokio::sync::mpsc;

    #[tokio::test]
    async fn a_socket_is_heard_between_costly_tasks_and_they_keep_their_order() {
        let (slicer, (near, far)) =
            (TimeSlicer::default(), std::os::unix::net::UnixDatagram::pair().unwrap());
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
