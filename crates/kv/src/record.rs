//! One version of one key, as the store holds it.
//!
//! A record is copied out of the request or entry that brought it, so that the store never keeps a network
//! buffer or a batch alive. It is then shared by snapshots, responses and events.
//!
//! Most records are a single allocation. But values tend to be at or just under a round size, and the header
//! and the key would push such a record into the allocator's next size class, which is a quarter larger. Such a
//! value gets an allocation of its own.

use crate::api::{Event, KeyValue, LeaseId, Revision};
use crate::codec::{Malformed, Sink, Source};
use crate::tree::Item;
use bytes::Bytes;
use std::sync::Arc;

/// Where in the log an entry was written.
pub type LogOffset = u64;

/// One version of one key, or its deletion. In memory it is a header, the key's length, the key and the value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record(Body);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Body {
    Whole(Arc<[u8]>),
    Parted(Arc<Parts>),
}

#[derive(Debug, PartialEq, Eq)]
struct Parts {
    /// All that comes before the value.
    front: Box<[u8]>,
    value: Box<[u8]>,
}

/// Lends a record's value to a [`Bytes`].
struct ValueOf(Record);

impl AsRef<[u8]> for ValueOf {
    fn as_ref(&self) -> &[u8] {
        self.0.value()
    }
}

/// A deletion has only `modified` and `offset`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Header {
    pub created: Revision,
    pub modified: Revision,
    pub version: i64,
    pub lease: LeaseId,
    pub offset: LogOffset,
}

const KEY_AT: usize = 6 * 8;

/// What `Arc` puts before its contents.
const COUNTS_BYTES: usize = 2 * size_of::<usize>();
/// Two more allocations are not worth less than this.
const LEAST_SAVING: usize = 128;
/// A slot in a leaf that is half full, twice: a leader has a second store, which shares only the records.
const TREE_BYTES_PER_KEY: usize = 96;
const LONG_KEY_BYTES: usize = 256;

/// What the allocator gives for `bytes`: it has four sizes of block in each doubling.
fn block_for(bytes: usize) -> usize {
    let step = (1 << bytes.max(64).ilog2()) / 4;
    (bytes + step - 1) & !(step - 1)
}

fn is_better_parted(front_bytes: usize, value_bytes: usize) -> bool {
    parted_blocks(front_bytes, value_bytes) + LEAST_SAVING
        <= block_for(COUNTS_BYTES + front_bytes + value_bytes)
}

fn parted_blocks(front_bytes: usize, value_bytes: usize) -> usize {
    [COUNTS_BYTES + size_of::<Parts>(), front_bytes, value_bytes].map(block_for).iter().sum()
}

impl Record {
    /// What [`Record::bytes`] counts besides the key and the value.
    pub(crate) const HEADER_BYTES: u64 = KEY_AT as u64;

    pub(crate) fn new(header: Header, key: &[u8], value: &[u8]) -> Record {
        let Header { created, modified, version, lease, offset } = header;
        let words = [created.0, modified.0, version, lease.0, offset.cast_signed(), key.len() as i64];
        let words = words.map(i64::to_ne_bytes);
        if is_better_parted(KEY_AT + key.len(), value.len()) {
            let front = [words.as_flattened(), key].concat().into();
            return Record(Body::Parted(Arc::new(Parts { front, value: value.into() })));
        }
        let mut record: Arc<[u8]> = std::iter::repeat_n(0, KEY_AT + key.len() + value.len()).collect();
        let (head, rest) = Arc::get_mut(&mut record).expect("just made").split_at_mut(KEY_AT);
        head.copy_from_slice(words.as_flattened());
        rest[..key.len()].copy_from_slice(key);
        rest[key.len()..].copy_from_slice(value);
        Record(Body::Whole(record))
    }

    /// Begins with the header and the key.
    fn front(&self) -> &[u8] {
        match &self.0 {
            Body::Whole(whole) => whole,
            Body::Parted(parts) => &parts.front,
        }
    }

    fn word(&self, at: usize) -> i64 {
        i64::from_ne_bytes(self.front().as_chunks().0[at])
    }

    fn value_at(&self) -> usize {
        KEY_AT + self.word(5) as usize
    }

    pub(crate) fn header(&self) -> Header {
        Header {
            created: Revision(self.word(0)),
            modified: Revision(self.word(1)),
            version: self.word(2),
            lease: LeaseId(self.word(3)),
            offset: self.word(4).cast_unsigned(),
        }
    }

    /// The key.
    pub fn key(&self) -> &[u8] {
        &self.front()[KEY_AT..self.value_at()]
    }

    pub(crate) fn value(&self) -> &[u8] {
        match &self.0 {
            Body::Whole(whole) => &whole[self.value_at()..],
            Body::Parted(parts) => &parts.value,
        }
    }

    /// The revision that wrote it.
    pub fn revision(&self) -> Revision {
        self.header().modified
    }

    /// Where the entry that wrote it lies.
    pub fn offset(&self) -> LogOffset {
        self.header().offset
    }

    /// Whether it says that the key was deleted.
    pub fn is_deletion(&self) -> bool {
        self.header().version == 0
    }

    /// Whether the key did not exist before it.
    pub(crate) fn is_creation(&self) -> bool {
        self.header().version == 1
    }

    /// The size of its header, key and value.
    pub fn bytes(&self) -> u64 {
        (self.value_at() + self.value().len()) as u64
    }

    /// What a store spends on it: the allocator's blocks, its share of the tree, and its lease's copy of the key.
    pub(crate) fn memory_bytes(&self) -> u64 {
        let own = match &self.0 {
            Body::Whole(whole) => block_for(COUNTS_BYTES + whole.len()),
            Body::Parted(parts) => parted_blocks(parts.front.len(), parts.value.len()),
        };
        // A branch has a copy of one key in each leaf, and a leaf has at least eight.
        let in_tree = TREE_BYTES_PER_KEY + self.key().len() / 8;
        let is_leased = self.header().lease.0 != 0;
        let in_lease = if is_leased { block_for(COUNTS_BYTES + self.key().len()) + in_tree } else { 0 };
        // A client can make the long keys those that are copied, so what makes them long counts in full.
        let if_chosen = self.key().len().saturating_sub(LONG_KEY_BYTES) * 7 / 8;
        (own + in_tree + in_lease + if_chosen) as u64
    }

    /// The record as clients see it. This shares its memory.
    pub fn to_key_value(&self) -> KeyValue {
        let Body::Whole(whole) = &self.0 else {
            return KeyValue { value: Bytes::from_owner(ValueOf(self.clone())), ..self.to_key_only() };
        };
        let mut key = Bytes::from_owner(whole.clone());
        let value = key.split_off(self.value_at());
        self.describe(key.split_off(KEY_AT), value)
    }

    pub(crate) fn to_key_only(&self) -> KeyValue {
        self.describe(Bytes::copy_from_slice(self.key()), Bytes::new())
    }

    fn describe(&self, key: Bytes, value: Bytes) -> KeyValue {
        let Header { created, modified, version, lease, .. } = self.header();
        KeyValue { key, value, create_revision: created, mod_revision: modified, version, lease }
    }

    /// All but the revision and the offset, which an entry states once for all its records.
    pub(crate) fn encode_body(&self, out: &mut Vec<u8>) {
        let header = self.header();
        out.bytes(self.key());
        out.signed(header.version);
        if !self.is_deletion() {
            out.signed(header.created.0);
            out.signed(header.lease.0);
            out.bytes(self.value());
        }
    }

    pub(crate) fn decode_body(
        from: &mut Source,
        modified: Revision,
        offset: LogOffset,
    ) -> Result<Record, Malformed> {
        let key = from.bytes()?;
        let header = Header { modified, offset, version: from.natural()?, ..Header::default() };
        if header.version == 0 {
            return Ok(Record::new(header, key, &[]));
        }
        let header = Header { created: Revision(from.natural()?), lease: LeaseId(from.signed()?), ..header };
        Ok(Record::new(header, key, from.bytes()?))
    }

    pub(crate) fn skip_body(from: &mut Source) -> Result<(), Malformed> {
        let (_key, version) = (from.bytes()?, from.natural()?);
        if version != 0 {
            let (_created, _lease, _value) = (from.natural()?, from.signed()?, from.bytes()?);
        }
        Ok(())
    }

    pub(crate) fn skip(from: &mut Source) -> Result<(), Malformed> {
        let (_modified, _offset) = (from.natural()?, from.number()?);
        Record::skip_body(from)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.signed(self.revision().0);
        out.number(self.header().offset);
        self.encode_body(out);
    }

    pub(crate) fn decode(from: &mut Source) -> Result<Record, Malformed> {
        let (modified, offset) = (Revision(from.natural()?), from.number()?);
        Record::decode_body(from, modified, offset)
    }
}

impl Item for Record {
    type Key = [u8];
    type Separator = Arc<[u8]>;

    fn key(&self) -> &[u8] {
        Record::key(self)
    }

    fn separator(&self) -> Arc<[u8]> {
        Record::key(self).into()
    }

    fn sort_bytes(key: &[u8]) -> &[u8] {
        key
    }
}

/// A put or a deletion, and the version that it replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The new version, or the deletion.
    pub record: Record,
    /// The version before it, if the key existed.
    pub previous: Option<Record>,
}

impl Change {
    /// What both take up in memory.
    pub fn bytes(&self) -> u64 {
        self.record.bytes() + self.previous.as_ref().map_or(0, Record::bytes)
    }

    /// The change as clients see it. This takes several times the memory, so it is made only when it is sent.
    pub fn to_event(&self) -> Event {
        Event {
            deleted: self.record.is_deletion(),
            kv: self.record.to_key_value(),
            previous: self.previous.as_ref().map(Record::to_key_value),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(value: &[u8]) -> Record {
        Record::new(Header { version: 1, ..Header::default() }, b"key", value)
    }

    #[test]
    fn a_value_of_any_length_comes_back_as_it_was_and_is_not_copied() {
        let bytes: Vec<u8> = (0..5000).map(|at| (at % 251) as u8).collect();
        for value in (1..bytes.len()).map(|length| &bytes[..length]) {
            let (record, mut encoded) = (record(value), Vec::new());
            let shown = record.to_key_value();
            assert_eq!((&*shown.key, &*shown.value), (&b"key"[..], value));
            assert_eq!(shown.value.as_ptr(), record.value().as_ptr());
            assert_eq!(record.bytes() as usize, KEY_AT + 3 + value.len());
            record.encode(&mut encoded);
            assert_eq!(Record::decode(&mut Source(&encoded)), Ok(record));
        }
    }

    #[test]
    fn only_a_large_value_that_nearly_fills_a_block_is_parted_from_its_key() {
        let is_parted = |length| matches!(record(&vec![0; length]).0, Body::Parted(_));
        assert_eq!([0, 512, 1900, 2049].map(is_parted), [false; 4]);
        assert_eq!([1024, 2000, 2048, 65_536].map(is_parted), [true; 4]);
        assert_eq!(size_of::<Record>(), size_of::<Arc<[u8]>>());
    }
}
