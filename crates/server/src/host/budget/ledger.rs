//! A small file in the run directory, which each of the machine's nodes locks for a moment to read and change it.

use super::queues::{QueuePosition, Queues};
use crate::host::{Monotonic, RunDir};
use caulk_node::{Clock, Time};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::File;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A waiting job reads the ledger again within these times, since the rate may have risen or the run directory been emptied.
const FIRST_SLEEP: Duration = Duration::from_millis(100);
pub(super) const LONGEST_SLEEP: Duration = Duration::from_secs(2);
/// And it looks this often whether it has become more urgent.
pub(super) const RAISE_WITHIN: Duration = Duration::from_millis(50);
/// A ledger that has been locked and unchanged for so long is left to its holder, and the others begin a new one.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(1);

type Checksum = [u8; 8];

/// What a ledger holds.
pub(super) trait Shared: Default + Serialize + DeserializeOwned {
    /// It ends in the number of the layout, since a run directory outlasts an upgrade.
    const FILE_NAME: &str;
    /// More than it ever needs, and less than a page, so that a killed process cannot tear it.
    const FILE_BYTES: usize;

    /// False if it cannot be right, as when another build wrote it in another layout.
    fn adds_up(&self) -> bool;
    fn queues(&self) -> &Queues;
    /// About how long until this position's turn, if nothing more urgent arrives. Zero means now.
    fn wait(&self, position: QueuePosition) -> Duration;
    /// Shares out the time since the last reader.
    fn advance(&mut self, now: Time);
}

#[derive(Clone)]
pub(super) struct Ledger<S> {
    run_dir: RunDir,
    /// If the last wait for the lock was in vain: the file's checksum, and since when that has been so.
    stuck: Arc<Mutex<Option<(Checksum, Instant)>>>,
    holds: PhantomData<S>,
}

impl<S: Shared> Ledger<S> {
    pub fn new(run_dir: RunDir) -> Ledger<S> {
        Ledger { run_dir, stuck: Arc::default(), holds: PhantomData }
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck.lock().is_some()
    }

    /// The kernel frees a dead process's lock, but not a paused one's, so this gives up after about 25 ms. It then does not
    /// wait again until it has found the lock free, or each draw would cost that.
    pub fn with<T>(&self, act: impl FnOnce(&mut S) -> T) -> Option<T> {
        let result = self.attempt(if self.is_stuck() { 1 } else { 11 }, act);
        match result {
            Some(_) => *self.stuck.lock() = None,
            None => self.note_stuck(Instant::now()),
        }
        result
    }

    /// A paused holder goes on with the file that it has open, which nobody else reads any more.
    pub(super) fn note_stuck(&self, now: Instant) {
        let mut check = Checksum::default();
        let _ = self.run_dir.file(S::FILE_NAME).and_then(|file| file.read_exact_at(&mut check, 0));
        let mut stuck = self.stuck.lock();
        match *stuck {
            Some((seen, since)) if seen == check && now < since + GIVEN_UP_AFTER => {}
            Some((seen, _)) if seen == check => {
                let _ = self.run_dir.remove(S::FILE_NAME);
                *stuck = Some((check, now));
            }
            _ => *stuck = Some((check, now)),
        }
    }

    /// This never waits.
    pub fn try_with<T>(&self, act: impl FnOnce(&mut S) -> T) -> Option<T> {
        self.attempt(1, act)
    }

    /// The file is opened each time: a lock belongs to an open file, and the folder may have been emptied.
    fn attempt<T>(&self, attempts: u32, act: impl FnOnce(&mut S) -> T) -> Option<T> {
        let file = self.run_dir.file(S::FILE_NAME).ok().filter(|file| lock(file, attempts))?;
        let mut bytes = vec![0; S::FILE_BYTES];
        let read = file.read_exact_at(&mut bytes, 0);
        let (check, body) = bytes.split_at_mut(8);
        let digest = |body: &[u8]| xxh3_64_with_seed(body, self.run_dir.boot).to_le_bytes();
        let intact = read.is_ok() && *check == digest(body);
        let found = intact.then(|| postcard::from_bytes(body).ok()).flatten();
        let mut shared = found.filter(S::adds_up).unwrap_or_default();
        shared.advance(Monotonic.now());
        let result = act(&mut shared);
        postcard::to_slice(&shared, body).expect("a ledger fits its file");
        check.copy_from_slice(&digest(body));
        file.write_all_at(&bytes, 0).ok().map(|()| result)
    }

    /// Joins a queue with `enqueue`, and returns when its turn has come or no `patience` is left. A turn that is given up is wasted,
    /// like that of a job that dies. If the ledger cannot be read, the job rests for as long as it takes `alone`.
    pub fn wait_for_turn(
        &self,
        class: usize,
        alone: Duration,
        patience: &dyn Fn() -> Duration,
        enqueue: impl FnOnce(&mut S),
        mut at_each_look: impl FnMut(&mut S),
    ) {
        let began = Instant::now();
        let entered = self.with(|shared| {
            let position = shared.queues().next_position(class);
            at_each_look(shared);
            let wait = shared.wait(position);
            // A job that will give up before its turn does not join the queue.
            if wait < patience() {
                enqueue(shared);
            }
            (position, wait)
        });
        let Some((position, mut wait)) = entered else { return rest(alone, patience) };
        while !wait.is_zero() && !patience().is_zero() {
            // A job that is overtaken again and again looks less and less often.
            let waited = began.elapsed();
            rest(wait.clamp(waited / 16, FIRST_SLEEP.max(waited)).min(LONGEST_SLEEP), patience);
            let look = |shared: &mut S| {
                at_each_look(shared);
                shared.wait(position)
            };
            wait = self.with(look).unwrap_or_default();
        }
    }
}

/// Sleeps for that `time`, or until no `patience` is left.
pub(super) fn rest(time: Duration, patience: &dyn Fn() -> Duration) {
    let end = Instant::now() + time;
    let left = || end.saturating_duration_since(Instant::now()).min(patience());
    while !left().is_zero() {
        sleep(left().min(RAISE_WITHIN));
    }
}

fn lock(file: &File, attempts: u32) -> bool {
    (0..attempts).any(|attempt| {
        if attempt > 0 {
            sleep(Duration::from_micros(12 << attempt));
        }
        file.try_lock().is_ok()
    })
}
