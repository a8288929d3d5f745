//! The machine's background work, shared out by what its disk really gives.
//!
//! The [`Queues`] count bytes, and only a few calls may be in flight. Work that a cluster's first write waits for is served
//! as quickly as those get through, and the rest at the rate that [`Steering`] finds to be spare. And only a few nodes write a checkpoint at once.
//!
//! A place in flight and a turn for a checkpoint are *leases*. One whose holder dies or is paused lapses by itself.

use super::ledger::{LONGEST_SLEEP, Shared};
use super::precedence::Precedence;
use super::queues::{CLASSES, QueuePosition, Queues, REPAIR, floor_percent};
use super::steering::{FIRST_RATE, LEAST_RATE, PIECE_BYTES, Steering, Syncs};
use caulk_node::Time;
use std::time::Duration;

/// As many background calls may be in flight as the spare rate needs, up to so many. Urgent work has twice as many, and at least a few.
const LEAST_URGENT_PLACES: usize = 8;
const MOST_PLACES: usize = 24;
/// The queues are served at the rate that fills this part of the places. With all of them full, jobs would race for one, in no order.
const FILLED: f64 = 0.75;
/// A place lapses after so many times what its call should take, within these bounds.
const LEASE_PER_CALL: u32 = 8;
const SHORTEST_LEASE: Duration = Duration::from_millis(100);
pub(super) const LONGEST_LEASE: Duration = Duration::from_secs(2);
/// So many checkpoints may be written at once. Each pauses between its steps, so one alone would leave most of a disk unused.
pub(super) const TURNS: usize = 6;
/// Its holder renews a turn whenever it looks at the ledger.
const TURN_LASTS: Duration = LONGEST_SLEEP.saturating_add(Duration::from_millis(500));

/// A lease is known by when it lapses, in nanoseconds. Two that lapse together can stand for each other.
pub(super) type Lease = u64;

fn give_back<T: PartialEq>(leases: &mut Vec<T>, lease: T) {
    if let Some(found) = leases.iter().position(|it| *it == lease) {
        leases.swap_remove(found);
    }
}

/// Leave to make one call.
#[derive(Clone, Copy)]
pub(super) struct Place {
    lease: Lease,
    class: usize,
    pub piece_bytes: usize,
}

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Share {
    /// In nanoseconds.
    at: u64,
    queues: Queues,
    steering: Steering,
    /// The calls in flight, each with its class.
    in_flight: Vec<(Lease, usize)>,
    precedence: Precedence,
    turns: Vec<Lease>,
}

fn is_urgent(class: usize) -> bool {
    class < REPAIR
}

impl Shared for Share {
    const FILE_NAME: &str = "share-2";
    const FILE_BYTES: usize = 1408;

    fn adds_up(&self) -> bool {
        self.queues.adds_up()
            && self.steering.adds_up()
            && self.precedence.adds_up()
            && self.in_flight.len() <= 2 * MOST_PLACES
            && self.turns.len() <= TURNS
    }

    fn queues(&self) -> &Queues {
        &self.queues
    }

    fn wait(&self, position: QueuePosition) -> Duration {
        let bytes = self.queues.before(position, self.queues.backlog(0..position.class));
        Duration::from_nanos((bytes as f64 * 1e9 / self.rate(position.class)).ceil() as u64)
    }

    fn advance(&mut self, now: Time) {
        let now = now.as_nanos() as u64;
        let passed = now.saturating_sub(std::mem::replace(&mut self.at, now)) as f64 / 1e9;
        let lasts = |lapses: &Lease| (now + 1..=now + TURN_LASTS.as_nanos() as u64).contains(lapses);
        self.in_flight.retain(|(lapses, _)| lasts(lapses));
        self.turns.retain(lasts);
        self.precedence.advance(Duration::from_secs_f64(passed));
        let [most, spare] = [0, REPAIR].map(|class| (self.rate(class) * passed) as u64);
        let mut other = self.queues.serve_floors(REPAIR..CLASSES, spare, spare);
        let mut urgent = self.queues.serve_floors(0..REPAIR, most, most.saturating_sub(other));
        urgent += self.queues.serve(0..REPAIR, most.saturating_sub(other + urgent));
        other += self.queues.serve(REPAIR..CLASSES, spare.saturating_sub(other + urgent));
        self.steering.advance(passed, urgent, other);
    }
}

impl Share {
    pub fn enqueue(&mut self, class: usize, bytes: u64) {
        self.queues.enqueue(class, bytes);
    }

    pub fn note_syncs(&mut self, syncs: Syncs) {
        self.steering.note_syncs(syncs);
    }

    pub fn steering(&self) -> &Steering {
        &self.steering
    }

    /// For work that moves so many bytes a second at `most`.
    fn places(&self, class: usize, most: f64) -> usize {
        let places =
            ((self.steering.window(most) / PIECE_BYTES as f64).ceil() as usize).clamp(1, MOST_PLACES);
        if is_urgent(class) { LEAST_URGENT_PLACES.max(2 * places) } else { places }
    }

    /// In bytes a second. By Little's law, calls get through at their speed times the number in flight.
    pub fn rate(&self, class: usize) -> f64 {
        let spare = self.steering.spare();
        let through =
            self.steering.speed_of_a_call().map(|speed| speed * FILLED * self.places(class, f64::MAX) as f64);
        let rate = match is_urgent(class) {
            true => through.unwrap_or(FIRST_RATE.max(spare)),
            false => through.map_or(spare, |through| through.min(spare)),
        };
        rate.max(LEAST_RATE)
    }

    /// A node whose budget has a `cap` needs no more places than that rate fills. More would only take the disk's turns from its log.
    pub fn begin_call(&mut self, class: usize, bytes: usize, cap: Option<u64>) -> Option<Place> {
        let steering = &self.steering;
        let piece_bytes = if steering.are_clients_writing() { PIECE_BYTES } else { usize::MAX };
        let expected = steering.speed_of_a_call().map_or(0.0, |speed| bytes as f64 / speed);
        let expected = Duration::try_from_secs_f64(expected).unwrap_or(LONGEST_LEASE).min(LONGEST_LEASE);
        if !self.has_place(class, self.places(class, cap.map_or(f64::MAX, |cap| cap as f64))) {
            self.precedence.note(class, expected);
            return None;
        }
        let lease =
            self.at + (expected * LEASE_PER_CALL).clamp(SHORTEST_LEASE, LONGEST_LEASE).as_nanos() as u64;
        self.in_flight.push((lease, class));
        Some(Place { lease, class, piece_bytes })
    }

    /// A class that is outranked keeps its floor of the `places`, and at least one.
    fn has_place(&self, class: usize, places: usize) -> bool {
        let classes = self.in_flight.iter().map(|&(_, class)| class);
        let own = classes.clone().filter(|&other| other == class).count();
        let is_within_floor = own < (places * floor_percent(class) as usize / 100).max(1);
        self.in_flight.len() < places && (is_within_floor || !self.precedence.outranks(class, classes))
    }

    /// The call took so much `time` for its `bytes`.
    pub fn end_call(&mut self, place: Place, bytes: usize, time: Duration) {
        give_back(&mut self.in_flight, (place.lease, place.class));
        self.precedence.note(place.class, time.min(LONGEST_LEASE));
        self.steering.note_call(bytes, time.min(LONGEST_LEASE));
    }

    /// For a checkpoint. None begins while clients have a backlog.
    pub fn begin_turn(&mut self) -> Option<Lease> {
        (!self.steering.have_clients_a_backlog()).then(|| self.take_turn()).flatten()
    }

    /// One that has lapsed may be gone. Its checkpoint then goes on without.
    pub fn renew_turn(&mut self, turn: Lease) -> Option<Lease> {
        self.end_turn(turn);
        self.take_turn()
    }

    pub fn end_turn(&mut self, turn: Lease) {
        give_back(&mut self.turns, turn);
    }

    fn take_turn(&mut self) -> Option<Lease> {
        let lapses = self.at + TURN_LASTS.as_nanos() as u64;
        (self.turns.len() < TURNS).then(|| self.turns.push(lapses)).map(|()| lapses)
    }
}
