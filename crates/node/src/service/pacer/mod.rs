//! When a leader begins its next batch, and where that batch ends.
//!
//! A batch costs five syncs, and a dozen messages and wake-ups, however few writes it holds. A cluster that has its
//! machines to itself pays that gladly: a batch begins once the last is committed, at most once in each batch interval.
//!
//! Where others want the processors or the disk, the cluster runs on a *beat*. With its answers, the leader announces
//! when the next beat is. Until then no node wakes for its clients. On the beat each reads them all, and forwards their
//! requests in one message (see [`intake`]). The leader waits a moment for those, and makes one batch.
//!
//! There is no beat for clients that wait for each answer (see [`clients`]), and none holds back a large batch.

mod clients;
mod commits;
mod intake;
#[cfg(test)]
mod tests;

pub(super) use intake::Intake;

use caulk_consensus::{Index, MAX_PEERS, Member, Members, PerMember, Time};
use caulk_storage::HEADER_BYTES;
use clients::Clients;
use commits::CommitTimes;
use std::time::Duration;

/// About what an entry takes beyond its keys and values. A wrong guess costs only padding.
const ENTRY_OVERHEAD: usize = HEADER_BYTES + 40;
/// A batch of this much is worth its cost anywhere, so it waits neither for the beat nor for the batch before it.
pub(super) const SMALL_BYTES: usize = 64 << 10;
/// A smaller one waits for that to commit for at most this many batch intervals.
const PATIENCE: u32 = 8;
/// A batch of this many requests is worth its sync on any disk.
const WORTH_A_SYNC: usize = 16;
/// The time between smaller ones, as a multiple of the time that a sync spends in the disk's queue.
const REST_PER_WAIT: u32 = 5;
/// Where all processors are wanted, a beat lasts until this many requests share its cost, but between these many batch intervals.
const WORTH_A_BEAT: u32 = 64;
const CROWDED_BEAT: (u32, u32) = (8, 16);
/// The beat, as a multiple of the time that a commit spends in queues. The first batch interval of that time does not
/// count, since a cluster that has a machine to itself sees as much.
const BEAT_PER_QUEUEING: u32 = 20;
/// The queues may not be of its own making, so they stretch it to at most this many commits, and batch intervals.
const LONGEST_BEAT_IN_COMMITS: u32 = 2;
const LONGEST_BEAT: u32 = 20;
/// A follower is told of this many beats after each of its requests. One without clients is not woken for them.
const BEATS_TOLD: u8 = 3;

/// The length that requests are expected to have in the log.
pub(super) fn log_bytes(requests: usize, weight: usize) -> usize {
    requests * ENTRY_OVERHEAD + weight
}

#[derive(Default)]
pub(super) struct Pacer {
    interval: Duration,
    block_bytes: usize,
    commits: CommitTimes,
    clients: Clients,
    last: LastBatch,
    /// Without a beat, the next batch begins between these.
    earliest: Time,
    latest: Time,
    /// The queue has grown into a new block since `earliest`.
    has_spilled: bool,
    /// The machine calls for a beat, whatever the clients do.
    is_crowded: bool,
    /// From one beat to the next. Zero if there is no beat.
    period: Duration,
    /// The beat that has been announced since the last batch.
    beat: Option<Beat>,
    /// Of how many more beats each follower is told.
    senders: PerMember<u8>,
}

#[derive(Default)]
struct LastBatch {
    began: Time,
    /// The same, less any wait for the followers.
    beat: Time,
    /// The time since the batch before it.
    gathered_for: Duration,
    requests: usize,
    bytes: u64,
}

struct Beat {
    at: Time,
    /// Those who were told of it, and have sent nothing since it came.
    awaited: Members,
}

impl Pacer {
    pub fn new(interval: Duration, block_bytes: usize) -> Pacer {
        Pacer { interval, block_bytes, ..Pacer::default() }
    }

    /// A request of any kind has come from a follower.
    pub fn heard(&mut self, now: Time, from: Member) {
        self.senders[from] = BEATS_TOLD;
        if let Some(beat) = self.beat.as_mut().filter(|beat| now >= beat.at) {
            beat.awaited = beat.awaited.without(from);
        }
    }

    /// A write has joined the queue. It `is_alone` if no other is queued or unanswered.
    pub fn queue_grew(&mut self, now: Time, from_bytes: usize, to_bytes: usize, is_alone: bool) {
        self.clients.arrived(is_alone);
        self.has_spilled |=
            now >= self.earliest && from_bytes / self.block_bytes < to_bytes / self.block_bytes;
    }

    /// A batch has been executed, whether or not it wrote anything. It `is_alone` if it had the only write that is known.
    pub fn executed(&mut self, is_alone: bool) {
        self.clients.executed(is_alone);
    }

    /// A batch that `began` then has been proposed.
    pub fn proposed(&mut self, began: Time, now: Time, last: Index, requests: usize, bytes: u64) {
        let interval = self.interval;
        self.earliest = (self.earliest + interval).clamp(began + interval / 2, began + interval);
        (self.latest, self.has_spilled) = (began + interval * 3 / 2, false);
        let beat =
            self.beat.take().map_or(began, |beat| beat.at.clamp(began.saturating_sub(self.grace()), began));
        let gathered_for = began.saturating_sub(self.last.began);
        self.last = LastBatch { began, beat, gathered_for, requests, bytes };
        if self.is_crowded {
            self.clients.gathered(now, requests, gathered_for);
        }
        // A large batch is slow on any machine, and at any distance.
        if bytes < SMALL_BYTES as u64 {
            self.commits.begin(now, last);
        }
    }

    /// The log is committed that far. `sync` is how long the leader's own syncs take just now, and `crowding` is as in
    /// [`crate::Node::set_crowding`].
    pub fn committed(&mut self, now: Time, commit: Index, sync: Duration, crowding: f64) {
        self.commits.end(now, commit, sync);
        let queueing = self.commits.queueing(now).saturating_sub(self.interval);
        let crowded = (self.last.gathered_for * WORTH_A_BEAT / self.last.requests.max(1) as u32)
            .clamp(self.interval * CROWDED_BEAT.0, self.interval * CROWDED_BEAT.1);
        let called_for = (queueing * BEAT_PER_QUEUEING)
            .min(self.commits.usual() * LONGEST_BEAT_IN_COMMITS)
            .min(self.interval * LONGEST_BEAT)
            .max(crowded.mul_f64(crowding));
        let large_one =
            self.last.gathered_for.as_micros() * SMALL_BYTES as u128 / self.last.bytes.max(1) as u128;
        let period = Duration::from_micros(called_for.as_micros().min(large_one) as u64);
        self.is_crowded = period > self.interval;
        self.period =
            if self.is_crowded && !self.clients.wait_for_answers() { period } else { Duration::ZERO };
    }

    /// Call it as answers leave. Returns the time to the next beat, if there is one, and the followers who are to be told.
    /// Those that are `starved` would often miss it, so they are not waited for.
    pub fn announce(&mut self, now: Time, starved: Members) -> Option<(Duration, Members)> {
        let told: Members = self
            .senders
            .iter()
            .filter(|&(_, &beats)| beats > 0)
            .map(|(member, _)| member)
            .take(MAX_PEERS)
            .collect();
        self.senders.values_mut().for_each(|beats| *beats = beats.saturating_sub(1));
        let at = now.max(self.last.beat + self.period);
        // Requests that write nothing make no batches, and have no use for a beat.
        let has_beat = !self.period.is_zero() && now < self.last_chance();
        self.beat = has_beat.then_some(Beat { at, awaited: told.except(starved) });
        self.beat.as_ref().map(|_| (at - now, told))
    }

    /// When a batch of `queued_bytes` is due.
    ///
    /// While the last `is_under_way`, a small one waits for that commit, because on a slow or shared disk its syncs would
    /// hold up all others. If followers are far away, waiting would add a round trip, so it waits one interval at most.
    pub fn due(&self, queued_bytes: usize, is_under_way: bool) -> Time {
        let due = if self.has_spilled { self.earliest } else { self.latest };
        if queued_bytes >= SMALL_BYTES {
            return due;
        }
        let patience = self.interval * if self.commits.is_far(self.interval) { 1 } else { PATIENCE };
        let beat = match &self.beat {
            Some(Beat { at, awaited }) if awaited.is_empty() => *at,
            Some(Beat { at, .. }) => *at + self.grace(),
            None => self.last.began + self.period,
        };
        beat.min(self.last_chance()).max(if is_under_way { due + patience } else { due })
    }

    /// When so many `requests` are due, if that is not for [`Pacer::due`] to say. A lone client's has no other to wait for.
    ///
    /// But thousands of lightly loaded leaders, with a sync for every write, can keep a disk's queue so full that no commit
    /// is ever quick. So while syncs wait for `congestion`, the smallest batches are up to `longest` apart.
    pub fn due_for_few(
        &self,
        now: Time,
        requests: usize,
        congestion: Duration,
        longest: Duration,
    ) -> Option<Time> {
        let rested = self.last.began + (congestion * REST_PER_WAIT).min(longest);
        let due = if requests < WORTH_A_SYNC { rested } else { Time::ZERO };
        (self.clients.is_lone() && self.period.is_zero() || now < due).then_some(due)
    }

    /// The longest that a healthy cluster holds a write back.
    pub fn longest_wait(&self) -> Duration {
        (self.interval * 3 / 2 + self.interval * PATIENCE).max(self.period + self.grace())
    }

    /// Reads are confirmed by fewer followers than commit a batch. On the beat they wait for its answers, until this time.
    pub fn reads_wait_until(&self) -> Time {
        self.commits.began().map_or(Time::ZERO, |began| began + self.period)
    }

    /// Whether a batch of `drafted` bytes is to end here, because the `rest` of the queue would begin a block and leave much
    /// of it empty. `next` is the size of the first request of the rest, and `arrived` is when that came.
    ///
    /// A batch is padded to whole blocks, so one that a timer alone cuts off wastes half a block on every disk. But a request
    /// that has already waited would be among the slowest, and where batches are far apart the wait costs more than the padding.
    pub fn ends_before(&self, now: Time, arrived: Time, drafted: usize, next: usize, rest: usize) -> bool {
        let can_wait = now < arrived + self.interval / 2 && now < self.last.began + self.interval * 3;
        let room = drafted.next_multiple_of(self.block_bytes) - drafted;
        can_wait && drafted > 0 && next > room && rest < self.block_bytes * 2 / 3
    }

    pub fn rest_until(&mut self, until: Time) {
        (self.earliest, self.latest, self.has_spilled) = (until, until, false);
    }

    /// The answers of each batch under way put the beat off, but not beyond this.
    fn last_chance(&self) -> Time {
        self.last.began + self.period + self.interval * PATIENCE
    }

    /// How long after the beat a follower is waited for. That takes a round trip, as does a commit.
    fn grace(&self) -> Duration {
        self.commits.usual().min(self.period / 2)
    }
}
