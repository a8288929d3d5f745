//! R14: the one judgement of how much a follower helps. Every rule that asks whether a voter is there, keeps up or takes
//! entries goes by it, so that they cannot disagree.

use super::Leader;
use crate::context::{Context, most_patience};
use crate::{Member, Members};

/// From the least help to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It has no directory, its connection is broken, or it has been silent for longer than a slow disk explains.
    Gone,
    /// It has not answered within the leader's patience, but may only be waiting for its disk.
    Silent,
    /// It lags and has no room, so its prompt answers mean nothing.
    Full,
    /// It lags, and its last append is overdue.
    Stuck,
    /// It lags, but takes entries.
    Behind,
    /// It has kept up so far, but its last append is overdue.
    Stalled,
    Prompt,
}

impl Leader {
    pub(super) fn standing(&self, peer: Member, cx: &Context) -> Standing {
        let (follower, patience) = (&self.followers[peer], cx.patience());
        if cx.voters().directory(peer).is_none() || cx.peers.is_disconnected(peer) {
            return Standing::Gone;
        }
        if !follower.was_heard_within(patience, cx.now) {
            let longest = (cx.patience_for_a_majority() * 2).max(most_patience(&cx.config));
            let may_be_saving = follower.has_answered() && follower.was_heard_within(longest, cx.now);
            return if may_be_saving && follower.has_room() { Standing::Silent } else { Standing::Gone };
        }
        match (follower.lags_less_than(patience, cx.now), follower.is_stalled()) {
            (true, false) => Standing::Prompt,
            (true, true) => Standing::Stalled,
            (false, _) if !follower.has_room() => Standing::Full,
            (false, false) => Standing::Behind,
            (false, true) => Standing::Stuck,
        }
    }

    pub(super) fn note_who_is_gone(&mut self, cx: &Context) {
        self.fellows(|it| it == Standing::Gone, cx)
            .iter()
            .for_each(|peer| self.followers[peer].was_away = true);
    }

    fn fellows(&self, test: impl Fn(Standing) -> bool, cx: &Context) -> Members {
        cx.fellow_voters().filter(|peer| test(self.standing(peer, cx)))
    }

    /// The other voters that have lately answered from their named directories. A new leader assumes that of those it has yet to hear.
    pub(super) fn alive(&self, cx: &Context) -> Members {
        self.fellows(|it| it > Standing::Silent, cx)
    }

    /// This node, and the live voters that are not merely assumed to be so.
    pub(super) fn present(&self, cx: &Context) -> Members {
        self.alive(cx).filter(|peer| self.followers[peer].has_answered()).with(cx.config.me)
    }

    /// This node, and the live voters that are not far behind it.
    pub(super) fn keeping_up(&self, cx: &Context) -> Members {
        self.fellows(|it| it >= Standing::Stalled, cx).with(cx.config.me)
    }

    /// This node, and the voters that keep up and answer at once.
    pub(super) fn prompt(&self, cx: &Context) -> Members {
        self.fellows(|it| it == Standing::Prompt, cx).with(cx.config.me)
    }

    /// The other voters that will take whatever they are sent, however slowly.
    pub(super) fn with_room(&self, cx: &Context) -> Members {
        self.fellows(|it| it > Standing::Gone, cx).filter(|peer| self.followers[peer].has_room())
    }

    /// The other voters that are taking entries just now.
    pub(super) fn working(&self, cx: &Context) -> Members {
        self.fellows(|it| matches!(it, Standing::Behind | Standing::Prompt), cx)
    }

    pub(super) fn can_commit(&self, cx: &Context) -> bool {
        cx.has_majority_with(self.working(cx))
    }
}
