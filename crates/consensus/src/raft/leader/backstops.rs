//! R16: *backstops*, the power-safe keepers of which one has synced every entry before it is committed.
//!
//! The commit itself waits, so no reply, read or watch on any node can reveal an entry sooner. Each keeper's [`Duty`] is in the
//! configuration, where a new leader and a survey find it.

use super::Leader;
use crate::context::Context;
use crate::{Configuration, Duty, EntryId, KeeperInfo, Member, Members, Time, Version};

/// A keeper that fails twice within so many election timeouts is left out for half as long. Each failure may hold writes up for W.
const RELAPSE_TIMEOUTS: u32 = 60;

/// What a leader remembers of a backstop that has failed.
#[derive(Clone, Copy)]
pub struct Lapse {
    at: Time,
    rests_until: Time,
}

impl Leader {
    /// As much of `commit`, which the voters could make, as the backstops allow.
    pub(super) fn backed_part(&mut self, commit: EntryId, cx: &Context) -> EntryId {
        let with = |duty| cx.log.configuration().keepers_with(duty);
        let (awaited, is_unsettled) = (self.awaited_backstops(cx), with(Duty::Backstop).is_empty());
        self.passed = with(Duty::Changing)
            .filter(|it| self.passed.contains(it) || is_unsettled && !awaited.contains(it));
        let synced = |keeper| self.feed.safely_held(keeper).filter(|it| it.leader_id == self.id);
        let ends = awaited.iter().map(|keeper| synced(keeper).unwrap_or(cx.log.commit()));
        // A survey may not yet know to wait for one whose duty is changing, so no single one of those will do.
        let limit = if is_unsettled { ends.min_by_key(|it| it.end) } else { ends.max_by_key(|it| it.end) };
        limit
            .filter(|it| it.end < commit.end)
            .map_or(commit, |it| std::cmp::max_by_key(it, cx.log.commit(), |it| it.end))
    }

    /// Those on whom commits depend. The last are given up only once no power loss can undo that. A new leader cannot tell whether it has
    /// aged, and so waits for its own first entry.
    pub(super) fn awaited_backstops(&self, cx: &Context) -> Members {
        let with = |duty| cx.log.configuration().keepers_with(duty);
        match with(Duty::Backstop) {
            settled if !settled.is_empty() => settled,
            // One that is about to be a backstop must miss nothing, since no later entry is of use past a gap.
            _ => with(Duty::Changing)
                .filter(|it| !(self.has_configuration_aged(cx) && self.has_failed(it, cx))),
        }
    }

    /// Begins to give up the backstops that have failed. This cannot wait for the last configuration to be committed, since that may
    /// wait for them. It changes no quorum.
    pub(super) fn relieve_backstops(&mut self, cx: &Context) {
        let current = cx.log.configuration();
        if !self.has_opened(cx) || self.next_configuration.is_some() || self.transfer.is_some() {
            return;
        }
        self.failed = self.failed.filter(|keeper| current.keepers_with(Duty::Changing).contains(keeper));
        // Commits wait for one that is on its way to being a backstop too, so its failure counts the same.
        let failed = current.keepers_on_duty().except(self.failed).filter(|it| self.has_failed(it, cx));
        if failed.is_empty() || !self.can_commit(cx) {
            return;
        }
        self.failed = self.failed.union(failed);
        let spell = cx.config.election_timeout * RELAPSE_TIMEOUTS;
        self.lapses.retain(current.keeper_set());
        for keeper in failed.iter() {
            let is_relapse = self.lapses[keeper].is_some_and(|lapse| cx.now < lapse.at + spell);
            let rests_until = if is_relapse { cx.now + spell / 2 } else { cx.now };
            self.lapses[keeper] = Some(Lapse { at: cx.now, rests_until });
        }
        let duty =
            |info: &KeeperInfo| if failed.contains(info.member()) { Duty::Changing } else { info.duty };
        self.next_configuration =
            Some(current.with_duties(duty)).filter(|next| next != &**current).map(Into::into);
    }

    /// Whether the next configuration may be what lets a full backlog be committed, or stand in the way of that one.
    pub(super) fn may_be_relieving_backstops(&self, cx: &Context) -> bool {
        self.next_configuration.is_some() && !self.awaited_backstops(cx).is_empty()
    }

    /// The next duties, if any change is due. The last configuration is committed.
    pub(super) fn next_duties(&self, cx: &Context) -> Option<Configuration> {
        let duty = |info: &KeeperInfo| {
            let keeper = info.member();
            let is_ready = cx.version() >= Version::FOURTH
                && self.feed.usable(keeper, cx).is_some()
                && !self.has_failed(keeper, cx)
                && !self.passed.contains(keeper)
                && self.lapses[keeper].is_none_or(|lapse| lapse.rests_until <= cx.now);
            match info.duty {
                Duty::None | Duty::Lapsed if is_ready => Duty::Changing,
                Duty::Lapsed if self.is_discharged(keeper, cx) => Duty::None,
                Duty::Changing if self.has_configuration_aged(cx) && is_ready => Duty::Backstop,
                Duty::Changing if self.has_configuration_aged(cx) => Duty::Lapsed,
                unchanged => unchanged,
            }
        };
        let current = cx.log.configuration();
        current.keepers().iter().any(|info| duty(info) != info.duty).then(|| current.with_duties(duty))
    }

    fn has_failed(&self, keeper: Member, cx: &Context) -> bool {
        let is_silent = self.feed.silent_since(keeper, cx).is_some_and(|at| at + cx.patience() / 2 <= cx.now);
        is_silent || self.feed.is_unfit(keeper, cx) || self.is_discharged(keeper, cx)
    }

    /// Whether nobody expects `keeper` to be a backstop any more.
    fn is_discharged(&self, keeper: Member, cx: &Context) -> bool {
        !cx.rules.uses_keepers() || self.feed.answers(keeper, cx) && !self.feed.is_power_safe(keeper)
    }
}
