//! What a leader knows of one follower.

use super::chase::Chase;
use super::transit::Transit;
use super::window::Window;
use crate::fetch_window::FetchWindow;
use crate::message::{Ack, Fitness};
use crate::{Config, EntryId, Index, Introduction, Offset, Time};
use std::time::Duration;

/// R14: a follower that stalls harmfully this often within `STEADY_AFTER` counts as silent, until it has gone as long without a stall.
const STALLS: usize = 3;
const STEADY_AFTER: Duration = Duration::from_secs(5);

/// What a node that gets no appends last said of itself, in this round.
#[derive(Clone, Debug)]
pub struct Learner {
    pub own: Introduction,
    pub holds: Offset,
    pub has_room: bool,
    /// If not, `holds` passes over older log that its checkpoint stands for.
    pub has_history: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The follower's best reply of this round. Nothing else here counts towards a quorum.
    ack: Option<Ack>,
    /// How far its last acknowledgement of any round reached, and how much of that had aged.
    offered: (Index, Index),
    /// Since when its acknowledgements have said that the mark of a clean stop may come back.
    marked_since: Option<Time>,
    /// Its last acknowledgement of any round said so.
    is_newly_started: bool,
    /// The next append follows this entry: Raft's next index, less one.
    sent: EntryId,
    /// Up to here nothing is in flight.
    landed: Offset,
    /// Counts rewinds, so that the other mismatches from the same gap are ignored.
    attempt: u32,
    /// No entry has landed since the last rewind.
    is_stuck: bool,
    /// A follower that is stuck, for lack of room say, is not sent the same entries in a tight loop.
    paused_until: Time,
    /// Entries are being read from disk for it.
    is_reading: bool,
    /// When the last of those reads ended.
    read_at: Time,
    window: FetchWindow,
    /// For entries that are sent from memory.
    live_window: Window,
    pub chase: Chase,
    /// It has been gone, or has missed appends, since it was last sent the newest entries.
    pub was_away: bool,
    pub transit: Transit,
    /// It is owed an append even if there are no entries for it.
    is_due: bool,
    sent_at: Time,
    /// The end of the newest commit that it has been told of.
    commit_sent: Offset,
    fitness: Fitness,
    heard_at: Option<Time>,
    /// R14: its next reply may take until then, without costing the leader its majority.
    pub excused_until: Time,
    /// It holds everything that the leader had at this time.
    caught_up_to: Option<Time>,
    /// Where the leader's log ended at some time. Reaching that point moves `caught_up_to` to that time.
    goal: (Offset, Time),
    /// It has voted or replied, and is not merely assumed to be there.
    has_answered: bool,
    /// When the first append since its last reply went out.
    awaited_since: Option<Time>,
    /// That was too long ago.
    is_stalled: bool,
    /// When its last harmful stalls were noticed, the oldest first.
    stalls: [Option<Time>; STALLS],
    unsteady_until: Time,
    learner: Option<Learner>,
}

impl Progress {
    /// As in Raft, a new leader assumes that the follower has its whole log, and steps back if not.
    pub fn new(end: EntryId, now: Time) -> Progress {
        Progress { sent: end, landed: end.end, is_due: true, goal: (end.end, now), ..Progress::default() }
    }

    /// Gives it the benefit of the doubt until its first reply is overdue.
    pub fn assume_alive(&mut self, has_voted: bool, now: Time) {
        (self.heard_at, self.caught_up_to, self.has_answered) = (Some(now), Some(now), has_voted);
    }

    pub fn ack(&self) -> Option<&Ack> {
        self.ack.as_ref()
    }

    pub fn learner(&self) -> Option<&Learner> {
        self.learner.as_ref()
    }

    /// Unless it has said in this round that its disk is full.
    pub fn has_room(&self) -> bool {
        self.ack().is_none_or(|ack| ack.fitness.has_room) && self.learner().is_none_or(|it| it.has_room)
    }

    /// Whether it has room even for another segment.
    pub fn can_grow(&self) -> bool {
        self.has_room() && self.ack().is_none_or(|ack| ack.can_grow)
    }

    pub fn marked_since(&self) -> Option<Time> {
        self.marked_since
    }

    pub fn is_newly_started(&self) -> bool {
        self.is_newly_started
    }

    pub fn has_acknowledged(&self) -> bool {
        self.offered.0 > Index(0)
    }

    pub fn has_answered(&self) -> bool {
        self.has_answered
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn is_steady(&self, now: Time) -> bool {
        self.unsteady_until <= now
    }

    /// A follower stalls when it leaves an append unanswered for `limit`. That is held against it once it has lasted for `harmful`.
    pub fn watch_for_stalls(&mut self, limit: Duration, harmful: Duration, now: Time) {
        let Some(since) = self.awaited_since else { return };
        self.is_stalled |= since + limit <= now;
        if since + limit.max(harmful) <= now && self.stalls[STALLS - 1].is_none_or(|last| last <= since) {
            self.stalls.rotate_left(1);
            self.stalls[STALLS - 1] = Some(now);
            if !self.is_steady(now) || self.stalls[0].is_some_and(|first| now < first + STEADY_AFTER) {
                self.distrust(now);
            }
        }
    }

    /// It is unsteady until a while after `at`.
    pub fn distrust(&mut self, at: Time) {
        self.unsteady_until = self.unsteady_until.max(at + STEADY_AFTER);
    }

    pub fn has_offered(&self, index: Index, aged: bool) -> bool {
        index <= if aged { self.offered.1 } else { self.offered.0 }
    }

    pub fn sent(&self) -> EntryId {
        self.sent
    }

    pub fn sent_at(&self) -> Time {
        self.sent_at
    }

    pub fn attempt(&self) -> u32 {
        self.attempt
    }

    pub fn fitness(&self) -> Fitness {
        self.fitness
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    pub fn is_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }

    /// However wide its window is, one read counts as one I/O unit here, so that the next can follow it.
    pub fn in_flight(&self, config: &Config) -> u64 {
        let beyond_a_unit = (self.window.units(config.io_unit_bytes) - 1) * config.io_unit_bytes;
        self.sent.end.saturating_sub(self.landed).saturating_sub(beyond_a_unit)
    }

    pub fn window_bytes(&self, config: &Config) -> u64 {
        self.live_window.bytes(config)
    }

    pub fn was_heard_within(&self, span: Duration, now: Time) -> bool {
        self.heard_at.is_some_and(|at| now < at + span)
    }

    pub fn lags_less_than(&self, span: Duration, now: Time) -> bool {
        self.caught_up_to.is_some_and(|at| now < at + span)
    }

    pub fn forget_ack(&mut self) {
        (self.ack, self.learner) = (None, None);
    }

    pub fn set_due(&mut self) {
        self.is_due = true;
    }

    /// The follower has, or is about to take, the log up to `entry`.
    pub fn skip_to(&mut self, entry: EntryId) {
        (self.sent, self.landed) = (entry, entry.end);
        self.live_window.restart();
    }

    /// An append that ends at `last`, and tells of `commit`, has gone out.
    pub fn on_sent(&mut self, last: EntryId, commit: EntryId, now: Time, config: &Config) {
        assert!(last.end >= self.sent.end);
        self.awaited_since.get_or_insert(now);
        if last.end > self.sent.end {
            self.live_window.on_sent(last.end, self.landed, now, config);
        }
        (self.sent, self.is_due, self.sent_at, self.commit_sent) = (last, false, now, commit.end);
    }

    /// Returns whether `commit` is news to the follower, which must then be told.
    #[must_use]
    pub fn tell_of_commit(&mut self, commit: EntryId) -> bool {
        std::mem::replace(&mut self.commit_sent, commit.end) < commit.end
    }

    /// Returns how many bytes to read. They are fewer if the link is slow to take them, for the follower hears nothing
    /// else meanwhile.
    pub fn begin_read(&mut self, now: Time, config: &Config) -> u64 {
        assert!(!self.is_reading, "one read at a time");
        if self.read_at + config.election_timeout / 2 < now {
            self.window.narrow();
        }
        self.window.count_step(now, config.election_timeout);
        self.is_reading = true;
        self.window.units(config.io_unit_bytes) * config.io_unit_bytes
    }

    pub fn end_read(&mut self, now: Time) {
        (self.is_reading, self.read_at) = (false, now);
    }

    pub fn pause_until(&mut self, at: Time) {
        self.paused_until = at;
    }

    pub fn on_ack(&mut self, ack: Ack, leaders_end: Offset, now: Time) {
        if self.ack.is_none_or(|best| (best.upto.end, best.read_seq) <= (ack.upto.end, ack.read_seq)) {
            // A heartbeat may have passed these entries, and confirmed a later read.
            let read_seq = self.ack.map_or(0, |best| best.read_seq).max(ack.read_seq);
            self.ack = Some(Ack { read_seq, ..ack });
        }
        self.on_reply(now);
        self.transit.on_ack(&ack, now);
        self.is_newly_started = ack.conditions.is_newly_started;
        self.marked_since = self.marked_since.or(Some(now)).filter(|_| ack.conditions.may_show_mark);
        (self.fitness, self.learner, self.offered) = (ack.fitness, None, (ack.upto.index, ack.aged.index));
        if ack.upto.end > self.landed {
            (self.landed, self.is_stuck) = (ack.upto.end, false);
            self.live_window.on_landed(self.landed, now);
        }
        self.pursue(ack.upto.end, leaders_end, now);
        if ack.upto.end >= leaders_end {
            self.window = FetchWindow::default();
        }
    }

    /// It holds the log up to `holds`, and has been taught up to `taught`, if at all.
    pub fn on_learner(&mut self, learner: Learner, taught: Option<Offset>, now: Time) {
        // A voter that was only assumed to be there has turned out to have another directory.
        self.caught_up_to.take_if(|_| !self.has_answered && self.learner.is_none() && learner.holds == 0);
        let holds = self.learner.insert(learner).holds;
        if let Some(taught) = taught.filter(|_| holds > 0) {
            self.goal.0 = self.goal.0.min(taught);
            self.pursue(holds, taught, now);
        }
    }

    /// It has replied to an append.
    pub fn on_reply(&mut self, now: Time) {
        self.excused_until = Time::ZERO;
        (self.heard_at, self.has_answered, self.awaited_since, self.is_stalled) =
            (Some(now), true, None, false);
    }

    fn pursue(&mut self, reached: Offset, end: Offset, now: Time) {
        if reached >= self.goal.0 {
            self.caught_up_to = Some(if reached >= end { now } else { self.goal.1 });
            self.goal = (end, now);
        }
    }

    pub fn on_heard(&mut self, now: Time) {
        self.heard_at = Some(now);
    }

    /// Goes back to the newest entry that the two logs share.
    pub fn rewind(&mut self, to: EntryId, now: Time, pause: Duration) {
        // Only a heartbeat has gone out since the last rewind. Pausing for that could go on for ever.
        if self.sent == to {
            return;
        }
        self.skip_to(to);
        (self.attempt, self.was_away) = (self.attempt.wrapping_add(1), true);
        if std::mem::replace(&mut self.is_stuck, true) {
            self.paused_until = now + pause;
        } else {
            self.is_due = true;
        }
    }
}
