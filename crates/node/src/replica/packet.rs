//! The bytes that one node sends another.

use bytes::Bytes;
use caulk_consensus::{Message, Reign};
use caulk_storage::ClusterId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Seeds the checksum, so that a node which speaks another version is not misunderstood.
const VERSION: u64 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub enum Packet {
    /// From a blank node: which cluster is this?
    Hello {
        address: String,
    },
    Welcome(Option<ClusterId>),
    Consensus {
        cluster: u64,
        message: Box<Message>,
    },
    Parcel {
        cluster: u64,
        /// An index or a revision means nothing in another era.
        era: Reign,
        parcel: Bytes,
    },
}

/// What a message between two nodes says, for a trace.
pub fn describe_message(message: &[u8]) -> String {
    match Packet::decode(message) {
        Some(Packet::Consensus { message, .. }) => format!("{message:?}"),
        Some(Packet::Parcel { parcel, .. }) => format!("Parcel of {} bytes", parcel.len()),
        Some(packet) => format!("{packet:?}"),
        None => "garbage".into(),
    }
}

/// The bytes that end a message.
pub fn message_checksum(body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, VERSION).to_le_bytes()
}

impl Packet {
    /// TCP's own checksum is too weak for a vote or an acknowledgement to rest on.
    pub fn encode(&self) -> Bytes {
        let cargo = match self {
            Packet::Consensus { message, .. } => message.batch().map_or(0, |batch| batch.bytes.len()),
            Packet::Parcel { parcel, .. } => parcel.len(),
            Packet::Hello { .. } | Packet::Welcome(_) => 0,
        };
        let mut bytes =
            postcard::to_extend(self, Vec::with_capacity(cargo + 320)).expect("our own types encode");
        bytes.extend_from_slice(&message_checksum(&bytes));
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Packet> {
        let (body, checksum) = bytes.split_last_chunk()?;
        (message_checksum(body) == *checksum).then(|| postcard::from_bytes(body).ok())?
    }
}
