//! On a crowded machine, the node's thread reads its clients at intervals, and not at each request.
//!
//! To wake for a request and forward it alone costs more than all else that is done for it. That is worth paying while
//! writes are quick. But on a crowded machine a leader leaves many milliseconds between batches, and a write that is
//! forwarded at once only waits there. So the thread naps: it ignores its clients' sockets for half of the gap that the
//! leader announces. A peer's message, the node's timer or the end of a job ends the nap, so neither commits nor
//! elections are delayed. Clients are read then too.

use super::Monotonic;
use caulk_node::{Clock, Time};
use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::thread::ThreadId;
use std::time::Duration;

/// No nap is longer.
const LONGEST: Duration = Duration::from_millis(8);
/// A nap ends with a wake-up of its own, so it pays only if it gathers this many requests.
const REQUESTS_WORTH_A_NAP: u32 = 2;
const SAMPLES_AVERAGED: u32 = 128;

/// Shared by the node's driver, which plans naps, and the runtime, which takes them when it has no task to run.
pub(crate) struct Naps {
    /// Watches what ends a nap.
    alarms: OwnedFd,
    /// An eventfd among those. It is never read, since each write to it is an edge.
    bell: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Which thread may nap, and until when. The standby thread serves clients because they cannot wait.
    planned: Option<(ThreadId, Time)>,
    total: Duration,
}

impl Naps {
    pub fn new() -> io::Result<Naps> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let naps = Naps { alarms: epoll::create(CreateFlags::CLOEXEC)?, bell, state: Mutex::default() };
        naps.end_at(&naps.bell).map(|()| naps)
    }

    /// For another thread, which has just given the node something to do.
    pub fn interrupt(&self) {
        if self.state.lock().planned.is_some() {
            let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
        }
    }

    /// Naps end when `source` becomes readable, until it is closed.
    pub fn end_at(&self, source: impl AsFd) -> io::Result<()> {
        Ok(epoll::add(&self.alarms, source, EventData::new_u64(0), EventFlags::IN | EventFlags::ET)?)
    }

    /// Lets the calling thread nap whenever it is idle before this time.
    pub fn allow_until(&self, until: Option<Time>) {
        self.state.lock().planned = until.map(|until| (std::thread::current().id(), until));
    }

    /// For the runtime, when it is about to wait for its sockets.
    pub fn take(&self) {
        let Some((thread, until)) = self.state.lock().planned else { return };
        let began = Monotonic.now();
        if began >= until || thread != std::thread::current().id() {
            return;
        }
        let timeout = (until - began).try_into().expect("a nap is short");
        // Whatever ended it, or made it fail, the runtime looks at every socket next.
        let _ = epoll::wait(&self.alarms, &mut [MaybeUninit::uninit(); 16], Some(&timeout));
        self.state.lock().total += Monotonic.now() - began;
    }

    /// All the time that has been spent in naps.
    pub fn total(&self) -> Duration {
        self.state.lock().total
    }
}

/// Decides how long naps are, from the leader's gap and from how often this node's clients call.
pub(crate) struct NapLength {
    last_request: Time,
    /// The usual time from one request to the next.
    spacing: Duration,
}

impl NapLength {
    pub fn new() -> NapLength {
        NapLength { last_request: Time::ZERO, spacing: LONGEST }
    }

    pub fn note_request(&mut self, now: Time) {
        let since_last = (now - std::mem::replace(&mut self.last_request, now)).min(4 * LONGEST);
        self.spacing = (self.spacing * (SAMPLES_AVERAGED - 1) + since_last) / SAMPLES_AVERAGED;
    }

    /// Until when clients may be ignored. It runs from the last request, so one that comes after a pause is read at once.
    pub fn until(&self, now: Time, leaders_gap: Duration) -> Option<Time> {
        let length = (leaders_gap / 2).min(LONGEST);
        Some(self.last_request + length)
            .filter(|&until| until > now && length >= self.spacing * REQUESTS_WORTH_A_NAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::net::UnixDatagram;

    /// The nap after a thousand requests, which come every `spacing`. All are in µs.
    fn nap_after(spacing: u64, leaders_gap: u64) -> Option<u128> {
        let (mut length, mut now) = (NapLength::new(), Duration::from_secs(1));
        for _ in 0..1000 {
            now += Duration::from_micros(spacing);
            length.note_request(now);
        }
        length.until(now, Duration::from_micros(leaders_gap)).map(|until| (until - now).as_micros())
    }

    #[test]
    fn only_many_requests_that_wait_for_a_gap_anyway_lead_to_naps() {
        assert_eq!(nap_after(500, 10_000), Some(5000));
        assert_eq!(nap_after(500, 60_000), Some(LONGEST.as_micros()));
        assert_eq!(nap_after(500, 0), None, "an empty machine");
        assert_eq!(nap_after(9000, 20_000), None, "few requests");
    }

    #[test]
    fn a_peer_or_a_job_ends_a_nap_and_no_other_thread_takes_one() {
        let (naps, (near, far)) = (Naps::new().unwrap(), UnixDatagram::pair().unwrap());
        naps.end_at(&near).unwrap();
        naps.allow_until(Some(Monotonic.now() + Duration::from_secs(3600)));
        std::thread::scope(|scope| scope.spawn(|| naps.take()).join().unwrap());
        assert_eq!(naps.total(), Duration::ZERO);
        far.send(b"an acknowledgement").unwrap();
        naps.take();
        naps.interrupt();
        naps.take();
        assert!(naps.total() > Duration::ZERO);
    }
}
