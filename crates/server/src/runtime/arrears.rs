//! Gives the clients their share of the node's thread, however long its steps are.
//!
//! In one turn of the runtime each source gets one slice of time. On a slow disk the node always has work again by the end of a step, so
//! with a turn for each step the clients would get a slice for each sync, and their calls would wait unread in the sockets.

use std::time::{Duration, Instant};
use tokio::task::yield_now;

/// A step is at least this many times as long as the turns that follow it. That leaves the clients a share at which the standby thread helps.
const STEP_PER_TURNS: u32 = 3;
/// After a shorter step, the one turn that it always gets is share enough.
const LONG_STEP: Duration = Duration::from_millis(5);
/// A turn that is over so soon has had nothing much to run.
const QUIET_TURN: Duration = Duration::from_micros(100);
/// One or two such turns may only have woken the tasks for the next.
const QUIET_TURNS: u32 = 3;

/// Lets the other tasks run until they have done what gathered during a `step`, or have had their share.
pub(super) async fn make_up_for(step: Duration) {
    if step < LONG_STEP {
        return;
    }
    let (mut now, mut quiet) = (Instant::now(), 0);
    let until = now + step / STEP_PER_TURNS;
    while quiet < QUIET_TURNS && now < until {
        yield_now().await;
        let began = std::mem::replace(&mut now, Instant::now());
        quiet = if now - began < QUIET_TURN { quiet + 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn work(turns: usize) {
        for _ in 0..turns {
            std::thread::sleep(QUIET_TURN);
            yield_now().await;
        }
    }

    #[tokio::test]
    async fn a_long_step_is_followed_by_as_many_turns_as_its_backlog_takes() {
        let backlog = tokio::spawn(work(50));
        make_up_for(Duration::from_secs(90)).await;
        assert!(backlog.is_finished());
    }

    #[tokio::test]
    async fn a_flood_does_not_keep_the_node_from_its_next_step() {
        let flood = tokio::spawn(work(100_000));
        make_up_for(LONG_STEP * 2).await;
        assert!(!flood.is_finished());
    }
}
