//! Paces the large answers to the reads that followers forward.
//!
//! An answer shares the store's memory until it is encoded, which happens on the node's own thread. A few hundred lists in one step
//! would take a gigabyte, and the leadership. So each needs room here first. A read that finds none is run again later. Only a
//! job's answer is kept meanwhile, and no other read for a peer gets a job until that has gone.

use super::super::forwarder::WireReply;
use caulk_consensus::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// One that is no larger costs about as much as its call does, and never waits.
const SMALL_BYTES: usize = 4 << 10;
/// 250 MB a second.
const NANOS_PER_BYTE: u64 = 4;
/// How far they may be ahead of that rate: 8 MB.
const BURST: Duration = Duration::from_millis(32);

#[derive(Default)]
pub(super) struct PeerAnswers {
    paid_until: Time,
    /// Each with its call, and its size.
    kept: VecDeque<(u64, WireReply, usize)>,
    /// Some read has found no room.
    is_awaited: bool,
}

/// Its size on the wire, unless it is small.
pub(super) fn large_size(reply: &WireReply) -> Option<usize> {
    let size = postcard::serialize_with_flavor(reply, postcard::ser_flavors::Size::default());
    size.ok().filter(|&bytes| bytes > SMALL_BYTES)
}

impl PeerAnswers {
    /// If not, [`PeerAnswers::wakes`] will say when to ask again.
    pub fn has_room(&mut self, now: Time) -> bool {
        let has_room = self.kept.is_empty() && self.paid_until <= now + BURST;
        self.is_awaited |= !has_room;
        has_room
    }

    pub fn spend(&mut self, bytes: usize, now: Time) {
        self.paid_until = self.paid_until.max(now) + Duration::from_nanos(bytes as u64 * NANOS_PER_BYTE);
    }

    pub fn keep(&mut self, number: u64, reply: WireReply, bytes: usize) {
        self.kept.push_back((number, reply, bytes));
    }

    /// A kept answer that may go now.
    pub fn poll(&mut self, now: Time) -> Option<(u64, WireReply)> {
        let (number, reply, bytes) = self.kept.pop_front_if(|_| self.paid_until <= now + BURST)?;
        self.spend(bytes, now);
        Some((number, reply))
    }

    pub fn deadline(&self) -> Time {
        if self.is_awaited || !self.kept.is_empty() { self.paid_until } else { Time::MAX }
    }

    /// Whether the reads that found no room are to be tried again.
    pub fn wakes(&mut self, now: Time) -> bool {
        self.paid_until <= now && std::mem::take(&mut self.is_awaited)
    }
}

#[test]
fn a_burst_is_small_and_the_rest_follows_at_the_rate() {
    let (mut answers, mut now, mut bursts) = (PeerAnswers::default(), Time::ZERO, Vec::new());
    while now < Duration::from_millis(100) {
        let send = || answers.has_room(now).then(|| answers.spend(4_000_000, now));
        bursts.push(std::iter::from_fn(send).count());
        assert!(!answers.wakes(now));
        now = answers.deadline();
        assert!(answers.wakes(now));
    }
    assert_eq!((bursts, answers.deadline()), (vec![3; 3], Time::MAX));
}
