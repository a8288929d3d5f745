//! R16: which keepers a leader asks to have named, and whether they make up for the voters that are missing.
//!
//! Safety does not depend on which are named. But a recovery may wait for one that is, and a write for one that is not.

use super::Leader;
use crate::configuration::Leap;
use crate::context::Context;
use crate::records::Conditions;
use crate::{Duty, EntryId, Member, Members, Run, Runs, Time, Version};
use std::time::Duration;

/// For how many election timeouts a keeper that has kept commits waiting must answer promptly, before they depend on it again.
const LAGGARD_TIMEOUTS: u32 = 10;

/// For how long the voters are too few before the gates are opened. A blackout that spreads over less finds them shut.
const GATES_OPEN_AFTER: Duration = Duration::from_secs(3);

/// A spell in which the voters are too few to commit at once by themselves.
#[derive(Clone, Copy)]
pub struct Shortage {
    since: Time,
    /// The keeper that is left out, and until when.
    laggard: Option<(Member, Time)>,
    /// The runs that have been taken back. One that is left out is sent no entries, so its prompt answers may have proved nothing.
    retried: Runs,
}

impl Leader {
    /// From version 4, the leap that a new leader's first entry puts on record, if that follows `end`.
    pub(super) fn leap_after(end: EntryId, cx: &Context) -> Option<Leap> {
        let (before, term) = (end.leader_id.term, cx.term());
        (cx.version() >= Version::FOURTH && term.has_leapt_since(before))
            .then_some(Leap { after: (before.0, end.index.0), to: term.0 })
    }

    /// Whether any majority of the live voters could commit together with `keeper`, and have it vouch for them.
    pub fn counts_keeper(&self, keeper: Member, cx: &Context) -> bool {
        let Some(id) = self.feed.usable(keeper, cx) else { return false };
        let names_it =
            |it: Conditions| !it.is_changing_keepers && it.roster.keepers.contains(Run { keeper, id });
        self.alive(cx).with(cx.config.me).iter().all(|voter| names_it(self.expected_of(voter, cx)))
    }

    /// Whether a majority have rosters in force by which they could commit with `keeper`. No other is sent entries: it could end up
    /// with the only copy of a commit, and no recovery would wait for it.
    pub(super) fn may_need(&self, keeper: Member, cx: &Context) -> bool {
        let named_by = |voter| self.expected_of(voter, cx).roster.keepers.keepers();
        let naming = self.alive(cx).with(cx.config.me).filter(|voter| !named_by(voter).is_empty());
        naming.has_majority_of(cx.voters().all())
            && naming.iter().any(|voter| named_by(voter).contains(keeper))
    }

    /// The first commit after a leap does without them. Until then a survey takes a voter that has leapt for one that merely recovered first.
    pub(super) fn may_commit_with_keepers(&self, cx: &Context) -> bool {
        cx.rules.uses_keepers() && !self.id.term.has_leapt_since(cx.log.commit().leader_id.term)
    }

    /// Whether these voters can be expected to commit at once together with keepers. A keeper that is merely slow is no help either.
    pub(super) fn keepers_help(&self, voters: Members, cx: &Context) -> bool {
        self.waited(cx) < cx.patience()
            && self.could_use(voters, |it| self.feed.is_open(it) != Some(false), cx)
    }

    /// Whether the keepers will help these voters once their gates have opened. A rack that is cut off waits for that, and names no trio.
    pub(super) fn lack_only_gates(&self, voters: Members, cx: &Context) -> bool {
        cx.shuts_gates() && !self.are_gates_open() && self.could_use(voters, |_| true, cx)
    }

    /// Whether these voters would have a quorum with the keepers that work, and pass `test`.
    fn could_use(&self, voters: Members, test: impl Fn(Member) -> bool, cx: &Context) -> bool {
        // A new leader gives a keeper the benefit of the doubt.
        let works = |run: Run| match self.feed.usable(run.keeper, cx) {
            Some(id) => id == run.id,
            None => !self.feed.is_gone(run.keeper, cx) && !self.feed.is_unfit(run.keeper, cx),
        };
        cx.voters().has_keepers()
            && self.may_commit_with_keepers(cx)
            && cx
                .voters()
                .kept_quorum(
                    voters,
                    |voter| self.expected_of(voter, cx),
                    |run| works(run) && test(run.keeper),
                )
                .is_some()
    }

    /// The runs to ask for. The `prompt` voters are doing their part, and `has_trio` if one is asked for.
    ///
    /// Any change raises the floors. So none is made while the leader may be cut off with its rack, whose outage could follow.
    pub(super) fn choose_keepers(&mut self, prompt: Members, has_trio: bool, cx: &Context) -> Runs {
        let (voters, named) = (cx.voters(), self.attendance.roster.keepers);
        if !prompt.has_majority_of(voters.all()) {
            return named;
        }
        let laggard = self.find_laggard(prompt, cx);
        let goes_on = has_trio || voters.are_a_wide_quorum(prompt);
        let choose = |keeper| {
            let silence = self.feed.silent_since(keeper, cx).map(|since| cx.now.saturating_sub(since));
            // By then any voters that fell silent together with it are known to have stalled.
            let is_gone = goes_on && silence >= Some(cx.patience() + cx.suspicion_time());
            let heard = self.feed.usable(keeper, cx).filter(|_| silence < Some(cx.suspicion_time()));
            let run = heard.map(|id| Run { keeper, id }).or(named.iter().find(|run| run.keeper == keeper));
            run.filter(|_| !is_gone && laggard != Some(keeper) && !self.feed.is_unfit(keeper, cx))
        };
        let runs = Runs::of(voters.well_placed_keepers().iter().filter_map(choose));
        // A power-safe keeper spares a blackout the person, which an ordinary one would undo if it stood in alone.
        let configuration = cx.log.configuration();
        let ordinary = configuration.keepers_with(Duty::None);
        let stands_alone = self.shortage.is_some()
            && ordinary != configuration.keeper_set()
            && runs.iter().all(|run| ordinary.contains(run.keeper) && !self.feed.is_power_safe(run.keeper));
        if cx.rules.uses_keepers() && voters.are_enough_keepers(runs.keepers()) && !stands_alone {
            runs
        } else {
            Runs::default()
        }
    }

    /// Whether the `prompt` voters commit what would have to age if there were no keepers. Once so, that stays until it is known
    /// to be over. It is said as soon as new runs are `asked` for, or their gates are to open, so that it has aged by the time
    /// that they count.
    pub(super) fn runs_on_keepers(&self, prompt: Members, asked: Runs, cx: &Context) -> bool {
        let are_too_few = |voters| cx.rules.exposure(cx.voters(), voters).is_some();
        let own = cx.own_conditions();
        let are_coming = !asked.is_empty() && asked != own.roster.keepers;
        if self.attendance.is_on_keepers {
            let answered = prompt.filter(|it| it == cx.config.me || self.followers[it].has_answered());
            are_too_few(answered) && (are_coming || own.is_changing_keepers || !own.roster.keepers.is_empty())
        } else {
            let will_help = are_coming && prompt.has_majority_of(cx.voters().all());
            let is_due = self.shortage.is_some_and(|it| it.since + GATES_OPEN_AFTER <= cx.now);
            // Gates that move need no such mark to count. To save it at each stall would rewrite every copy of the metadata.
            let were_opened = self.are_gates_open() && !self.do_all_gates_move();
            are_too_few(prompt)
                && (is_due || !cx.shuts_gates() || were_opened)
                && (will_help
                    || self.keepers_help(prompt, cx)
                    || is_due && cx.shuts_gates() && self.could_use(prompt, |_| true, cx))
        }
    }

    /// A keeper that has lately kept commits waiting, while the others went on answering, and are enough.
    fn find_laggard(&mut self, prompt: Members, cx: &Context) -> Option<Member> {
        let (voters, named) = (cx.voters(), self.attendance.roster.keepers.keepers());
        let is_short = voters.wide_quorum_among(prompt, |voter| self.conditions_of(voter, cx)).is_none()
            || cx.rules.exposure(voters, prompt).is_some();
        self.shortage = is_short.then(|| {
            self.shortage.unwrap_or(Shortage { since: cx.now, laggard: None, retried: Runs::default() })
        });
        let (shortage, feed) = (self.shortage.as_mut()?, &mut self.feed);
        let stalls_at = |keeper| Some((feed.silent_since(keeper, cx)? + cx.suspicion_time(), keeper));
        let watched = shortage.laggard.map_or(named, |(keeper, _)| Members::default().with(keeper));
        let stall = watched.iter().filter_map(stalls_at).min().filter(|&(at, _)| at <= cx.now);
        let answering = named.filter(|keeper| feed.answers(keeper, cx));
        if let Some((at, keeper)) = stall {
            let others = answering.without(keeper);
            feed.ask_again(others.filter(|_| shortage.laggard.is_none()), cx);
            if others.iter().any(|other| cx.peers.heard_at(other) > Some(at.max(shortage.since))) {
                shortage.laggard = Some((keeper, cx.now + cx.config.election_timeout * LAGGARD_TIMEOUTS));
            }
        }
        let retried = shortage.retried;
        // Answers that all come late can still come steadily, so it must also have caught up.
        if let Some((keeper, until)) = shortage.laggard
            && let Some(run) = feed.usable(keeper, cx).map(|id| Run { keeper, id })
            && until <= cx.now
            && !retried.contains(run)
            && feed.silent_since(keeper, cx).is_none()
        {
            let others = retried.iter().filter(|it| it.keeper != keeper);
            (shortage.laggard, shortage.retried) = (None, Runs::of(others.chain([run])));
        }
        let stays_out = |&(keeper, _): &(Member, Time)| voters.are_enough_keepers(answering.without(keeper));
        shortage.laggard = shortage.laggard.filter(stays_out);
        shortage.laggard.map(|(keeper, _)| keeper)
    }

    /// Until `voter` has replied in this round, it is taken to have the rosters of this node.
    fn expected_of(&self, voter: Member, cx: &Context) -> Conditions {
        self.followers[voter].ack().map_or_else(|| cx.own_conditions(), |ack| ack.conditions)
    }
}
