//! The bytes that one node sends another: a [`Stamp`], a [`Packet`], and a checksum of both.
//!
//! The stamp and the checksum are the same in every version, so that a node can tell why it cannot read the rest.

use bytes::Bytes;
use caulk_consensus::{LeaderId, Message, TermIndex, Time, Version, Versions};
use caulk_storage::ClusterId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What every message says of its sender (R15).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The version that it knows its cluster to be at. The packet is in that version's format.
    pub version: Version,
    /// What its program supports.
    pub supported: Versions,
    /// Its cluster's public id, unless it is blank.
    pub cluster: Option<u64>,
    /// Its disk has recorded that authentication has been on in that cluster.
    pub is_guarded: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Packet {
    /// From a node with an empty disk: which cluster is this?
    Hello,
    /// The answer to `Hello`. `None` if this node's disk is empty too.
    Welcome(Option<ClusterId>),
    /// For the peer's consensus. This and the next are dropped unless the stamp names the peer's own cluster.
    Consensus(Box<Message>),
    /// For the peer's service: forwarded requests, and responses to the peer's.
    ForwardBatch {
        /// After a forced recovery the same index or revision may name something else, so other eras are
        /// ignored.
        era: LeaderId,
        /// The sender's. Whatever the responses tell of is at or before it.
        commit: TermIndex,
        /// The rest of the message, which is not copied out of it.
        #[serde(skip)]
        forwarded: Bytes,
    },
    /// From a leader: how much can your disk hold?
    AskCapacity,
    /// The answer to that, in bytes.
    Capacity(u64),
    /// From a leader: my clock shows this, and what does yours?
    AskClock(Time),
    /// The answer to that.
    Clock { asked_at: Time, reading: Time },
    /// From a leader: I have appended your removal, so take no more calls.
    Dismissal,
    /// What the made-up version of the test of upgrades sends for a `ForwardBatch` of the first era.
    #[cfg(feature = "next-version")]
    FirstEraBatch(Bytes),
}

/// A message for a peer. Copying entries into it is costly, so that is left to `into_bytes`, which any thread
/// may call.
#[derive(Clone)]
pub struct Outgoing(Form);

#[derive(Clone)]
enum Form {
    Encoded(Bytes),
    ForwardBatch(Bytes),
    WithEntries(Stamp, Packet),
}

impl Outgoing {
    pub(crate) fn new(stamp: Stamp, packet: Packet) -> Outgoing {
        Outgoing(match &packet {
            #[cfg(feature = "next-version")]
            Packet::ForwardBatch { era, forwarded, .. }
                if stamp.version >= Version::MADE_UP && *era == LeaderId::default() =>
            {
                Form::ForwardBatch(Packet::FirstEraBatch(forwarded.clone()).encode(stamp))
            }
            Packet::Consensus(message) if message.batch().is_some() => Form::WithEntries(stamp, packet),
            Packet::ForwardBatch { .. } => Form::ForwardBatch(packet.encode(stamp)),
            _ => Form::Encoded(packet.encode(stamp)),
        })
    }

    /// Whether it carries clients' requests or their answers. There can be any amount of those, so they must not
    /// keep the log from moving.
    pub fn is_forward_batch(&self) -> bool {
        matches!(self.0, Form::ForwardBatch(_))
    }

    /// About how long it will be.
    pub fn size(&self) -> usize {
        match &self.0 {
            Form::Encoded(bytes) | Form::ForwardBatch(bytes) => bytes.len(),
            Form::WithEntries(_, packet) => packet.size(),
        }
    }

    /// The bytes to send.
    pub fn into_bytes(self) -> Bytes {
        match self.0 {
            Form::Encoded(bytes) | Form::ForwardBatch(bytes) => bytes,
            Form::WithEntries(stamp, packet) => packet.encode(stamp),
        }
    }
}

impl From<Bytes> for Outgoing {
    fn from(bytes: Bytes) -> Outgoing {
        Outgoing(Form::Encoded(bytes))
    }
}

/// What a message between two nodes says, for a trace.
pub fn describe_message(message: &[u8]) -> String {
    match Stamp::split(&Bytes::copy_from_slice(message)).and_then(|(_, rest)| Packet::decode(&rest)) {
        Some(Packet::Consensus(message)) => format!("{message:?}"),
        Some(Packet::ForwardBatch { forwarded, .. }) => format!("ForwardBatch of {} bytes", forwarded.len()),
        Some(packet) => format!("{packet:?}"),
        None => "garbage".into(),
    }
}

/// What a message needs its sender's disk to hold, for a checker.
pub fn reliance_of(message: &Bytes) -> Option<caulk_consensus::Reliance> {
    let Packet::Consensus(message) = Packet::decode(&Stamp::split(message)?.1)? else { return None };
    message.reliance()
}

/// The checksum that ends a message.
pub fn message_checksum(body: &[u8]) -> [u8; 8] {
    xxh3_64(body).to_le_bytes()
}

/// The version that a message's sender knows `cluster` to be at. `None` if the message is damaged, or not of that cluster.
pub fn version_of_sender(message: &Bytes, cluster: u64) -> Option<Version> {
    Stamp::split(message).filter(|(stamp, _)| stamp.cluster == Some(cluster)).map(|(stamp, _)| stamp.version)
}

impl Stamp {
    /// The stamp of an intact message, and the bytes of its packet.
    pub fn split(message: &Bytes) -> Option<(Stamp, Bytes)> {
        let (body, checksum) = message.split_last_chunk()?;
        let body = (message_checksum(body) == *checksum).then_some(body)?;
        let (stamp, rest) = postcard::take_from_bytes(body).ok()?;
        Some((stamp, message.slice_ref(rest)))
    }
}

impl Packet {
    fn size(&self) -> usize {
        let payload = match self {
            Packet::Consensus(message) => message.batch().map_or(0, |batch| batch.bytes.len()),
            Packet::ForwardBatch { forwarded, .. } => forwarded.len(),
            _ => 0,
        };
        payload + 320
    }

    /// TCP's own checksum is too weak for a vote or an acknowledgement to rest on.
    fn encode(&self, stamp: Stamp) -> Bytes {
        let mut bytes = postcard::to_extend(&(stamp, self), Vec::with_capacity(self.size()))
            .expect("our own types encode");
        if let Packet::ForwardBatch { forwarded, .. } = self {
            bytes.extend_from_slice(forwarded);
        }
        if let Packet::Consensus(message) = self
            && let Some(lineage) = &message.lineage
        {
            bytes = postcard::to_extend(lineage, bytes).expect("our own types encode");
        }
        bytes.extend_from_slice(&message_checksum(&bytes));
        bytes.into()
    }

    pub fn decode(bytes: &Bytes) -> Option<Packet> {
        let (mut packet, rest) = postcard::take_from_bytes(bytes).ok()?;
        if let Packet::ForwardBatch { forwarded, .. } = &mut packet {
            *forwarded = bytes.slice_ref(rest);
        }
        if let Packet::Consensus(message) = &mut packet
            && !rest.is_empty()
        {
            message.lineage = Some(postcard::from_bytes(rest).ok()?);
        }
        #[cfg(feature = "next-version")]
        if let Packet::FirstEraBatch(forwarded) = packet {
            return Some(Packet::ForwardBatch {
                era: LeaderId::default(),
                commit: TermIndex::default(),
                forwarded,
            });
        }
        Some(packet)
    }
}
