//! One version of one key, as the store holds it.
//!
//! A record is copied out of the request or entry that brought it, so that the store never keeps a network
//! buffer or a batch alive. It is then shared by snapshots, responses and events.
//!
//! Most records are a single allocation. But values tend to be at or just under a round size, and the header
//! and the key would push such a record into the allocator's next size class, which is a quarter larger. Such a
//! value gets an allocation of its own.
//!
//! A record that came from an index has only its value's length. The value is *absent* until it has been read. It is then put
//! in place once, for every snapshot that shares the record.

use crate::api::{Event, KeyValue, LeaseId, Revision};
use crate::codec::{Malformed, Sink, Source, number_bytes};
use crate::tree::Item;
use bytes::Bytes;
use std::sync::{Arc, OnceLock};

/// An answer is charged only once it has been made, so it must share any longer key with the store.
const LONGEST_COPIED_KEY: usize = 256;

/// Where in the log an entry was written.
pub type LogOffset = u64;

/// One version of one key, or its deletion. In memory it is a header, the key's length, the key and the value.
#[derive(Clone, Debug)]
pub struct Record(Body);

#[derive(Clone, Debug)]
enum Body {
    Whole(Arc<[u8]>),
    Parted(Arc<Parts>),
}

#[derive(Debug)]
struct Parts {
    /// All that comes before the value.
    front: Box<[u8]>,
    value: OnceLock<Box<[u8]>>,
    value_len: usize,
}

/// A record that lies in a chunk or an entry.
#[derive(Clone, Copy)]
pub(crate) struct Borrowed<'a> {
    pub header: Header,
    pub key: &'a [u8],
    pub value: &'a [u8],
}

/// Lends a record's value to a [`Bytes`].
struct ValueOf(Record);

struct KeyOf(Record);

impl AsRef<[u8]> for KeyOf {
    fn as_ref(&self) -> &[u8] {
        self.0.key()
    }
}

impl AsRef<[u8]> for ValueOf {
    fn as_ref(&self) -> &[u8] {
        self.0.present_value()
    }
}

/// A deletion has only `modified` and `offset`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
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

impl Header {
    fn words(self, key: &[u8]) -> [[u8; 8]; 6] {
        let Header { created, modified, version, lease, offset } = self;
        [created.0, modified.0, version, lease.0, offset.cast_signed(), key.len() as i64]
            .map(i64::to_ne_bytes)
    }
}

impl<'a> Borrowed<'a> {
    pub fn decode(from: &mut Source<'a>) -> Result<Borrowed<'a>, Malformed> {
        let (modified, offset) = (Revision(from.natural()?), from.number()?);
        Borrowed::decode_body(from, modified, offset)
    }

    fn decode_body(from: &mut Source<'a>, modified: Revision, offset: LogOffset) -> Result<Self, Malformed> {
        let key = from.bytes()?;
        let header = Header { modified, offset, version: from.natural()?, ..Header::default() };
        if header.version == 0 {
            return Ok(Borrowed { header, key, value: &[] });
        }
        let header = Header { created: Revision(from.natural()?), lease: LeaseId(from.signed()?), ..header };
        Ok(Borrowed { header, key, value: from.bytes()? })
    }

    fn to_record(self) -> Record {
        Record::new(self.header, self.key, self.value)
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Record) -> bool {
        self.front()[..self.value_at()] == other.front()[..other.value_at()]
            && (self.value_len(), self.value()) == (other.value_len(), other.value())
    }
}

impl Eq for Record {}

impl Record {
    /// What [`Record::bytes`] counts besides the key and the value.
    pub(crate) const HEADER_BYTES: u64 = KEY_AT as u64;

    pub(crate) fn new(header: Header, key: &[u8], value: &[u8]) -> Record {
        if is_better_parted(KEY_AT + key.len(), value.len()) {
            return Record::parted(header, key, OnceLock::from(Box::from(value)), value.len());
        }
        let words = header.words(key);
        let mut record: Arc<[u8]> = std::iter::repeat_n(0, KEY_AT + key.len() + value.len()).collect();
        let (head, rest) = Arc::get_mut(&mut record).expect("just made").split_at_mut(KEY_AT);
        head.copy_from_slice(words.as_flattened());
        rest[..key.len()].copy_from_slice(key);
        rest[key.len()..].copy_from_slice(value);
        Record(Body::Whole(record))
    }

    /// Its value is absent, unless that is empty.
    pub(crate) fn without_value(header: Header, key: &[u8], value_len: usize) -> Record {
        match value_len {
            0 => Record::new(header, key, &[]),
            _ => Record::parted(header, key, OnceLock::new(), value_len),
        }
    }

    fn parted(header: Header, key: &[u8], value: OnceLock<Box<[u8]>>, value_len: usize) -> Record {
        let front = [header.words(key).as_flattened(), key].concat().into();
        Record(Body::Parted(Arc::new(Parts { front, value, value_len })))
    }

    /// Gives it the value of `source`, if it lacks one, and that is the very same version of the same key.
    pub(crate) fn fill(&self, source: Borrowed) {
        if let Body::Parted(parts) = &self.0
            && (self.header(), self.key(), parts.value_len) == (source.header, source.key, source.value.len())
        {
            parts.value.get_or_init(|| source.value.into());
        }
    }

    /// The same, from another copy.
    pub(crate) fn fill_from(&self, copy: &Record) {
        if let Some(source) = self.is_absent().then(|| copy.borrowed()).flatten() {
            self.fill(source);
        }
    }

    /// `None` if its value is absent.
    fn borrowed(&self) -> Option<Borrowed<'_>> {
        Some(Borrowed { header: self.header(), key: self.key(), value: self.value()? })
    }

    /// Whether its value has yet to be read.
    pub fn is_absent(&self) -> bool {
        matches!(&self.0, Body::Parted(parts) if parts.value.get().is_none())
    }

    /// Whether its value is absent, and anything else still has the record.
    pub fn is_wanted(&self) -> bool {
        matches!(&self.0, Body::Parted(parts) if parts.value.get().is_none() && Arc::strong_count(parts) > 1)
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

    /// `None` while it is absent.
    pub(crate) fn value(&self) -> Option<&[u8]> {
        match &self.0 {
            Body::Whole(whole) => Some(&whole[self.value_at()..]),
            Body::Parted(parts) => parts.value.get().map(|value| &**value),
        }
    }

    /// For the last step before a value leaves. The caller has made sure of it, and no mistake there may pass for an empty one.
    fn present_value(&self) -> &[u8] {
        self.value().expect("a value that is absent was about to be used")
    }

    pub(crate) fn value_len(&self) -> usize {
        match &self.0 {
            Body::Whole(whole) => whole.len() - self.value_at(),
            Body::Parted(parts) => parts.value_len,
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
        match &self.0 {
            Body::Whole(whole) => whole.len() as u64,
            Body::Parted(parts) => (parts.front.len() + parts.value_len) as u64,
        }
    }

    /// Reads the cache line that dropping it writes. The result means nothing.
    #[inline]
    pub(crate) fn touch_counts(&self) -> usize {
        match &self.0 {
            Body::Whole(whole) => Arc::strong_count(whole),
            Body::Parted(parts) => Arc::strong_count(parts),
        }
    }

    /// The same, and those of its header and an ordinary key. Unlike in [`Record::key`], no load waits for another.
    #[inline]
    pub(crate) fn touch_front(&self) -> usize {
        let byte = |at| self.front().get(at).map_or(0, |&byte: &u8| usize::from(byte));
        self.touch_counts() ^ byte(KEY_AT) ^ byte(KEY_AT + 48)
    }

    /// What a store spends on it: the allocator's blocks, its share of the tree, and its lease's copy of the key.
    /// The quota goes by this, so it depends on the lengths alone, and not on how the record was loaded.
    pub(crate) fn memory_bytes(&self) -> u64 {
        let own = match &self.0 {
            Body::Whole(whole) => block_for(COUNTS_BYTES + whole.len()),
            Body::Parted(parts) if is_better_parted(parts.front.len(), parts.value_len) => {
                parted_blocks(parts.front.len(), parts.value_len)
            }
            Body::Parted(parts) => block_for(COUNTS_BYTES + parts.front.len() + parts.value_len),
        };
        // A branch has a copy of one key in each leaf, and a leaf has at least eight.
        let in_tree = TREE_BYTES_PER_KEY + self.key().len() / 8;
        let is_leased = self.header().lease.0 != 0;
        let in_lease = if is_leased { block_for(COUNTS_BYTES + self.key().len()) + in_tree } else { 0 };
        // A client can make the long keys those that are copied, so what makes them long counts in full.
        let if_chosen = self.key().len().saturating_sub(LONG_KEY_BYTES) * 7 / 8;
        (own + in_tree + in_lease + if_chosen) as u64
    }

    /// The record as clients see it. This shares its memory. No entry or event has a record whose value is absent, for which
    /// this panics.
    pub fn to_key_value(&self) -> KeyValue {
        let Body::Whole(whole) = &self.0 else {
            return KeyValue { value: Bytes::from_owner(ValueOf(self.clone())), ..self.to_key_only() };
        };
        let mut key = Bytes::from_owner(whole.clone());
        let value = key.split_off(self.value_at());
        self.describe(key.split_off(KEY_AT), value)
    }

    /// The same without an allocation: its key, its value, and the rest.
    pub fn parts(&self) -> (&[u8], &[u8], KeyValue) {
        (self.key(), self.present_value(), self.describe(Bytes::new(), Bytes::new()))
    }

    pub(crate) fn to_key_only(&self) -> KeyValue {
        let key = match self.key() {
            short if short.len() <= LONGEST_COPIED_KEY => Bytes::copy_from_slice(short),
            _ => Bytes::from_owner(KeyOf(self.clone())),
        };
        self.describe(key, Bytes::new())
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
            out.bytes(self.present_value());
        }
    }

    pub(crate) fn decode_body(
        from: &mut Source,
        modified: Revision,
        offset: LogOffset,
    ) -> Result<Record, Malformed> {
        Borrowed::decode_body(from, modified, offset).map(Borrowed::to_record)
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

    /// How much [`Record::encode`] writes. The value may be absent.
    pub(crate) fn encoded_bytes(&self) -> u64 {
        let words = (0..KEY_AT / 8).map(|at| self.word(at).cast_unsigned());
        let numbers: u64 = words.chain([self.value_len() as u64]).map(number_bytes).sum();
        numbers + self.bytes() - Record::HEADER_BYTES
    }

    pub(crate) fn decode(from: &mut Source) -> Result<Record, Malformed> {
        Borrowed::decode(from).map(Borrowed::to_record)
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

    /// Whether the value of the version before it is absent.
    pub(crate) fn lacks_previous(&self) -> bool {
        self.previous.as_ref().is_some_and(Record::is_absent)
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
            assert_eq!(shown.value.as_ptr(), record.value().unwrap().as_ptr());
            assert_eq!(record.bytes() as usize, KEY_AT + 3 + value.len());
            record.encode(&mut encoded);
            assert_eq!(record.encoded_bytes(), encoded.len() as u64);
            assert_eq!(Record::decode(&mut Source(&encoded)), Ok(record));
        }
    }

    #[test]
    fn a_long_key_is_not_copied_into_an_answer() {
        for value_length in [1, 1 << 20] {
            let record = Record::new(record(b"v").header(), &[7; 100_000], &vec![0; value_length]);
            for shown in [record.to_key_only(), record.to_key_value()] {
                assert_eq!(shown.key.as_ptr_range(), record.key().as_ptr_range());
            }
        }
    }

    #[test]
    fn an_absent_value_counts_as_much_and_is_filled_only_from_the_same_version() {
        for length in [1, 100, 430, 1024, 2000, 2049] {
            let whole = record(&vec![7; length]);
            let (absent, source) =
                (Record::without_value(whole.header(), b"key", length), whole.borrowed().unwrap());
            assert_eq!((absent.bytes(), absent.memory_bytes()), (whole.bytes(), whole.memory_bytes()));
            absent.fill(Borrowed { key: b"kez", ..source });
            absent.fill(Borrowed { value: &source.value[1..], ..source });
            absent.fill(Borrowed { header: Header { modified: Revision(9), ..source.header }, ..source });
            assert_eq!(absent.value(), None);
            absent.clone().fill(source);
            assert_eq!(absent, whole);
        }
    }

    #[test]
    #[should_panic = "absent"]
    fn an_absent_value_is_never_shown() {
        Record::without_value(Header { version: 1, ..Header::default() }, b"key", 1).to_key_value();
    }

    #[test]
    fn only_a_large_value_that_nearly_fills_a_block_is_parted_from_its_key() {
        let is_parted = |length| matches!(record(&vec![0; length]).0, Body::Parted(_));
        assert_eq!([0, 512, 1900, 2049].map(is_parted), [false; 4]);
        assert_eq!([1024, 2000, 2048, 65_536].map(is_parted), [true; 4]);
        assert_eq!(size_of::<Record>(), size_of::<Arc<[u8]>>());
    }
}
