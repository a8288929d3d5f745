//! R13: keeps the leadership in a rack with the fewest voters.
//!
//! An election among three costs W. A leader that outlives a larger rack's outage needs none, and the loss of a rack of one leaves four
//! to elect. The move is an ordinary transfer, and
//! is never urgent. So it waits for a calm cluster, is not soon repeated, and yields to any other reason for leading here.

use super::Leader;
use super::standing::Standing;
use crate::context::Context;
use crate::message::{Ack, Fitness};
use crate::{Member, Time};

/// For how many election timeouts every voter must have kept up.
const CALM_TIMEOUTS: u32 = 5;
/// After how many there is another try. The last has failed, or its successor has.
const TIMEOUTS_BETWEEN_TRIES: u32 = 300;
/// A voter is distant if its round trip takes twice as long as any other's, and this part of a heartbeat more.
const MARGINS_PER_HEARTBEAT: u32 = 50;

pub struct Placement {
    /// An operator, or the last leader, chose this node although it could have chosen one that is better placed.
    is_chosen: bool,
    calm_since: Option<Time>,
}

impl Placement {
    pub fn new(cx: &mut Context) -> Placement {
        Placement { is_chosen: cx.asked_to_lead_in.take() == Some(cx.term()), calm_since: None }
    }

    pub fn choose_this_node(&mut self) {
        self.is_chosen = true;
    }
}

/// This node followed `last`, and now follows `next`. A move counts as every node's try. Otherwise each in turn would pass the
/// leadership to a member that keeps failing.
pub fn note_succession(last: Member, next: Member, cx: &mut Context) {
    let ill_placed = cx.voters().in_larger_racks();
    if ill_placed.contains(last) && !ill_placed.contains(next) {
        note_try(cx);
    }
}

/// R13: an operator's choice holds only until a better placed `peer` has been away. One that has passed the leadership on in order to
/// restart can be back before any heartbeat has missed it, or before its successor is elected.
pub fn note_broken_link(peer: Member, leader: Option<&mut Leader>, cx: &mut Context) {
    if cx.fellow_voters().except(cx.voters().in_larger_racks()).contains(peer) {
        cx.asked_to_lead_in = None;
        leader.into_iter().for_each(|leader| leader.placement.is_chosen = false);
    }
}

fn note_try(cx: &mut Context) {
    cx.keeps_place_until = cx.now + cx.config.election_timeout * TIMEOUTS_BETWEEN_TRIES;
}

impl Leader {
    /// Call it with each heartbeat. `own` is this node's fitness.
    pub(super) fn review_placement(&mut self, own: Fitness, cx: &Context) {
        let (now, ill_placed, alive) = (cx.now, cx.voters().in_larger_racks(), self.alive(cx));
        // A transfer does not say why it was made. If it was for want of a better node, that shows at once, or when its sender stops.
        let is_new = now < self.since + cx.config.election_timeout;
        let is_wanting = |peer| {
            !alive.contains(peer) || is_new && self.followers[peer].ack().is_some_and(|ack| ack.fitness < own)
        };
        let is_inside = ill_placed.contains(cx.config.me);
        self.placement.is_chosen &=
            is_inside && !cx.fellow_voters().except(ill_placed).iter().any(is_wanting);

        let is_sound = |peer| {
            let follower = &self.followers[peer];
            let is_prompt = follower.is_steady(now) && self.standing(peer, cx) == Standing::Prompt;
            self.counts(peer, cx) && is_prompt && follower.fitness().serving
        };
        let is_calm = is_inside
            && alive.filter(is_sound) == cx.fellow_voters()
            && self.trio().is_none()
            && self.has_committed(cx)
            && !self.is_reconfiguring(cx);
        self.placement.calm_since = self.placement.calm_since.or(Some(now)).filter(|_| is_calm);
    }

    /// The voter that should lead in this node's place, if it is time. The caller must begin the transfer.
    pub(super) fn better_placed(&self, own: Fitness, cx: &mut Context) -> Option<Member> {
        let calm_at = self.placement.calm_since? + cx.config.election_timeout * CALM_TIMEOUTS;
        let stays_until = cx.keeps_leading_until.max(cx.does_leaders_work_until);
        if self.placement.is_chosen || cx.now < calm_at.max(cx.keeps_place_until).max(stays_until) {
            return None;
        }
        // One that is slow would only have to make way again (R14).
        let is_fit = |ack: &Ack| ack.fitness >= own && ack.usual_delay < cx.config.slow_delay();
        let is_suited = |it| !self.is_stopping(it, cx) && !self.is_held(it) && !self.is_distant(it, cx);
        let unwanted = cx.voters().in_larger_racks().union(cx.starvation.starved());
        let outsiders = cx.fellow_voters().except(unwanted).filter(is_suited);
        let acks = outsiders.iter().filter_map(|peer| Some((peer, self.followers[peer].ack()?)));
        let (to, _) = acks.filter(|(_, ack)| is_fit(ack)).min_by_key(|(_, ack)| ack.usual_delay)?;
        note_try(cx);
        Some(to)
    }

    /// A rack of one is often a third site that only breaks ties. Commits do not wait for it unless it leads.
    pub(super) fn is_distant(&self, peer: Member, cx: &Context) -> bool {
        let round_trip = |voter| self.followers[voter].transit.least();
        let furthest = cx.fellow_voters().without(peer).iter().map(round_trip).max();
        let margin = cx.config.heartbeat_interval / MARGINS_PER_HEARTBEAT;
        furthest.is_some_and(|other| round_trip(peer) > other * 2 + margin)
    }
}
