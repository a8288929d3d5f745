//! A leader's part in labelling and removing keepers.
//!
//! A survey asks the keepers that the configuration lists. So one may count only once no power loss can take it off that list, and
//! stays on it until no disk can show a roster that names it, and all that it holds is released.

use super::Leader;
use crate::context::Context;
use crate::{ChangeError, Configuration, Member, Members, Offset, Time};

/// A keeper that is leaving, and that no voter's list names any more.
#[derive(Clone, Copy)]
pub struct Unnamed {
    keeper: Member,
    since: Time,
    /// Where the log ended then. It was counted for no entry beyond.
    end: Offset,
}

impl Leader {
    /// The first step of a removal.
    pub(super) fn keeper_leaving(&self, keeper: Member, cx: &Context) -> Result<Configuration, ChangeError> {
        let (current, away) = (cx.log.configuration(), self.voters_without_an_ack(cx));
        match current.keeper(keeper) {
            Some(info) if info.is_leaving => Err(ChangeError::Busy),
            // A new leader has yet to hear from everyone, and so has a new round.
            Some(_) if !away.is_empty() => {
                let may_answer = cx.now < self.since + cx.patience() || self.alive(cx).contains_all(away);
                Err(if may_answer { ChangeError::Busy } else { ChangeError::VotersAway(away) })
            }
            _ => current.with_keeper_edit(keeper, |info| info.is_leaving = true).ok_or(ChangeError::NotFound),
        }
    }

    /// The next step for any keeper, if one is due.
    pub(super) fn next_keepers(&mut self, cx: &Context) -> Option<Configuration> {
        let current = cx.log.configuration();
        let label = |keeper| {
            let rack = self.feed.other_rack(keeper, cx).filter(|_| self.has_configuration_aged(cx))?;
            current.with_keeper_edit(keeper, |info| info.rack = rack.clone())
        };
        current.keeper_set().iter().find_map(label).or_else(|| self.keeper_gone(cx))
    }

    fn keeper_gone(&mut self, cx: &Context) -> Option<Configuration> {
        let (current, before) = (cx.log.configuration(), self.unnamed.take());
        let leaving = current.keepers().iter().filter(|info| info.is_leaving).map(|info| info.member());
        let keeper = Members::from_iter(leaving).except(current.keepers_on_duty()).iter().next()?;
        // No list can come to name it again, since only this leader asks for rosters.
        self.unnamed = before.filter(|it| it.keeper == keeper).or_else(|| {
            self.is_named_by_nobody(keeper, cx).then_some(Unnamed {
                keeper,
                since: cx.now,
                end: cx.log.end().end,
            })
        });
        let Unnamed { since, end, .. } = self.unnamed?;
        let has_aged = since + cx.config.longest_window() <= cx.now && self.feed.release(keeper).end >= end;
        has_aged.then(|| current.without_member(keeper))
    }

    fn is_named_by_nobody(&self, keeper: Member, cx: &Context) -> bool {
        let names_it = |voter| {
            let conditions = self.conditions_of(voter, cx);
            conditions.is_changing_keepers || conditions.roster.keepers.keepers().contains(keeper)
        };
        self.voters_without_an_ack(cx).is_empty() && !cx.voters().all().iter().any(names_it)
    }

    fn voters_without_an_ack(&self, cx: &Context) -> Members {
        cx.fellow_voters().except(self.alive(cx).filter(|peer| self.followers[peer].ack().is_some()))
    }
}
