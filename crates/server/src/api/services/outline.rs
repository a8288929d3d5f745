//! Counts the parts of a request before it is decoded.
//!
//! An empty operation or string takes two bytes on the wire and up to two hundred once decoded. So the largest request could
//! take 100 MB only to be refused, and a few thousand short ones far more than their bytes are charged for.
//!
//! It also refuses a `oneof` that has two members. etcd would take the last, but our decoder would merge them, and so could widen a deletion.

use super::{Answer, errors};
use caulk_node::kv::{Command, Error};
use prost::encoding::{self, DecodeContext, WireType};
use tonic::{Code, Status};

/// About what a part takes up once decoded.
const PART_BYTES: usize = 128;
/// The decoder goes no deeper.
const MAX_DEPTH: usize = 100;

/// Which fields of a message are parts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outline {
    /// Every string or message. No request but a transaction has a list on a lower level.
    Flat,
    /// Its compares and operations, on all levels.
    Txn,
    /// Only those of the transaction that it may be.
    Op,
    /// Nothing: it is one of a few flat messages.
    OneOf,
}

impl Outline {
    /// What `request` counts for. It is refused if it has more parts than the largest transaction.
    pub fn weigh(self, request: &[u8], max_txn_ops: usize) -> Answer<usize> {
        let parts = self.parts(request, MAX_DEPTH);
        let parts =
            parts.ok_or_else(|| Status::internal("grpc: error unmarshalling request: it is malformed"))?;
        match self {
            _ if parts <= Command::max_txn_steps(max_txn_ops.max(1)) => {
                Ok(request.len().max(parts * PART_BYTES))
            }
            Outline::Flat | Outline::OneOf => {
                Err(errors::etcd(Code::InvalidArgument, "request is too large"))
            }
            Outline::Txn | Outline::Op => Err(errors::status(Error::TooManyOps.into())),
        }
    }

    /// `None` if it is malformed. The decoder would find that out only after it had decoded all that comes before.
    fn parts(self, mut message: &[u8], depth: usize) -> Option<usize> {
        let (mut parts, mut has_member) = (0, false);
        while !message.is_empty() {
            let (number, kind) = encoding::decode_key(&mut message).ok()?;
            if kind != WireType::LengthDelimited {
                encoding::skip_field(kind, number, &mut message, DecodeContext::default()).ok()?;
                continue;
            }
            let length = encoding::decode_varint(&mut message).ok()?;
            let field = message.split_off(..usize::try_from(length).ok()?)?;
            parts += match (self, number) {
                (Outline::Op | Outline::OneOf, 1..=4) if std::mem::replace(&mut has_member, true) => {
                    return None;
                }
                (Outline::Txn, 2 | 3) => 1 + Outline::Op.parts(field, depth.checked_sub(1)?)?,
                (Outline::Op, 4) => Outline::Txn.parts(field, depth.checked_sub(1)?)?,
                (Outline::Op | Outline::OneOf, _) => 0,
                (Outline::Txn | Outline::Flat, _) => 1,
            };
        }
        Some(parts)
    }
}
