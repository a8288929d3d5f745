//! Transferring the leadership: on request, or because a follower would serve clients better, or is better placed.

use super::Leader;
use crate::context::Context;
use crate::message::{Fitness, Note, Request};
use crate::{Config, Event, Member, Members, Time, Version};

/// R14: a slow leader makes way only for a follower that is this many times quicker. On a machine that is overloaded as a
/// whole, the followers are slow too.
const QUICKER: u32 = 8;
/// R14: for how many election timeouts a slow leader stays, once it has made way in vain.
const TIMEOUTS_BEFORE_ANOTHER_TRY: u32 = 60;
/// R14: after how many without being slow, a leader that was to stay may make way all the same.
const SOUND_TIMEOUTS: u32 = 30;

/// Whether a leader's node, or its link, has carried the load for a while. Leading is then not what makes it slow.
pub(super) struct Soundness {
    slow_at: Time,
    is_shown: bool,
}

impl Soundness {
    pub fn new(now: Time) -> Soundness {
        Soundness { slow_at: now, is_shown: false }
    }

    pub fn review(&mut self, is_slow: bool, now: Time, config: &Config) {
        if is_slow {
            self.slow_at = now;
        }
        self.is_shown |= self.slow_at + config.election_timeout * SOUND_TIMEOUTS <= now;
    }

    pub fn must_stay(&self, cx: &Context) -> bool {
        cx.now < cx.keeps_leading_until && !self.is_shown
    }
}

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    to: Member,
    pub until: Time,
    reason: Reason,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    Other,
    SlowNode,
    /// The rest of the log could take minutes to arrive, so the successor does not wait for it. Its writes are sent again.
    SlowLink,
}

impl Leader {
    /// Stops taking entries, and asks `to`, or else the fittest follower, to campaign once it has them all. If `to` is this node, it stays.
    pub fn transfer_to(&mut self, to: Option<Member>, cx: &Context) {
        if to == Some(cx.config.me) {
            self.placement.choose_this_node();
        }
        if let Some(to) = to.or_else(|| self.fittest(cx)).filter(|&to| cx.fellow_voters().contains(to)) {
            self.begin_transfer(to, Reason::Other, cx);
        }
    }

    pub fn is_handing_over(&self) -> bool {
        self.transfer.is_some()
    }

    pub(super) fn is_making_way(&self) -> bool {
        self.transfer.is_some_and(|transfer| transfer.reason != Reason::Other)
    }

    /// `peer` has every entry that it is to get.
    pub(super) fn complete_transfer(&self, peer: Member, cx: &mut Context) {
        if let Some(Transfer { reason, .. }) = self.transfer.filter(|transfer| transfer.to == peer) {
            let trio = if reason == Reason::SlowLink { self.trio_without_this_node(cx) } else { self.trio() };
            cx.request(peer, Request::TimeoutNow { trio, is_slow: reason != Reason::Other });
        }
    }

    /// A leader whose state is not loaded, whose disk is full, or which is slow, serves clients worse than a follower could.
    pub(super) fn transfer_if_unfit(&mut self, cx: &mut Context) {
        let own = Fitness { loaded: cx.now < self.loaded_until, ..cx.fitness.with(&cx.log) };
        self.review_placement(own, cx);
        self.review_link(cx);
        self.own_speed.review(cx.lag.usual.at_best() >= cx.config.slow_delay(), cx.now, &cx.config);
        if let Some(Transfer { to, reason: Reason::SlowLink, .. }) = self.transfer {
            self.complete_transfer(to, cx);
        }
        if cx.now < self.stays_until {
            return;
        }
        if let Some(to) = self.fittest(cx).filter(|&peer| self.followers[peer].fitness() > own) {
            self.begin_transfer(to, Reason::Other, cx);
        } else if let Some(to) = self.much_quicker(own, cx) {
            cx.out.tell(Event::MakesWay { to, delay: cx.lag.usual.at_best() });
            cx.made_way_in = Some(self.id);
            self.begin_transfer(to, Reason::SlowNode, cx);
        } else if let Some((to, percent)) = self.better_fed(own, cx) {
            cx.out.tell(Event::IsStarved { to, percent });
            cx.made_way_in = Some(self.id);
            self.begin_transfer(to, Reason::SlowNode, cx);
        } else if let Some((to, delay)) = self.better_linked(cx) {
            cx.out.tell(Event::LinkIsSlow { to, delay });
            cx.made_way_in = Some(self.id);
            self.begin_transfer(to, Reason::SlowLink, cx);
            // The one that is asked to campaign may lack entries that another has, and lose.
            if cx.version() >= Version::FIFTH {
                cx.fellow_voters().iter().for_each(|peer| cx.note(peer, Note::MakesWay));
            }
            cx.note_that_a_leader_makes_way();
        } else if let Some(to) = self.better_placed(own, cx) {
            cx.out.tell(Event::LeavesRack { to });
            self.begin_transfer(to, Reason::Other, cx);
        }
    }

    /// For a new leader. If it made way and nobody has led since, it may be the only node that reaches a majority. To try
    /// again at once would then only stop writes again.
    pub(super) fn stay_if_nobody_took_over(cx: &mut Context) {
        if cx.made_way_in.take() == Some(cx.log.end().leader_id) {
            cx.keeps_leading_until = cx.now + cx.config.election_timeout * TIMEOUTS_BEFORE_ANOTHER_TRY;
        }
    }

    fn begin_transfer(&mut self, to: Member, reason: Reason, cx: &Context) {
        self.transfer = Some(Transfer { to, until: cx.now + cx.config.election_timeout, reason });
        self.stays_until = cx.now + cx.config.election_timeout * 5;
        self.followers[to].set_due();
    }

    pub(super) fn fittest(&self, cx: &Context) -> Option<Member> {
        let ready = self.alive(cx).filter(|peer| {
            let follower = &self.followers[peer];
            follower.fitness().serving && follower.lags_less_than(cx.config.election_timeout / 2, cx.now)
        });
        let (ill_placed, failing) = (cx.voters().in_larger_racks(), cx.failing_voters());
        let merit = |&peer: &Member| {
            (
                !self.is_stopping(peer, cx),
                self.followers[peer].fitness(),
                !failing.contains(peer),
                self.is_in_trio(peer),
                !cx.starvation.starved().contains(peer),
                !ill_placed.contains(peer) && !self.is_distant(peer, cx),
            )
        };
        ready.iter().max_by_key(merit)
    }

    /// R14: if this node has been slow for long, the quickest follower that would do far better.
    fn much_quicker(&self, own: Fitness, cx: &Context) -> Option<Member> {
        let delay = cx.lag.usual.at_best();
        let must_stay = self.own_speed.must_stay(cx) || cx.now < cx.does_leaders_work_until;
        // If the others are slow too, a successor would wait for them, after an election that takes seconds.
        if delay < cx.config.slow_delay() || must_stay || cx.needs_a_slow_peer() {
            return None;
        }
        // Among three, the writes that have waited for this election must age and commit before they wait for another.
        if self.trio().is_some() && cx.now < self.since + cx.config.longest_window() * 2 {
            return None;
        }
        let ready = self.possible_successors(cx).except(cx.starvation.starved());
        let acks = ready.iter().filter_map(|peer| Some((peer, self.followers[peer].ack()?)));
        acks.filter(|(_, ack)| ack.fitness >= own && ack.usual_delay <= delay / QUICKER)
            .min_by_key(|(_, ack)| ack.usual_delay)
            .map(|(peer, _)| peer)
    }

    /// R14: if this node's machine keeps losing time, and a majority of the voters' do not, the best of those, and the percentage.
    fn better_fed(&self, own: Fitness, cx: &Context) -> Option<(Member, u8)> {
        let loss = cx.starvation.lasting_loss()?;
        // Leading is not what starves a machine, so a successor need not stay for long.
        let is_new = cx.now < self.since + cx.config.election_timeout * TIMEOUTS_BEFORE_ANOTHER_TRY;
        let must_stay = is_new && self.own_speed.must_stay(cx) || cx.now < cx.does_leaders_work_until;
        let fed = self.possible_successors(cx).filter(|peer| cx.starvation.loses_far_less(peer, loss));
        // Otherwise commits would still wait for this node, or for another that is as slow.
        if must_stay || !fed.has_majority_of(cx.voters().all()) || cx.needs_a_slow_peer() {
            return None;
        }
        let ready = fed.filter(|peer| !self.is_stopping(peer, cx) && !self.is_distant(peer, cx));
        let acks = ready.iter().filter_map(|peer| Some((peer, self.followers[peer].ack()?)));
        let ill_placed = cx.voters().in_larger_racks();
        acks.filter(|(_, ack)| ack.fitness >= own && ack.usual_delay < cx.config.slow_delay())
            .min_by_key(|&(peer, ack)| (self.is_held(peer), ill_placed.contains(peer), ack.usual_delay))
            .map(|(peer, _)| (peer, loss))
    }

    fn possible_successors(&self, cx: &Context) -> Members {
        // A slow leader is slow to learn how far its followers are, so they need only keep up by its own measure.
        let ready = self.alive(cx).filter(|peer| self.counts(peer, cx) && self.is_in_trio(peer));
        // One that has only just started has had no time to be slow, and may be about to fail again.
        ready.filter(|peer| !self.followers[peer].is_newly_started())
    }

    /// True of all if there is none.
    fn is_in_trio(&self, peer: Member) -> bool {
        self.trio().is_none_or(|trio| trio.contains(peer))
    }
}
