//! The real disk: a directory of a Linux file system.
//!
//! I/O bypasses the page cache, for two reasons. A read that verifies must see what the device holds. And after a
//! failed sync, the cache would go on showing bytes that the device never got.
//!
//! A path can come to lead elsewhere, as when a disk is mounted there. So files are reached only through the handle that
//! holds the lock. And since the next start will go by the path, a sync fails once that no longer leads here. So
//! does the sync of a file that has lost its name.

use crate::failure::{displaced, is_disk_full};
use crate::reserve::SEGMENT_RESERVE;
use crate::segments::is_temporary;
use crate::{Disk, File, Origin, Subvolume, aside, copy_on_write};
use caulk_consensus::Batch;
use rustix::fs::{Advice, AtFlags, Dir, FallocateFlags, FileType, FlockOperation, Mode, OFlags, Stat};
use rustix::io::Errno;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// At least the physical sector of nearly every disk, and the page that buffered I/O writes. See [`Directory::check_sectors`].
const BLOCK_BYTES: usize = 4096;
/// A removed file's space is given back this much at a time, with a pause after each step.
const RELEASE_BYTES: u64 = 1 << 20;
const RELEASE_PAUSE: Duration = Duration::from_millis(8);
const LONGEST_RELEASE_PAUSE: Duration = Duration::from_millis(32);
/// How much of the reserve is given up at a time.
const RESERVE_STEP_BYTES: u64 = 1 << 20;

/// A real directory, locked against other processes.
pub struct Directory {
    place: Arc<Place>,
    /// How files that exist are opened.
    access: OFlags,
    /// How many files are being removed at this moment.
    removals: AtomicU32,
}

struct Place {
    path: PathBuf,
    /// Holds the lock, which is on the directory itself so that there is no lock file to lose.
    handle: fs::File,
}

impl Place {
    fn is_displaced(&self) -> io::Result<bool> {
        is_other_than(rustix::fs::stat(&self.path), &self.handle)
    }

    fn check(&self) -> io::Result<()> {
        if self.is_displaced()? {
            return Err(displaced(format!("{} is no longer the same directory", self.path.display())));
        }
        Ok(())
    }

    fn open(&self, name: &str, flags: OFlags) -> rustix::io::Result<fs::File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        rustix::io::retry_on_intr(|| rustix::fs::openat(&self.handle, name, flags, mode)).map(fs::File::from)
    }

    /// Frees some of the reserve's blocks, and returns whether it had any left.
    fn shrink_reserve(&self) -> io::Result<bool> {
        let reserve = self.open(SEGMENT_RESERVE, OFlags::WRONLY | OFlags::NOFOLLOW)?;
        let length = reserve.metadata()?.len();
        reserve.set_len(length.saturating_sub(RESERVE_STEP_BYTES)).map(|()| length > 0)
    }
}

impl Drop for Place {
    /// Closing would not do. A process that another thread is just starting holds the handle too, for a moment.
    fn drop(&mut self) {
        _ = rustix::fs::flock(&self.handle, FlockOperation::Unlock);
    }
}

/// Whether a name that was looked up led to nothing, or to something other than `open`.
fn is_other_than(named: rustix::io::Result<Stat>, open: &fs::File) -> io::Result<bool> {
    match named {
        Err(Errno::NOENT | Errno::NOTDIR) => Ok(true),
        named => {
            let (named, open) = (named?, rustix::fs::fstat(open)?);
            Ok((named.st_dev, named.st_ino) != (open.st_dev, open.st_ino))
        }
    }
}

impl Directory {
    /// Creates the directory if need be. One that is in use is [`io::ErrorKind::WouldBlock`].
    pub fn open(path: &Path) -> io::Result<Directory> {
        let path = std::path::absolute(path)?;
        let new: Vec<&Path> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        for parent in new.iter().filter_map(|made| made.parent()) {
            fs::File::open(parent)?.sync_all()?;
        }
        let handle = fs::File::open(&path)?;
        rustix::fs::flock(&handle, FlockOperation::NonBlockingLockExclusive)?;
        Ok(Directory {
            place: Arc::new(Place { path, handle }),
            access: OFlags::RDWR,
            removals: AtomicU32::new(0),
        })
    }

    /// Fails if the disk cannot write one block by itself. Batches share larger sectors, so a torn append could ruin one that was
    /// acknowledged, at the same place on every node.
    ///
    /// This tries a write, since some file systems state a larger alignment and yet take less. Any other failure is left to the node.
    pub fn check_sectors(&self) -> io::Result<()> {
        // A file system's block is never smaller than a sector.
        let may_be_larger =
            rustix::fs::fstatvfs(&self.place.handle).is_ok_and(|it| it.f_bsize > BLOCK_BYTES as u64);
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT;
        let Some(Ok(file)) = may_be_larger.then(|| self.place.open(".", flags)) else { return Ok(()) };
        match (RealFile { file, place: None }).write(0, &[0; BLOCK_BYTES]) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => Err(io::Error::new(
                io::ErrorKind::Unsupported,
                "its disk has sectors of more than 4 KiB, on which a torn write could ruin an acknowledged one. The disk is \
                 not broken, and nothing was changed. Use another, or format it with sectors of 4 KiB or less",
            )),
            _ => Ok(()),
        }
    }

    /// The same directory, under the same lock, for a caller that only reads, and may not be allowed more.
    pub fn for_reading(&self) -> Directory {
        Directory { place: self.place.clone(), access: OFlags::RDONLY, removals: AtomicU32::new(0) }
    }

    /// The absolute path by which it was opened.
    pub fn path(&self) -> &Path {
        &self.place.path
    }

    /// Whether that now leads to another directory, or to none.
    pub fn is_displaced(&self) -> io::Result<bool> {
        self.place.is_displaced()
    }

    /// The batches in an `aside-*` file, with a `None` for each block that is damaged. This takes no lock, so the node
    /// may be running.
    pub fn read_aside(path: &Path) -> io::Result<impl Iterator<Item = Option<Batch>>> {
        let file = fs::File::open(path)?;
        let length = file.metadata()?.len();
        Ok(aside::read_aside(Box::new(RealFile { file, place: None }), length, BLOCK_BYTES as u64))
    }

    /// Shrinks an unlinked file step by step. A disk may discard blocks as they are freed, and serve no sync
    /// meanwhile: freeing the segments of one trim at once held up the log for tens of milliseconds.
    fn release_gently(&self, file: &fs::File) -> io::Result<()> {
        let metadata = file.metadata()?;
        // The file has another hard link, such as a backup's, and must stay whole.
        if metadata.nlink() > 0 {
            return Ok(());
        }
        for steps_left in (1..metadata.len().div_ceil(RELEASE_BYTES)).rev() {
            let began = Instant::now();
            file.set_len(steps_left * RELEASE_BYTES)?;
            // If removals overlap they are falling behind, so the pause shrinks. A slow disk still gets most of its
            // time for the log.
            let pause = RELEASE_PAUSE / self.removals.load(Relaxed).pow(2);
            std::thread::sleep((4 * began.elapsed()).clamp(pause, LONGEST_RELEASE_PAUSE));
        }
        Ok(())
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<Box<dyn File>> {
        let file = match self.place.open(name, flags | OFlags::DIRECT) {
            Err(Errno::INVAL) => self.place.open(name, flags)?,
            opened => opened?,
        };
        if flags.contains(OFlags::CREATE) {
            // The file is as safe without.
            _ = copy_on_write::overwrite_in_place(&file);
        }
        Ok(Box::new(RealFile { file, place: Some((self.place.clone(), name.into())) }))
    }
}

impl Disk for Directory {
    fn block_bytes(&self) -> u64 {
        BLOCK_BYTES as u64
    }

    fn free_bytes(&self) -> Option<u64> {
        rustix::fs::fstatvfs(&self.place.handle)
            .ok()
            .map(|found| found.f_bavail.saturating_mul(found.f_frsize))
    }

    fn subvolume(&self) -> Option<Subvolume> {
        copy_on_write::subvolume(&self.place.handle)
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        // A start begins with a listing, so it writes nothing to a directory that has been displaced.
        self.place.check()?;
        let mut files = Vec::new();
        for entry in Dir::read_from(&self.place.handle)? {
            let entry = entry?;
            let Ok(name) = entry.file_name().to_str() else { continue };
            match rustix::fs::statat(&self.place.handle, name, AtFlags::empty()) {
                Ok(found) if FileType::from_raw_mode(found.st_mode).is_file() => {
                    files.push((name.to_owned(), found.st_size as u64))
                }
                // A file may be removed by another thread between being listed and being measured.
                Ok(_) | Err(Errno::NOENT) => {}
                Err(error) => return Err(io::Error::new(error.kind(), format!("{name}: {error}"))),
            }
        }
        files.sort();
        Ok(files)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        match self.open_file(name, self.access) {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                self.open_file(name, OFlags::RDONLY)
            }
            opened => opened,
        }
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_file(name, OFlags::RDWR | OFlags::CREATE)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.place.handle, from, &self.place.handle, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let file = self.place.open(name, OFlags::WRONLY | OFlags::NOFOLLOW);
        rustix::fs::unlinkat(&self.place.handle, name, AtFlags::empty())?;
        self.removals.fetch_add(1, Relaxed);
        // Whatever is left of it goes when it is closed.
        _ = file.map(|file| self.release_gently(&file));
        self.removals.fetch_sub(1, Relaxed);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.place.handle.sync_all()?;
        self.place.check()
    }
}

struct RealFile {
    file: fs::File,
    /// With the name by which it was opened. `None` for a file that is only read.
    place: Option<(Arc<Place>, String)>,
}

impl RealFile {
    /// Storage counts on being able to write again what it has written. But a block that a copy shares is written to a new
    /// place, and so that comes out of the reserve. A write that would make the file grow to `end` gets none, nor does a spare.
    fn make_room_to_overwrite(&self, end: u64) -> bool {
        let Some((place, name)) = &self.place else { return false };
        !is_temporary(name)
            && self.file.metadata().is_ok_and(|found| end <= found.len())
            && place.shrink_reserve().unwrap_or(false)
    }
}

/// A buffer with room for `length` more bytes, which will be aligned in memory as direct I/O requires.
fn aligned_room(length: usize) -> Vec<u8> {
    let mut buffer = Vec::<u8>::with_capacity(length + BLOCK_BYTES);
    buffer.resize(buffer.as_ptr().align_offset(BLOCK_BYTES), 0);
    buffer
}

impl File for RealFile {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let skip = offset as usize % BLOCK_BYTES;
        let (start, length) = (offset - skip as u64, (skip + into.len()).next_multiple_of(BLOCK_BYTES));
        // A file may have no direct I/O although it was opened for that, as when ext4 journals its data.
        rustix::fs::fadvise(&self.file, start, std::num::NonZero::new(length as u64), Advice::DontNeed)?;
        let mut buffer = aligned_room(length);
        let (base, mut read) = (buffer.len(), 0);
        buffer.resize(base + length, 0);
        while read < length && read % BLOCK_BYTES == 0 {
            match self.file.read_at(&mut buffer[base + read..], start + read as u64) {
                Ok(0) => break,
                Ok(more) => read += more,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        let wanted = read.saturating_sub(skip).min(into.len());
        into[..wanted].copy_from_slice(&buffer[base + skip..][..wanted]);
        Ok(wanted)
    }

    fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        assert!((offset as usize).is_multiple_of(BLOCK_BYTES) && blocks.len().is_multiple_of(BLOCK_BYTES));
        let mut buffer = aligned_room(blocks.len());
        let base = buffer.len();
        buffer.extend_from_slice(blocks);
        loop {
            match self.file.write_all_at(&buffer[base..], offset) {
                Err(error)
                    if is_disk_full(&error) && self.make_room_to_overwrite(offset + blocks.len() as u64) => {}
                written => return written,
            }
        }
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.file.set_len(bytes)
    }

    fn allocate(&self, bytes: u64) -> io::Result<()> {
        match rustix::io::retry_on_intr(|| {
            rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, bytes)
        }) {
            Ok(()) | Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => self.set_len(bytes),
            Err(error) => Err(error.into()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        let Some((place, name)) = &self.place else { return Ok(()) };
        // Its count of links would not show this, if it was moved away or a backup has linked it.
        if is_other_than(rustix::fs::statat(&place.handle, name, AtFlags::empty()), &self.file)? {
            return Err(displaced(format!("{name} has been removed or replaced")));
        }
        place.check()
    }

    fn origin(&self) -> io::Result<Origin> {
        let metadata = self.file.metadata()?;
        let born = metadata.created().ok().and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok());
        Ok(Origin { inode: metadata.ino(), born_nanos: born.map_or(0, |born| born.as_nanos() as u64) })
    }

    fn has_other_links(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.nlink() > 1)
    }
}
