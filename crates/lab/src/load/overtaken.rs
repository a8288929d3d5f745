//! Tells the one failure that a silent leader must cause from all others.
//!
//! A guarded write goes to a leader that no longer answers, and then to the next, where another write has changed its key first.
//! Its first attempt may lie on the old leader's disk, so the outcome is unknown (journal/overruled-writes.md).

use super::keys::{Keys, Write};
use crate::grpc::{Failure, Pool, WatchStream};
use caulk_server::proto::etcdserverpb::{RangeRequest, WatchCreateRequest};

/// In a [`Window`](super::Window)'s failures.
pub const OVERTAKEN: &str = "unknown, for a guarded write that another had overtaken";

/// Whether `write` ended in an unknown outcome, was sent before the present leader had acknowledged any write, and the first change
/// to its key after its guard is shown to be another write's. It then never took effect, and 0.3 answered that its comparison failed.
pub(super) async fn was_overtaken(pool: &Pool, write: &Write, failure: &Failure) -> bool {
    let is_unknown =
        matches!(failure, Failure::Status { message, .. } if message.ends_with("previous leader failure"));
    is_unknown && matches!(pool.in_time(another_came_first(pool, write)).await, Ok(true))
}

async fn another_came_first(pool: &Pool, write: &Write) -> Result<bool, Failure> {
    let (key, known) = (Keys::name(write.key), write.known);
    let read = pool.call(&RangeRequest { key: key.clone(), ..Default::default() }).await?;
    if read.header.as_ref().is_none_or(|header| header.raft_term <= write.term) {
        return Ok(false);
    }
    let changed_at = read.kvs.first().ok_or(Failure::Garbled)?.mod_revision;
    // The write itself can only have a revision that nobody had seen when it was sent.
    let sent_at = known.store.max(known.key);
    if changed_at <= sent_at {
        return Ok(changed_at > known.key);
    }
    let watch = WatchCreateRequest { key, start_revision: sent_at + 1, ..Default::default() };
    let mut stream = WatchStream::open(pool, vec![watch]).await?;
    while let Some((_, response)) = stream.next().await?.filter(|(_, response)| !response.canceled) {
        if let Some(event) = response.events.first() {
            return Ok(event.kv.as_ref().is_some_and(|kv| kv.value != write.value));
        }
    }
    Ok(false)
}
