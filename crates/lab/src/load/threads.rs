//! The generator's threads, and its clock.
//!
//! Each thread is a runtime of its own, so that a call, its connection and its answer never change threads.

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Any number of loads can share these. They end when this is dropped.
pub struct Threads {
    threads: Vec<(Handle, oneshot::Sender<()>)>,
    turn: AtomicUsize,
}

impl Threads {
    pub fn new(count: usize) -> io::Result<Threads> {
        let start = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            let (alive, dropped) = oneshot::channel();
            std::thread::Builder::new().name("load".into()).spawn(move || runtime.block_on(dropped))?;
            Ok((handle, alive))
        };
        Ok(Threads { threads: (0..count.max(1)).map(start).collect::<io::Result<_>>()?, turn: 0.into() })
    }

    /// Just over a quarter of the machine, which leaves the rest to the servers.
    pub fn usual_count() -> usize {
        std::thread::available_parallelism().map_or(1, |cores| cores.get() / 4 + 1)
    }

    pub fn count(&self) -> usize {
        self.threads.len()
    }

    /// The thread whose turn it is to take on more work.
    pub fn next(&self) -> &Handle {
        &self.threads[self.turn.fetch_add(1, Relaxed) % self.threads.len()].0
    }
}

/// Tokio's timers round up to a millisecond, which an open loop would charge to the server's latency.
pub(super) struct FineTimer(pipe::Receiver);

impl FineTimer {
    pub fn new() -> io::Result<FineTimer> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        // A timer is read like a pipe, and this is tokio's safe way to wait on a descriptor.
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        pipe::Receiver::from_owned_fd_unchecked(timer).map(FineTimer)
    }

    pub async fn sleep_until(&mut self, due: Instant) -> io::Result<()> {
        let wait = due.saturating_duration_since(Instant::now());
        if !wait.is_zero() {
            let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.read_u64().await?;
        }
        Ok(())
    }
}
