//! R13: keeps the leadership out of a rack that holds a majority.
//!
//! A leader that outlives that rack's outage keeps its term, so writes resume with no election. The move is an ordinary transfer, and
//! is never urgent. So it waits for a calm cluster, is not soon repeated, and yields to any other reason for leading here.

use super::Leader;
use crate::context::Context;
use crate::message::{Ack, Fitness};
use crate::{Member, Time};

/// For how many election timeouts every voter must have kept up.
const CALM_TIMEOUTS: u32 = 5;
/// After how many a node tries again. The last try has failed, or its successor has.
const TIMEOUTS_BETWEEN_TRIES: u32 = 300;

pub struct Placement {
    /// An operator, or the last leader, chose this node although it could have chosen one outside the rack.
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

impl Leader {
    /// Call it with each heartbeat. `own` is this node's fitness.
    pub(super) fn review_placement(&mut self, own: Fitness, cx: &Context) {
        let (now, rack, alive) = (cx.now, cx.voters().majority_rack(), self.alive(cx));
        // A transfer does not say why it was made. If it was for want of a better node, that shows at once, or when its sender stops.
        let is_new = now < self.since + cx.config.election_timeout;
        let is_wanting = |peer| {
            !alive.contains(peer) || is_new && self.followers[peer].ack().is_some_and(|ack| ack.fitness < own)
        };
        let is_inside = rack.contains(cx.config.me);
        self.placement.is_chosen &= is_inside && !cx.fellow_voters().except(rack).iter().any(is_wanting);

        let is_sound = |peer| {
            let follower = &self.followers[peer];
            let is_prompt = follower.is_steady(now) && !follower.is_stalled();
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
        if self.placement.is_chosen || cx.now < calm_at.max(cx.keeps_place_until).max(cx.keeps_leading_until)
        {
            return None;
        }
        // One that is slow would only have to make way again (R14).
        let is_fit = |ack: &Ack| ack.fitness >= own && ack.usual_delay < cx.config.slow_delay();
        let outsiders =
            cx.fellow_voters().except(cx.voters().majority_rack()).filter(|it| !self.is_stopping(it, cx));
        let acks = outsiders.iter().filter_map(|peer| Some((peer, self.followers[peer].ack()?)));
        let (to, _) = acks.filter(|(_, ack)| is_fit(ack)).min_by_key(|(_, ack)| ack.usual_delay)?;
        cx.keeps_place_until = cx.now + cx.config.election_timeout * TIMEOUTS_BETWEEN_TRIES;
        Some(to)
    }
}
