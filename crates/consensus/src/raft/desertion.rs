//! R14: a follower learns from the others' pre-votes that its leader has lost its majority.
//!
//! The leader finds that out too, but late if it has been late itself. By then the others may have elected a trio, which takes 2 W. Its
//! last follower has the longest log, and could have had four votes at once.

use crate::context::Context;
use crate::{Member, PerMember, Time};

/// When each peer began to ask for pre-votes, and when it last did.
#[derive(Default)]
pub(super) struct Desertion(PerMember<Option<(Time, Time)>>);

impl Desertion {
    pub fn on_pre_vote(&mut self, from: Member, cx: &Context) {
        self.0.retain(cx.fellow_voters());
        self.0[from] = Some((self.spell(from, cx).map_or(cx.now, |(first, _)| first), cx.now));
    }

    /// Whether a majority are asking, and have been for too long for that to be a false alarm.
    pub fn is_general(&self, cx: &Context) -> bool {
        let persists = |(first, last)| first + cx.config.heartbeat_interval <= last;
        let gone = cx.fellow_voters().filter(|peer| self.spell(peer, cx).is_some_and(persists));
        gone.has_majority_of(cx.voters().all())
    }

    fn spell(&self, peer: Member, cx: &Context) -> Option<(Time, Time)> {
        self.0[peer].filter(|&(_, last)| cx.now < last + cx.config.election_timeout / 2)
    }
}
