//! One file of changes. It is only ever appended to, and only by the process that made it.
//!
//! ```text
//! "caulk changes\n"   version: u8
//! length: u32   xxh3 of the length: u32   xxh3 of the body: u64   body      the first is a `Head`, and each other a `Page`
//! ```
//!
//! Numbers are little-endian, and bodies are in postcard's format.
//!
//! A file that has lost its last pages looks whole. So one more frame, an [`Extent`], lies in a file of its own. And a folder
//! that has lost whole files looks pruned. So a list of [`Saved`] may follow a head in its body, where caulk 0.2 passes over it.
//! From version 5 on, the list is always there, and the version follows it once more, where a checksum covers it.

use anyhow::{Context, Result, ensure};
use caulk_node::kv::Revision;
use caulk_node::storage::Unsupported;
use caulk_node::{Index, Receipt, Redo, RedoPage, Version, Versions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 14] = b"caulk changes\n";
const FRAME_BYTES: usize = 16;
/// It sorts before the changes, so a program that copies a live folder in order gets all that it names.
pub(super) const EXTENT: &str = "archive.extent";

/// How far the changes have come. Entries carry no time, so both times are by the clock of whoever fetched them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub entry: Receipt,
    pub revision: Revision,
    /// Every write that was acknowledged before this lies at or before `entry`,
    pub complete_at: SystemTime,
    /// and none that was sent after this does.
    pub read_at: SystemTime,
}

impl Place {
    pub(super) fn order(&self) -> Order {
        (Some(self.revision), Some(self.entry.index))
    }

    /// For the head of a file that is begun because the clock has gone back to `now`. Only such a place has its times out of order.
    pub fn set_back_to(self, now: SystemTime) -> Place {
        Place { complete_at: self.read_at, read_at: now, ..self }
    }

    pub fn set_back_from(&self) -> Option<SystemTime> {
        Some(self.complete_at).filter(|&time| time > self.read_at)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub cluster: u64,
    /// The file begins after this.
    pub after: Place,
    /// The number of the first file since the last gap, and what caused that. Each file says both, since the first is deleted first.
    pub run: u64,
    pub gap: Option<Gap>,
}

/// The changes of this run were all saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Saved {
    pub run: u64,
    pub cluster: u64,
    pub from: Place,
    /// `None` while it goes on.
    pub to: Option<Place>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gap {
    Trimmed,
    Contradicted,
    AnotherCluster,
    Unreadable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<(Receipt, Redo)>,
    pub end: Place,
}

/// The last file of changes has at least this number and length.
///
/// It is written after them and synced only with a new file, so it may be behind, but is never ahead.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(super) struct Extent {
    pub number: u64,
    pub bytes: u64,
}

/// Of two moments of one cluster, the later has the greater. Indexes alone are used again after a recovery.
pub(super) type Order = (Option<Revision>, Option<Index>);

impl Extent {
    /// A read that meets a write may see half of it, so one failure proves nothing.
    pub fn read(dir: &Path) -> Option<Extent> {
        (0..3)
            .find_map(|_| read_frame(&mut &fs::read(dir.join(EXTENT)).ok()?[..]).ok()?)
            .and_then(|it| decode(&it).ok())
    }
}

pub struct Writer {
    file: File,
    pub number: u64,
    path: PathBuf,
    pub version: Version,
    pub bytes: u64,
    pub began: Instant,
}

impl Writer {
    /// No file ever has the name without its head.
    pub(super) fn create(
        path: &Path,
        number: u64,
        version: Version,
        head: &Head,
        saved: &[Saved],
    ) -> io::Result<Writer> {
        let part = path.with_file_name("changes.part");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&part)?;
        file.write_all(&[&MAGIC[..], &[version.0]].concat())?;
        let mut writer = Writer {
            file,
            number,
            path: path.into(),
            version,
            bytes: MAGIC.len() as u64 + 1,
            began: Instant::now(),
        };
        match saved {
            _ if version >= Version::FIFTH => writer.write(&(head, saved, version)),
            [] => writer.write(head),
            _ => writer.write(&(head, saved)),
        }?;
        fs::rename(part, path)?;
        File::open(path.with_file_name("."))?.sync_all()?;
        writer.note_extent()?.sync_all()?;
        Ok(writer)
    }

    /// It is synced. After an error, nothing more may be appended.
    pub fn append(&mut self, page: &Page) -> io::Result<()> {
        // A write would fill the place of what is lost with zeros.
        if self.file.metadata()?.len() != self.bytes {
            return Err(io::Error::other(format!("{} has changed its length", self.path.display())));
        }
        self.write(page)?;
        self.note_extent().map(drop)
    }

    fn note_extent(&self) -> io::Result<File> {
        if !leads_to(&self.path, &self.file) {
            return Err(io::Error::other(format!(
                "{} has been deleted, replaced or hidden",
                self.path.display()
            )));
        }
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(self.path.with_file_name(EXTENT))?;
        file.write_all(&frame(&Extent { number: self.number, bytes: self.bytes })?)?;
        Ok(file)
    }

    fn write(&mut self, body: &impl Serialize) -> io::Result<()> {
        let bytes = frame(body)?;
        self.file.write_all(&bytes)?;
        self.bytes += bytes.len() as u64;
        self.file.sync_data()
    }
}

/// A file that is open can still be written when nobody will find it again, as under a disk that was mounted later.
pub fn leads_to(path: &Path, file: &File) -> bool {
    let [named, open] = [path.metadata(), file.metadata()].map(|it| it.ok().map(|it| (it.dev(), it.ino())));
    named.is_some() && named == open
}

pub(super) fn frame(body: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(body, vec![0; FRAME_BYTES]).map_err(io::Error::other)?;
    let length = u32::try_from(bytes.len() - FRAME_BYTES).map_err(io::Error::other)?.to_le_bytes();
    let sum = xxh3_64(&bytes[FRAME_BYTES..]).to_le_bytes();
    bytes[..FRAME_BYTES].copy_from_slice(&[&length[..], &sum_of_length(&length), &sum].concat());
    Ok(bytes)
}

/// A page as a member gives it.
pub fn decode_page(bytes: &[u8]) -> Result<RedoPage> {
    Unsupported::check("the cluster", postcard::from_bytes(bytes)?, Versions::SUPPORTED)?;
    Ok(postcard::from_bytes(bytes)?)
}

/// So that a damaged length does not pass for a page that was never finished.
fn sum_of_length(length: &[u8]) -> [u8; 4] {
    (xxh3_64(length) as u32).to_le_bytes()
}

/// Yields the pages, and nothing after an error. One that its writer had not finished is not there.
pub struct Reader {
    file: Option<BufReader<File>>,
    /// Up to the end of the last whole frame.
    pub(super) bytes: u64,
    pub(super) version: Version,
}

impl Reader {
    pub(super) fn open(path: &Path) -> Result<(Head, Vec<Saved>, Reader)> {
        let mut file = BufReader::new(File::open(path)?);
        let start = take(&mut file, MAGIC.len() + 1)?.unwrap_or_default();
        let version = start.strip_prefix(MAGIC).context("it is damaged, or is no file of changes")?[0];
        Unsupported::check("it", Version(version), Versions::SUPPORTED)?;
        let body = read_frame(&mut file)?.context("it is cut short")?;
        let (head, saved) = match postcard::take_from_bytes(&body) {
            Ok((head, [])) => (head, Vec::new()),
            _ => decode(&body)?,
        };
        let repeated = decode::<(Head, Vec<Saved>, Version)>(&body).ok().map(|it| it.2);
        let expected = Some(Version(version)).filter(|&it| it >= Version::FIFTH);
        ensure!(Version(version) >= Version::SECOND && repeated == expected, "its version is damaged");
        Ok((
            head,
            saved,
            Reader {
                file: Some(file),
                bytes: (start.len() + FRAME_BYTES + body.len()) as u64,
                version: Version(version),
            },
        ))
    }
}

impl Iterator for Reader {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        let mut count =
            |body: Vec<u8>| decode(&body).inspect(|_| self.bytes += (FRAME_BYTES + body.len()) as u64);
        let page = read_frame(self.file.as_mut()?).transpose().map(|body| count(body?));
        self.file.take_if(|_| !matches!(page, Some(Ok(_))));
        page
    }
}

/// Returns its body.
fn read_frame(file: &mut impl Read) -> Result<Option<Vec<u8>>> {
    let Some(frame) = take(file, FRAME_BYTES)? else { return Ok(None) };
    let (length, sums) = frame.split_first_chunk::<4>().expect("it is longer");
    ensure!(sums[..4] == sum_of_length(length), "it is damaged");
    let Some(body) = take(file, u32::from_le_bytes(*length) as usize)? else { return Ok(None) };
    ensure!(sums[4..] == xxh3_64(&body).to_le_bytes(), "it is damaged");
    Ok(Some(body))
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(body).context("its checksum is right, but it cannot be read")
}

/// `None` if the file ends first.
fn take(file: &mut impl Read, length: usize) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = Vec::new();
    Ok((file.take(length as u64).read_to_end(&mut bytes)? == length).then_some(bytes))
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "revision {} ({})", self.revision.0, humantime::format_rfc3339_millis(self.complete_at))
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Gap::Trimmed => "the cluster trimmed the next changes before they were fetched",
            Gap::Contradicted => "`caulk recover` was run, or a blackout lost writes",
            Gap::AnotherCluster => "the endpoints are of another cluster now, as after a restore",
            Gap::Unreadable => "a file of changes is missing or cannot be read",
        })
    }
}
