//! The leader's reading of the lease clock.
//!
//! A lease must not expire while its holder has no way to renew it. So every entry carries a reading of the
//! clock, and a new leader resumes from the last one that was committed: the clock never runs faster than real
//! time, and stands still while there is no leader. A leader that has lost its quorum, or was paused, cannot
//! have taken renewals either, so the clock also stops soon after entries stop committing. Entries that must age
//! commit W late, so it goes on for up to W more, as long as a majority confirm the leadership.
//!
//! It also stands still for as long as the leader's own clock is seen to have gained on a member's.

use crate::config::Config;
use caulk_consensus::Time;
use caulk_kv::{LeaseId, Store};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

const LONGEST_TICK: Duration = Duration::from_secs(30);
/// A leader that ends leases later than this is too slow for them, and may make way like any other.
const LONGEST_BACKLOG: Duration = Duration::from_secs(60);
/// Leases are ended at most this much later because renewals wait, or a flood of them could keep a dead holder's lock for hours.
/// It is enough to renew a million leases at the lowest rate that was measured.
const LONGEST_WAIT_OF_RENEWALS: Duration = Duration::from_secs(120);
/// For so many slacks a member's word of how long holders wait there holds. It repeats it several times in each.
const WAIT_HOLDS_FOR: u32 = 4;
/// And for this part of the wait besides, since a member that is far behind may be slow to repeat it.
const WAIT_HOLDS_DIVISOR: u32 = 4;
const LONGEST_HOLD: Duration = Duration::from_secs(8);
/// So many syncs may pass until a tick is committed: it waits behind other batches, on the leader's disk and on a follower's.
const SYNCS_PER_ROUND: u32 = 8;
/// An outage may take that time from a lease. So it is at most this part of what any lease can spare.
const SLOW_ROUND_DIVISOR: u32 = 8;
/// A lease cannot spare so many slacks: any outage may take two, and its holder needs the others to renew it.
const RESERVED_SLACKS: u32 = 4;

#[derive(Clone)]
pub(super) struct LeaseClock {
    pub reading: Duration,
    read_at: Time,
    /// The gain of the leader's clock as last seen, and the part of it for which this has yet to stand still.
    gain: Duration,
    owed: Duration,
    /// The reading when this leadership began.
    began: Duration,
    /// It stops here, until more is committed.
    limit: Duration,
    /// Half an election timeout: the shortest tick, and how late an entry may be before the clock stops.
    slack: Duration,
    /// How long the leader's syncs wait, and how much later an entry may be for that.
    congestion: Duration,
    slow_round: Duration,
    grace: Duration,
    fsync_window: Duration,
    /// The tick that would follow what had been proposed when the leadership was last confirmed.
    confirmed_tick: Duration,
    /// The confirmation that is awaited, and what `confirmed_tick` then becomes.
    asked: Option<(u64, Duration)>,
    /// A lease whose countdown began at this reading or later does not end, since it may have to begin again.
    pub spares_from: Option<Duration>,
    /// The leases whose ends wait for a preface. Others do not wait behind them.
    pub passes_over: BTreeSet<LeaseId>,
    /// No lease ends before this, whatever the log says, since some have been renewed without an entry.
    pub renewed_until: Option<Duration>,
    /// How long renewals and sign-ins wait before a member gets to them, and until which reading each such word holds. The longest is first, and
    /// leases end that much later. A shorter one never takes its place, since it may be of another member or stream.
    renewals_waits: VecDeque<(Duration, Duration)>,
    /// The reading when a member was last missed. Before this leadership, any may have been.
    missed_at: Duration,
}

impl LeaseClock {
    /// `inherited` is the store as of the leader's first entry.
    pub fn resume(inherited: &Store, config: &Config, gain: Duration, now: Time) -> LeaseClock {
        let reading = inherited.lease_clock();
        LeaseClock {
            reading,
            read_at: now,
            gain,
            owed: Duration::ZERO,
            began: reading,
            limit: reading,
            slack: config.election_timeout / 2,
            congestion: Duration::ZERO,
            slow_round: Duration::ZERO,
            grace: config.lease_grace(),
            fsync_window: config.fsync_window,
            confirmed_tick: Duration::ZERO,
            asked: None,
            spares_from: None,
            passes_over: BTreeSet::new(),
            renewed_until: None,
            missed_at: reading,
            renewals_waits: VecDeque::new(),
        }
    }

    /// No renewal can be answered until the leader's first entry is committed, nor while it has no majority.
    pub fn stand_still(&mut self, now: Time) {
        self.read_at = now;
    }

    pub fn allow_for(&mut self, gain: Duration, congestion: Duration) {
        self.congestion = congestion;
        self.owed += gain - std::mem::replace(&mut self.gain, gain);
    }

    pub fn handle_renewals_wait(&mut self, wait: Duration) {
        let wait = wait.min(LONGEST_WAIT_OF_RENEWALS);
        let until = self.reading + WAIT_HOLDS_FOR * self.slack + LONGEST_HOLD.min(wait / WAIT_HOLDS_DIVISOR);
        while self.renewals_waits.pop_back_if(|(earlier, _)| *earlier <= wait).is_some() {}
        if self.renewals_waits.back().is_none_or(|&(_, longer_until)| longer_until < until) {
            self.renewals_waits.push_back((wait, until));
        }
    }

    pub fn advance(&mut self, committed: &Store, confirmed: u64, missed_a_member_at: Time, now: Time) {
        if let Some((_, tick)) = self.asked.take_if(|(asked, _)| *asked <= confirmed) {
            self.confirmed_tick = tick;
        }
        let committed_tick = self.tick_after(committed);
        let tick = self.confirmed_tick.clamp(committed_tick, committed_tick + self.fsync_window);
        // The time that has passed goes by the limit that held then. A commit that ends a stall says nothing of the stall.
        let passed = now.saturating_sub(self.read_at);
        self.reading = self.limit.min(self.reading + passed.saturating_sub(self.owed));
        while self.renewals_waits.pop_front_if(|(_, until)| *until <= self.reading).is_some() {}
        let spare = self.time_left(committed).saturating_sub(RESERVED_SLACKS * self.slack);
        self.slow_round = (spare / SLOW_ROUND_DIVISOR).min(SYNCS_PER_ROUND * self.congestion);
        self.limit = self.reading.max(tick + self.slack + self.slow_round);
        self.owed = self.owed.saturating_sub(passed);
        if missed_a_member_at >= self.read_at {
            self.missed_at = self.reading;
        }
        self.read_at = now;
    }

    /// When a member was missed, if tokens need that logged. One that stays away is logged no more often than a tick.
    pub fn unlogged_miss(&self, speculative: &Store) -> Option<Duration> {
        let logged = speculative.member_missed_at()?;
        (self.missed_at.as_millis() > logged.as_millis() && self.reading >= logged + self.slack)
            .then_some(self.missed_at)
    }

    /// If the clock is about to stop for want of a commit, has `request` ask for a confirmation of the leadership.
    pub fn confirm_if_late(&mut self, speculative: &Store, request: impl FnOnce() -> Option<u64>) {
        let is_late =
            self.asked.is_none() && self.reading + self.slow_round + self.slack * 3 / 4 >= self.limit;
        if is_late && speculative.next_deadline().is_some() {
            let tick = self.tick_after(speculative);
            if tick > self.confirmed_tick && tick + self.slack + self.slow_round > self.limit {
                self.asked = request().map(|asked| (asked, tick));
            }
        }
    }

    /// Whether the grace covers a reply that leaves now, to a grant or renewal that counts from `began`.
    pub fn is_prompt(&self, began: Duration) -> bool {
        self.reading <= began + self.grace / 2
    }

    /// A lease whose time is up. A little grace allows for the time that the last renewal's reply took to
    /// arrive.
    pub fn expired(&self, speculative: &Store) -> Option<LeaseId> {
        self.next_expiry(speculative)
            .filter(|&(deadline, _)| self.reading >= deadline + self.grace)
            .map(|(_, lease)| lease)
    }

    /// Whether a lease should have been ended some time ago.
    pub fn is_overdue(&self, speculative: &Store) -> bool {
        self.next_expiry(speculative).is_some_and(|(deadline, _)| self.reading >= deadline + 2 * self.grace)
    }

    /// Whether leases are being ended as fast as batches allow, and the leader should see that through. An election would
    /// restart them all, since nobody else knows which were renewed.
    pub fn is_ending_a_crowd(&self, speculative: &Store) -> bool {
        let keeps_up = |(deadline, _)| self.reading < deadline + LONGEST_BACKLOG;
        self.is_overdue(speculative) && self.next_expiry(speculative).is_some_and(keeps_up)
    }

    pub fn wants_tick(&self, speculative: &Store) -> bool {
        speculative.next_deadline().is_some() && self.reading >= self.tick_after(speculative)
    }

    /// When there is next a lease to end or a reading to log.
    pub fn due(&self, speculative: &Store) -> Time {
        // A token needs no entry of its own to end: the first reading that is past its deadline does that.
        let tick = speculative.next_deadline().map(|_| self.tick_after(speculative));
        let expiry = self.next_expiry(speculative).map(|(deadline, _)| deadline + self.grace);
        let due = tick.into_iter().chain(expiry).min();
        due.filter(|&due| due <= self.limit)
            .map_or(Time::MAX, |due| self.read_at + self.owed + due.saturating_sub(self.reading))
    }

    fn next_expiry(&self, store: &Store) -> Option<(Duration, LeaseId)> {
        let is_spared = |lease| self.spares_from.is_some_and(|from| store.lease_began(lease) >= Some(from));
        let first = store.expiries().find(|(_, lease)| !self.passes_over.contains(lease));
        let (deadline, lease) = first.filter(|&(_, lease)| !is_spared(lease))?;
        let (wait, until) = self.renewals_waits.front().copied().unwrap_or_default();
        Some(((deadline + wait).min(until).max(deadline), lease))
    }

    /// From the last reading in `store` to the first deadline.
    fn time_left(&self, store: &Store) -> Duration {
        store.next_deadline().max(self.renewed_until).unwrap_or_default().saturating_sub(store.lease_clock())
    }

    /// When the reading should be logged even if nothing else is. Time that was not logged is lost at an
    /// election, which makes leases last longer. Ticks grow rare while this leader lasts and no lease is near
    /// its end, so an idle cluster stays idle, and an election loses at most a fifth of the time since the one
    /// before.
    fn tick_after(&self, store: &Store) -> Duration {
        let (logged, left) = (store.lease_clock(), self.time_left(store));
        logged + (left.min(logged.saturating_sub(self.began)) / 4).min(LONGEST_TICK).max(self.slack)
    }
}

/// W1060.
#[test]
fn the_commit_that_ends_a_stall_adds_none_of_the_stall_to_the_clock() {
    let (mut store, at) = (Store::default(), Duration::from_millis);
    let mut clock =
        LeaseClock::resume(&store, &Config::new("n1".into(), "N1".into(), Vec::new()), at(0), at(0));
    [0, 5000].into_iter().for_each(|now| clock.advance(&store, 0, at(0), at(now)));
    let stalled = clock.reading;
    store.tick(caulk_kv::ExecContext { offset: 0, lease_clock: stalled, salt: 0 });
    clock.advance(&store, 0, at(0), at(6000));
    clock.advance(&store, 0, at(0), at(6100));
    assert_eq!(clock.reading, stalled + at(100));
}

/// H1170.
#[test]
fn a_stall_takes_no_more_from_the_shortest_lease_because_syncs_are_slow() {
    let (mut store, at) = (Store::default(), Duration::from_millis);
    let context = caulk_kv::ExecContext { offset: 0, lease_clock: at(0), salt: 0 };
    store.execute(&caulk_kv::Command::Grant { lease: LeaseId(1), ttl_seconds: 2 }, &[], context).unwrap();
    let mut clock =
        LeaseClock::resume(&store, &Config::new("n1".into(), "N1".into(), Vec::new()), at(0), at(0));
    clock.allow_for(at(0), at(200));
    [0, 4000].into_iter().for_each(|now| clock.advance(&store, 0, at(0), at(now)));
    assert_eq!(clock.reading, at(1000));
}
