//! Charges a connection for the room that `h2` keeps after a burst (S85).
//!
//! Its tables of streams and frames never shrink. What is in them now is charged as calls and unread answers. The rest is charged
//! here, and only the end of the connection frees it. So a source that keeps too much is asked to reconnect, and loses those
//! connections that stay.

use crate::admission::{Claim, Resource};
use crate::api::deadlines::Order;
use crate::api::transport::Client;
use futures_util::future::{BoxFuture, FutureExt};
use std::io;
use std::task::Context;
use std::time::Duration;
use tokio::time::timeout;

/// The charge is rounded down to this. So an ordinary connection has none, and a busy one's seldom changes.
const STEP_BYTES: usize = 16 << 10;
/// Such a connection is asked to leave even if it has not grown.
const LARGE_BYTES: usize = 256 << 10;
/// For how long one that was asked to leave may stay, as it does if it has a watch, while its source keeps too much.
const GRACE: Duration = Duration::from_secs(60);

pub(super) struct KeptRoom<'a> {
    client: &'a Client,
    /// The most that the tables have held, and the most that has been charged.
    most_used: usize,
    most_kept: usize,
    claim: Claim,
    /// Once it has been asked to leave.
    grace: Option<BoxFuture<'a, ()>>,
}

impl KeptRoom<'_> {
    pub fn new(client: &Client) -> KeptRoom<'_> {
        let claim = client.account.charge(Resource::KeptBytes, 0);
        KeptRoom { client, most_used: 0, most_kept: 0, claim, grace: None }
    }

    /// After an exchange in which the tables held `used` bytes at most.
    pub fn review(&mut self, used: usize, context: &mut Context) -> Option<Order> {
        self.most_used = self.most_used.max(used);
        let kept = self.most_used.saturating_sub(self.client.table_bytes()) / STEP_BYTES * STEP_BYTES;
        self.claim.turn_into(Resource::KeptBytes, kept);
        let (account, has_grown) = (&self.client.account, kept > self.most_kept);
        self.most_kept = self.most_kept.max(kept);
        if kept == 0 || account.has_room(Resource::KeptBytes, 0) {
            self.grace = None;
            return None;
        }
        if has_grown {
            account.evict_if_over(Resource::KeptBytes);
        }
        let must_leave = self.grace.is_none() && (has_grown || kept >= LARGE_BYTES);
        if must_leave {
            self.grace = Some(timeout(GRACE, account.evicted()).map(drop).boxed());
        }
        if self.grace.as_mut().is_some_and(|grace| grace.poll_unpin(context).is_ready()) {
            self.claim.turn_into(Resource::KeptBytes, 0);
            account.evict_if_over(Resource::KeptBytes);
            account.report_shortage(Resource::KeptBytes);
            let reason = "its address keeps too much memory after bursts of calls, and does not reconnect";
            return Some(Order::End(Err(io::Error::new(io::ErrorKind::OutOfMemory, reason))));
        }
        must_leave.then_some(Order::Leave)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::Waker;

    #[tokio::test]
    async fn past_its_sources_share_a_connection_is_asked_to_leave_and_past_the_pool_the_first_that_stayed_are_ended()
     {
        let [client, other] = crate::admission::two_sources()
            .map(|account| Client::new(([10, 0, 0, 1], 1).into(), None, account));
        let review =
            |room: &mut KeptRoom, used| match room.review(used, &mut Context::from_waker(Waker::noop())) {
                None => '.',
                Some(Order::Leave) => 'l',
                Some(Order::End(_)) => 'e',
            };
        let mut rooms = Vec::from_iter((0..15).map(|_| KeptRoom::new(&client)));
        assert_eq!(String::from_iter(rooms.iter_mut().map(|room| review(room, 8 << 20))), ".......llllllll");
        assert_eq!(review(&mut KeptRoom::new(&client), STEP_BYTES - 1), '.');
        assert_eq!(review(&mut KeptRoom::new(&other), 8 << 20), '.');

        assert_eq!(review(&mut rooms[14], 24 << 20), '.');
        assert_eq!(String::from_iter(rooms.iter_mut().map(|room| review(room, 0))), "lllllllee......");
        rooms.truncate(2);
        assert_eq!(review(&mut rooms[0], 0), '.');
    }
}
