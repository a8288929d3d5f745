//! While its cluster runs on a beat, the node's thread does not wake for its clients.
//!
//! To wake for a request costs more than all else that is done for it, and it would only wait for the beat. So the thread
//! naps: it ignores its clients' sockets. A peer's message, the node's timer or the end of a job ends the nap, so neither
//! commits nor elections are delayed. Clients are read then too.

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

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::net::UnixDatagram;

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
