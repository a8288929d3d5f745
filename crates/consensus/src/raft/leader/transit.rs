//! R14: how long appends take to be acknowledged, and whether the leader's own link is to blame.
//!
//! A leader with a slow link wakes and syncs on time, and its followers never miss it, since something is always arriving. All that shows
//! is that every one of them is late, and none knows why.

use super::Leader;
use super::throughput::usual_horizon;
use super::transfer::Soundness;
use crate::context::Context;
use crate::message::Ack;
use crate::{Config, Member, Members, Offset, Time};
use std::time::Duration;

/// For how many election timeouts the link must have been slow before it is blamed. A follower takes some of them to report a delay of its own.
const SLOW_TIMEOUTS: u32 = 4;
/// A follower's own delay explains a round trip of up to so many times that, since a window of appends may be queued there.
const UNEXPLAINED: u32 = 20;
/// But no more than the leader's horizon is queued for a majority, and besides that a reply waits for the write that is under way and for its own.
const WRITES_OF_A_REPLY: u32 = 2;

/// What an append asks a follower to acknowledge: the end of its entries, and the newest read.
type Content = (Offset, u64);

/// One append at a time is timed.
#[derive(Clone, Debug, Default)]
pub struct Transit {
    timed: Option<Timed>,
    /// The content of the last append, and when it left.
    sent: (Content, Time),
    last: Duration,
    least: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Timed {
    content: Content,
    since: Time,
    /// No reply to an earlier append can pass for its own.
    is_distinct: bool,
}

impl Transit {
    /// An earlier append with the same `content` is taken to have been answered, if it left a `pause` ago.
    pub fn on_sent(&mut self, content: Content, pause: Duration, now: Time) {
        let (before, at) = std::mem::replace(&mut self.sent, (content, now));
        // After a rewind, what was being timed may never arrive.
        self.timed.take_if(|_| content.0 < before.0);
        let is_distinct = content > before || at + pause <= now;
        self.timed.get_or_insert(Timed { content, since: now, is_distinct });
    }

    pub fn on_ack(&mut self, ack: &Ack, now: Time) {
        let is_answered = |it: &mut Timed| it.content.0 <= ack.upto.end && it.content.1 <= ack.read_seq;
        let Some(timed) = self.timed.take_if(is_answered) else { return };
        self.last = now.saturating_sub(timed.since);
        if timed.is_distinct {
            self.least = Some(self.last.min(self.least.unwrap_or(Duration::MAX)));
        }
    }

    /// The quickest round trip so far, which is a measure of the distance.
    pub fn least(&self) -> Duration {
        self.least.unwrap_or_default()
    }

    fn present(&self, now: Time) -> Duration {
        self.last.max(self.timed.map_or(Duration::ZERO, |it| now.saturating_sub(it.since)))
    }
}

/// What a leader has seen of its own link.
pub struct OwnLink {
    reviewed_at: Time,
    /// For how much longer it has lately been slow than not. Flows share a narrow link unevenly, so one answer may come promptly.
    slow_for: Duration,
    is_to_blame: bool,
    soundness: Soundness,
}

impl OwnLink {
    pub fn new(now: Time) -> OwnLink {
        OwnLink {
            reviewed_at: now,
            slow_for: Duration::ZERO,
            is_to_blame: false,
            soundness: Soundness::new(now),
        }
    }

    fn review(&mut self, is_slow: bool, now: Time, config: &Config) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.reviewed_at, now));
        // After a standstill of this node everyone seems late.
        let (passed, enough) =
            (passed.min(config.election_timeout * 3 / 2), config.election_timeout * SLOW_TIMEOUTS);
        self.slow_for =
            if is_slow { enough.min(self.slow_for + passed) } else { self.slow_for.saturating_sub(passed) };
        self.is_to_blame = self.slow_for == enough;
        self.soundness.review(is_slow, now, config);
    }
}

impl Leader {
    /// Call it with each heartbeat.
    pub(super) fn review_link(&mut self, cx: &mut Context) {
        let is_prompt = |peer| self.followers[peer].transit.present(cx.now) < cx.patience() / 2;
        let is_slow = !self.alive(cx).iter().any(is_prompt)
            && self.late_for_no_reason(cx).has_majority_of(cx.voters().all());
        self.link.review(is_slow, cx.now, &cx.config);
        if self.link.is_to_blame {
            cx.had_slow_link_at = Some(cx.now);
        }
    }

    /// If the link has been slow for long, the follower that is likeliest to win, and how long it takes to answer.
    pub(super) fn better_linked(&self, cx: &Context) -> Option<(Member, Duration)> {
        if !self.link.is_to_blame || self.link.soundness.must_stay(cx) {
            return None;
        }
        let ready = self.late_for_no_reason(cx).filter(|it| !self.is_stopping(it, cx));
        let acks = ready.iter().filter_map(|peer| Some((peer, self.followers[peer].ack()?)));
        let merit = |ack: &Ack| (ack.usual_delay < cx.config.slow_delay(), ack.upto.end, ack.fitness);
        let (to, _) = acks.max_by_key(|(_, ack)| merit(ack))?;
        Some((to, self.followers[to].transit.present(cx.now)))
    }

    /// The trio that a successor needs, if only three others are there. This node's vote would come late, or be denied for its longer log.
    pub(super) fn trio_without_this_node(&self, cx: &Context) -> Option<Members> {
        let (voters, others) = (cx.voters(), self.late_for_no_reason(cx));
        Some(others).filter(|&trio| {
            voters.has_trios()
                && trio.is_trio()
                && trio.contains_all(self.alive(cx))
                && !voters.share_a_rack(trio)
        })
    }

    /// Those that can be heard and are slow to acknowledge, though they are sound, and keep messages waiting far less.
    fn late_for_no_reason(&self, cx: &Context) -> Members {
        // One that is in the middle of a long message says only now and then that it is there.
        let is_heard = |peer| cx.peers.heard_at(peer).is_some_and(|at| cx.now < at + cx.patience() * 2);
        cx.fellow_voters().filter(is_heard).filter(|peer| {
            let delay = self.followers[peer].transit.present(cx.now);
            let explained =
                |own: Duration| (own * UNEXPLAINED).min(usual_horizon(cx) + own * WRITES_OF_A_REPLY);
            let is_blameless =
                |it: &Ack| it.fitness.serving && it.fitness.has_room && explained(it.usual_delay) < delay;
            delay >= cx.patience() / 2 && self.followers[peer].ack().is_some_and(is_blameless)
        })
    }
}

/// H2522.
#[test]
fn a_link_that_is_slow_most_of_the_time_is_blamed() {
    let config = crate::tests::config();
    let is_blamed_if_sound_once_in = |reviews: u32| {
        let mut link = OwnLink::new(Time::ZERO);
        (1..200).any(|step| {
            link.review(step % reviews != 0, config.election_timeout / 20 * step, &config);
            link.is_to_blame
        })
    };
    assert_eq!([1, 2, 5, 20].map(is_blamed_if_sound_once_in), [false, false, true, true]);
}
