//! The processor time that this machine's nodes have used, as a sum in a small file to which each adds its own.

use super::RunDir;
use rustix::time::{ClockId, clock_gettime};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// It ends in the number of the layout, since a run directory outlasts an upgrade.
const FILE_NAME: &str = "cpu-1";
/// A quiet node seldom opens the file.
const WORTH_ADDING: Duration = Duration::from_millis(20);

pub(super) struct Tally {
    folder: RunDir,
    /// How much of this process's time is in the sum.
    added: Duration,
    last_sum: Option<Duration>,
}

pub(super) fn own_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("the clock starts at zero")
}

impl Tally {
    pub fn new(folder: RunDir) -> Tally {
        Tally { folder, added: Duration::ZERO, last_sum: None }
    }

    /// This process has used so much by now. It never waits: what cannot be added now is added later.
    pub fn add(&mut self, own: Duration) {
        if own >= self.added + WORTH_ADDING
            && let Some(file) = self.folder.file(FILE_NAME).ok().filter(|file| file.try_lock().is_ok())
        {
            let micros = (read(&file) + (own - self.added)).as_micros() as u64;
            if file.write_all_at(&micros.to_le_bytes(), 0).is_ok() {
                self.added = own;
            }
        }
    }

    /// What all have added since the last call.
    pub fn growth(&mut self) -> Duration {
        let sum = self.folder.file(FILE_NAME).ok().map(|file| read(&file));
        let sums = std::mem::replace(&mut self.last_sum, sum).zip(sum);
        sums.map_or(Duration::ZERO, |(before, now)| now.saturating_sub(before))
    }
}

fn read(file: &File) -> Duration {
    let mut bytes = [0; 8];
    Duration::from_micros(file.read_exact_at(&mut bytes, 0).map_or(0, |()| u64::from_le_bytes(bytes)))
}

#[test]
fn each_sees_the_time_of_all_and_none_is_lost_to_a_lock() {
    let (dir, seconds) = (tempfile::tempdir().unwrap(), Duration::from_secs);
    let [mut one, mut other] =
        [(); 2].map(|()| Tally::new(RunDir::open(Some(&dir.path().join("run"))).unwrap()));
    one.add(seconds(7));
    assert_eq!(one.growth(), Duration::ZERO);
    let paused = one.folder.file(FILE_NAME).unwrap();
    paused.lock().unwrap();
    other.add(seconds(2));
    paused.unlock().unwrap();
    one.add(seconds(8));
    other.add(seconds(3));
    assert_eq!(one.growth(), seconds(4));
}
