//! The bytes that one node sends another.

use bytes::Bytes;
use caulk_consensus::{LeaderId, Message};
use caulk_storage::ClusterId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Seeds the checksum, so that a node which speaks another version is not misunderstood.
const VERSION: u64 = 6;

#[derive(Debug, Serialize, Deserialize)]
pub enum Packet {
    /// From a node with an empty disk: which cluster is this?
    Hello,
    /// The answer to `Hello`. `None` if this node's disk is empty too.
    Welcome(Option<ClusterId>),
    /// For the peer's consensus. It is dropped unless `cluster` is the peer's own.
    Consensus { cluster: u64, message: Box<Message> },
    /// For the peer's service: forwarded requests, and responses to the peer's.
    ForwardBatch {
        cluster: u64,
        /// After a forced recovery the same index or revision may name something else, so other eras are
        /// ignored.
        era: LeaderId,
        /// The rest of the message, which is not copied out of it.
        #[serde(skip)]
        forwarded: Bytes,
    },
}

/// A message for a peer. Copying entries into it is costly, so that is left to `into_bytes`, which any thread
/// may call.
pub struct Outgoing(Form);

enum Form {
    Encoded(Bytes),
    ForwardBatch(Bytes),
    WithEntries(Packet),
}

impl Outgoing {
    pub(crate) fn new(packet: Packet) -> Outgoing {
        Outgoing(match &packet {
            Packet::Consensus { message, .. } if message.batch().is_some() => Form::WithEntries(packet),
            Packet::ForwardBatch { .. } => Form::ForwardBatch(packet.encode()),
            _ => Form::Encoded(packet.encode()),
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
            Form::WithEntries(packet) => packet.size(),
        }
    }

    /// The bytes to send.
    pub fn into_bytes(self) -> Bytes {
        match self.0 {
            Form::Encoded(bytes) | Form::ForwardBatch(bytes) => bytes,
            Form::WithEntries(packet) => packet.encode(),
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
    match Packet::decode(&Bytes::copy_from_slice(message)) {
        Some(Packet::Consensus { message, .. }) => format!("{message:?}"),
        Some(Packet::ForwardBatch { forwarded, .. }) => format!("ForwardBatch of {} bytes", forwarded.len()),
        Some(packet) => format!("{packet:?}"),
        None => "garbage".into(),
    }
}

/// The checksum that ends a message.
pub fn message_checksum(body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, VERSION).to_le_bytes()
}

impl Packet {
    fn size(&self) -> usize {
        let payload = match self {
            Packet::Consensus { message, .. } => message.batch().map_or(0, |batch| batch.bytes.len()),
            Packet::ForwardBatch { forwarded, .. } => forwarded.len(),
            Packet::Hello | Packet::Welcome(_) => 0,
        };
        payload + 320
    }

    /// TCP's own checksum is too weak for a vote or an acknowledgement to rest on.
    fn encode(&self) -> Bytes {
        let mut bytes =
            postcard::to_extend(self, Vec::with_capacity(self.size())).expect("our own types encode");
        if let Packet::ForwardBatch { forwarded, .. } = self {
            bytes.extend_from_slice(forwarded);
        }
        bytes.extend_from_slice(&message_checksum(&bytes));
        bytes.into()
    }

    pub fn decode(bytes: &Bytes) -> Option<Packet> {
        let (body, checksum) = bytes.split_last_chunk()?;
        let body = (message_checksum(body) == *checksum).then_some(body)?;
        let (mut packet, rest) = postcard::take_from_bytes(body).ok()?;
        if let Packet::ForwardBatch { forwarded, .. } = &mut packet {
            *forwarded = bytes.slice_ref(rest);
        }
        Some(packet)
    }
}
