//! A bound on the bytes of answers that clients have not read yet.
//!
//! A request of ten bytes can ask for the whole store, thousands of times on one connection. So an answer is counted
//! from before it is encoded until its last byte has gone to the socket. A connection may add to its own while it
//! has less than is still free: one that never reads takes half of the room, and leaves the other half to the rest.

use crate::api::services::Answer;
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tonic::Status;

/// A smaller answer is neither counted nor refused. It is about as large as the stream that carries it.
const SMALL_BYTES: usize = 4 << 10;

/// One connection's unread answers.
#[derive(Clone)]
pub struct Unread(Arc<Account>);

struct Account {
    own: AtomicUsize,
    all: Arc<AtomicUsize>,
    limit: usize,
}

/// One answer's bytes, counted until this is dropped.
pub struct Charge {
    account: Option<Arc<Account>>,
    bytes: usize,
}

struct Charged {
    answer: Bytes,
    _charge: Charge,
}

impl Unread {
    pub fn new(limit: usize) -> Unread {
        Unread(Arc::new(Account { own: 0.into(), all: Arc::default(), limit }))
    }

    pub fn for_another_connection(&self) -> Unread {
        Unread(Arc::new(Account { own: 0.into(), all: self.0.all.clone(), limit: self.0.limit }))
    }

    /// The answer's own size plays no part, so that none is too large to be sent at all.
    ///
    /// The refusal is not "too many requests", which would tell a client that its write had no effect.
    pub fn admit(&self, bytes: usize) -> Answer<Charge> {
        let Account { own, all, limit } = &*self.0;
        if bytes >= SMALL_BYTES && own.load(Relaxed) + all.load(Relaxed) >= *limit {
            return Err(Status::unavailable(
                "caulk: the request was carried out, but its answer was dropped: too many earlier ones are unread",
            ));
        }
        Ok(self.charge(bytes))
    }

    /// For another form of an answer that was admitted.
    pub fn carry(&self, answer: Bytes) -> Bytes {
        self.charge(answer.len()).carry(answer)
    }

    fn charge(&self, bytes: usize) -> Charge {
        let account = (bytes >= SMALL_BYTES).then(|| self.0.clone());
        if let Some(account) = &account {
            account.own.fetch_add(bytes, Relaxed);
            account.all.fetch_add(bytes, Relaxed);
        }
        Charge { account, bytes }
    }
}

impl Charge {
    /// The same bytes, which keep up the charge for as long as any part of them is held.
    pub fn carry(self, answer: Bytes) -> Bytes {
        if self.account.is_none() { answer } else { Bytes::from_owner(Charged { answer, _charge: self }) }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some(account) = &self.account {
            account.own.fetch_sub(self.bytes, Relaxed);
            account.all.fetch_sub(self.bytes, Relaxed);
        }
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: usize = SMALL_BYTES;

    fn hoard(connection: &Unread) -> Vec<Bytes> {
        std::iter::from_fn(|| Some(connection.admit(LARGE).ok()?.carry(vec![0; LARGE].into()))).collect()
    }

    #[test]
    fn each_connection_that_never_reads_takes_half_of_what_is_left() {
        let port = Unread::new(16 * LARGE);
        let mut hoards: Vec<_> = (0..6).map(|_| hoard(&port.for_another_connection())).collect();
        assert_eq!(hoards.iter().map(Vec::len).collect::<Vec<_>>(), [8, 4, 2, 1, 1, 0]);
        assert!(port.admit(SMALL_BYTES - 1).is_ok());

        let last_byte = hoards[4].remove(0).slice(LARGE - 1..);
        assert!(port.admit(LARGE).is_err());
        drop(last_byte);
        assert!(port.admit(100 * LARGE).is_ok());
    }
}
