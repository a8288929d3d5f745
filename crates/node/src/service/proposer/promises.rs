//! Makes a lease last for its time to live from the *reply* to its grant or renewal, which is what clients count from.
//!
//! The entry starts the countdown when it is proposed, and the reply leaves when it is committed. That may be W later
//! (R13), and the entry that ends the lease may then commit at once. So when a reply leaves late, the leader renews the
//! lease once more, by an entry that nobody waits for. Until then the lease does not end.
//!
//! A leader that has been replaced cannot do that, and may not know it yet. So each reply says until when its sender is
//! known to have led, for the origin to judge. While a reply waits, confirmations of the leadership keep that recent.

use super::super::Context;
use caulk_consensus::{Index, Time};
use caulk_kv::{LeaseId, Margin};
use std::collections::VecDeque;
use std::time::Duration;

/// Bounds what is added to any one batch.
const RENEWALS_PER_BATCH: usize = 1024;
const CONFIRMATIONS_AT_ONCE: usize = 8;

/// A client's grant or renewal.
pub(super) struct Promise {
    /// Its entry.
    pub index: Index,
    pub lease: LeaseId,
    pub margin: Margin,
    /// The reading of the lease clock that it counts from.
    pub began: Duration,
    pub arrived: Time,
    /// Its commit shows that this node still led then.
    pub drafted: Time,
}

/// Both queues are in the order of the log.
#[derive(Default)]
pub(super) struct Promises {
    /// Their replies left late, and their leases have yet to be renewed.
    late: VecDeque<Promise>,
    uncommitted: VecDeque<Promise>,
    /// The confirmations that are awaited, and when each was asked for. One at a time, they would be up to two round trips old.
    asked: VecDeque<(u64, Time)>,
    /// When the last was asked for.
    asked_at: Time,
    /// When the last that has come was asked for.
    led_at: Time,
    /// Of all the grants and renewals that have been made, with an entry or without.
    pub count: u64,
}

impl Promises {
    /// A batch has been proposed, which has `renewed` so many of those that were due, and `made` these.
    pub fn proposed(&mut self, renewed: usize, made: Vec<Promise>) {
        self.count += (renewed + made.len()) as u64;
        self.late.drain(..renewed);
        self.uncommitted.extend(made);
    }

    /// A reply that tells of a later moment than its entry's is late however soon it leaves: the origin counts the whole
    /// grace from that moment.
    pub fn committed(&mut self, commit: Index, is_prompt: impl Fn(Duration) -> bool) {
        while let Some(promise) = self.uncommitted.pop_front_if(|promise| promise.index <= commit) {
            if !is_prompt(promise.began) || self.led_at > promise.drafted {
                self.late.push_back(promise);
            }
        }
    }

    pub fn handle_confirmed(&mut self, confirmed: u64) {
        while let Some((_, asked_at)) = self.asked.pop_front_if(|(asked, _)| *asked <= confirmed) {
            self.led_at = asked_at;
        }
    }

    /// Asks for a confirmation if one is due. Returns when the next may be.
    pub fn confirm(&mut self, cx: &mut Context) -> Time {
        let Some(oldest) = self.uncommitted.front().filter(|_| self.asked.len() < CONFIRMATIONS_AT_ONCE)
        else {
            return Time::MAX;
        };
        let interval = cx.config.lease_grace() / 4;
        if cx.now >= oldest.drafted.max(self.asked_at) + interval {
            self.asked.extend(cx.replica.request_confirmation().map(|asked| (asked, cx.now)));
            self.asked_at = cx.now;
        }
        oldest.drafted.max(self.asked_at) + interval
    }

    /// This entry, just committed, is a promise. Returns for how long after its request came this node is known to have led.
    pub fn led_for(&self, index: Index) -> Option<Duration> {
        let at = self.uncommitted.partition_point(|promise| promise.index < index);
        let &Promise { arrived, drafted, .. } = self.uncommitted.get(at).filter(|it| it.index == index)?;
        Some(drafted.max(self.led_at).saturating_sub(arrived))
    }

    /// The leases that the next batch is to renew.
    pub fn due(&self) -> impl ExactSizeIterator<Item = (LeaseId, Margin)> {
        self.late.iter().take(RENEWALS_PER_BATCH).map(|promise| (promise.lease, promise.margin))
    }

    /// When the oldest began that the log does not keep yet.
    pub fn oldest(&self) -> Option<Duration> {
        self.late.front().or(self.uncommitted.front()).map(|promise| promise.began)
    }
}

#[test]
fn a_lease_is_renewed_again_if_its_reply_tells_of_a_later_moment_than_its_entry() {
    let at = Duration::from_millis;
    let promise = |index, drafted| Promise {
        index: Index(index),
        lease: LeaseId(index.cast_signed()),
        margin: Margin(7),
        began: drafted,
        arrived: drafted,
        drafted,
    };
    let mut promises = Promises { led_at: at(70), ..Promises::default() };
    promises.proposed(0, vec![promise(1, at(0)), promise(2, at(80))]);
    assert_eq!([1, 2].map(|index| promises.led_for(Index(index))), [Some(at(70)), Some(at(0))]);
    promises.committed(Index(2), |_| true);
    assert_eq!(Vec::from_iter(promises.due()), [(LeaseId(1), Margin(7))]);
}
