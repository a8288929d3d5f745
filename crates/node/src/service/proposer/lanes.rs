//! Keeps heavy writes from delaying ordinary ones.
//!
//! Writes are executed one at a time. In a single queue, a client that sent a thousand heavy ones would make
//! everyone else wait for all of them. So heavy writes wait in lanes of their own, and join the ordinary queue a
//! few at a time. An ordinary write then waits for one such turn, however long the lanes are. Concurrent requests
//! have no order that a client could rely on, so overtaking breaks no promise.

use super::super::calls::{MAX_BYTES, MAX_CALLS, SMALL_REQUEST_BYTES};
use super::QueuedWrite;
use caulk_consensus::Time;
use caulk_kv::Cost;
use std::collections::VecDeque;
use std::time::Duration;

/// The most writes that a lane gives in one turn.
const WRITES_PER_TURN: usize = 128;
/// Answers share the links between members with the log, so costly writes produce them no faster than this.
const ANSWER_BYTES_PER_SECOND: f64 = 100e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Ordinary,
    /// The request itself is large.
    Large,
    /// It was tried, and exceeded the limits of an ordinary write. It is run again with the full limits, and never
    /// on the node's own thread.
    Costly,
}

impl Kind {
    pub fn of_weight(weight: usize) -> Kind {
        if weight > SMALL_REQUEST_BYTES { Kind::Large } else { Kind::Ordinary }
    }

    pub fn limit(self) -> Cost {
        let (visits, changes, bytes) = (2048, 128, 32 << 10);
        let ordinary =
            Cost { visits, changes, answer_bytes: bytes, copied_bytes: bytes, deleted_key_bytes: bytes };
        if self == Kind::Costly { Cost::WRITE_LIMIT } else { ordinary }
    }
}

/// There are two, so that a flood of costly writes does not starve the client whose values are merely large.
#[derive(Default)]
pub(super) struct Lanes {
    large: Lane,
    costly: Lane,
}

#[derive(Default)]
struct Lane {
    writes: VecDeque<QueuedWrite>,
    bytes: usize,
    /// The number and the weight of the writes that have left for the ordinary queue, and are still there.
    turn: (usize, usize),
    resume_at: Time,
}

impl Lane {
    fn count(&mut self, work: &QueuedWrite) {
        self.turn = (self.turn.0 + 1, self.turn.1 + work.write.weight());
    }
}

impl Lanes {
    pub fn is_full(&mut self, kind: Kind) -> bool {
        let lane = self.lane(kind);
        lane.writes.len() >= MAX_CALLS || lane.bytes >= MAX_BYTES
    }

    /// The number and the weight of the writes in both.
    pub fn size(&self) -> (usize, usize) {
        (self.large.writes.len() + self.costly.writes.len(), self.large.bytes + self.costly.bytes)
    }

    pub fn large_bytes(&self) -> usize {
        self.large.bytes
    }

    /// The weight of the writes that have left both for the ordinary queue, and are still there.
    pub fn turn_bytes(&self) -> usize {
        self.large.turn.1 + self.costly.turn.1
    }

    /// Drops the oldest large write for as long as it passes `test`, which also gets the weight of those behind it.
    pub fn drop_large_while(&mut self, mut test: impl FnMut(&QueuedWrite, usize) -> bool) {
        let Lane { writes, bytes, .. } = &mut self.large;
        while let Some(work) = writes.pop_front_if(|work| test(work, *bytes - work.write.weight())) {
            *bytes -= work.write.weight();
        }
    }

    pub fn push(&mut self, work: QueuedWrite) {
        let lane = self.lane(work.kind);
        lane.bytes += work.write.weight();
        lane.writes.push_back(work);
    }

    /// For a write whose turn had come, but which its batch passed over.
    pub fn put_back(&mut self, work: QueuedWrite) {
        let lane = self.lane(work.kind);
        lane.bytes += work.write.weight();
        lane.writes.push_front(work);
    }

    /// The next write that may join the ordinary queue. A lane gives about `turn_bytes` for each batch.
    pub fn poll(&mut self, now: Time, turn_bytes: usize) -> Option<QueuedWrite> {
        let has_turn = |lane: &&mut Lane| {
            let (writes, bytes) = lane.turn;
            !lane.writes.is_empty() && now >= lane.resume_at && writes < WRITES_PER_TURN && bytes < turn_bytes
        };
        let lane = [&mut self.large, &mut self.costly].into_iter().find(has_turn)?;
        let work = lane.writes.pop_front()?;
        lane.bytes -= work.write.weight();
        lane.count(&work);
        Some(work)
    }

    /// After a batch. The heavy writes that are still `queued` keep their places, and count for the new turn.
    pub fn begin_turn<'a>(&mut self, queued: impl Iterator<Item = &'a QueuedWrite>) {
        (self.large.turn, self.costly.turn) = Default::default();
        queued.filter(|work| work.kind != Kind::Ordinary).for_each(|work| self.lane(work.kind).count(work));
    }

    pub fn rest_after_answers(&mut self, now: Time, answer_bytes: usize) {
        let rest = Duration::from_secs_f64(answer_bytes as f64 / ANSWER_BYTES_PER_SECOND);
        self.costly.resume_at = self.costly.resume_at.max(now + rest);
    }

    /// Drops the writes that came at or before `arrived`, whose clients have been told of a timeout.
    pub fn drop_older(&mut self, arrived: Time) {
        for lane in [&mut self.large, &mut self.costly] {
            while let Some(work) = lane.writes.pop_front_if(|work| work.arrived <= arrived) {
                lane.bytes -= work.write.weight();
            }
        }
    }

    /// When `poll` next gives something, if no batch is made before.
    pub fn deadline(&self) -> Time {
        let waiting = [&self.large, &self.costly].into_iter().filter(|lane| !lane.writes.is_empty());
        waiting.filter(|lane| lane.turn.0 == 0).map(|lane| lane.resume_at).fold(Time::MAX, Time::min)
    }

    pub fn writes(&self) -> impl Iterator<Item = &QueuedWrite> {
        self.large.writes.iter().chain(&self.costly.writes)
    }

    pub fn into_writes(self) -> impl Iterator<Item = QueuedWrite> {
        self.large.writes.into_iter().chain(self.costly.writes)
    }

    fn lane(&mut self, kind: Kind) -> &mut Lane {
        if kind == Kind::Costly { &mut self.costly } else { &mut self.large }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its id and its request are the simplest that a peer could send.
    fn costly_write() -> QueuedWrite {
        let (id, write) = (postcard::from_bytes(&[1; 32]).unwrap(), postcard::from_bytes(&[0; 32]).unwrap());
        let (views, needs, awaits) = Default::default();
        QueuedWrite { id, write, kind: Kind::Costly, views, needs, awaits, arrived: Time::ZERO }
    }

    #[test]
    fn a_long_lane_gives_one_turn_for_each_batch() {
        let mut lanes = Lanes::default();
        (0..300).for_each(|_| lanes.push(costly_write()));
        let turns = [(); 3].map(|()| {
            lanes.begin_turn(std::iter::empty());
            std::iter::from_fn(|| lanes.poll(Time::ZERO, usize::MAX)).count()
        });
        assert_eq!(turns, [128, 128, 44]);
    }
}
