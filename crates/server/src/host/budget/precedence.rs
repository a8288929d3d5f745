//! Which calls make way for which, once the queues have let them through (journal/the-first-seconds.md).
//!
//! A job has one call in flight, and a disk serves the calls in flight in turn. So a rank in the queues gains one job little against
//! many others: beside nine that scrub, it gets a tenth of the disk. Therefore a class has few places while work that outranks it goes on.

use super::queues::{CHECKPOINT, LOADING, ROOM, SCRUB, STARTING};
use std::time::Duration;

/// Work goes on for so many times as long as its last call took, within these bounds. Its job makes the next call by then.
const LINGERS_PER_CALL: u32 = 2;
const SHORTEST_LINGER: Duration = Duration::from_millis(2);
const LONGEST_LINGER: Duration = Duration::from_millis(50);
/// A node that has read its files has yet to write its proof, and its clients' first batch. Those calls take no place.
const PROOF_TAKES: Duration = Duration::from_millis(100);

/// Who waits for the work of a class.
#[derive(Clone, Copy)]
enum Waiter {
    FirstWrite,
    /// Or a client that reads or watches.
    Vote,
    /// It will soon need the segment, the older log, the values or the checkpoint.
    Node,
}

fn waiter(class: usize) -> Option<Waiter> {
    match class {
        STARTING => Some(Waiter::FirstWrite),
        ROOM | CHECKPOINT => Some(Waiter::Node),
        SCRUB => None,
        _ => Some(Waiter::Vote),
    }
}

/// Those that a class makes way for. The job of a segment that is about to be late is raised, and then makes way for none.
fn betters(class: usize) -> &'static [Waiter] {
    match class {
        ..LOADING => &[],
        SCRUB => &[Waiter::FirstWrite, Waiter::Vote, Waiter::Node],
        ROOM | CHECKPOINT => &[Waiter::FirstWrite, Waiter::Vote],
        _ => &[Waiter::FirstWrite],
    }
}

/// For each [`Waiter`]: how much longer its work counts as going on, without another call.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Precedence([Duration; 3]);

impl Precedence {
    pub fn adds_up(&self) -> bool {
        self.0.iter().all(|&left| left <= PROOF_TAKES)
    }

    pub fn advance(&mut self, passed: Duration) {
        self.0 = self.0.map(|left| left.saturating_sub(passed));
    }

    /// A call of this `class` has ended after so much `time`. Or it has found no place, and a call takes that long.
    pub fn note(&mut self, class: usize, time: Duration) {
        let Some(waiter) = waiter(class) else { return };
        let lingers = match waiter {
            Waiter::FirstWrite => PROOF_TAKES,
            _ => (time * LINGERS_PER_CALL).clamp(SHORTEST_LINGER, LONGEST_LINGER),
        };
        self.0[waiter as usize] = self.0[waiter as usize].max(lingers);
    }

    /// Whether work goes on that this `class` makes way for, given the classes of the calls `in_flight`.
    pub fn outranks(&self, class: usize, in_flight: impl Iterator<Item = usize>) -> bool {
        let mut goes_on = self.0.map(|left| !left.is_zero());
        in_flight.filter_map(waiter).for_each(|waiter| goes_on[waiter as usize] = true);
        betters(class).iter().any(|&waiter| goes_on[waiter as usize])
    }
}
