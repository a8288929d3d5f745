//! Counts the events that wait for a source's watch streams in its account.
//!
//! Watchers of the same keys share their events, and are told one after another. So a message that has the same events as the
//! one before it shares that one's charge. Otherwise a few megabytes for a thousand slow watchers would fill the account.

use super::{Account, Claim, Resource};
use caulk_node::kv::{WatchNews, WatchResponse};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// So much is covered by what the stream itself counts for.
const TRIFLING_WEIGHT: u64 = 2 << 10;
/// What a message takes up even if its events are shared.
const MESSAGE_BYTES: usize = 192;
/// For so long after it was last seen, a source still counts as starved.
const STARVED_FOR: Duration = Duration::from_secs(10);

impl Account {
    /// The node has no room for its events, and some of its streams wait for others to be read.
    pub fn note_starved(&self) {
        *self.starved_at.lock() = Some(Instant::now());
        self.report_shortage(Resource::EventBytes);
    }

    pub fn is_starved(&self) -> bool {
        self.starved_at.lock().is_some_and(|at| at.elapsed() < STARVED_FOR)
    }
}

/// The charges of one stream.
pub(crate) struct WaitingEvents {
    account: Arc<Account>,
    /// The weight of all the messages that have been queued, and of those that have been sent.
    queued: u64,
    sent: u64,
    /// Each lasts until so much has been sent.
    charges: VecDeque<(u64, Arc<Claim>, Claim)>,
}

impl WaitingEvents {
    pub fn new(account: Arc<Account>) -> WaitingEvents {
        WaitingEvents { account, queued: 0, sent: 0, charges: VecDeque::new() }
    }

    pub fn account(&self) -> &Arc<Account> {
        &self.account
    }

    pub fn note_queued(&mut self, response: &WatchResponse, weight: u64) {
        self.queued += weight;
        let WatchNews::Events { events, .. } = &response.news else { return };
        if self.queued <= self.sent + TRIFLING_WEIGHT {
            return;
        }
        let places = events.iter().fold(0_usize, |all, event| all.rotate_left(7) ^ Arc::as_ptr(event).addr());
        let mut last = self.account.last_events.lock();
        let shared = last.1.upgrade().filter(|_| last.0 == (places, weight));
        let shared =
            shared.unwrap_or_else(|| Arc::new(self.account.charge(Resource::EventBytes, weight as usize)));
        *last = ((places, weight), Arc::downgrade(&shared));
        let own = self.account.charge(Resource::EventBytes, MESSAGE_BYTES + size_of_val(&events[..]));
        self.charges.push_back((self.queued, shared, own));
    }

    pub fn note_sent(&mut self, weight: u64) {
        self.sent += weight;
        while self.charges.pop_front_if(|(until, ..)| *until <= self.sent).is_some() {}
        if self.charges.is_empty() {
            self.charges = VecDeque::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_node::kv::Cramp;

    /// H985.
    #[test]
    fn events_stop_coming_before_they_can_stop_a_reader_from_being_sent_them() {
        for others in [380, 400, 415] {
            let [account, _] = crate::admission::two_sources();
            let _others = account.charge(Resource::RequestBytes, others << 20);
            let mut stages = Vec::from_iter((0..128).step_by(8).map(|events| {
                let _events = account.charge(Resource::EventBytes, events << 20);
                (account.cramp(), account.may_overdraw(Resource::StreamedBytes))
            }));
            stages.dedup();
            let [each, whole] = [Cramp::EachConnection, Cramp::WholeClient].map(Some);
            assert_eq!(stages, [(None, true), (each, true), (whole, true), (whole, false)]);
        }
    }

    #[test]
    fn events_count_until_they_are_sent_and_only_once_if_watchers_share_them() {
        let [account, _] = crate::admission::two_sources();
        let _others = account.charge(Resource::RequestBytes, 330 << 20);
        let message = || {
            let events = vec![crate::api::tests::put_of(1)];
            let news =
                WatchNews::Events { watch: Default::default(), prev_kv: false, events, left_in_log: None };
            WatchResponse { revision: Default::default(), news }
        };
        let (messages, mut streams) =
            ([(); 100].map(|()| message()), [(); 100].map(|()| WaitingEvents::new(account.clone())));
        streams.iter_mut().for_each(|stream| stream.note_queued(&messages[0], 1 << 20));
        assert!(!account.is_full());
        streams.iter_mut().zip(&messages).for_each(|(stream, message)| stream.note_queued(message, 1 << 20));
        assert!(account.is_full());
        streams.iter_mut().for_each(|stream| stream.note_sent(2 << 20));
        assert!(!account.is_full());
    }
}
