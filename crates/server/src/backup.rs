//! The file that `etcdctl snapshot save` writes, and `caulk restore` reads.
//!
//! etcdctl keeps a snapshot only if its length is 32 more than a multiple of 512, so ours has the outline
//! of etcd's around contents of our own. Numbers are little-endian.
//!
//! ```text
//! "caulk backup v1\n"   revision: i64
//! length: u32, then that many bytes      for each chunk of the state
//! ff ff ff ff           zeros, to a multiple of 512
//! SHA-256 of all the above
//! ```

use bytes::{Buf, Bytes};
use caulk_node::Snapshot;
use caulk_node::kv::{Loader, Revision, Store};
use sha2::{Digest, Sha256};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

pub(crate) const MAGIC: &[u8; 16] = b"caulk backup v1\n";
const NO_MORE_CHUNKS: u32 = u32::MAX;
const ALIGNMENT: usize = 512;
const DIGEST_BYTES: usize = 32;
const CHUNK_BYTES: u64 = 1 << 20;

/// The file, piece by piece, so that it need never be in memory whole.
pub(crate) fn write(snapshot: Snapshot) -> impl Iterator<Item = Vec<u8>> + Send {
    let head = [&MAGIC[..], &snapshot.revision.0.to_le_bytes()].concat();
    let chunks = snapshot.chunks.map(|chunk| {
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

/// Writes the file whole or not at all, for its owner alone.
pub fn save(store: &Store, path: &Path) -> io::Result<()> {
    let part = path.with_added_extension("part");
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&part)?;
    let snapshot = Snapshot { revision: store.revision(), chunks: Box::new(store.chunks(CHUNK_BYTES)) };
    write(snapshot).try_for_each(|piece| file.write_all(&piece))?;
    file.sync_all()?;
    fs::rename(part, path)
}

/// Verifies the file and loads its state. Also returns its digest.
pub fn load(path: &Path) -> anyhow::Result<(Store, Bytes)> {
    let backup = Backup::read(fs::read(path)?.into())?;
    let mut loader = Loader::default();
    backup.chunks.iter().try_for_each(|chunk| loader.push(chunk))?;
    Ok((loader.finish()?, backup.digest))
}

/// A file that has been verified whole.
#[derive(Debug, PartialEq, Eq)]
pub struct Backup {
    pub revision: Revision,
    /// As in a checkpoint.
    pub chunks: Vec<Bytes>,
    pub digest: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error(
        "this is not a backup of a caulk cluster (for a snapshot of etcd itself, start etcd on it and use `caulk import`)"
    )]
    Foreign,
    #[error("the backup is damaged or incomplete; use another copy")]
    Damaged,
}

impl Backup {
    pub fn read(mut file: Bytes) -> Result<Backup, BackupError> {
        if !file.starts_with(MAGIC) {
            return Err(BackupError::Foreign);
        }
        let digest = file.split_off(file.len().saturating_sub(DIGEST_BYTES));
        if Sha256::digest(&file)[..] != digest[..] {
            return Err(BackupError::Damaged);
        }
        Backup::parse(file, digest).ok_or(BackupError::Damaged)
    }

    fn parse(mut file: Bytes, digest: Bytes) -> Option<Backup> {
        file.try_copy_to_slice(&mut [0; MAGIC.len()]).ok()?;
        let mut backup =
            Backup { revision: Revision(file.try_get_i64_le().ok()?), chunks: Vec::new(), digest };
        loop {
            match file.try_get_u32_le().ok()? {
                NO_MORE_CHUNKS => return Some(backup),
                length if length as usize > file.len() => return None,
                length => backup.chunks.push(file.split_to(length as usize)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(chunks: Vec<Vec<u8>>) -> Vec<u8> {
        write(Snapshot { revision: Revision(7), chunks: Box::new(chunks.into_iter()) }).flatten().collect()
    }

    #[test]
    fn a_backup_has_the_length_that_etcdctl_wants_and_reads_back() {
        for length in 0..1100 {
            let chunks = vec![vec![1; length], vec![], vec![2; 3]];
            let file = file(chunks.clone());
            assert_eq!(file.len() % 512, 32);
            let backup = Backup::read(file.into()).unwrap();
            assert_eq!(backup.revision, Revision(7));
            assert_eq!(backup.chunks, chunks);
        }
    }

    #[test]
    fn any_flipped_bit_or_missing_tail_is_refused() {
        let whole = file(vec![vec![9; 600]]);
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            assert!(Backup::read(flipped.into()).is_err());
            assert!(Backup::read(whole[..at].to_vec().into()).is_err());
        }
    }
}
