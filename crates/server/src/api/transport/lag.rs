//! How long a connection's calls wait before they are read.
//!
//! A node that is short of CPU reads only as fast as it executes, so the line forms in the sockets, where no deadline is counted. Every
//! call is then executed just too late. So a connection that has fallen behind has its calls refused until it has caught up.
//!
//! One that is merely never idle looks the same. So this is done only after its client has given up a call.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// A call may have waited for this part of its time.
const WAITED_DIVISOR: u32 = 4;
/// For so long after a call was given up, or refused here.
const WARY_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Lag(Mutex<State>);

#[derive(Default)]
struct State {
    /// Of what was read last, or is read next.
    behind_since: Option<Instant>,
    /// That was all that the socket had.
    is_drained: bool,
    wary_until: Option<Instant>,
}

impl Lag {
    /// The socket is being read, unless that `is_put_off`.
    pub fn note_turn(&self, is_put_off: bool) {
        let state = &mut *self.0.lock();
        state.behind_since.take_if(|_| std::mem::take(&mut state.is_drained));
        if is_put_off {
            state.behind_since.get_or_insert_with(Instant::now);
        }
    }

    pub fn note_drained(&self) {
        let state = &mut *self.0.lock();
        state.is_drained = state.behind_since.is_some();
    }

    /// For a call that has just been read: the earliest time at which it may have come.
    pub(super) fn came_at(&self, now: Instant) -> Instant {
        self.0.lock().behind_since.unwrap_or(now)
    }

    pub(super) fn note_given_up(&self, now: Instant) {
        self.0.lock().wary_until = Some(now + WARY_FOR);
    }

    pub(super) fn refuses(&self, came_at: Instant, allowed: Duration, now: Instant) -> bool {
        let is_stale = now.saturating_duration_since(came_at) > allowed / WAITED_DIVISOR;
        is_stale
            && self
                .0
                .lock()
                .wary_until
                .as_mut()
                .filter(|until| now < **until)
                .map(|until| *until = now + WARY_FOR)
                .is_some()
    }
}

#[test]
fn a_connection_that_is_behind_is_refused_until_it_has_caught_up_but_only_once_a_call_was_given_up() {
    let (lag, second) = (Lag::default(), Duration::from_secs(1));
    let refuses_after = |seconds: u32| {
        let now = Instant::now() + seconds * second;
        lag.refuses(lag.came_at(now), second, now)
    };
    lag.note_turn(true);
    assert!(!refuses_after(1));
    lag.note_given_up(Instant::now() + 3600 * second);
    lag.note_turn(false);
    lag.note_drained();
    assert!(refuses_after(1), "all that was read has waited");
    assert!(!refuses_after(20));
    lag.note_turn(false);
    assert!(!refuses_after(1));
}
