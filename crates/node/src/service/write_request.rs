//! A write on its way to be executed.
//!
//! One that another node forwarded stays encoded until the leader is about to execute it. Decoded, a
//! transaction is eight allocations. Under load they would leave the processor's cache while it waits, and be
//! freed by another thread than the one that made them, and both are slow.

use crate::api::{ClientAddress, Error, Request};
use crate::holds::{Held, changes_a_hold};
use bytes::Bytes;
use caulk_consensus::Configuration;
use caulk_kv::{Command, Credential, LeaseId, Margin, Meter, Store};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Only what the leader needs in order to queue the write is serialized. The request itself follows the message
/// in the batch: see `pack`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct WriteRequest {
    weight: u32,
    /// It is to be refused while the disks are full.
    pub may_grow: bool,
    /// Whom its views count against, if it may need any.
    pub client: Option<ClientAddress>,
    credential: Credential,
    #[serde(skip)]
    form: Form,
}

#[derive(Debug, Default)]
enum Form {
    Decoded(Arc<Request>),
    /// A slice of the batch that brought it.
    Encoded(Bytes),
    #[default]
    Malformed,
}

impl WriteRequest {
    pub fn new(credential: Credential, request: Arc<Request>, client: Option<ClientAddress>) -> WriteRequest {
        let may_grow = !matches!(&*request, Request::Kv { command, .. } if !command.may_grow());
        WriteRequest {
            weight: request.weight().try_into().unwrap_or(u32::MAX),
            may_grow,
            client,
            credential,
            form: Form::Decoded(request),
        }
    }

    pub fn weight(&self) -> usize {
        self.weight as usize
    }

    /// `None` if a peer sent what is no request.
    pub fn request(&mut self) -> Option<&Request> {
        if let Form::Encoded(bytes) = &self.form {
            self.form = postcard::from_bytes(bytes).map_or(Form::Malformed, Form::Decoded);
        }
        if let Form::Decoded(request) = &self.form { Some(request) } else { None }
    }

    /// The lease that it renews, if it does.
    pub fn renewal(&mut self) -> Option<(LeaseId, Margin)> {
        // Most writes may grow the store, and so stay encoded.
        match (!self.may_grow).then(|| self.request())?? {
            &Request::Kv { command: Command::Renew(lease, margin), .. } => Some((lease, margin)),
            _ => None,
        }
    }

    /// The request, if its sender may make it of `store`. For a hold, it lifts the quota of `meter`.
    pub fn authorized(
        &mut self,
        store: &Store,
        configuration: Option<&Configuration>,
        meter: &mut Meter,
    ) -> Result<Option<&Request>, Error> {
        self.request();
        let Form::Decoded(request) = &self.form else { return Ok(None) };
        if let Request::Kv { command, .. } = &**request
            && let Some(held) = configuration.and_then(|it| changes_a_hold(command, it))
        {
            store.grants(&self.credential).require_root().map_err(|why| Error::Kv(why.into()))?;
            if held == Held::Member {
                meter.lift_quota();
            }
        }
        request.authorize(&self.credential, store, meter).map(|()| Some(&**request))
    }

    /// Adds the request to a forward batch, after its length.
    pub fn pack(&self, batch: &mut Vec<u8>) {
        let Form::Decoded(request) = &self.form else {
            unreachable!("a node sends only its own clients' writes")
        };
        let at = batch.len();
        batch.extend([0; 4]);
        postcard::to_io(request, &mut *batch).expect("writing to memory does not fail");
        let length = u32::try_from(batch.len() - at - 4).expect("a request is smaller than 4 GiB");
        batch[at..at + 4].copy_from_slice(&length.to_le_bytes());
    }

    /// Takes the request from the front of `rest`, which lies in `batch`, and returns what follows it.
    pub fn unpack<'a>(&mut self, batch: &Bytes, rest: &'a [u8]) -> Option<&'a [u8]> {
        let (length, rest) = rest.split_first_chunk()?;
        let (request, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        self.form = Form::Encoded(batch.slice_ref(request));
        Some(rest)
    }
}
