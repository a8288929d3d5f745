//! One function for each call, from message to message. None knows which transport carries it.

pub mod audited;
pub mod auth;
mod backlog;
mod caller;
pub mod changes;
pub mod cluster;
pub mod election;
pub mod errors;
mod event;
mod events;
mod header;
pub mod health;
pub mod keepers;
pub mod kv;
mod lasting;
pub mod lease;
pub mod log;
pub mod maintenance;
pub mod members;
mod newcomer;
pub mod outline;
mod passwords;
mod queue;
pub mod range_stream;
mod room;
mod spool;
mod tokens;
pub mod upgrade;
pub mod watch;

pub use caller::{Caller, ClientCertificate, Library};
pub use lasting::StreamLimit;
pub use room::Room;

use crate::Handle;
use crate::admission::{Account, Claim, Resource};
use bytes::Bytes;
use caulk_node::kv::{Command, Response};
use caulk_node::{Error, Reply, Request};
use futures_util::FutureExt;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;

/// The release of etcd whose API this is. Kubernetes and others choose what to use by it.
pub const ETCD_VERSION: &str = "3.6.9";
/// What etcd calls the cluster's version, and its storage's. Clients compare it with releases of etcd, so it is not
/// the version of caulk's own formats.
pub const ETCD_MINOR_VERSION: &str = "3.6.0";

/// A copy of no more than this is never refused, since it is less than its stream counts for.
const TRIFLING_COPY_BYTES: usize = 4 << 10;

pub type Answer<T> = Result<T, tonic::Status>;

/// Which part of a stream's message something is. One that is too large to encode at once is sent in pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Piece {
    #[default]
    Whole,
    /// These two hold only elements of one list. The first says how long the whole message is.
    First(usize),
    Middle,
    /// All the other fields.
    Last,
}

impl Piece {
    pub fn ends_message(self) -> bool {
        matches!(self, Piece::Whole | Piece::Last)
    }
}

/// What every call is given.
#[derive(Clone)]
pub struct Backend {
    pub handle: Handle,
    /// What the caller's source holds. A call that makes the node keep something claims it here.
    pub account: Arc<Account>,
    /// Those of the caller's connection.
    pub lasting: Arc<lasting::LastingCalls>,
    /// Watch responses larger than this are split, for those who ask.
    pub max_message_bytes: usize,
    pub data_dir: Arc<std::path::Path>,
    pub caller: Caller,
    pub room: Room,
    /// The highest revision in any answer on the caller's connection.
    pub seen: Arc<AtomicI64>,
}

/// Bytes from the store that a stream keeps between its messages.
struct Kept {
    bytes: Bytes,
    _claim: Claim,
}

impl Backend {
    /// Room for what an open call is about to copy. Being open is no right to more: thousands may want the same at once.
    fn claim_copy(&self, bytes: usize) -> Answer<Claim> {
        if bytes <= TRIFLING_COPY_BYTES {
            return Ok(self.account.charge(Resource::RequestBytes, bytes));
        }
        self.account.claim(Resource::RequestBytes, bytes).ok_or_else(|| errors::status(Error::Overloaded))
    }

    /// A copy, for the original may share its memory with a value.
    fn keep(&self, parts: &[&[u8]]) -> Answer<Kept> {
        let _claim = self.claim_copy(parts.iter().map(|part| part.len()).sum())?;
        Ok(Kept { bytes: parts.concat().into(), _claim })
    }

    fn request(&self, request: Request) -> impl Future<Output = Answer<Reply>> {
        self.ask(request).map(|reply| reply.map_err(errors::status))
    }

    fn run(&self, command: Command) -> impl Future<Output = Answer<Response>> {
        self.run_as(command, false)
    }

    pub fn run_as(&self, command: Command, serializable: bool) -> impl Future<Output = Answer<Response>> {
        self.request(Request::Kv { command, serializable }).map(|reply| match reply? {
            Reply::Kv(response) | Reply::Promised(response, _) => Ok(response),
            _ => Err(mismatch()),
        })
    }
}

/// An answer may have come from another node, so one of the wrong kind is no reason to stop this one.
fn mismatch() -> tonic::Status {
    tonic::Status::internal("caulk: the node gave an answer of the wrong kind")
}
