//! A wrapper around the disk that counts its bytes, charges them to the budget, and times its calls.

use super::Budget;
use crate::disk_work::{LOG, OTHER_FILES, purpose_of_file};
use crate::metrics::Metrics;
use caulk_node::storage::{Disk, File, Origin, Subvolume};
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(crate) struct MeteredDisk {
    pub disk: Arc<dyn Disk>,
    pub metrics: Arc<Metrics>,
    pub budget: Budget,
}

struct MeteredFile {
    file: Box<dyn File>,
    purpose: &'static str,
    metrics: Arc<Metrics>,
    budget: Budget,
    /// What has been written since the last sync, and how long that took.
    unsynced: Mutex<(u64, Duration)>,
}

impl MeteredDisk {
    fn wrap(&self, name: &str, file: Box<dyn File>) -> Box<dyn File> {
        let purpose = purpose_of_file(name);
        Box::new(MeteredFile {
            file,
            purpose,
            metrics: self.metrics.clone(),
            budget: self.budget.clone(),
            unsynced: Mutex::default(),
        })
    }
}

fn timed(metrics: &Metrics, purpose: &'static str, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let began = Instant::now();
    let result = metrics.disk_wait.during(sync);
    let took = began.elapsed();
    metrics.fsync.observe(took);
    metrics.disk_work.note(purpose, "sync", 0, took);
    result
}

impl Disk for MeteredDisk {
    fn block_bytes(&self) -> u64 {
        self.disk.block_bytes()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    fn subvolume(&self) -> Option<Subvolume> {
        self.disk.subvolume()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.metrics.disk_wait.during(|| self.disk.list())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(name, self.metrics.disk_wait.during(|| self.disk.open(name))?))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(name, self.metrics.disk_wait.during(|| self.disk.create(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.metrics.disk_wait.during(|| self.disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.metrics.disk_wait.during(|| self.disk.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        timed(&self.metrics, OTHER_FILES, || self.disk.sync())
    }
}

impl MeteredFile {
    fn read_piece(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let began = Instant::now();
        self.metrics
            .disk_wait
            .during(|| self.file.read(offset, into))
            .inspect(|&bytes| self.metrics.disk_read_bytes.add(bytes as u64))
            .inspect(|&bytes| self.metrics.disk_work.note(self.purpose, "read", bytes, began.elapsed()))
    }

    fn write_piece(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        let began = Instant::now();
        self.metrics
            .disk_wait
            .during(|| self.file.write(offset, blocks))
            .inspect(|()| self.metrics.disk_written_bytes.add(blocks.len() as u64))
            .inspect(|()| self.metrics.disk_work.note(self.purpose, "write", blocks.len(), began.elapsed()))
    }
}

impl File for MeteredFile {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        self.budget.note_read(into.len());
        self.budget.call(into.len(), |piece_bytes| {
            let mut read = 0;
            for piece in into.chunks_mut(piece_bytes) {
                let bytes = self.read_piece(offset + read as u64, piece)?;
                read += bytes;
                if bytes < piece.len() {
                    break;
                }
            }
            Ok(read)
        })
    }

    fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.budget.note_moved(blocks.len());
        let began = Instant::now();
        let result = self.budget.call(blocks.len(), |piece_bytes| {
            let mut pieces = blocks.chunks(piece_bytes).enumerate();
            pieces.try_for_each(|(number, piece)| {
                self.write_piece(offset + (number * piece_bytes) as u64, piece)
            })
        });
        let (bytes, time) = &mut *self.unsynced.lock();
        (*bytes, *time) = (*bytes + blocks.len() as u64, *time + began.elapsed());
        result
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.metrics.disk_wait.during(|| self.file.set_len(bytes))
    }

    fn allocate(&self, bytes: u64) -> io::Result<()> {
        self.metrics.disk_wait.during(|| self.file.allocate(bytes))
    }

    fn sync(&self) -> io::Result<()> {
        let (began, (bytes, time)) = (Instant::now(), std::mem::take(&mut *self.unsynced.lock()));
        timed(&self.metrics, self.purpose, || self.file.sync())?;
        if self.purpose == LOG {
            self.budget.note_sync(bytes, time + began.elapsed());
        }
        Ok(())
    }

    fn origin(&self) -> io::Result<Origin> {
        self.file.origin()
    }

    fn has_other_links(&self) -> io::Result<bool> {
        self.file.has_other_links()
    }
}
