//! Counts the calls of one connection that may never end by themselves: its streams, and its locks that wait for a holder.
//!
//! HTTP/2 limits a connection's open calls, and gRPC queues any more without an error. So these must leave some over, or the
//! waiters for a lock would keep its holder from unlocking.

use super::{Answer, Backend, errors};
use crate::admission::Resource;
use caulk_node::Error;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// The calls that one HTTP/2 connection may have open.
#[derive(Clone, Copy)]
pub struct StreamLimit {
    pub lasting: u32,
    /// Besides those. Urgent streams may take half.
    pub spare: u32,
}

#[derive(Default)]
pub struct LastingCalls {
    count: AtomicUsize,
    /// Only in HTTP/2.
    pub limit: OnceLock<StreamLimit>,
}

pub struct LastingCall(Arc<LastingCalls>);

impl Backend {
    pub fn begin_lasting(&self, is_urgent: bool) -> Answer<LastingCall> {
        let (others, call) = (self.lasting.count.fetch_add(1, Relaxed), LastingCall(self.lasting.clone()));
        if let Some(&StreamLimit { lasting, spare }) = self.lasting.limit.get()
            && others >= (lasting + if is_urgent { spare / 2 } else { 0 }) as usize
        {
            self.account.report_shortage(Resource::Streams);
            return Err(errors::status(Error::Overloaded));
        }
        Ok(call)
    }
}

impl Drop for LastingCall {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, Relaxed);
    }
}
