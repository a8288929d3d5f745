//! The store as a sequence of chunks, byte for byte the same wherever the same entries were applied.
//!
//! ```text
//! first chunk  1 revision compacted era clock leases keys auth_records auth_enabled? auth_revision trim_units
//!              and, after a forced recovery or a restore, or if more follows: history_began log_began
//!              and, from version 2, if there is a gap or one is due: leaps_in_doubt count (after end)*
//!              and, from version 5, if there has been a resumption: count (after last)* count (term nonce kept_to)*
//!              and, from version 5, all of those and the footprints of all changes, and then of deletions.
//!              Each has: since, and twice: count (stem is_prefix first last)*
//! then         2 (lease ttl deadline fresh)*       in order of id; `fresh` is 0, or 1 + the margin
//! then         3 (revision offset body)*            in order of key
//! then         4 change*                           roles, users and tokens, as in `auth/change.rs`
//! ```
//!
//! A chunk ends where the hash of an id or key says, so a stretch of keys that has not changed gives the same
//! chunks in the next checkpoint, and a node that has them need not fetch them again.

use crate::api::{LeaseId, Margin, Revision};
use crate::auth::{Auth, Change};
use crate::codec::{Malformed, Sink, Source};
use crate::footprints::Footprints;
use crate::gaps::Gaps;
use crate::leases::{Lease, MAX_TTL_SECONDS};
use crate::record::Record;
use crate::sorted::{SortedKeys, Stretch};
use crate::store::Store;
use crate::trim_units::TrimUnits;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const SUMMARY: u8 = 1;
pub(crate) const LEASES: u8 = 2;
pub(crate) const KEYS: u8 = 3;
pub(crate) const AUTH: u8 = 4;

/// In usual sizes. A damaged chunk is fetched whole, so this bounds what a flipped bit costs. Only a chunk of a single
/// item is ever longer.
const LONGEST_CHUNK: u64 = 3;
/// No hash ends a chunk before it has this part of the usual size. Clients choose their keys, and could otherwise give
/// each a chunk of its own, which takes a block of the disk and a line of the manifest.
const SHORTEST_CHUNK_DIVISOR: u64 = 4;

impl Store {
    /// About the size of its [chunks](Store::chunks) together. The keys' part is exact, and the rest errs on the large side.
    pub fn checkpoint_bytes(&self) -> u64 {
        self.sizes.encoded_bytes + self.bytes_without_keys()
    }

    /// Chunks of about `chunk_bytes`, made as they are asked for, from a snapshot taken now. No value may be absent.
    pub fn chunks(&self, chunk_bytes: u64) -> impl Iterator<Item = Vec<u8>> + Send + use<> {
        self.chunks_passing(chunk_bytes, |_| ())
    }

    /// The same, and `passed` is told each key as the snapshot lets go of it.
    pub fn chunks_passing<F: FnMut(&[u8]) + Send>(
        &self,
        chunk_bytes: u64,
        mut passed: F,
    ) -> impl Iterator<Item = Vec<u8>> + Send + use<F> {
        let mut summary = vec![SUMMARY];
        summary.signed(self.revision.0);
        summary.signed(self.compacted.0 + 1);
        summary.number(self.era.into());
        summary.number(self.clock);
        summary.number(self.lease_count());
        summary.number(self.key_count());
        summary.number(self.auth.count());
        self.auth.encode_summary(&mut summary);
        self.trim_units.encode(&mut summary);
        let has_gaps = self.gaps != Gaps::default() || self.footprints.is_some();
        if self.history_began.0 > 0 || has_gaps {
            summary.signed(self.history_began.0);
            summary.number(self.log_began);
        }
        if has_gaps {
            self.gaps.encode(self.footprints.is_none(), &mut summary);
        }
        if let Some(footprints) = &self.footprints {
            footprints.encode(&mut summary);
        }

        let leases = cut(self.leases.by_id.clone().into_items(), LEASES, chunk_bytes, |lease, out| {
            out.signed(lease.id.0);
            out.signed(lease.ttl_seconds);
            out.number(lease.deadline);
            out.number(lease.fresh.map_or(0, |margin| 1 + u64::from(margin.0)));
            xxh3_64(&lease.id.0.to_le_bytes())
        });
        let records = self.keys.clone().into_items().inspect(move |record| passed(record.key()));
        let keys = cut(records, KEYS, chunk_bytes, |record, out| {
            record.encode(out);
            xxh3_64(record.key())
        });
        let auth = cut(self.auth.contents(), AUTH, chunk_bytes, |change, out| {
            change.encode(out);
            xxh3_64(change.key())
        });
        std::iter::once(summary).chain(leases).chain(keys).chain(auth)
    }
}

/// `encode` writes an item and returns a hash of its key.
fn cut<T>(
    items: impl Iterator<Item = T>,
    kind: u8,
    chunk_bytes: u64,
    encode: fn(&T, &mut Vec<u8>) -> u64,
) -> impl Iterator<Item = Vec<u8>> {
    let (mut items, shortest) = (items.peekable(), chunk_bytes / SHORTEST_CHUNK_DIVISOR);
    std::iter::from_fn(move || {
        let mut chunk = Vec::with_capacity(chunk_bytes as usize);
        chunk.push(kind);
        while let Some(item) = items.peek() {
            let before = chunk.len();
            let hash = encode(item, &mut chunk);
            if before > 1 && chunk.len() as u64 > LONGEST_CHUNK * chunk_bytes {
                chunk.truncate(before);
                break;
            }
            items.next();
            // Each byte beyond that has the same chance of ending the chunk, whatever the size of the items.
            let bytes_beyond = (chunk.len() as u64).saturating_sub(shortest.max(before as u64));
            if hash % (chunk_bytes - shortest).max(1) < bytes_beyond {
                break;
            }
        }
        (chunk.len() > 1).then_some(chunk)
    })
}

/// A chunk on its way to a [`Loader`]. Making one is most of the work of loading, and any thread can do it.
pub struct Decoded(Contents);

enum Contents {
    Keys(Stretch),
    /// As it came.
    Other(Vec<u8>),
}

impl Decoded {
    /// It needs no other chunk.
    pub fn new(chunk: &[u8]) -> Result<Decoded, Malformed> {
        let Some(records) = chunk.strip_prefix(&[KEYS]) else {
            return Ok(Decoded(Contents::Other(chunk.into())));
        };
        let (from, mut stretch) = (&mut Source(records), Stretch::default());
        while !from.is_empty() {
            stretch.push(Record::decode(from)?)?;
        }
        Ok(Decoded(Contents::Keys(stretch)))
    }
}

/// Makes a store from its chunks, given in order.
#[derive(Default)]
pub struct Loader {
    store: Store,
    keys: SortedKeys,
    /// How many leases, keys, and users, roles and tokens the first chunk announced.
    expected: Option<(u64, u64, u64)>,
}

impl Loader {
    /// Takes the next chunk.
    pub fn push(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        self.push_decoded(Decoded::new(chunk)?)
    }

    /// Takes the next chunk, of which the slow part has been done elsewhere.
    pub fn push_decoded(&mut self, chunk: Decoded) -> Result<(), Malformed> {
        match chunk.0 {
            Contents::Keys(stretch) if self.expected.is_some() => self.keys.append(stretch, &mut self.store),
            Contents::Keys(_) => Err(Malformed),
            Contents::Other(chunk) => self.push_other(&chunk),
        }
    }

    fn push_other(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let (&kind, rest) = chunk.split_first().ok_or(Malformed)?;
        let (from, store) = (&mut Source(rest), &mut self.store);
        match (kind, self.expected) {
            (SUMMARY, None) => {
                store.revision = Revision(from.natural()?);
                store.compacted = Revision(from.natural()? - 1);
                store.era = from.number()?.try_into().map_err(|_| Malformed)?;
                store.clock = from.number()?;
                self.expected = Some((from.number()?, from.number()?, from.number()?));
                store.auth = Arc::new(Auth::decode_summary(from)?);
                store.trim_units = TrimUnits::decode(from)?;
                if !from.is_empty() {
                    (store.history_began, store.log_began) = (Revision(from.natural()?), from.number()?);
                }
                if !from.is_empty() {
                    store.gaps = Gaps::decode(from)?;
                }
                if !from.is_empty() {
                    store.footprints = Some(Footprints::decode(from)?);
                }
            }
            (LEASES, Some(_)) if self.keys.is_empty() => {
                while !from.is_empty() {
                    let (id, ttl_seconds) = (LeaseId(from.signed()?), from.natural()?.min(MAX_TTL_SECONDS));
                    let (deadline, fresh) = (from.number()?, from.number()?.checked_sub(1));
                    let fresh = fresh.map(u32::try_from).transpose().or(Err(Malformed))?.map(Margin);
                    store.leases.insert(Lease::new(id, ttl_seconds, deadline, fresh));
                }
            }
            (AUTH, Some(_)) => {
                while !from.is_empty() {
                    Arc::make_mut(&mut store.auth).load(&Change::decode(from)?);
                }
            }
            _ => return Err(Malformed),
        }
        if from.is_empty() { Ok(()) } else { Err(Malformed) }
    }

    /// The store, unless chunks are missing.
    pub fn finish(mut self) -> Result<Store, Malformed> {
        self.keys.finish(&mut self.store);
        let whole = self.expected
            == Some((self.store.lease_count(), self.store.key_count(), self.store.auth.count()));
        if whole { Ok(self.store) } else { Err(Malformed) }
    }
}

#[test]
fn chosen_keys_do_not_make_short_chunks() {
    let ends_a_chunk = |_: &u32, out: &mut Vec<u8>| {
        out.extend([0; 20]);
        0
    };
    let chunks: Vec<_> = cut(0..64_000, KEYS, 64 << 10, ends_a_chunk).collect();
    assert!(chunks.iter().rev().skip(1).all(|chunk| chunk.len() >= 16 << 10), "{} chunks", chunks.len());
}
