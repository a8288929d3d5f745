//! Counts the steps of a transaction before it is decoded.
//!
//! An empty operation takes two bytes on the wire and over a hundred once decoded, so the largest request could
//! take 100 MB only to be refused. Its outline has the same field numbers, but skips all that is not structure.

use super::{Answer, Backend, errors};
use caulk_node::kv::{Command, Error};
use prost::Message;

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "1")]
    compares: Vec<()>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Op>,
    #[prost(message, repeated, tag = "3")]
    failure: Vec<Op>,
}

#[derive(Message)]
struct Op {
    #[prost(message, optional, boxed, tag = "4")]
    txn: Option<Box<Txn>>,
}

impl Txn {
    fn steps(&self) -> usize {
        let ops = self.success.iter().chain(&self.failure);
        self.compares.len() + ops.map(|op| 1 + op.txn.as_deref().map_or(0, Txn::steps)).sum::<usize>()
    }
}

/// Refuses a transaction with more steps than the node would take. What is malformed is left to the real decoder.
pub fn screen(backend: &Backend, request: &[u8]) -> Answer<()> {
    let most = Command::max_txn_steps(backend.max_txn_ops);
    let may_have_more = request.len() / 2 > most;
    if may_have_more && Txn::decode(request).is_ok_and(|txn| txn.steps() > most) {
        return Err(errors::status(Error::TooManyOps.into()));
    }
    Ok(())
}
