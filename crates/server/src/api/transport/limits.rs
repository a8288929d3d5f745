//! Bounds on what clients can make the port hold, and the reading of requests within them.

use super::unread::Unread;
use crate::api::Settings;
use crate::api::services::{Answer, errors};
use bytes::Bytes;
use caulk_node::Error;
use http_body_util::BodyExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tonic::Status;

/// As in etcd, a request that is only a little too large is still read, and refused in etcd's words.
const OVERHEAD_BYTES: usize = 512 << 10;

#[derive(Clone)]
pub struct Limits {
    pub(super) request_bytes: usize,
    /// Nothing larger is even read.
    pub(super) message_bytes: usize,
    pub(super) election_timeout: Duration,
    pub(super) unread: Unread,
    bytes: Arc<AtomicUsize>,
    streams: Arc<AtomicUsize>,
}

impl Limits {
    pub fn new(settings: &Settings) -> Limits {
        Limits {
            request_bytes: settings.max_request_bytes,
            message_bytes: settings.max_request_bytes + OVERHEAD_BYTES,
            election_timeout: settings.election_timeout,
            unread: Unread::new(settings.max_unread_bytes),
            bytes: Arc::new(settings.max_held_bytes.into()),
            streams: Arc::new(settings.max_streams.into()),
        }
    }

    pub(super) fn stream(&self) -> Answer<Claim> {
        let mut claim = Claim { pool: self.streams.clone(), held: 0 };
        claim.resize(1)?;
        Ok(claim)
    }

    pub(super) fn reader<B>(&self, body: B) -> Reader<B> {
        Reader { body, buffer: Vec::new(), claim: Claim { pool: self.bytes.clone(), held: 0 } }
    }
}

/// A share of a pool, given back when dropped.
pub struct Claim {
    /// What is still free.
    pool: Arc<AtomicUsize>,
    held: usize,
}

impl Claim {
    fn resize(&mut self, wanted: usize) -> Answer<()> {
        let exchange = |free: usize| (free + self.held).checked_sub(wanted);
        self.pool.fetch_update(Relaxed, Relaxed, exchange).map_err(|_| errors::status(Error::Overloaded))?;
        self.held = wanted;
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.pool.fetch_add(self.held, Relaxed);
    }
}

/// Gathers a request's body. Bytes are claimed as they arrive, not as they are announced, so a
/// client cannot take the pool without filling it.
///
/// They are copied once. A slice of the connection's buffer would keep all of that buffer alive for as
/// long as the node keeps the key.
pub struct Reader<B> {
    body: B,
    pub buffer: Vec<u8>,
    claim: Claim,
}

impl<B: http_body::Body<Data = Bytes> + Unpin> Reader<B> {
    /// Adds to the buffer, and returns false at the end of the body.
    pub async fn fill(&mut self) -> Answer<bool> {
        self.claim.resize(self.buffer.len())?;
        if self.body.is_end_stream() {
            return Ok(false);
        }
        let Some(frame) = self.body.frame().await else { return Ok(false) };
        let frame = frame.map_err(|_| Status::cancelled("context canceled"))?;
        self.buffer.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
        Ok(true)
    }

    /// Once `fill` has returned false: the whole body, and the claim on it.
    pub fn finish(self) -> (Bytes, Claim) {
        (self.buffer.into(), self.claim)
    }

    /// The first `length` bytes of the buffer.
    pub fn take(&mut self, length: usize) -> Bytes {
        let taken = Bytes::copy_from_slice(&self.buffer[..length]);
        self.buffer.drain(..length);
        if self.buffer.is_empty() {
            self.buffer = Vec::new();
        }
        taken
    }
}
