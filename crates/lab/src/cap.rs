//! One disk and one link for a group of node processes, enforced outside caulk's own budget.
//!
//! The group shares a small file that says when each is next free. A process takes its turn under a lock that
//! dies with it, and then sleeps until that turn is over, as if it waited in the device's queue.

use crate::disk::wall_clock;
use caulk_storage::{Disk, File, Origin, Subvolume};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

/// A long call takes many turns, so that short ones pass between them as they would on a device.
pub const TURN_BYTES: usize = 128 << 10;
/// Idle time that may be made up for. Without it, every sleep's overshoot would be lost to the group.
const BURST: Duration = Duration::from_millis(10);

/// Bytes a second. Zero is no limit, and the link carries its rate each way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rates {
    pub disk: u64,
    pub link: u64,
    /// The disk takes each call whole, in the order of their coming, and a sync waits for all that came before it. So
    /// large calls hold up small ones, as in a full queue. Otherwise they go by turns.
    pub is_in_order: bool,
}

#[derive(Clone, Copy)]
pub enum Use {
    Read,
    Write,
    Receive,
    Send,
}

#[derive(Default, Serialize, Deserialize)]
struct Schedule {
    rates: Rates,
    /// The disk, then the link's two directions.
    free_at: [Duration; 3],
    /// For each [`Use`].
    bytes: [u64; 4],
}

impl Schedule {
    fn reserve(&mut self, purpose: Use, bytes: usize, now: Duration) -> Duration {
        self.bytes[purpose as usize] += bytes as u64;
        let (rate, free_at) = match purpose {
            Use::Read | Use::Write => (self.rates.disk, &mut self.free_at[0]),
            Use::Receive => (self.rates.link, &mut self.free_at[1]),
            Use::Send => (self.rates.link, &mut self.free_at[2]),
        };
        if rate > 0 {
            *free_at = (*free_at).max(now - BURST) + Duration::from_secs_f64(bytes as f64 / rate as f64);
        }
        free_at.saturating_sub(now)
    }

    /// Queues as many of the bytes that are `left` of a call as the disk takes at once.
    fn take_turn(&mut self, purpose: Use, left: &mut usize, now: Duration) -> Duration {
        let bytes = if self.rates.is_in_order { *left } else { TURN_BYTES.min(*left) };
        *left -= bytes;
        self.reserve(purpose, bytes, now)
    }

    fn sync_wait(&self, now: Duration) -> Duration {
        if self.rates.is_in_order { self.free_at[0].saturating_sub(now) } else { Duration::ZERO }
    }
}

pub struct Cap(Mutex<fs::File>);

impl Cap {
    /// The file should be in memory.
    pub fn open(path: &Path) -> io::Result<Cap> {
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Cap(Mutex::new(file)))
    }

    pub fn set(&self, rates: Rates) -> io::Result<()> {
        self.update(|schedule| *schedule = Schedule { rates, bytes: schedule.bytes, ..Schedule::default() })
    }

    /// What is in the queue already keeps its time.
    pub fn change_disk(&self, rate: u64) -> io::Result<()> {
        self.update(|schedule| schedule.rates.disk = rate)
    }

    /// All that the group has moved, for each [`Use`].
    pub fn totals(&self) -> io::Result<[u64; 4]> {
        self.update(|schedule| schedule.bytes)
    }

    /// Nobody takes a turn during this `work`. A process that was paused while it took one would hold up the whole group.
    pub fn hold<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        self.update(|_| work())
    }

    /// Takes a turn, and returns how long it is until that ends.
    pub fn reserve(&self, purpose: Use, bytes: usize, now: Duration) -> io::Result<Duration> {
        self.update(|schedule| schedule.reserve(purpose, bytes, now))
    }

    fn spend(&self, purpose: Use, mut bytes: usize) -> io::Result<()> {
        while bytes > 0 {
            std::thread::sleep(
                self.update(|schedule| schedule.take_turn(purpose, &mut bytes, wall_clock()))?,
            );
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.update(|schedule| schedule.sync_wait(wall_clock())).map(std::thread::sleep)
    }

    fn update<T>(&self, change: impl FnOnce(&mut Schedule) -> T) -> io::Result<T> {
        let (file, mut bytes) = (self.0.lock(), [0; 128]);
        file.lock()?;
        let result = file.read_at(&mut bytes, 0).and_then(|_| {
            // A new file reads as zeros, which is an empty schedule.
            let mut schedule = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
            let result = change(&mut schedule);
            file.write_all_at(postcard::to_slice(&schedule, &mut bytes).map_err(io::Error::other)?, 0)?;
            Ok(result)
        });
        file.unlock().and(result)
    }
}

/// Makes every read and write of `disk` wait for its turn. If that cannot tell how much is free, the `device` beneath it does, as any
/// real disk would. A node that is not told makes each late segment on its own thread.
pub fn capped(disk: Arc<dyn Disk>, device: Arc<dyn Disk>, cap: Cap) -> Arc<dyn Disk> {
    Arc::new(CappedDisk { inner: disk, device, cap: Arc::new(cap) })
}

struct CappedDisk {
    inner: Arc<dyn Disk>,
    device: Arc<dyn Disk>,
    cap: Arc<Cap>,
}

struct CappedFile {
    inner: Box<dyn File>,
    cap: Arc<Cap>,
}

impl Disk for CappedDisk {
    fn block_bytes(&self) -> u64 {
        self.inner.block_bytes()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.inner.free_bytes().or_else(|| self.device.free_bytes())
    }

    fn subvolume(&self) -> Option<Subvolume> {
        self.inner.subvolume()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(CappedFile { inner: self.inner.open(name)?, cap: self.cap.clone() }))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(CappedFile { inner: self.inner.create(name)?, cap: self.cap.clone() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.cap.sync().and_then(|()| self.inner.sync())
    }
}

impl File for CappedFile {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.inner.read(offset, into)?;
        self.cap.spend(Use::Read, bytes).map(|()| bytes)
    }

    fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.cap.spend(Use::Write, blocks.len())?;
        self.inner.write(offset, blocks)
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.inner.set_len(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.cap.sync().and_then(|()| self.inner.sync())
    }

    fn origin(&self) -> io::Result<Origin> {
        self.inner.origin()
    }

    fn has_other_links(&self) -> io::Result<bool> {
        self.inner.has_other_links()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_queue_for_one_disk_and_not_for_the_link() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [one, other] = [(); 2].map(|()| Cap::open(file.path()).unwrap());
        let (now, second) = (Duration::from_secs(100), Duration::from_secs(1));
        assert_eq!(one.reserve(Use::Read, 1000, now).unwrap(), Duration::ZERO, "no limit yet");

        one.set(Rates { disk: 1000, link: 1000, is_in_order: false }).unwrap();
        assert_eq!(one.reserve(Use::Read, 1000, now).unwrap(), second - BURST);
        assert_eq!(other.reserve(Use::Write, 1000, now).unwrap(), 2 * second - BURST);
        assert_eq!(other.reserve(Use::Send, 1000, now).unwrap(), second - BURST);
        assert_eq!(one.totals().unwrap(), [2000, 1000, 0, 1000]);
    }

    #[test]
    fn only_on_a_disk_that_goes_in_order_does_a_sync_wait_for_a_whole_large_call() {
        let now = Duration::from_secs(100);
        let after_one_turn = |is_in_order| {
            let rates = Rates { disk: TURN_BYTES as u64, link: 0, is_in_order };
            let (mut schedule, mut left) = (Schedule { rates, ..Schedule::default() }, 4 * TURN_BYTES);
            schedule.take_turn(Use::Read, &mut left, now);
            (left, schedule.sync_wait(now))
        };
        assert_eq!(after_one_turn(true), (0, Duration::from_secs(4) - BURST));
        assert_eq!(after_one_turn(false), (3 * TURN_BYTES, Duration::ZERO));
    }

    #[test]
    fn a_disk_that_slows_keeps_its_queue() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (cap, now) = (Cap::open(file.path()).unwrap(), Duration::from_secs(100));
        cap.set(Rates { disk: 1000, link: 0, is_in_order: true }).unwrap();
        cap.reserve(Use::Read, 1000, now).unwrap();
        cap.change_disk(500).unwrap();
        assert_eq!(cap.reserve(Use::Write, 1000, now).unwrap(), Duration::from_secs(3) - BURST);
    }
}
