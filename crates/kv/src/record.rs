//! One version of one key.
//!
//! A record is a single allocation of exactly its own size. It is copied out of the request or entry that
//! brought it, so the store never keeps a network buffer or a batch alive, and is then shared by snapshots,
//! responses and events.

use crate::api::{Event, KeyValue, LeaseId, Revision};
use crate::codec::{Malformed, Sink, Source};
use crate::tree::Item;
use bytes::Bytes;
use std::sync::Arc;

/// Where in the log an entry was written.
pub type Place = u64;

/// A [`Header`], the key's length, the key, the value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record(Arc<[u8]>);

/// A deletion has only `modified` and `place`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Header {
    pub created: Revision,
    pub modified: Revision,
    pub version: i64,
    pub lease: LeaseId,
    pub place: Place,
}

const KEY_AT: usize = 6 * 8;

impl Record {
    pub(crate) fn new(header: Header, key: &[u8], value: &[u8]) -> Record {
        let Header { created, modified, version, lease, place } = header;
        let words = [created.0, modified.0, version, lease.0, place.cast_signed(), key.len() as i64];
        let mut record: Arc<[u8]> = std::iter::repeat_n(0, KEY_AT + key.len() + value.len()).collect();
        let (head, rest) = Arc::get_mut(&mut record).expect("just made").split_at_mut(KEY_AT);
        head.copy_from_slice(words.map(i64::to_ne_bytes).as_flattened());
        rest[..key.len()].copy_from_slice(key);
        rest[key.len()..].copy_from_slice(value);
        Record(record)
    }

    fn word(&self, at: usize) -> i64 {
        i64::from_ne_bytes(self.0.as_chunks().0[at])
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
            place: self.word(4).cast_unsigned(),
        }
    }

    pub fn key(&self) -> &[u8] {
        &self.0[KEY_AT..self.value_at()]
    }

    pub(crate) fn value(&self) -> &[u8] {
        &self.0[self.value_at()..]
    }

    pub fn revision(&self) -> Revision {
        self.header().modified
    }

    pub fn place(&self) -> Place {
        self.header().place
    }

    pub fn is_deletion(&self) -> bool {
        self.header().version == 0
    }

    /// What it takes up in memory.
    pub fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    /// Shares the record's memory.
    pub fn to_key_value(&self) -> KeyValue {
        let mut key = Bytes::from_owner(self.0.clone());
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

    /// All but the revision and the place, which an entry states once for all its records.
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
        place: Place,
    ) -> Result<Record, Malformed> {
        let key = from.bytes()?;
        let header = Header { modified, place, version: from.natural()?, ..Header::default() };
        if header.version == 0 {
            return Ok(Record::new(header, key, &[]));
        }
        let header = Header { created: Revision(from.natural()?), lease: LeaseId(from.signed()?), ..header };
        Ok(Record::new(header, key, from.bytes()?))
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.signed(self.revision().0);
        out.number(self.header().place);
        self.encode_body(out);
    }

    pub(crate) fn decode(from: &mut Source) -> Result<Record, Malformed> {
        let (modified, place) = (Revision(from.natural()?), from.number()?);
        Record::decode_body(from, modified, place)
    }
}

impl Item for Record {
    type Key = [u8];
    type Fence = Arc<[u8]>;

    fn key(&self) -> &[u8] {
        Record::key(self)
    }

    fn fence(&self) -> Arc<[u8]> {
        Record::key(self).into()
    }

    fn spelling(key: &[u8]) -> &[u8] {
        key
    }
}

/// A put or a deletion, and the version that it replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub record: Record,
    pub previous: Option<Record>,
}

impl Change {
    pub fn bytes(&self) -> u64 {
        self.record.bytes() + self.previous.as_ref().map_or(0, Record::bytes)
    }

    /// As in etcd, what a change at or below `compacted` replaced is no longer to be seen.
    /// And where one transaction changed a key twice, both events show what was there before it: `all` has
    /// this change's revision, whole.
    pub(crate) fn to_event<'a>(
        &'a self,
        compacted: Revision,
        mut all: impl Iterator<Item = &'a Change>,
    ) -> Event {
        let (key, revision) = (self.record.key(), self.record.revision());
        let is_twin = |record: &Record| record.revision() == revision && record.key() == key;
        let first = self.previous.as_ref().filter(|previous| is_twin(previous));
        let first = first.and_then(|_| all.find(|change| is_twin(&change.record))).unwrap_or(self);
        let previous = first.previous.as_ref().filter(|_| revision > compacted);
        Event {
            deleted: self.record.is_deletion(),
            kv: self.record.to_key_value(),
            previous: previous.map(Record::to_key_value),
        }
    }
}
