//! One entry's bytes, which are the same on the wire and on every node's disk.
//!
//! The header has a checksum of its own, apart from the hash of the whole entry. So when the payload is damaged, the
//! header still says which entry this was, and where the next begins. `docs/internals/format.md` has the layout.

use crate::ClusterId;
use crate::cluster::WORD;
use crate::packing::unpack;
use bytes::Bytes;
use caulk_consensus::{
    Batch, Configuration, EntryId, Hash, Index, LeaderId, LoggedConfiguration, Offset, Term, Version,
};

/// The size of every entry's header.
pub const HEADER_BYTES: usize = 72;
/// The largest payload whose length a header can hold.
pub const MAX_PAYLOAD_BYTES: usize = (1 << KIND_SHIFT) - 1;

/// The kind shares a word with the payload's length.
const KIND_SHIFT: u32 = 29;
/// The header's checksum covers the rest of the header, from here.
const CHECKED_FROM: usize = 4;
/// The entry's hash covers the header from here, and the payload. It does not cover the padding.
const HASHED_FROM: usize = 20;

/// An entry that has been verified.
#[derive(Clone, Debug)]
pub struct Entry {
    /// The entry before it.
    pub parent: EntryId,
    /// This entry.
    pub id: EntryId,
    /// What it says.
    pub content: Content,
}

/// What an entry says. The first entry of a leader, and each trim, also restate the configuration, so that the log which
/// is left after any trim has one. [`configurations`] reads those.
#[derive(Clone, Debug)]
pub enum Content {
    /// A leader's first entry. Its payload names the leader of the entry before. The version is its configuration's.
    Opening(Version),
    /// Says nothing. It fills the rest of a segment, or gives a leader something to commit.
    Seal,
    /// The log up to and including the entry that this names may be deleted.
    Trim(EntryId),
    /// Holds only a configuration, which states this version.
    Configuration(Version),
    /// Opaque to storage, and as it was before any packing.
    Data(Bytes),
}

/// Which [`Content`] an entry has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Data,
    Seal,
    Opening,
    Trim,
    Configuration,
    /// Data, in the form of `packing`. From version 4.
    Packed,
}

impl Kind {
    const ALL: [Kind; 6] =
        [Kind::Data, Kind::Seal, Kind::Opening, Kind::Trim, Kind::Configuration, Kind::Packed];

    pub(crate) fn has_configuration(self) -> bool {
        !matches!(self, Kind::Data | Kind::Packed | Kind::Seal)
    }
}

/// An entry's header, whose checksum is right. That says nothing of the payload.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// The offset in the log at which the entry begins.
    pub start: Offset,
    /// What the payload is.
    pub kind: Kind,
    /// The payload's length, without its padding.
    pub payload_bytes: usize,
    /// The entry's id. Its `end` includes the padding, and so is where the next entry begins.
    pub id: EntryId,
    /// The hash of the entry before, which this entry's hash covers in turn.
    pub parent_hash: Hash,
    /// What its leader's wall clock read when it was written, in microseconds since 1970 (R10). From version 3, the top bits are an
    /// [`caulk_consensus::AckStamp`].
    pub time: u64,
}

impl Header {
    /// The header that `bytes` begin with, if it was written in this cluster and at `start`.
    pub fn read(cluster: ClusterId, start: Offset, bytes: &[u8]) -> Option<Header> {
        let header = Header::parse(start, bytes)?;
        let check = cluster.short_hash(start, &bytes[CHECKED_FROM..HEADER_BYTES]);
        (check.to_le_bytes() == bytes[..CHECKED_FROM]).then_some(header)
    }

    /// Whether the lengths are those of an entry. Only a seal, which has no payload, is padded far. This spares most hashing.
    pub(crate) fn is_plausible(bytes: &[u8]) -> bool {
        Header::parse(0, bytes)
            .is_some_and(|it| it.payload_bytes == 0 || it.stride() - it.padding_from() < 1 << 20)
    }

    fn parse(start: Offset, bytes: &[u8]) -> Option<Header> {
        let bytes: &[u8; HEADER_BYTES] = bytes.first_chunk()?;
        fn field<const N: usize>(bytes: &[u8; HEADER_BYTES], at: usize) -> [u8; N] {
            *bytes[at..].first_chunk().expect("every field is within the header")
        }
        let kind_and_length = u32::from_le_bytes(field(bytes, 20));
        let payload_bytes = kind_and_length as usize & MAX_PAYLOAD_BYTES;
        let stride = u32::from_le_bytes(field(bytes, 24)) as usize;
        let index = Index(u64::from_le_bytes(field(bytes, 40)));
        if !stride.is_multiple_of(WORD) || stride < HEADER_BYTES + payload_bytes || index.0 == 0 {
            return None;
        }
        let term = Term(u32::from_le_bytes(field(bytes, 28)));
        let leader_id = LeaderId { term, nonce: u64::from_le_bytes(field(bytes, 32)) };
        Some(Header {
            start,
            kind: *Kind::ALL.get((kind_and_length >> KIND_SHIFT) as usize)?,
            payload_bytes,
            id: EntryId {
                leader_id,
                index,
                end: start.checked_add(stride as u64)?,
                hash: Hash(field(bytes, 4)),
            },
            parent_hash: Hash(field(bytes, 48)),
            time: u64::from_le_bytes(field(bytes, 64)),
        })
    }

    /// Writes this header before the payload that is already in `entry`, and gives it its hash.
    pub fn write(&mut self, cluster: ClusterId, entry: &mut [u8]) {
        assert!(
            self.payload_bytes <= MAX_PAYLOAD_BYTES
                && (self.padding_from()..1 << 32).contains(&self.stride())
        );
        let kind_and_length = (self.kind as u32) << KIND_SHIFT | self.payload_bytes as u32;
        entry[20..24].copy_from_slice(&kind_and_length.to_le_bytes());
        entry[24..28].copy_from_slice(&(self.stride() as u32).to_le_bytes());
        entry[28..32].copy_from_slice(&self.id.leader_id.term.0.to_le_bytes());
        entry[32..40].copy_from_slice(&self.id.leader_id.nonce.to_le_bytes());
        entry[40..48].copy_from_slice(&self.id.index.0.to_le_bytes());
        entry[48..64].copy_from_slice(&self.parent_hash.0);
        entry[64..72].copy_from_slice(&self.time.to_le_bytes());
        self.id.hash = cluster.hash(self.start, &entry[HASHED_FROM..self.padding_from()]);
        entry[CHECKED_FROM..HASHED_FROM].copy_from_slice(&self.id.hash.0);
        let check = cluster.short_hash(self.start, &entry[CHECKED_FROM..HEADER_BYTES]);
        entry[..CHECKED_FROM].copy_from_slice(&check.to_le_bytes());
    }

    /// The entry's whole length: header, payload and padding.
    pub fn stride(&self) -> usize {
        (self.id.end - self.start) as usize
    }

    /// Where the padding begins, counted from the start of the entry.
    pub fn padding_from(&self) -> usize {
        HEADER_BYTES + self.payload_bytes
    }

    /// Checks `entry`, which begins with this header, against its hash. If it is intact, returns the entry before it.
    /// The padding is not checked.
    pub fn verify(&self, cluster: ClusterId, entry: &[u8]) -> Option<EntryId> {
        let hashed = entry.get(HASHED_FROM..self.padding_from())?;
        (cluster.hash(self.start, hashed) == self.id.hash).then(|| self.parent(entry))?
    }

    /// Every entry names its parent in full, so that one which survives alone, beyond a gap, can still be placed in a
    /// history.
    fn parent(&self, entry: &[u8]) -> Option<EntryId> {
        let leader_id = match self.kind {
            Kind::Opening => postcard::from_bytes(self.payload(entry)).ok()?,
            _ => self.id.leader_id,
        };
        let index = Index(self.id.index.0 - 1);
        Some(EntryId { leader_id, index, end: self.start, hash: self.parent_hash })
    }

    /// The last entry that may be deleted, if `entry` is a trim.
    pub fn trim(&self, entry: &[u8]) -> Option<EntryId> {
        (self.kind == Kind::Trim).then(|| postcard::from_bytes(self.payload(entry)).ok())?
    }

    /// The configuration in `entry`, if it has one.
    pub fn configuration(&self, entry: &[u8]) -> Option<LoggedConfiguration> {
        let rest = match self.kind {
            Kind::Data | Kind::Packed | Kind::Seal => return None,
            Kind::Opening => postcard::take_from_bytes::<LeaderId>(self.payload(entry)).ok()?.1,
            Kind::Trim => postcard::take_from_bytes::<EntryId>(self.payload(entry)).ok()?.1,
            Kind::Configuration => self.payload(entry),
        };
        let configuration = postcard::from_bytes::<Configuration>(rest).ok()?.into();
        Some(LoggedConfiguration { at: self.id, configuration })
    }

    /// Whether the padding of `entry` is all zeros, as it was written.
    pub fn has_clean_padding(&self, entry: &[u8]) -> bool {
        entry[self.padding_from()..self.stride()].iter().fold(0, |any, byte| any | byte) == 0
    }

    fn payload<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        &entry[HEADER_BYTES..self.padding_from()]
    }
}

/// Whether a batch from a peer holds, byte for byte, the range of entries that it claims to.
pub fn verify(cluster: ClusterId, batch: &Batch) -> bool {
    let (mut last, mut rest) = (batch.range.after, &batch.bytes[..]);
    while !rest.is_empty() {
        let Some(header) = Header::read(cluster, last.end, rest) else { return false };
        let Some((entry, after)) = rest.split_at_checked(header.stride()) else { return false };
        let follows =
            header.verify(cluster, entry) == Some(last) && header.id.leader_id == batch.range.leader_id();
        let is_complete = !header.kind.has_configuration() || header.configuration(entry).is_some();
        if !follows || !is_complete || !header.has_clean_padding(entry) {
            return false;
        }
        (last, rest) = (header.id, after);
    }
    batch.range.is_well_formed() && last == batch.range.last
}

/// The entries of a batch. This checks nothing, so the batch must have been verified when it was read or received.
pub fn entries(batch: &Batch) -> impl Iterator<Item = Entry> + use<> {
    let (mut parent, mut rest) = (batch.range.after, batch.bytes.clone());
    std::iter::from_fn(move || {
        let header = Header::parse(parent.end, &rest)?;
        let payload = || rest.slice(HEADER_BYTES..header.padding_from());
        let version = || header.configuration(&rest).map_or(Version::FIRST, |it| it.configuration.version());
        let content = match header.kind {
            Kind::Data => Content::Data(payload()),
            // No data is empty, so whoever decodes that reports the entry as malformed.
            Kind::Packed => {
                Content::Data(unpack(header.start + HEADER_BYTES as u64, &payload()).unwrap_or_default())
            }
            Kind::Opening => Content::Opening(version()),
            Kind::Configuration => Content::Configuration(version()),
            Kind::Seal | Kind::Trim => header.trim(&rest).map_or(Content::Seal, Content::Trim),
        };
        bytes::Buf::advance(&mut rest, header.stride());
        Some(Entry { parent: std::mem::replace(&mut parent, header.id), id: header.id, content })
    })
}

/// The ids of those entries, without the cost of unpacking any.
pub fn ids(batch: &Batch) -> impl Iterator<Item = EntryId> {
    headers(batch.range.after.end, &batch.bytes).map(|header| header.id)
}

/// The headers of verified `bytes` that lie at `start`.
pub(crate) fn headers(start: Offset, bytes: &[u8]) -> impl Iterator<Item = Header> {
    let header = move |at: Offset| Header::parse(at, bytes.get((at - start) as usize..)?);
    std::iter::successors(header(start), move |last| header(last.id.end))
}

/// The configurations in a batch that has been verified, in order.
pub fn configurations(batch: &Batch) -> Vec<LoggedConfiguration> {
    let (mut start, mut rest, mut found) = (batch.range.after.end, &batch.bytes[..], Vec::new());
    while let Some(header) = Header::parse(start, rest) {
        found.extend(header.configuration(rest));
        (start, rest) = (header.id.end, &rest[header.stride()..]);
    }
    found
}
