//! Lays out a batch of entries. Only the leader does this, and followers write its bytes unchanged.
//!
//! So an entry lies at the same offset on every node, and any node can repair another by sending a range of its own
//! log.

use crate::cluster::WORD;
use crate::entry::{HEADER_BYTES, Header, Kind, MAX_PAYLOAD_BYTES};
use crate::packing::{Compression, Packed};
use crate::{ClusterId, envelope, writes};
use caulk_consensus::{
    Batch, Configuration, EntryId, EntryRange, Index, LeaderId, LoggedConfiguration, Offset, Version,
};
use std::sync::Arc;

/// A batch that a leader is putting together.
pub struct Draft {
    cluster: ClusterId,
    block_bytes: u64,
    segment_bytes: u64,
    after: EntryId,
    leader_id: LeaderId,
    /// The one that is in force from the first entry that states it.
    configuration: Arc<Configuration>,
    version: Version,
    compression: Compression,
    /// By how much packing has shortened its entries.
    saved_bytes: usize,
    headers: Vec<Header>,
    bytes: Vec<u8>,
}

impl Draft {
    pub(crate) fn new(
        cluster: ClusterId,
        block_bytes: u64,
        segment_bytes: u64,
        after: EntryId,
        leader_id: LeaderId,
        configuration: Arc<Configuration>,
        directory_version: Version,
    ) -> Draft {
        let version = configuration.version().min(directory_version);
        let (headers, bytes) = Default::default();
        let mut draft = Draft {
            cluster,
            block_bytes,
            segment_bytes,
            after,
            leader_id,
            configuration,
            version,
            compression: Compression::None,
            saved_bytes: 0,
            headers,
            bytes,
        };
        if leader_id != after.leader_id {
            draft.place(Kind::Opening, &envelope::encode(&(after.leader_id, &*draft.configuration)));
        }
        draft
    }

    /// The newest version whose formats its entries may use (R15). The log has stated that version, and the leader's
    /// directory is at it, which it is only once that has been committed.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Has it pack the data that is pushed from now on, if its version allows.
    pub fn pack(&mut self, compression: Compression) {
        if self.version >= Version::FOURTH {
            self.compression = compression;
        }
    }

    /// How it stores values.
    pub fn compression(&self) -> Compression {
        self.compression
    }

    /// The offset at which the draft ends so far. The next entry begins there, unless it has to start a new segment.
    pub fn end(&self) -> Offset {
        self.after.end + self.bytes.len() as u64
    }

    /// Where its batch would lie, if it were finished now.
    pub fn span(&self) -> std::ops::Range<Offset> {
        let seal = if self.is_empty() { HEADER_BYTES as u64 } else { 0 };
        self.after.end..(self.end() + seal).next_multiple_of(self.block_bytes)
    }

    /// The draft's size so far.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The same, if nothing were compressed. That is the measure of the work that it makes.
    pub fn expanded_bytes(&self) -> usize {
        self.bytes.len() + self.saved_bytes
    }

    /// Whether it has no entry yet.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Adds an entry, and returns its index. Its hash is known only once the draft is finished.
    pub fn push(&mut self, payload: &[u8]) -> Index {
        let Some(packed) = Packed::new(payload, self.compression, self.block_bytes) else {
            return self.push_within_a_segment(Kind::Data, payload);
        };
        self.make_room_for(packed.most_bytes());
        self.saved_bytes += payload.len().saturating_sub(packed.most_bytes());
        let cluster = self.cluster;
        self.place_with(Kind::Packed, |start, out| packed.write(cluster, start, out))
    }

    /// Adds an entry which says that the log up to and including `to` may be deleted, and returns its index.
    pub fn push_trim(&mut self, to: EntryId) -> Index {
        self.push_within_a_segment(Kind::Trim, &envelope::encode(&(to, &*self.configuration)))
    }

    /// Adds an entry that holds only the draft's configuration.
    pub fn push_configuration(&mut self) -> Index {
        self.push_within_a_segment(Kind::Configuration, &envelope::encode(&*self.configuration))
    }

    /// Pads the batch to whole blocks, and hashes its entries. The next batch then shares no block with this one, and
    /// cannot harm it by tearing. An empty draft becomes one seal. `time` is from [`crate::WriteDate`].
    pub fn finish(mut self, mut time: u64) -> Batch {
        let end = self.span().end;
        if self.is_empty() {
            self.place(Kind::Seal, &[]);
        }
        self.pad_to(end);
        let mut last = self.after;
        for header in &mut self.headers {
            (header.parent_hash, header.time) = (last.hash, time);
            header.write(self.cluster, &mut self.bytes[(header.start - self.after.end) as usize..]);
            (last, time) = (header.id, writes::date_of_the_rest(time));
        }
        assert!(last.end == self.end() && last.end.is_multiple_of(self.block_bytes));
        let stating = self.headers.iter().filter(|header| header.kind.has_configuration());
        let logged = |header: &Header| LoggedConfiguration {
            at: header.id,
            configuration: self.configuration.clone(),
        };
        let configurations = stating.map(logged).collect();
        let batch =
            Batch { range: EntryRange { after: self.after, last }, bytes: self.bytes.into(), configurations };
        debug_assert!(crate::entry::verify(self.cluster, &batch), "followers would refuse {batch:?}");
        batch
    }

    fn push_within_a_segment(&mut self, kind: Kind, payload: &[u8]) -> Index {
        self.make_room_for(payload.len());
        self.place(kind, payload)
    }

    /// An entry that lay in two segments would be lost with either. So one that does not fit goes in the next
    /// segment, after a seal, unless it is too large for any.
    fn make_room_for(&mut self, payload_bytes: usize) {
        let (size, boundary) = ((HEADER_BYTES + payload_bytes) as u64, self.boundary());
        if self.end() + size > boundary
            && size <= self.segment_bytes
            && self.end() + HEADER_BYTES as u64 <= boundary
        {
            self.place(Kind::Seal, &[]);
            self.pad_to(boundary);
        }
    }

    fn place(&mut self, kind: Kind, payload: &[u8]) -> Index {
        self.place_with(kind, |_, out| out.extend_from_slice(payload))
    }

    /// `append` is told where in the log the payload begins.
    fn place_with(&mut self, kind: Kind, append: impl FnOnce(Offset, &mut Vec<u8>)) -> Index {
        let index = Index(self.after.index.0 + self.headers.len() as u64 + 1);
        let id = EntryId { leader_id: self.leader_id, index, ..EntryId::GENESIS };
        let start = self.end();
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
        append(self.end(), &mut self.bytes);
        let payload_bytes = (self.end() - start) as usize - HEADER_BYTES;
        assert!(payload_bytes <= MAX_PAYLOAD_BYTES);
        self.headers.push(Header {
            start,
            kind,
            payload_bytes,
            id,
            parent_hash: Default::default(),
            time: 0,
        });
        self.pad_to(self.end().next_multiple_of(WORD as u64));
        if self.boundary() - self.end() < HEADER_BYTES as u64 {
            self.pad_to(self.boundary());
        }
        index
    }

    /// Where the segment that is being filled ends.
    fn boundary(&self) -> Offset {
        (self.end() + 1).next_multiple_of(self.segment_bytes)
    }

    fn pad_to(&mut self, end: Offset) {
        assert!(end >= self.end(), "padding would cut an entry short");
        self.bytes.resize((end - self.after.end) as usize, 0);
        if let Some(last) = self.headers.last_mut() {
            last.id.end = end;
        }
    }
}
