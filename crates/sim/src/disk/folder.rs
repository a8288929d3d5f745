//! A real data directory as a medium. Its journal is kept in files, because the process may be killed.

use super::faults::Faults;
use super::journal::{Gauge, Medium, Record};
use caulk_storage::{Disk, File, Origin};
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

/// The journal is a series of files, its pages, that each span at most this long.
const PAGE_SPAN: Duration = Duration::from_secs(1);
/// How far back it reaches: beyond the default fsync window. An older change is durable, synced or not.
const REACH: Duration = Duration::from_secs(3);

/// The clock that real processes and their harness share.
pub fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Each process that touches a node's disk makes one of these, from the same two paths.
pub struct Folder {
    data: PathBuf,
    /// Holds the journal and the steering. It should be in memory, and must not be the node's run directory.
    side: PathBuf,
    /// Holds links to removed files, so it lies beside the data directory, on the same file system.
    held: PathBuf,
    page: Mutex<Option<(Duration, fs::File)>>,
}

impl Folder {
    pub fn new(data: &Path, side: &Path) -> io::Result<Folder> {
        let held = data.with_added_extension("held");
        [data, side, &held].into_iter().try_for_each(fs::create_dir_all)?;
        Ok(Folder { data: data.into(), side: side.into(), held, page: Mutex::new(None) })
    }

    /// Takes effect within a few milliseconds, and lasts across restarts until it is called again.
    pub fn steer(&self, faults: &Faults) -> io::Result<()> {
        let next = self.side.join("faults.next");
        fs::write(&next, postcard::to_stdvec(faults).map_err(io::Error::other)?)?;
        fs::rename(next, self.side.join("faults"))
    }

    pub(super) fn faults(&self) -> Faults {
        let Ok(bytes) = fs::read(self.side.join("faults")) else { return Faults::default() };
        // To take them for none would let a test pass without its faults.
        postcard::from_bytes(&bytes).expect("the disk's orders are well formed")
    }

    /// Oldest first.
    fn pages(&self) -> io::Result<Vec<PathBuf>> {
        let mut pages = paths_in(&self.side)?;
        pages.retain(|path| path.extension().is_some_and(|extension| extension == "journal"));
        Ok(pages)
    }

    /// A process never appends to another's page, which may end in half a record.
    fn turn_page(&self, now: Duration) -> io::Result<fs::File> {
        let page_at = |begun: Duration| self.side.join(format!("{:020}.journal", begun.as_nanos()));
        let oldest = page_at(now - REACH - PAGE_SPAN);
        self.pages()?.iter().filter(|&page| *page < oldest).try_for_each(fs::remove_file)?;
        for link in paths_in(&self.held)? {
            let linked = Duration::from_secs(fs::metadata(&link)?.ctime() as u64 + 1);
            if now.saturating_sub(linked) > REACH + PAGE_SPAN {
                // Freeing a large file takes a while, and the node's own thread may be the caller.
                std::thread::spawn(|| fs::remove_file(link));
            }
        }
        fs::File::create(page_at(now))
    }

    fn open_with(&self, name: &str, create: bool) -> io::Result<Box<dyn File>> {
        let mut options = fs::File::options();
        Ok(Box::new(Plain(options.read(true).write(true).create(create).open(self.data.join(name))?)))
    }
}

fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

fn unless(kind: io::ErrorKind, result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}

impl Medium for Folder {
    fn gauge(&self, name: &str) -> io::Result<Gauge> {
        let file = fs::File::open(self.data.join(name))?;
        Ok(Box::new(move || Ok(file.metadata()?.len())))
    }

    fn note(&self, record: Record) -> io::Result<()> {
        let bytes = postcard::to_stdvec(&record).map_err(io::Error::other)?;
        let (mut page, now) = (self.page.lock().expect("no panic while it is held"), wall_clock());
        if page.as_ref().is_none_or(|(begun, _)| now > *begun + PAGE_SPAN) {
            *page = Some((now, self.turn_page(now)?));
        }
        page.as_mut().expect("just made").1.write_all(&bytes)
    }

    fn records(&self) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        for page in self.pages()? {
            let bytes = fs::read(page)?;
            let mut rest = &bytes[..];
            while let Ok((record, after)) = postcard::take_from_bytes(rest) {
                records.push(record);
                rest = after;
            }
        }
        Ok(records)
    }

    fn hold(&self, name: &str) -> io::Result<()> {
        let path = self.data.join(name);
        let link = self.held.join(fs::metadata(&path)?.ino().to_string());
        unless(io::ErrorKind::AlreadyExists, fs::hard_link(path, link))
    }

    fn bring_back(&self, inode: u64, name: &str) -> io::Result<()> {
        fs::rename(self.held.join(inode.to_string()), self.data.join(name))
    }

    fn settle(&self) -> io::Result<()> {
        *self.page.lock().expect("no panic while it is held") = None;
        let mut unchained = self.pages()?.into_iter().chain(paths_in(&self.held)?);
        unchained.try_for_each(|path| unless(io::ErrorKind::NotFound, fs::remove_file(path)))
    }
}

impl Disk for Folder {
    fn block_bytes(&self) -> u64 {
        4096
    }

    /// A running node may remove a file at any moment.
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |path: PathBuf| {
            let metadata = fs::metadata(&path).ok().filter(fs::Metadata::is_file)?;
            Some((path.file_name()?.to_str()?.to_owned(), metadata.len()))
        };
        Ok(paths_in(&self.data)?.into_iter().filter_map(describe).collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, false)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, true)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.data.join(from), self.data.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.data.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.data)?.sync_all()
    }
}

/// A file opened through the page cache, which the kernel keeps coherent with a node's direct I/O.
struct Plain(fs::File);

impl File for Plain {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let present = self.0.metadata()?.len().saturating_sub(offset).min(into.len() as u64) as usize;
        self.0.read_exact_at(&mut into[..present], offset)?;
        Ok(present)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn origin(&self) -> io::Result<Origin> {
        Ok(Origin { inode: self.0.metadata()?.ino(), born_nanos: 0 })
    }

    fn has_other_links(&self) -> io::Result<bool> {
        Ok(self.0.metadata()?.nlink() > 1)
    }
}
