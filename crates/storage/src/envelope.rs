//! The checksummed wrapper around everything that is not a log entry: the metadata, the memo, the repair journal, a
//! checkpoint's manifest, the frames of an index, and entries that were set aside.
//!
//! ```text
//! hash (16 bytes)  magic (7)  version (1)  length of the whole (8)  postcard record  zeros
//! ```
//!
//! The first four fields, and how the hash is made, must stay the same in every version. That is how a program tells a
//! file that a later version wrote, which it must leave alone, from a damaged one, which it must repair.

use crate::disk::READ_ATTEMPTS;
use crate::{ClusterId, File};
use caulk_consensus::{Hash, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;

const MAGIC: &[u8; 7] = b"caulk\0\0";
const HASH_BYTES: usize = 16;
const VERSION_AT: usize = HASH_BYTES + MAGIC.len();
const LENGTH_AT: usize = VERSION_AT + 1;
const RECORD_AT: usize = LENGTH_AT + 8;
/// No record comes near this, but for a keeper's batch, which its file bounds. It keeps a garbled length from exhausting memory.
const MAX_BYTES: u64 = 256 << 20;

/// What an envelope is for. It seeds the hash, so that a block which lands in the wrong file fails its check.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// Not bound to a cluster, since the metadata is read in order to learn which cluster this is.
    MetadataFile {
        copy: usize,
    },
    Memo,
    RepairJournal(ClusterId),
    Manifest(ClusterId),
    /// Not bound to a cluster, so that such a file can be read wherever it is taken.
    Aside,
    Index(ClusterId),
    KeeperState(ClusterId),
    KeeperShelf(ClusterId),
    KeeperCommit(ClusterId),
    KeeperHead(ClusterId),
    HeaderMaps(ClusterId),
}

impl Purpose {
    fn hash(self, bytes: &[u8]) -> [u8; HASH_BYTES] {
        // An entry's hash is seeded with its offset, which is a multiple of eight. None of these seeds is.
        let (cluster, place) = match self {
            Purpose::MetadataFile { copy } => (ClusterId(0), 1 + 8 * copy as u64),
            Purpose::Memo => (ClusterId(0), 2),
            Purpose::RepairJournal(cluster) => (cluster, 3),
            Purpose::Manifest(cluster) => (cluster, 4),
            Purpose::Aside => (ClusterId(0), 5),
            Purpose::Index(cluster) => (cluster, 7),
            Purpose::KeeperState(cluster) => (cluster, 10),
            Purpose::KeeperShelf(cluster) => (cluster, 11),
            Purpose::KeeperCommit(cluster) => (cluster, 13),
            Purpose::HeaderMaps(cluster) => (cluster, 14),
            Purpose::KeeperHead(cluster) => (cluster, 15),
        };
        cluster.hash(place, bytes).0
    }
}

/// A bare postcard record, with no envelope.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types encode")
}

/// Wraps `value`, and pads it with zeros to a multiple of `unit`. The hash covers the padding too.
///
/// This is for a record whose layout is still that of the first version. Its bytes are then the same on every node,
/// whichever version each knows the cluster to be at.
pub fn seal(purpose: Purpose, value: &impl Serialize, unit: u64) -> Vec<u8> {
    seal_at(Version::FIRST, purpose, value, unit)
}

/// As `seal`, for a record that also says which version its node is at.
pub fn seal_at(version: Version, purpose: Purpose, value: &impl Serialize, unit: u64) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; RECORD_AT]).expect("our own types encode");
    let length = (bytes.len() as u64).next_multiple_of(unit);
    bytes.resize(length as usize, 0);
    bytes[HASH_BYTES..VERSION_AT].copy_from_slice(MAGIC);
    bytes[LENGTH_AT..RECORD_AT].copy_from_slice(&length.to_le_bytes());
    set_version_and_hash(purpose, version, &mut bytes);
    bytes
}

/// Gives an envelope its version, and then its hash.
pub fn set_version_and_hash(purpose: Purpose, version: Version, bytes: &mut [u8]) {
    bytes[VERSION_AT] = version.0;
    let hash = purpose.hash(&bytes[HASH_BYTES..]);
    bytes[..HASH_BYTES].copy_from_slice(&hash);
}

/// The hash that an envelope begins with.
pub fn hash_of(envelope: &[u8]) -> Hash {
    Hash(*envelope.first_chunk().expect("it is an envelope"))
}

/// The length that `seal` would give with a `unit` of 1.
pub fn unpadded_length(value: &impl Serialize) -> u64 {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    (RECORD_AT + size.expect("our own types encode")) as u64
}

/// The length of the envelope that `bytes` appear to begin with. Its hash has not been checked.
pub fn length(bytes: &[u8]) -> Option<u64> {
    let length = u64::from_le_bytes(*bytes.get(LENGTH_AT..)?.first_chunk()?);
    (bytes[HASH_BYTES..VERSION_AT] == *MAGIC && length >= RECORD_AT as u64).then_some(length)
}

/// The envelope that `bytes` begin with, if its hash is right.
fn intact(purpose: Purpose, bytes: &[u8]) -> Option<&[u8]> {
    let bytes = bytes.get(..length(bytes)? as usize)?;
    (purpose.hash(&bytes[HASH_BYTES..]) == bytes[..HASH_BYTES]).then_some(bytes)
}

/// The version of the envelope that `bytes` begin with, if it is intact.
pub fn version(purpose: Purpose, bytes: &[u8]) -> Option<Version> {
    intact(purpose, bytes).map(|bytes| Version(bytes[VERSION_AT]))
}

/// The record in the envelope that `bytes` begin with, if that is intact and `seal` made it.
pub fn open<T: DeserializeOwned>(purpose: Purpose, bytes: &[u8]) -> Option<T> {
    open_any(purpose, bytes).and_then(|(version, record)| (version == Version::FIRST).then_some(record))
}

/// The record that `bytes` appear to have, for one that says itself what its hash is seeded with. It must then be opened.
pub fn peek<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.get(RECORD_AT..)?).ok()
}

/// The same as `open`, for `seal_at`. The record means nothing unless the caller supports its version.
pub fn open_any<T: DeserializeOwned>(purpose: Purpose, bytes: &[u8]) -> Option<(Version, T)> {
    open_with_rest(purpose, bytes).map(|(version, record, _)| (version, record))
}

/// The same, with what follows the record in its envelope.
pub fn open_with_rest<T: DeserializeOwned>(purpose: Purpose, bytes: &[u8]) -> Option<(Version, T, &[u8])> {
    let bytes = intact(purpose, bytes)?;
    let (record, rest) = postcard::take_from_bytes(&bytes[RECORD_AT..]).ok()?;
    Some((Version(bytes[VERSION_AT]), record, rest))
}

/// The bytes of the envelope at `offset` in `file`, unchecked. `None` if none is there.
pub fn read(file: &dyn File, offset: u64, block_bytes: u64) -> io::Result<Option<Vec<u8>>> {
    let Some(first) = read_unless_short(file, offset, block_bytes)? else { return Ok(None) };
    let length = length(&first).filter(|&length| length < MAX_BYTES);
    let Some(rest) = length.and_then(|length| length.checked_sub(block_bytes)) else {
        return Ok(None);
    };
    Ok(read_unless_short(file, offset + block_bytes, rest)?.map(|rest| [first, rest].concat()))
}

/// `None` if the file is too short, or the read keeps failing.
pub fn read_exactly(file: &dyn File, offset: u64, length: u64) -> Option<Vec<u8>> {
    (0..READ_ATTEMPTS).find_map(|_| read_unless_short(file, offset, length).ok())?
}

fn read_unless_short(file: &dyn File, offset: u64, length: u64) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length as usize];
    Ok((length == 0 || file.read(offset, &mut bytes)? == bytes.len()).then_some(bytes))
}
