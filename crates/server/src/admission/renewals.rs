//! How many renewals of leases are inside the node at once. The others wait their turn.
//!
//! An answer that is held up inside the cluster goes stale, and its lease must then be renewed again by an entry. So a long line
//! there turns cheap renewals into writes, just when the leader is behind. Before it begins, a renewal can wait for any time
//! at no cost. So the room shrinks while answers are much older than they are without a crowd.
//!
//! The leases run down meanwhile. So the leader is told how long renewals wait here, and ends leases that much later. It is told of
//! those that still wait too, since one stream's turns may be seconds apart.

use caulk_node::Freshness;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, SemaphorePermit};

const LEAST: usize = 512;
/// While commits age, each lease's first renewal after an election takes W. So a node starts with room for many.
const USUAL: usize = 4096;
/// A leader holds those of five members, and refuses everybody at 131,072 requests.
const MOST: usize = 16384;
/// So few do not hold each other up.
const FEW: usize = 64;
/// With so many a second, renewals may wait for this process's threads although the node has room.
const BUSY_RATE: f64 = 1000.0;
/// An answer passes through nodes five times, and may wait for a sync or two each time.
const SYNCS_PER_ANSWER: u32 = 8;

pub(super) struct Renewals {
    free: Semaphore,
    state: Mutex<State>,
}

struct State {
    room: usize,
    /// The age of the last answer that had no crowd before it.
    usual_age: Duration,
    /// It has been given all the room at once since then.
    was_widened: bool,
    lately: Lately,
    /// How many of those that wait for a turn were sent at each time.
    in_line: BTreeMap<Instant, usize>,
}

/// One of those.
struct InLine<'a>(&'a Renewals, Instant);

/// Of the renewals that the leader has not been told about.
struct Lately {
    since: Instant,
    count: u32,
    longest_wait: Duration,
    was_full: bool,
}

/// The place of one renewal inside the node.
pub(crate) struct RenewalTurn<'a> {
    renewals: &'a Renewals,
    permit: SemaphorePermit<'a>,
    /// Since the client sent it.
    waited: Duration,
    /// There was no room for it at once.
    was_full: bool,
    is_among_few: bool,
}

impl Default for Renewals {
    fn default() -> Renewals {
        let lately = Lately::since(Instant::now());
        let in_line = BTreeMap::new();
        let state = State { room: USUAL, usual_age: Duration::ZERO, was_widened: false, lately, in_line };
        Renewals { free: Semaphore::new(USUAL), state: Mutex::new(state) }
    }
}

impl Renewals {
    pub fn is_full(&self) -> bool {
        self.free.available_permits() == 0
    }

    /// For a crowd while commits age. Room that grew answer by answer would cost it W for each doubling, while its holders
    /// count their leases down. It is given once, so that it can shrink again if answers go stale.
    pub fn widen(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.was_widened, true) {
            self.free.add_permits(MOST - state.room);
            state.room = MOST;
        }
    }

    /// Only those who have one of their source's `places` stand in the common line, so that sources take turns.
    pub async fn enter(&self, places: &Semaphore, sent_at: Instant) -> RenewalTurn<'_> {
        if let Ok(permit) = self.free.try_acquire() {
            let is_among_few = self.state.lock().room.saturating_sub(self.free.available_permits()) <= FEW;
            return RenewalTurn {
                renewals: self,
                permit,
                waited: sent_at.elapsed(),
                was_full: false,
                is_among_few,
            };
        }
        let _in_line = InLine::join(self, sent_at);
        let _place = places.acquire().await;
        let permit = self.free.acquire().await.expect("it is never closed");
        RenewalTurn { renewals: self, permit, waited: sent_at.elapsed(), was_full: true, is_among_few: false }
    }
}

impl RenewalTurn<'_> {
    /// Its lease was renewed, by an answer that is now `age` old. Returns a wait that the leader is to be told of.
    pub fn finish(self, freshness: &Freshness, age: Duration, now: Instant) -> Option<Duration> {
        let (Renewals { free, state }, prompt) = (self.renewals, freshness.grace / 2);
        let mut state = state.lock();
        if self.is_among_few {
            (state.usual_age, state.was_widened) = (age, false);
            free.add_permits(USUAL.saturating_sub(state.room));
            state.room = state.room.max(USUAL);
        } else if age > state.usual_age + prompt + SYNCS_PER_ANSWER * freshness.sync_time {
            state.room -= free.forget_permits(state.room - LEAST);
            if state.room > LEAST {
                state.room -= 1;
                self.permit.forget();
            }
        } else if self.was_full && state.room < MOST {
            state.room += 1;
            free.add_permits(1);
        }
        state.lately.longest_wait = state.lately.longest_wait.max(self.waited);
        state.lately.count += 1;
        state.lately.was_full |= self.was_full;
        let time = now.saturating_duration_since(state.lately.since);
        let lately = (time >= prompt).then(|| std::mem::replace(&mut state.lately, Lately::since(now)))?;
        let oldest = state.in_line.keys().next().map(|&sent_at| now.saturating_duration_since(sent_at));
        // Otherwise the wait is the client's own doing, as when it reads no answers.
        let is_busy = lately.was_full || f64::from(lately.count) >= BUSY_RATE * time.as_secs_f64();
        Some(lately.longest_wait).max(oldest).filter(|&wait| is_busy && wait > freshness.grace)
    }
}

impl InLine<'_> {
    fn join(renewals: &Renewals, sent_at: Instant) -> InLine<'_> {
        *renewals.state.lock().in_line.entry(sent_at).or_default() += 1;
        InLine(renewals, sent_at)
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        let in_line = &mut self.0.state.lock().in_line;
        if let Some(others @ 1..) = in_line.remove(&self.1).map(|count| count - 1) {
            in_line.insert(self.1, others);
        }
    }
}

impl Lately {
    fn since(since: Instant) -> Lately {
        Lately { since, count: 0, longest_wait: Duration::ZERO, was_full: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::{Ageing, Pools, Refusals};
    use futures_util::FutureExt;
    use std::collections::VecDeque;
    use std::net::SocketAddr;
    use std::sync::Arc;

    const GRACE: Duration = Duration::from_millis(250);
    const FRESHNESS: Freshness = Freshness {
        since: Duration::ZERO,
        margin: caulk_node::kv::Margin::NONE,
        grace: GRACE,
        sync_time: Duration::ZERO,
    };

    /// Endless renewals, of which the cluster answers `rate` a second, `distance` away. Returns how many of the last 50,000 were stale,
    /// and how many were then inside.
    fn flood(rate: u32, distance: Duration) -> (usize, usize) {
        let (renewals, places, began) = (Renewals::default(), Semaphore::new(1), Instant::now());
        let (mut inside, mut now, mut stale) = (VecDeque::new(), began, 0);
        let mut next = Box::pin(renewals.enter(&places, began));
        for answered in 0..100_000 {
            while let Some(turn) = next.as_mut().now_or_never() {
                inside.push_back((now, turn));
                next = Box::pin(renewals.enter(&places, began));
            }
            let (sent, turn) = inside.pop_front().unwrap();
            now = (now + Duration::from_secs(1) / rate).max(sent + distance);
            stale += usize::from(answered >= 50_000 && now - sent > distance + GRACE);
            turn.finish(&FRESHNESS, now - sent, now);
        }
        (stale, inside.len())
    }

    #[test]
    fn a_flood_waits_outside_so_that_answers_stay_fresh() {
        for rate in [5_000, 20_000, 100_000] {
            assert_eq!(flood(rate, Duration::from_millis(1)).0, 0, "at {rate} a second");
        }
    }

    #[test]
    fn distance_alone_takes_no_room() {
        assert!(flood(100_000, Duration::from_millis(600)).1 >= USUAL);
    }

    /// H1803.
    #[test]
    fn a_crowd_gets_all_the_room_at_once_while_commits_age_and_can_lose_it_again() {
        for (ageing, room) in [(0, USUAL), (2, MOST)] {
            let window = Arc::new(Ageing::default());
            window.set(Duration::from_secs(ageing));
            let pools = Pools::new(Arc::new(Refusals::new(Arc::default())), window);
            let (account, now) = (pools.account(SocketAddr::from(([10, 0, 0, 1], 1)).into()), Instant::now());
            let next =
                || (!account.must_renewals_wait()).then(|| account.turn_to_renew(now).now_or_never())?;
            let enter = || Vec::from_iter(std::iter::from_fn(next));
            let mut inside = enter();
            assert_eq!(inside.len(), room);
            inside.pop().unwrap().finish(&FRESHNESS, 4 * GRACE, now);
            assert!(enter().is_empty());
        }
    }

    /// What the leader is told while so many renewals are answered in a second, each of which has waited 5 s.
    fn told_of(rate: u32, was_full: bool) -> Vec<u64> {
        let (renewals, now, waited) = (Renewals::default(), Instant::now(), Duration::from_secs(5));
        let told = (1..=rate).filter_map(|number| {
            let permit = renewals.free.try_acquire().unwrap();
            let turn = RenewalTurn { renewals: &renewals, permit, waited, was_full, is_among_few: false };
            turn.finish(&FRESHNESS, Duration::ZERO, now + Duration::from_secs(1) * number / rate)
        });
        told.map(|wait| wait.as_secs()).collect()
    }

    #[test]
    fn the_leader_is_told_of_a_long_wait_several_times_a_second_but_only_by_a_busy_member() {
        for told in [told_of(100, true), told_of(10_000, false)] {
            assert!((7..=9).contains(&told.len()) && told.iter().all(|&wait| wait == 5), "{told:?}");
        }
        assert_eq!(told_of(100, false), [0; 0]);
    }

    /// W2020. Its source has no place free, while the renewals of another pass at once.
    #[test]
    fn the_leader_is_told_of_a_renewal_for_as_long_as_it_waits_for_its_turn() {
        let (renewals, no_places, began) = (Renewals::default(), Semaphore::new(0), Instant::now());
        let all = renewals.free.try_acquire_many(USUAL as u32).unwrap();
        let mut waiting = Vec::from_iter((0..2).map(|_| Box::pin(renewals.enter(&no_places, began))));
        assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
        drop(all);
        let told = [3, 6, 9].map(|seconds| {
            let (permit, waited) = (renewals.free.try_acquire().unwrap(), Duration::ZERO);
            let turn =
                RenewalTurn { renewals: &renewals, permit, waited, was_full: true, is_among_few: false };
            let told = turn.finish(&FRESHNESS, Duration::ZERO, began + Duration::from_secs(seconds));
            waiting.pop();
            told.map(|wait| wait.as_secs())
        });
        assert_eq!(told, [Some(3), Some(6), None]);
    }
}
