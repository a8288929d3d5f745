//! A simulated machine: a clock, a memo, and the faults of its disk.
//!
//! A node calls its disk synchronously, so this is where it can be killed in the middle of a step. A lit
//! *fuse* counts the calls that change something. Once it blows every call fails and changes nothing, and the
//! world throws away the node with all that it had to say.

use super::dice::Dice;
use super::setup::{BLOCK_BYTES, Setup};
use crate::disk::{Call, Change, Fate, FaultInjector, Faults, FaultyDisk, Medium, MemoryDisk, Record, Rng};
use crate::setup::WALL_CLOCK_AT_START;
use caulk_node::{Clock, Machine};
use caulk_storage::{Disk, File, Memory};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

pub struct Host {
    pub disk: Arc<MemoryDisk>,
    state: Mutex<HostState>,
}

pub struct HostState {
    /// The world's time, and then whatever this machine's syncs have taken.
    pub time: Duration,
    /// The clock's ticks in a thousand true ones.
    rate: u32,
    /// The clock starts anew at each boot.
    booted: Duration,
    /// How far its wall clock is behind the world's.
    pub clock_behind: Duration,
    pub faults: Faults,
    pub sync_time: Duration,
    /// Blocks, as inode and offset, that cannot be read until they are written.
    pub unreadable: Vec<(u64, u64)>,
    /// A write does not cure those.
    pub has_no_spare_sectors: bool,
    /// Files can be listed, opened and written, but every read of one fails.
    pub reads_no_block: bool,
    /// Segments that were removed under the running process, which may go on writing to them.
    pub unlinked: Vec<(String, Box<dyn File>)>,
    /// The next sync of a file whose name begins so fails.
    pub bad_file: Option<String>,
    /// The next rename fails whose old and new names begin so.
    pub stuck_file: Option<(String, String)>,
    /// The next read of just this block fails, and so does each longer one that covers it until then.
    pub flaky_block: Option<(u64, u64)>,
    /// The next opening of each of these files fails, and one more for each time that it is repeated.
    pub flaky_files: Vec<String>,
    pub fuse: Option<u32>,
    /// How many blocks land of a write that the fuse cuts short, unless chance decides.
    pub blocks_landed: Option<u64>,
    /// The next failed sync of the log undoes just this many bytes at the start of the last write, and chance has no say.
    pub bytes_undone: Option<usize>,
    /// Lights the fuse at a write to a block that was just read: a repair that shares it with other entries.
    pub trap: bool,
    /// The fuse is lit by the next write to a segment, and strikes before that is synced.
    pub dies_after_log_write: bool,
    last_read: Option<(u64, u64)>,
    pub blown: bool,
    /// `fuzz` has edited a file, and given it a valid checksum.
    pub is_forged: bool,
    /// There are two machines that the disk can be plugged into, and each has its own memory.
    memos: [Option<Vec<u8>>; 2],
    pub machine: usize,
    /// The last memo from before this step, and those of the step.
    pub stored_memos: Vec<caulk_consensus::Memo>,
    pub activity: Activity,
    rng: Rng,
}

/// What the node did to its machine since the world last looked.
#[derive(Default)]
pub struct Activity {
    pub renamed: bool,
    /// A segment was made longer, with zeros.
    pub lengthened: bool,
    pub writes: Vec<(u64, Range<u64>)>,
    pub synced: bool,
    /// It has waited for a write that another thread carried out.
    pub waited: bool,
    pub sync_failed: bool,
    /// The name and the bytes of each segment whose sync failed, from before that spoiled them.
    pub spoiled: Vec<(String, Vec<u8>)>,
    pub read_failed: bool,
    pub read_bytes: u64,
    /// The blocks, as inode and offset, whose last read failed.
    pub unread: Vec<(u64, u64)>,
    pub memo_deleted: bool,
    pub calls: Option<Vec<String>>,
}

impl Host {
    pub fn new(setup: &Setup, mut rng: Rng) -> Arc<Host> {
        let drift = setup.timing.drift_percent * 10;
        let dropped_syncs = if setup.hazards.lies { rng.pick(&[1.0, 1.0, 1.0, 0.7]) } else { 0.0 };
        let state = HostState {
            time: Duration::ZERO,
            rate: rng.u32(1000 - drift..=1000 + drift),
            booted: Duration::ZERO,
            faults: Faults { dropped_syncs, ..Faults::default() },
            sync_time: setup.timing.sync,
            unreadable: Vec::new(),
            has_no_spare_sectors: false,
            reads_no_block: false,
            unlinked: Vec::new(),
            bad_file: None,
            clock_behind: Duration::ZERO,
            stuck_file: None,
            flaky_block: None,
            flaky_files: Vec::new(),
            fuse: None,
            blocks_landed: None,
            bytes_undone: None,
            trap: false,
            dies_after_log_write: false,
            last_read: None,
            blown: false,
            is_forged: false,
            memos: [None, None],
            machine: 0,
            stored_memos: Vec::new(),
            activity: Activity::default(),
            rng,
        };
        Arc::new(Host { disk: Arc::new(MemoryDisk::new(BLOCK_BYTES)), state: Mutex::new(state) })
    }

    pub fn state(&self) -> MutexGuard<'_, HostState> {
        self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// What a new process sees.
    pub fn machine(self: &Arc<Host>, seed: u64) -> Machine {
        let disk = Arc::new(FaultyDisk::new(self.disk.clone(), self.disk.clone(), self.clone()));
        Machine { disk, memory: Box::new(Memo(self.clone())), clock: self.clone(), seed }
    }

    /// Puts back what the last write replaced, in this part of it.
    pub fn undo_in_last_write(&self, part: Range<usize>) -> io::Result<()> {
        let Some(Record { file: inode, change: Change::Wrote { offset, old, .. }, .. }) =
            self.disk.records()?.pop()
        else {
            return Err(io::Error::other("the last change to the disk was no write"));
        };
        for (name, _) in self.disk.list()? {
            let file = self.disk.open(&name)?;
            if Some(file.origin()?.inode) == inode {
                file.write(offset + part.start as u64, &old[part.start..part.end.min(old.len())])?;
            }
        }
        Ok(())
    }
}

impl HostState {
    pub fn advance(&mut self, now: Duration) {
        self.time = self.time.max(now);
    }

    /// The time by this machine's crystal, which goes on across boots.
    pub fn ticks(&self) -> Duration {
        Duration::from_nanos(self.time.as_nanos() as u64 * u64::from(self.rate) / 1000)
    }

    /// The world's time when the node's clock will show `reading`.
    pub fn when(&self, reading: Duration) -> Duration {
        let ticks = reading.min(Duration::from_secs(1 << 20)) + self.booted;
        Duration::from_nanos(ticks.as_nanos() as u64 * 1000 / u64::from(self.rate) + 1000)
    }

    pub fn reboot(&mut self) {
        self.memos[self.machine] = None;
        self.booted = self.ticks();
    }

    pub fn take_memos_of_step(&mut self) -> Vec<caulk_consensus::Memo> {
        let last = Vec::from_iter(self.stored_memos.last().cloned());
        std::mem::replace(&mut self.stored_memos, last)
    }

    pub fn has_memo(&self) -> bool {
        self.memos[self.machine].is_some()
    }

    pub fn move_disk(&mut self) {
        self.machine = 1 - self.machine;
    }

    /// The disk works again, but goes on lying if it did.
    pub fn end_faults(&mut self) {
        self.faults = Faults { dropped_syncs: self.faults.dropped_syncs, ..Faults::default() };
    }

    /// Burns the fuse down by one, and says whether the process still lives.
    fn survives(&mut self) -> bool {
        self.blown |= self.fuse == Some(0);
        self.fuse = self.fuse.and_then(|left| left.checked_sub(1));
        !self.blown
    }

    fn decide(&mut self, call: Call, disk: &MemoryDisk) -> Fate {
        if self.blown {
            return Fate::Refused(io::ErrorKind::Other);
        }
        if !call.is_read() && !self.survives() {
            let is_write = matches!(call, Call::Write { .. });
            return if is_write {
                Fate::Botched(self.blocks_landed.take().unwrap_or_else(|| self.rng.u64(..)))
            } else {
                Fate::Refused(io::ErrorKind::Other)
            };
        }
        if let Call::Read { inode, offset, bytes } = call
            && (self.reads_no_block
                || self.unreadable.iter().any(|&block| overlaps(block, inode, offset..offset + bytes)))
        {
            return Fate::Refused(io::ErrorKind::Other);
        }
        if let Call::Read { inode, offset, bytes } = call
            && self.flaky_block.is_some_and(|block| overlaps(block, inode, offset..offset + bytes))
        {
            self.flaky_block.take_if(|_| bytes <= BLOCK_BYTES);
            return Fate::Botched(0);
        }
        if let Call::Open(name) = call
            && let Some(place) = self.flaky_files.iter().position(|flaky| flaky == name)
        {
            self.flaky_files.remove(place);
            return Fate::Refused(io::ErrorKind::Other);
        }
        match call {
            Call::Read { inode, offset, bytes: BLOCK_BYTES } => self.last_read = Some((inode, offset)),
            Call::Write { inode, offset, bytes, .. }
                if self.trap
                    && self.last_read.is_some_and(|block| overlaps(block, inode, offset..offset + bytes)) =>
            {
                self.fuse = Some(0)
            }
            Call::Write { inode, .. } if self.dies_after_log_write && is_named(disk, inode, "log-") => {
                self.fuse = Some(0)
            }
            _ => {}
        }
        if call.is_sync() {
            self.time += self.rng.up_to(self.sync_time) + self.faults.latency;
            self.activity.synced = true;
        }
        if let Call::Sync { inode } = call
            && self.bad_file.take_if(|prefix| is_named(disk, inode, prefix)).is_some()
        {
            return Fate::Refused(io::ErrorKind::Other);
        }
        if let Call::Rename(old, new) = call
            && self
                .stuck_file
                .take_if(|(from, to)| old.starts_with(&**from) && new.starts_with(&**to))
                .is_some()
        {
            return Fate::Refused(io::ErrorKind::Other);
        }
        self.faults.fate(call, disk, &mut self.rng)
    }
}

fn is_named(disk: &MemoryDisk, file: u64, prefix: &str) -> bool {
    let mut found = false;
    disk.visit(|name, inode, _| found |= inode == file && name.starts_with(prefix));
    found
}

fn overlaps((file, block): (u64, u64), inode: u64, span: Range<u64>) -> bool {
    file == inode && span.start < block + BLOCK_BYTES && block < span.end
}

impl FaultInjector for Host {
    fn capacity(&self) -> Option<u64> {
        self.state().faults.capacity
    }

    fn fate(&self, call: Call) -> Fate {
        let mut state = self.state();
        let was_alive = !state.blown;
        let mut fate = state.decide(call, &self.disk);
        state.activity.renamed |= matches!(call, Call::Rename(..));
        state.activity.lengthened |= match call {
            Call::Resize { inode, growth: 1.. } => is_named(&self.disk, inode, "log-"),
            Call::Write { inode, bytes, growth, .. } => growth > bytes && is_named(&self.disk, inode, "log-"),
            _ => false,
        };
        state.activity.sync_failed |= call.is_sync() && matches!(fate, Fate::Botched(_) | Fate::Refused(_));
        if let (Call::Sync { inode: spoiled }, Fate::Botched(_)) = (call, fate) {
            self.disk.visit(|name, inode, bytes| {
                if inode == spoiled && name.starts_with("log-") {
                    state.activity.spoiled.push((name.into(), bytes.into()));
                }
            });
            if let Some(bytes) = state.bytes_undone.take_if(|_| is_named(&self.disk, spoiled, "log-")) {
                self.undo_in_last_write(0..bytes).expect("a write comes before its sync");
                fate = Fate::Refused(io::ErrorKind::Other);
            }
        }
        state.activity.read_failed |= call.is_read() && matches!(fate, Fate::Botched(_));
        if let Call::Read { inode, offset, bytes } = call {
            state.activity.read_bytes += bytes;
            let unread = &mut state.activity.unread;
            unread.retain(|&block| !overlaps(block, inode, offset..offset + bytes));
            if let Fate::Botched(_) = fate {
                let blocks = offset / BLOCK_BYTES..(offset + bytes).div_ceil(BLOCK_BYTES);
                unread.extend(blocks.map(|block| (inode, block * BLOCK_BYTES)));
            }
        }
        if let Call::Write { inode, offset, bytes, .. } = call
            && !matches!(fate, Fate::Refused(_))
        {
            state.activity.writes.push((inode, offset..offset + bytes));
            if fate == Fate::Done {
                let last = state.has_no_spare_sectors;
                state.unreadable.retain(|&block| last || !overlaps(block, inode, offset..offset + bytes));
            }
        }
        if let Some(calls) = &mut state.activity.calls
            && was_alive
            && (fate != Fate::Done || !call.is_read())
        {
            calls.push(format!("{call:?}: {fate:?}"));
        }
        fate
    }

    fn now(&self) -> Duration {
        self.state().ticks()
    }
}

impl Clock for Host {
    fn now(&self) -> Duration {
        let state = self.state();
        state.ticks() - state.booted
    }

    fn catch_up_with(&self, time: Duration) {
        if Clock::now(self) < time {
            let mut state = self.state();
            (state.time, state.activity.waited) = (state.when(time), true);
        }
    }

    fn wall_clock(&self) -> u64 {
        let state = self.state();
        WALL_CLOCK_AT_START + state.time.as_micros() as u64 - state.clock_behind.as_micros() as u64
    }
}

struct Memo(Arc<Host>);

impl Memory for Memo {
    fn machine(&self) -> u64 {
        self.0.state().machine as u64 + 1
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        let state = self.0.state();
        state.memos[state.machine].clone()
    }

    fn store(&mut self, memo: &[u8]) -> io::Result<()> {
        let state = &mut *self.0.state();
        if !state.survives() {
            return Ok(());
        }
        state.stored_memos.extend(caulk_storage::memo_in(memo));
        let kept = state.memos[state.machine].get_or_insert_default();
        kept.resize(kept.len().max(memo.len()), 0);
        kept[..memo.len()].copy_from_slice(memo);
        Ok(())
    }

    fn delete(&mut self) -> io::Result<()> {
        let state = &mut *self.0.state();
        if !state.survives() {
            return Ok(());
        }
        state.memos[state.machine] = None;
        state.activity.memo_deleted = true;
        Ok(())
    }
}
