//! The orders that a faulty disk can be given, and the fate that they deal each call.

use super::layer::{Call, Fate};
use caulk_storage::Disk;
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use std::io;
use std::time::Duration;

/// How a disk misbehaves while its node runs. The default is a good disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults {
    /// The share of calls that fail, from 0 to 1.
    pub read_errors: f64,
    pub write_errors: f64,
    pub sync_errors: f64,
    /// The share of syncs that are dropped. That shows only after a power loss that is told to `forget`.
    pub dropped_syncs: f64,
    /// No file may get another block once all together are this large. Zero is a disk that stays full.
    pub capacity: Option<u64>,
    /// The file system has room for no more files.
    pub out_of_inodes: bool,
    /// The file system is mounted read-only, and refuses every change.
    pub read_only: bool,
    /// Every call hangs for as long as this is set.
    pub stalled: bool,
    /// Added to each read, write and sync.
    pub latency: Duration,
    /// Changes are not journalled, and so outlast any power loss. A journalled write is first read from the device, which a
    /// benchmark must not take for the node's own work.
    pub unjournalled: bool,
}

impl Faults {
    /// Leaves the waiting to the caller.
    pub fn fate(&self, call: Call, files: &dyn Disk, rng: &mut Rng) -> Fate {
        if self.read_only && !call.is_read() {
            return Fate::Refused(io::ErrorKind::ReadOnlyFilesystem);
        }
        if self.out_of_inodes && matches!(call, Call::Create(_)) {
            return Fate::Refused(io::ErrorKind::StorageFull);
        }
        let used = || files.list().unwrap_or_default().iter().map(|(_, len)| len).sum::<u64>();
        // A file that was cut short within a block still has that block.
        let needs_room = call.growth() >= if let Call::Write { .. } = call { files.block_bytes() } else { 1 };
        if needs_room && self.capacity.is_some_and(|capacity| used() + call.growth() > capacity) {
            return Fate::Refused(io::ErrorKind::StorageFull);
        }
        let errors = match call {
            _ if call.is_read() => self.read_errors,
            _ if call.is_sync() => self.sync_errors,
            _ => self.write_errors,
        };
        if errors > 0.0 && rng.f64() < errors {
            Fate::Botched(rng.u64(..))
        } else if call.is_sync() && rng.f64() < self.dropped_syncs {
            Fate::Dropped
        } else {
            Fate::Done
        }
    }
}
