//! The file that `etcdctl snapshot save` writes, and `caulk restore` reads.
//!
//! etcdctl keeps a snapshot only if its length is 32 more than a multiple of 512, so ours has the outline
//! of etcd's around contents of our own. Numbers are little-endian. The version is the cluster's, and says
//! what is in the chunks. The outline is the same in every version, so a newer backup is not taken for a damaged one.
//!
//! ```text
//! "caulk backup\n"      version: u8      revision: i64
//! length: u32, then 00 and a `Stamp`     from version 2, in postcard's format, unless the state is an etcd's
//! length: u32, then that many bytes      for each chunk of the state
//! 00 00 00 00                            from `caulk import` only, and then
//! length: u32, then ids: i64             the leases that ended while it wrote the state, which go with their keys
//! ff ff ff ff           zeros, to a multiple of 512
//! SHA-256 of all the above
//! ```

use crate::pipeline;
use caulk_node::kv::{Decoded, LeaseId, Loader, Revision, Store};
use caulk_node::storage::Unsupported;
use caulk_node::{Chunks, Receipt, Snapshot, Version, Versions};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::SystemTime;

pub(crate) const MAGIC: &[u8; 13] = b"caulk backup\n";
const HEAD_BYTES: usize = MAGIC.len() + size_of::<Version>() + size_of::<Revision>();
const NO_MORE_CHUNKS: u32 = u32::MAX;
const ALIGNMENT: usize = 512;
const DIGEST_BYTES: usize = 32;
const CHUNK_BYTES: u64 = 1 << 20;
/// How far one thread may be ahead of the next.
const CHUNKS_AHEAD: usize = 8;

/// No chunk of a state begins with this.
const STAMP: u8 = 0;
const MOST_STAMP_BYTES: u64 = 16 << 10;

/// Where and when a backup was taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub cluster: u64,
    /// The name and the address of the member that gave it.
    pub member: String,
    pub at: SystemTime,
    /// The last entry that it has.
    pub entry: Receipt,
}

impl Stamp {
    fn to_chunk(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![STAMP]).expect("no clock is before 1970")
    }

    fn from_chunk(chunk: &[u8]) -> Option<Stamp> {
        postcard::from_bytes(chunk.strip_prefix(&[STAMP])?).ok()
    }
}

impl std::fmt::Display for Stamp {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let at = humantime::format_rfc3339_millis(self.at);
        write!(f, "cluster {:x} ({}) as of {at}", self.cluster, self.member.escape_debug())
    }
}

/// The file, piece by piece, so that it need never be in memory whole.
pub(crate) fn write_snapshot(
    snapshot: Snapshot,
    cluster: u64,
    member: String,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let Snapshot { version, revision, entry, chunks, .. } = snapshot;
    let stamp = (version > Version::FIRST)
        .then(|| Stamp { cluster, member, at: SystemTime::now(), entry }.to_chunk());
    write(version, revision, Box::new(stamp.into_iter().chain(chunks)))
}

pub(crate) fn write(
    version: Version,
    revision: Revision,
    chunks: Chunks,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let head = [&MAGIC[..], &[version.0], &revision.0.to_le_bytes()].concat();
    let chunks = chunks.map(|chunk| {
        let length = u32::try_from(chunk.len()).expect("a chunk is far smaller than 4 GiB");
        [&length.to_le_bytes()[..], &chunk].concat()
    });
    let mut pieces = std::iter::once(head).chain(chunks);
    let mut digest = Some(Sha256::new());
    let mut written = 0;
    std::iter::from_fn(move || {
        if let Some(piece) = pieces.next() {
            digest.as_mut()?.update(&piece);
            written += piece.len();
            return Some(piece);
        }
        let digest = digest.take()?;
        let mut tail = NO_MORE_CHUNKS.to_le_bytes().to_vec();
        tail.resize((written + tail.len()).next_multiple_of(ALIGNMENT) - written, 0);
        tail.extend(digest.chain_update(&tail).finalize());
        Some(tail)
    })
}

/// Writes a backup of `store`. The same store gives the same bytes.
pub fn write_store(
    version: Version,
    store: &Store,
    stamp: Option<&Stamp>,
    file: &mut File,
) -> io::Result<()> {
    let chunks =
        Box::new(stamp.map(Stamp::to_chunk).into_iter().chain(made_ahead(store.chunks(CHUNK_BYTES))?));
    made_ahead(write(version, store.revision(), chunks))?.try_for_each(|piece| file.write_all(&piece))
}

/// Verifies a backup, and returns the hash that it ends with.
pub fn hash_of(path: &Path) -> Result<String, BackupError> {
    Ok(hex(&read(File::open(path)?, drop)?.1))
}

pub(crate) fn hex(digest: &[u8]) -> String {
    digest.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A file that has the whole state, and lacks only its end and its name. It is for its owner alone.
pub struct Draft {
    file: File,
    path: PathBuf,
    last_chunk: mpsc::Sender<Vec<u8>>,
    rest: Box<dyn Iterator<Item = Vec<u8>> + Send>,
}

impl Draft {
    /// Fails if a draft for `path` would replace anything but an earlier one, finished or not.
    pub fn check_place(path: &Path) -> io::Result<()> {
        check_replaceable(path, false)?;
        check_replaceable(&path.with_added_extension("part"), true)
    }

    /// The writers of an etcd may be waiting for this, so one thread encodes, one hashes, and this one writes.
    pub fn write(store: &Store, path: &Path) -> io::Result<Draft> {
        Draft::check_place(path)?;
        let part = path.with_added_extension("part");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(part)?;
        let (last_chunk, later) = mpsc::channel();
        let chunks = Box::new(made_ahead(store.chunks(CHUNK_BYTES))?.chain([Vec::new()]).chain(later));
        let mut rest = Box::new(made_ahead(write(Versions::SUPPORTED.newest, store.revision(), chunks))?);
        for piece in &mut rest {
            file.write_all(&piece)?;
            if piece == 0_u32.to_le_bytes() {
                break;
            }
        }
        file.sync_all()?;
        Ok(Draft { file, path: path.into(), last_chunk, rest })
    }

    /// Takes these leases and their keys out of the state, and gives the file its name.
    pub fn finish(self, ended: &[LeaseId]) -> io::Result<()> {
        let Draft { mut file, path, last_chunk, mut rest } = self;
        _ = last_chunk.send(ended.iter().flat_map(|lease| lease.0.to_le_bytes()).collect());
        drop(last_chunk);
        rest.try_for_each(|piece| file.write_all(&piece))?;
        file.sync_all()?;
        check_replaceable(&path, false)?;
        fs::rename(path.with_added_extension("part"), &path)?;
        // Or a power loss could bring back the file of a rehearsal.
        File::open(std::path::absolute(path)?.parent().expect("a file is in a folder"))?.sync_all()
    }
}

/// Even a backup of a caulk cluster is not: it may be the last copy of that cluster.
fn check_replaceable(path: &Path, may_be_unfinished: bool) -> io::Result<()> {
    let is_replaceable = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => true,
        Err(error) => return Err(error),
        Ok(found) if !found.is_file() => false,
        Ok(found) if found.len() == 0 => true,
        Ok(_) => match is_from_import(File::open(path)?) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => may_be_unfinished,
            verdict => verdict?,
        },
    };
    let words = "exists, and `caulk import` did not write it. It was left as it is";
    is_replaceable
        .then_some(())
        .ok_or_else(|| io::Error::new(io::ErrorKind::AlreadyExists, format!("{} {words}", path.display())))
}

/// Only such a file has an empty chunk. This reads nothing but the lengths, since etcd's writers may be waiting.
fn is_from_import(mut file: File) -> io::Result<bool> {
    let mut head = Vec::new();
    (&file).take(HEAD_BYTES as u64).read_to_end(&mut head)?;
    if !head.starts_with(MAGIC) {
        return Ok(false);
    }
    loop {
        let mut length = [0; size_of::<u32>()];
        file.read_exact(&mut length)?;
        match u32::from_le_bytes(length) {
            0 => return Ok(true),
            NO_MORE_CHUNKS => return Ok(false),
            length => file.seek_relative(length.into())?,
        }
    }
}

/// The same items, made on a thread of their own.
fn made_ahead<T: Send + 'static>(
    mut items: impl Iterator<Item = T> + Send + 'static,
) -> io::Result<impl Iterator<Item = T>> {
    let (sender, receiver) = mpsc::sync_channel(CHUNKS_AHEAD);
    let mut maker =
        Some(thread::Builder::new().spawn(move || _ = items.try_for_each(|item| sender.send(item)))?);
    Ok(std::iter::from_fn(move || {
        // A thread that has panicked must not pass for one that has finished.
        receiver
            .recv()
            .inspect_err(|_| _ = maker.take().map(|maker| maker.join().expect("it made every item")))
            .ok()
    }))
}

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(
        "this is not a backup of a caulk cluster (`caulk restore` also takes a snapshot of etcd, if it is not compressed)"
    )]
    Foreign,
    #[error("the backup is damaged or incomplete; use another copy")]
    Damaged,
    #[error(
        "the backup's checksum is right, but it cannot be loaded; use the version of caulk that wrote it"
    )]
    Malformed,
    #[error("the backup holds a revision, a version or a time that is too high to go on from")]
    TooHigh,
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
    #[error(transparent)]
    Unreadable(#[from] io::Error),
}

/// What a backup holds.
pub struct Backup {
    pub store: Store,
    pub version: Version,
    pub digest: Vec<u8>,
    pub stamp: Option<Stamp>,
}

/// Its revision and its stamp, if it has one. Nothing is verified.
pub(crate) fn peek(path: &Path) -> Result<Option<(Revision, Stamp)>, BackupError> {
    let mut start = Vec::new();
    File::open(path)?.take(MOST_STAMP_BYTES).read_to_end(&mut start)?;
    let rest = start.strip_prefix(MAGIC).ok_or(BackupError::Foreign)?;
    let (revision, rest) = rest.get(1..).and_then(<[u8]>::split_first_chunk).ok_or(BackupError::Damaged)?;
    match rest.get(size_of::<u32>()..).ok_or(BackupError::Damaged)? {
        chunk @ ([] | [STAMP, ..]) => Ok(Some((
            Revision(i64::from_le_bytes(*revision)),
            Stamp::from_chunk(chunk).ok_or(BackupError::Damaged)?,
        ))),
        _ => Ok(None),
    }
}

/// Verifies the file and loads it. One thread reads and hashes while others load.
pub fn load(path: &Path) -> Result<Backup, BackupError> {
    let file = File::open(path)?;
    let (sender, chunks) = mpsc::sync_channel(CHUNKS_AHEAD);
    let reader = thread::Builder::new().spawn(move || read(file, |chunk| _ = sender.send(chunk)))?;
    let (mut loader, mut chunks) = (Loader::default(), chunks.into_iter().peekable());
    let stamp = chunks.next_if_map(|chunk: Vec<u8>| Stamp::from_chunk(&chunk).ok_or(chunk));
    let (state, mut loaded) = (chunks.by_ref().take_while(|chunk| !chunk.is_empty()), Ok(()));
    pipeline::run(
        state,
        pipeline::usual_decoders(),
        |chunk| Decoded::new(&chunk),
        |chunk| {
            loaded = chunk.and_then(|chunk| loader.push_decoded(chunk));
            loaded.is_ok()
        },
    );
    let ended = Vec::from_iter(chunks.take_while(|_| loaded.is_ok()).flatten());
    let (version, digest) = reader.join().expect("reading does not panic")?;
    Unsupported::check("the backup", version, Versions::SUPPORTED)?;
    let mut store = loaded.and_then(|()| loader.finish()).map_err(|_| BackupError::Malformed)?;
    let (ended, []) = ended.as_chunks() else { return Err(BackupError::Malformed) };
    ended.iter().for_each(|&id| store.forget_lease(LeaseId(i64::from_le_bytes(id))));
    store.has_room_to_count().then_some(Backup { store, version, digest, stamp }).ok_or(BackupError::TooHigh)
}

/// Returns the version and the digest. The chunks are not to be trusted until it has.
pub(crate) fn read(
    mut file: impl Read,
    mut visit: impl FnMut(Vec<u8>),
) -> Result<(Version, Vec<u8>), BackupError> {
    let (mut digest, mut position) = (Sha256::new(), 0);
    // Fewer than `length` at the end of the file. A damaged length must not be allocated in one go.
    let mut next = |length: usize| {
        let mut bytes = Vec::with_capacity(length.min(8 * CHUNK_BYTES as usize));
        file.by_ref().take(length as u64).read_to_end(&mut bytes)?;
        digest.update(&bytes);
        position += bytes.len();
        io::Result::Ok((bytes, position))
    };
    let (head, _) = next(HEAD_BYTES)?;
    let version = *head.strip_prefix(MAGIC).and_then(<[u8]>::first).ok_or(BackupError::Foreign)?;
    loop {
        let (length, position) = next(size_of::<u32>())?;
        match u32::from_le_bytes(length.try_into().map_err(|_| BackupError::Damaged)?) {
            NO_MORE_CHUNKS => break drop(next(position.next_multiple_of(ALIGNMENT) - position)?),
            length => visit(next(length as usize)?.0),
        }
    }
    let mut rest = Vec::new();
    file.take(DIGEST_BYTES as u64 + 1).read_to_end(&mut rest)?;
    if rest == digest.finalize()[..] { Ok((Version(version), rest)) } else { Err(BackupError::Damaged) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_node::kv::KeyValue;

    fn file(chunks: Vec<Vec<u8>>) -> Vec<u8> {
        write(Version::FIRST, Revision(7), Box::new(chunks.into_iter())).flatten().collect()
    }

    #[test]
    fn a_backup_has_the_length_that_etcdctl_wants_and_reads_back() {
        for length in 0..1100 {
            let chunks = vec![vec![1; length], vec![], vec![2; 3]];
            let file = file(chunks.clone());
            assert_eq!(file.len() % 512, 32);
            let mut read_back = Vec::new();
            read(&file[..], |chunk| read_back.push(chunk)).unwrap();
            assert_eq!(read_back, chunks);
        }
    }

    #[test]
    fn a_backup_of_version_1_is_written_and_read_as_ever() {
        let (mut store, revision) = (Store::default(), Revision(7));
        store.detach_from_log(revision);
        let (key, value) = ("key".into(), "value".into());
        let (create_revision, mod_revision) = (revision, revision);
        store
            .import_key(&KeyValue {
                key,
                value,
                create_revision,
                mod_revision,
                version: 1,
                ..Default::default()
            })
            .unwrap();
        caulk_fixtures::pin("version-1/backup", &file(store.chunks(CHUNK_BYTES).collect()));
        let backup = load(&caulk_fixtures::path("version-1/backup")).unwrap();
        assert_eq!(
            (backup.version, backup.store.revision(), backup.store.key_count()),
            (Version::FIRST, revision, 1)
        );
    }

    #[test]
    fn a_backup_that_no_cluster_could_count_on_from_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, path) = (Store::default(), folder.path().join("backup"));
        for (revision, fits) in [(Revision::HIGHEST_START.0, true), ((1 << 60) - 1, false)] {
            store.detach_from_log(Revision(revision));
            Draft::write(&store, &path).unwrap().finish(&[]).unwrap();
            assert_eq!(matches!(load(&path), Err(BackupError::TooHigh)), !fits);
        }
    }

    #[test]
    fn a_lease_that_ended_while_the_file_was_written_is_loaded_without_its_keys() {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, path) = (Store::default(), folder.path().join("backup"));
        let (create_revision, mod_revision) = (Revision(2), Revision(2));
        for (key, lease) in [("a", LeaseId(1)), ("b", LeaseId(2)), ("c", LeaseId(1))] {
            store.import_lease(lease, 10);
            let kv = KeyValue { create_revision, mod_revision, version: 1, lease, ..Default::default() };
            store.import_key(&KeyValue { key: key.into(), ..kv }).unwrap();
        }
        store.detach_from_log(mod_revision);
        Draft::write(&store, &path).unwrap().finish(&[LeaseId(1)]).unwrap();
        let loaded = load(&path).unwrap().store;
        assert_eq!((loaded.key_count(), Vec::from_iter(loaded.lease_ttls())), (1, vec![(LeaseId(2), 10)]));
    }

    #[test]
    fn any_flipped_bit_or_missing_tail_is_refused() {
        let whole = file(vec![vec![9; 600]]);
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            assert!(read(&flipped[..], drop).is_err());
            assert!(read(&whole[..at], drop).is_err());
        }
        assert!(read(&[&whole[..], &[0]].concat()[..], drop).is_err());
    }

    #[test]
    fn an_import_replaces_only_an_earlier_import() {
        let folder = tempfile::tempdir().unwrap();
        let (path, part) = (folder.path().join("etcd.db"), folder.path().join("etcd.db.part"));
        let store = Store::default();
        let import = || Draft::write(&store, &path)?.finish(&[]);
        for precious in [b"notes".to_vec(), vec![0; 9000], file(store.chunks(CHUNK_BYTES).collect())] {
            for place in [&path, &part] {
                fs::write(place, &precious).unwrap();
                assert_eq!(import().unwrap_err().kind(), io::ErrorKind::AlreadyExists);
                assert_eq!(fs::read(place).unwrap(), precious);
                fs::remove_file(place).unwrap();
            }
        }
        import().unwrap();
        fs::write(&part, &fs::read(&path).unwrap()[..HEAD_BYTES + 6]).unwrap();
        import().unwrap();
        assert!(load(&path).is_ok() && !part.exists());
    }
}
