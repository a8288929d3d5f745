//! The machine's clocks, and a timer on the monotonic one.

use caulk_node::{Clock, Time};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, SystemTime};
use tokio::net::unix::pipe::Receiver;

/// Reads the same in every process of the machine.
pub(crate) struct Monotonic;

impl Clock for Monotonic {
    fn now(&self) -> Time {
        time::clock_gettime(time::ClockId::Monotonic).try_into().expect("the clock starts at zero")
    }

    fn wall_clock(&self) -> u64 {
        wall_clock()
    }
}

/// In microseconds since 1970.
pub(crate) fn wall_clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// A timer that would ring earlier than this is set again. On a crowded machine a wake-up costs as much as tens of those calls.
const MOST_EARLY: Duration = Duration::from_millis(20);

/// A timer of the kernel's. Tokio's own rounds up to whole milliseconds, which is a whole batch interval.
pub(crate) struct Timer {
    /// Not a pipe, but this is how tokio watches a descriptor without `unsafe`.
    timer: Receiver,
    armed: Option<Time>,
}

impl AsFd for Timer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}

impl Timer {
    pub fn new() -> io::Result<Timer> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Timer { timer: Receiver::from_owned_fd_unchecked(timer)?, armed: None })
    }

    /// Safe to cancel.
    pub async fn until(&mut self, deadline: Time) {
        loop {
            let now = Monotonic.now();
            if now >= deadline {
                return;
            }
            // Most calls only put a deadline off. If they are many, it is cheaper to let the timer ring early, now and then.
            let is_stale = |armed| armed <= now || armed > deadline || deadline - armed > MOST_EARLY;
            if self.armed.is_none_or(is_stale) {
                self.arm(deadline);
            }
            self.timer.readable().await.expect("the runtime outlives its tasks");
            // Clears tokio's note that the timer has expired. No read is needed: arming the timer again resets it.
            let _ = self.timer.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
    }

    fn arm(&mut self, at: Time) {
        let at = at.min(Monotonic.now() + Duration::from_secs(3600));
        let it_value = at.try_into().expect("the machine is not that old");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once).expect("the time is valid");
        self.armed = Some(at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn rings_for_each_deadline_and_never_early() {
        let mut timer = Timer::new().unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(1), timer.until(Time::MAX)).await.is_err());
        for micros in [300, 0, 2000, 1] {
            let deadline = Monotonic.now() + Duration::from_micros(micros);
            timer.until(deadline).await;
            assert!(Monotonic.now() >= deadline);
        }
    }
}
