//! A machine whose host keeps taking its processors away.
//!
//! Its processes are stopped and continued together, at random. That needs no privilege and no cores of their own, so the
//! clients and the other nodes lose nothing by it.

use anyhow::Result;
use caulk_server::units::parse_duration;
use parking_lot::Mutex;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// No burst lasts for more than so many times the mean.
const LONGEST_BURST: f64 = 6.0;

/// How much the host takes, and in what pieces.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Theft {
    pub percent: u8,
    /// The mean.
    pub burst: Duration,
}

impl std::str::FromStr for Theft {
    type Err = String;

    fn from_str(text: &str) -> Result<Theft, String> {
        let parse = || {
            let (percent, burst) = text.split_once("%/")?;
            let percent = percent.parse().ok().filter(|percent| (1..100).contains(percent))?;
            Some(Theft { percent, burst: parse_duration(burst).ok().filter(|burst| !burst.is_zero())? })
        };
        parse().ok_or("give a share from 1% to 99% and the mean length of a burst, as in 50%/30ms".into())
    }
}

impl std::fmt::Display for Theft {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}%/{:?}", self.percent, self.burst)
    }
}

/// The theft ends when this is dropped.
pub struct StarvedMachine {
    /// By id. A descriptor never comes to mean another process, as an id does.
    processes: Mutex<BTreeMap<u32, OwnedFd>>,
}

impl StarvedMachine {
    pub fn new(theft: Theft) -> Arc<StarvedMachine> {
        let machine = Arc::new(StarvedMachine { processes: Mutex::default() });
        let weak = Arc::downgrade(&machine);
        std::thread::spawn(move || steal(&weak, theft));
        machine
    }

    /// `pid` is a child that has not been waited for.
    pub fn add(&self, pid: u32) -> Result<()> {
        let id = Pid::from_raw(pid.try_into()?).expect("a child's id is not zero");
        self.processes.lock().insert(pid, pidfd_open(id, PidfdFlags::empty())?);
        Ok(())
    }

    /// It is left as it is, running or stopped.
    pub fn remove(&self, pid: u32) {
        self.processes.lock().remove(&pid);
    }

    fn signal(&self, signal: Signal) {
        self.processes.lock().retain(|_, process| pidfd_send_signal(process, signal).is_ok());
    }
}

impl Drop for StarvedMachine {
    fn drop(&mut self) {
        self.signal(Signal::CONT);
    }
}

fn steal(machine: &Weak<StarvedMachine>, Theft { percent, burst }: Theft) {
    let respite = burst * u32::from(100 - percent) / u32::from(percent);
    for (signal, mean) in [(Signal::STOP, burst), (Signal::CONT, respite)].into_iter().cycle() {
        let Some(()) = machine.upgrade().map(|machine| machine.signal(signal)) else { return };
        std::thread::sleep(mean.mul_f64((-(1.0 - fastrand::f64()).ln()).min(LONGEST_BURST)));
    }
}

#[test]
fn a_theft_is_a_share_and_a_burst() {
    assert_eq!("50%/30ms".parse(), Ok(Theft { percent: 50, burst: Duration::from_millis(30) }));
    assert!(
        ["50%", "0%/1ms", "100%/1ms", "50%/0s", "30ms"].iter().all(|text| text.parse::<Theft>().is_err())
    );
}
