//! The state without its values, from which a node can start before it has read those.
//!
//! An index is a list of *sections*. The first is *whole*, and has every key. Each later one is a *delta*, with the keys that have
//! changed since the one before. All the rest of the state is small, and every section has it in full.
//!
//! ```text
//! chunk   piece*
//! piece   1 bytes(keys bytes)            the totals, which a load must arrive at
//!         2 bytes(chunk)                 of a checkpoint of the state without its keys
//!         3 bytes((shared bytes(rest) bytes(stub))*)   a block of keys, in order. Each begins with `shared` bytes of the last
//! stub    nothing (a deletion) | version modified age lease offset value_length      `age` is modified - created
//! ```

mod load;
mod trail;

pub use load::{ColdStore, IndexLoader, IndexPart, IndexedKeys};
pub use trail::Trail;

use crate::api::{LeaseId, Revision};
use crate::codec::{Malformed, Sink, Source};
use crate::record::{Header, Record};
use crate::store::Store;

const TOTALS: u8 = 1;
const REST: u8 = 2;
const BLOCK: u8 = 3;

/// A load can begin at any block, so that threads can share the keys.
const KEYS_PER_BLOCK: usize = 128;
/// Long keys end a block sooner.
const BLOCK_BYTES: usize = 64 << 10;
/// That of the chunks which hold leases and users.
const REST_CHUNK_BYTES: u64 = 64 << 10;

impl Store {
    /// A whole section in chunks of about `chunk_bytes`, made as they are asked for, from a snapshot taken now.
    pub fn index_chunks(&self, chunk_bytes: u64) -> impl Iterator<Item = Vec<u8>> + Send + use<> {
        let (mut records, mut stub) = (self.keys.clone().into_items(), Vec::new());
        let blocks = blocks(move |block| {
            let record = records.next()?;
            stub.clear();
            encode_stub(&record, &mut stub);
            block.push(record.key(), &stub);
            Some(())
        });
        join(self.pieces_without_keys().chain(blocks), chunk_bytes)
    }

    /// The same for a delta. `trail` has the changes since the last section. This keeps no snapshot of the keys.
    pub fn delta_chunks(
        &self,
        trail: Trail,
        chunk_bytes: u64,
    ) -> impl Iterator<Item = Vec<u8>> + Send + use<> {
        let sorted = std::iter::once(trail).flat_map(|trail| {
            let mut latest = trail.latest().into_iter();
            Vec::from_iter(blocks(|block| latest.next().map(|(key, stub)| block.push(key, stub))))
        });
        join(self.pieces_without_keys().chain(sorted), chunk_bytes)
    }

    /// About the size of what every section repeats: the leases, users, roles and tokens.
    pub fn bytes_without_keys(&self) -> u64 {
        self.bytes() - self.sizes.bytes + self.auth.memory_bytes()
    }

    fn pieces_without_keys(&self) -> impl Iterator<Item = (u8, Vec<u8>)> + Send + use<> {
        let mut totals = Vec::new();
        totals.number(self.key_count());
        totals.number(self.sizes.bytes);
        let mut rest = self.clone();
        (rest.keys, rest.sizes) = Default::default();
        [(TOTALS, totals)].into_iter().chain(rest.chunks(REST_CHUNK_BYTES).map(|chunk| (REST, chunk)))
    }
}

fn encode_stub(record: &Record, out: &mut Vec<u8>) {
    let Header { created, modified, version, lease, offset } = record.header();
    if !record.is_deletion() {
        let age = modified.0.wrapping_sub(created.0);
        [version, modified.0, age, lease.0].into_iter().for_each(|number| out.signed(number));
        out.number(offset);
        out.number(record.value_len() as u64);
    }
}

fn decode_stub(key: &[u8], stub: &[u8]) -> Result<Record, Malformed> {
    if stub.is_empty() {
        return Ok(Record::new(Header::default(), key, &[]));
    }
    let from = &mut Source(stub);
    let (version, modified) = (from.natural()?, Revision(from.natural()?));
    let created = Revision(modified.0.wrapping_sub(from.signed()?));
    let header =
        Header { created, modified, version, lease: LeaseId(from.signed()?), offset: from.number()? };
    let value_len = u32::try_from(from.number()?).or(Err(Malformed))?;
    (from.is_empty() && version > 0)
        .then(|| Record::without_value(header, key, value_len as usize))
        .ok_or(Malformed)
}

#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    count: usize,
    last_key: Vec<u8>,
}

impl Block {
    fn push(&mut self, key: &[u8], stub: &[u8]) {
        let shared = key.iter().zip(&self.last_key).take_while(|(a, b)| a == b).count();
        self.bytes.number(shared as u64);
        self.bytes.bytes(&key[shared..]);
        self.bytes.bytes(stub);
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
        self.count += 1;
    }
}

/// `push_next` adds a key, if any is left.
fn blocks(mut push_next: impl FnMut(&mut Block) -> Option<()>) -> impl Iterator<Item = (u8, Vec<u8>)> {
    std::iter::from_fn(move || {
        let mut block = Block { bytes: Vec::with_capacity(32 * KEYS_PER_BLOCK), ..Block::default() };
        while block.count < KEYS_PER_BLOCK
            && block.bytes.len() < BLOCK_BYTES
            && push_next(&mut block).is_some()
        {}
        (block.count > 0).then_some((BLOCK, block.bytes))
    })
}

fn join(mut pieces: impl Iterator<Item = (u8, Vec<u8>)>, chunk_bytes: u64) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(move || {
        let mut chunk = Vec::new();
        for (kind, piece) in pieces.by_ref() {
            chunk.push(kind);
            chunk.bytes(&piece);
            if chunk.len() as u64 >= chunk_bytes {
                break;
            }
        }
        (!chunk.is_empty()).then_some(chunk)
    })
}
