//! The wrapping of every record that is not an entry: metadata, the memo, the mend journal, a manifest.

use crate::{ClusterId, File};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A change to any layout changes this.
const MAGIC: &[u8; 8] = b"caulk\0\0\x01";
const HASH_BYTES: usize = 16;
/// The hash, then the magic, then the length of the whole envelope.
const PREFIX_BYTES: usize = HASH_BYTES + MAGIC.len() + 8;
/// No record comes near this. It keeps a garbled length or file from exhausting memory.
const MAX_BYTES: u64 = 256 << 20;

/// What an envelope's hash is bound to, so that one record cannot pass for another.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// It names its cluster inside, since it is read in order to learn that.
    MetadataFile {
        copy: usize,
    },
    Memo,
    RepairJournal(ClusterId),
    Manifest(ClusterId),
    Aside(ClusterId),
}

impl Purpose {
    fn hash(self, bytes: &[u8]) -> [u8; HASH_BYTES] {
        // Entries lie at multiples of eight, so none of these places is an entry's.
        let (cluster, place) = match self {
            Purpose::MetadataFile { copy } => (ClusterId(0), 1 + 8 * copy as u64),
            Purpose::Memo => (ClusterId(0), 2),
            Purpose::RepairJournal(cluster) => (cluster, 3),
            Purpose::Manifest(cluster) => (cluster, 4),
            Purpose::Aside(cluster) => (cluster, 5),
        };
        cluster.hash(place, bytes).0
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types encode")
}

/// Pads with zeros to a multiple of `unit`. The hash covers the padding too.
pub fn seal(purpose: Purpose, value: &impl Serialize, unit: u64) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; PREFIX_BYTES]).expect("our own types encode");
    let length = (bytes.len() as u64).next_multiple_of(unit);
    bytes.resize(length as usize, 0);
    bytes[HASH_BYTES..PREFIX_BYTES - 8].copy_from_slice(MAGIC);
    bytes[PREFIX_BYTES - 8..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
    let hash = purpose.hash(&bytes[HASH_BYTES..]);
    bytes[..HASH_BYTES].copy_from_slice(&hash);
    bytes
}

/// The length that `seal` would give with a `unit` of 1.
pub fn unpadded_length(value: &impl Serialize) -> u64 {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    (PREFIX_BYTES + size.expect("our own types encode")) as u64
}

/// The length of the envelope that `bytes` appear to begin with.
pub fn length(bytes: &[u8]) -> Option<u64> {
    let (magic, length) = bytes.get(HASH_BYTES..PREFIX_BYTES)?.split_last_chunk()?;
    Some(u64::from_le_bytes(*length))
        .filter(|length| magic == MAGIC && (PREFIX_BYTES as u64..MAX_BYTES).contains(length))
}

/// Bytes after the envelope are ignored.
pub fn open<T: DeserializeOwned>(purpose: Purpose, bytes: &[u8]) -> Option<T> {
    let bytes = bytes.get(..length(bytes)? as usize)?;
    (purpose.hash(&bytes[HASH_BYTES..]) == bytes[..HASH_BYTES])
        .then(|| postcard::from_bytes(&bytes[PREFIX_BYTES..]).ok())?
}

/// The bytes of the envelope at the start of `file`, unchecked.
pub fn read(file: &dyn File, block_bytes: u64) -> Option<Vec<u8>> {
    let mut bytes = read_exactly(file, 0, block_bytes)?;
    let rest = length(&bytes)?.checked_sub(block_bytes)?;
    bytes.extend(read_exactly(file, block_bytes, rest)?);
    Some(bytes)
}

pub fn read_exactly(file: &dyn File, offset: u64, length: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    (length == 0 || file.read(offset, &mut bytes).ok()? == bytes.len()).then_some(bytes)
}
