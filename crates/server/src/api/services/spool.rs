//! Moves the rest of a backup to the disk, once it keeps too much memory alive.
//!
//! A backup is made from a snapshot, and its reader may be as slow as it likes. So what it has yet to send goes into a file without
//! a name in the data directory. That file has only room that the node can spare. Without any, a backup that is being read
//! goes on from memory, and one that is not may have to be given up.

use super::Answer;
use caulk_node::Burden;
use futures_util::{Stream, stream};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::thread::{self, Thread};
use std::time::Duration;
use tokio::sync::mpsc::{self, error::TrySendError};
use tonic::Status;
use xxhash_rust::xxh3::xxh3_64;

const GIVEN_UP: &str = "caulk: the backup was given up, since much of what it had yet to send was replaced, and this member's disk \
                        could not keep that; free some space there, or take the backup from another member";
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The log's syncs may have to wait for whatever else is unwritten.
const MOST_UNSYNCED_BYTES: u64 = 4 << 20;
/// For the log to grow, beside room for a checkpoint.
const LOG_ROOM_BYTES: u64 = 256 << 20;
/// The file grows while what the node may soon need is free so many times over. The backup ends if that room is needed back, so
/// one that could go on from memory leaves enough for all the node's checkpoints, and the log between them.
const AMPLE_ROOM: u64 = 6;
const LEAST_ROOM: u64 = 2;

/// A piece of a backup, and the length of the next. That is zero only for the last.
pub(super) type Part = (Vec<u8>, u64);
type Parts = Box<dyn Iterator<Item = Part> + Send>;

pub(super) trait Disk: Send + 'static {
    /// Whether what the node may soon need is free so many `times` over.
    fn has_free(&self, times: u64) -> bool;
    fn new_file(&self) -> io::Result<File>;
}

pub(super) struct DataDir {
    pub path: Arc<Path>,
    pub state_bytes: u64,
}

impl Disk for DataDir {
    fn has_free(&self, times: u64) -> bool {
        let wanted = times * (self.state_bytes + LOG_ROOM_BYTES);
        rustix::fs::statvfs(&*self.path)
            .is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) >= wanted)
    }

    fn new_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.path)
    }
}

enum Source {
    Snapshot(Parts),
    /// The thread has the snapshot, and sleeps while it has nothing to do.
    Spool(mpsc::Receiver<Part>, Option<Thread>),
}

/// All the `parts`, or else some and then an error.
pub(super) fn send(
    parts: Parts,
    burden: impl Fn() -> Burden + Send + 'static,
    disk: impl Disk,
) -> impl Stream<Item = Answer<Part>> {
    let source = Arc::new(Mutex::new(Source::Snapshot(parts)));
    let watched = Arc::downgrade(&source);
    tokio::spawn(async move {
        while watched.strong_count() > 0 && burden() == Burden::Light {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        if let Some(source) = watched.upgrade() {
            let (mut source, (out, receiver)) = (source.lock(), mpsc::channel(1));
            let Source::Snapshot(parts) = &mut *source else { unreachable!("only this task changes it") };
            let parts = std::mem::replace(parts, Box::new(std::iter::empty()));
            let thread = thread::Builder::new().name("spool".into()).spawn(move || {
                if let Err(error) = relay(parts, burden, disk, &out) {
                    tracing::warn!("a backup was given up: {error}");
                }
            });
            *source = Source::Spool(receiver, thread.ok().map(|it| it.thread().clone()));
        }
    });
    let mut has_ended = false;
    stream::poll_fn(move |context| {
        let part = match &mut *source.lock() {
            _ if has_ended => return Poll::Ready(None),
            Source::Snapshot(parts) => parts.next(),
            Source::Spool(receiver, thread) => {
                ready!(receiver.poll_recv(context)).inspect(|_| thread.iter().for_each(Thread::unpark))
            }
        };
        has_ended = part.as_ref().is_none_or(|&(_, next_bytes)| next_bytes == 0);
        Poll::Ready(Some(part.ok_or_else(|| Status::resource_exhausted(GIVEN_UP))))
    })
}

/// It keeps `parts` to the end, since those count as their client's backup.
fn relay(
    mut parts: Parts,
    burden: impl Fn() -> Burden,
    disk: impl Disk,
    out: &mpsc::Sender<Part>,
) -> io::Result<()> {
    let (mut spool, mut has_all) = (disk.new_file().ok().map(Spool::new), false);
    let mut must_leave = false;
    loop {
        must_leave |= burden() == Burden::Unbearable;
        let room = if must_leave { LEAST_ROOM } else { AMPLE_ROOM };
        let mut is_idle = false;
        match out.try_reserve() {
            Ok(permit) => {
                let spooled = spool.as_mut().map_or(Ok(None), Spool::pop)?;
                let Some(part) = spooled.or_else(|| parts.next()) else { return Ok(()) };
                permit.send(part);
            }
            Err(TrySendError::Full(())) => is_idle = true,
            Err(TrySendError::Closed(())) => return Ok(()),
        }
        if let Some(spool) = spool.as_mut().filter(|_| !has_all && disk.has_free(room)) {
            match parts.next() {
                Some(part) => spool.push(part)?,
                None => has_all = true,
            }
        } else if !has_all && must_leave
            || spool.as_ref().is_some_and(|spool| spool.end > 0) && !disk.has_free(1)
        {
            return Err(io::Error::other("the data directory has no room to spare for it"));
        } else if is_idle {
            thread::park_timeout(LOOK_EVERY);
        }
    }
}

struct Spool {
    file: File,
    unsent: VecDeque<Place>,
    synced: u64,
    end: u64,
}

struct Place {
    at: u64,
    bytes: usize,
    checksum: u64,
    next_bytes: u64,
}

impl Spool {
    fn new(file: File) -> Spool {
        Spool { file, unsent: VecDeque::new(), synced: 0, end: 0 }
    }

    fn push(&mut self, (piece, next_bytes): Part) -> io::Result<()> {
        self.file.write_all_at(&piece, self.end)?;
        self.unsent.push_back(Place {
            at: self.end,
            bytes: piece.len(),
            checksum: xxh3_64(&piece),
            next_bytes,
        });
        self.end += piece.len() as u64;
        if self.end >= self.synced + MOST_UNSYNCED_BYTES {
            self.file.sync_data()?;
            self.synced = self.end;
        }
        Ok(())
    }

    fn pop(&mut self) -> io::Result<Option<Part>> {
        let Some(Place { at, bytes, checksum, next_bytes }) = self.unsent.pop_front() else {
            return Ok(None);
        };
        let mut piece = vec![0; bytes];
        self.file.read_exact_at(&mut piece, at)?;
        match xxh3_64(&piece) == checksum {
            true => Ok(Some((piece, next_bytes))),
            false => Err(io::Error::other("the disk has damaged a part of it")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::StreamExt;
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    struct Stage {
        free: AtomicU64,
        made: AtomicU64,
        file: File,
    }

    impl Disk for Arc<Stage> {
        fn has_free(&self, times: u64) -> bool {
            self.free.load(SeqCst) >= times
        }

        fn new_file(&self) -> io::Result<File> {
            self.file.try_clone()
        }
    }

    fn all_parts() -> impl Iterator<Item = Part> {
        (0..20).rev().map(|left| (vec![left; 100], left.into()))
    }

    /// Reads nothing until so many parts have been `made` or it is given up, and then `harm` is done. `None` for an error.
    async fn read(burden: Burden, free: u64, made: u64, harm: impl FnOnce(&Stage)) -> Option<Vec<Part>> {
        let stage =
            Arc::new(Stage { free: free.into(), made: 0.into(), file: tempfile::tempfile().unwrap() });
        let counting = stage.clone();
        let parts = all_parts().inspect(move |_| _ = counting.made.fetch_add(1, SeqCst));
        let sent = send(Box::new(parts), move || burden, stage.clone());
        while stage.made.load(SeqCst) < made && Arc::strong_count(&stage) > 1 {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        harm(&stage);
        sent.map(Result::ok).collect::<Vec<_>>().await.into_iter().collect()
    }

    #[tokio::test]
    async fn a_backup_arrives_whole_from_the_disk_and_from_memory_while_that_is_bearable() {
        for (burden, free, made) in
            [(Burden::Light, 0, 0), (Burden::Heavy, 0, 1), (Burden::Unbearable, 2, 20)]
        {
            assert_eq!(read(burden, free, made, |_| ()).await, Some(all_parts().collect()));
        }
    }

    /// H1171.
    #[tokio::test]
    async fn a_bearable_backup_takes_no_room_that_checkpoints_may_need_back() {
        let sent = read(Burden::Heavy, 5, 1, |stage| stage.free.store(0, SeqCst)).await;
        assert_eq!(sent, Some(all_parts().collect()));
    }

    #[tokio::test]
    async fn a_backup_ends_with_an_error_if_the_disk_has_no_room_needs_it_back_or_damages_it() {
        assert_eq!(read(Burden::Unbearable, 1, 20, |_| ()).await, None);
        assert_eq!(read(Burden::Heavy, AMPLE_ROOM, 20, |stage| stage.free.store(0, SeqCst)).await, None);
        assert_eq!(
            read(Burden::Heavy, AMPLE_ROOM, 20, |stage| stage.file.write_all_at(b"x", 500).unwrap()).await,
            None
        );
    }
}
