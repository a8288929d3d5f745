//! R5, row 4b: after a blackout, the best chain is believed only if the disks that show its end can be.
//!
//! Nothing can show that the best disk has dropped anything. But if all the others provably have, then more disks drop syncs than
//! `--survive-power-loss-of` allows for, and to believe the last one would be a guess. So it would be to believe a whole quorum of
//! disks that have done so before.

use super::answers::{Answers, all, configurations, on_named_directories, who};
use super::keepers::has_outlived;
use crate::answer::Answer;
use crate::quorum::Voters;
use crate::rules::Rules;
use crate::{
    AckBound, Chain, Configuration, EntryId, EntryRange, LossCause, Member, Members, PerMember, TermIndex,
};

/// What the answers after a blackout say of disks that drop syncs.
#[derive(Clone, Copy)]
pub struct Drops<'a> {
    pub rules: Rules,
    /// The one at the end of `best`.
    pub configuration: &'a Configuration,
    pub best: &'a Chain,
    pub answers: &'a Answers,
}

impl Drops<'_> {
    /// Why a commit beyond the best chain may have been dropped without a trace, if there is any sign of that.
    pub fn doubt(&self) -> Option<LossCause> {
        (self.leave_one_disk().map(LossCause::Dropped))
            .or_else(|| self.known_to_drop().map(LossCause::KnownToDrop))
    }

    /// Those who have dropped syncs, if they leave the end of the best chain to the word of one disk, or of torn ones.
    fn leave_one_disk(&self) -> Option<Members> {
        let (Drops { best, answers, .. }, voters) = (*self, self.configuration.voters());
        let acked = acknowledged(best, answers);
        let dropped = caught_dropping(best, answers).filter(|member| voters.contains(member));
        let saved_commit = all(answers).map(|it| AckBound::of(it.commit)).max().unwrap_or_default();
        let stamped = acked.values().map(|it| it.upto).max().unwrap_or_default();
        let commit = stamped.max(saved_commit);
        // A voter that lacks a commit was not there to see the end, however honest its disk is.
        let left_out = who(answers, |it| it.acked_at_most < commit);
        // Nor does one show the end if damage may have taken more from it.
        let left_out = left_out.union(self.those(|it| it.acked_at_most > AckBound::of(best.end())));
        // A keeper may have been fed only from a later entry on, or have released this one. It then is no second copy of it.
        let has_two_copies = voters
            .filter(|voter| answers[voter].as_ref().is_some_and(|it| it.acked_at_most >= stamped))
            .len()
            >= 2;
        let is_stamped =
            |range: &EntryRange| AckBound::of(range.after) < stamped && stamped <= AckBound::of(range.last);
        let keeps_commit = |it: &Answer| {
            it.run.is_some()
                && it.intact().any(|range| AckBound::of(range.last) >= commit)
                && (has_two_copies || it.intact().any(is_stamped))
        };
        // A backstop has every commit until it is cut off, or its disk is not what it was declared. So it counts only where it stood in.
        let have_stood_in = all(answers).any(|it| it.records.is_on_keepers());
        let keepers = who(answers, keeps_commit)
            .except(self.configuration.keepers_on_duty().filter(|_| !have_stood_in));
        let is_vouched = keepers.iter().flat_map(|it| &answers[it]).any(|it| has_outlived(it, answers));
        let others = voters.except(dropped.union(left_out)).union(keepers);
        // A disk that drops just part of its last write leaves a tear, and no stamp tells of that write.
        let is_shown = others.len() >= 2 && !self.those(|it| it.testimony.is_torn).contains_all(others);

        // A disk drops nothing older than W. So whoever had the stamp that catches it for that long has outlived its power loss.
        let has_outlived_them = |it: &Answer| {
            let (outlived, mut stamps) =
                (it.testimony.outlived, dropped.iter().map(|voter| acked[voter].said_by));
            stamps.all(|stamp| stamp.term == outlived.term && stamp <= outlived)
        };
        let survivors = self.those(|it| it.is_proven() || has_outlived_them(it));
        // Beside a voter that has kept its power and every known commit, a fourth that is merely behind must not stop a rack's return.
        let has_witness = others.except(self.those(Answer::is_proven)) != others;
        let suspects = if has_witness { dropped } else { voters.except(survivors) };
        let may_lack_a_commit = self.may_have_committed_at_once(suspects)
            || self.rules.is_strict() && others.except(survivors) == others;
        (dropped.len() >= 2 && !is_shown && !is_vouched && may_lack_a_commit).then_some(dropped)
    }

    /// Those who were caught in earlier outages, if they could have committed more by themselves. Equal drops leave no other sign.
    fn known_to_drop(&self) -> Option<Members> {
        let known = self.those(|it| it.testimony.drops_syncs && !it.has_stopped_within(self.best.end()));
        let known = known.filter(|member| self.configuration.voters().contains(member));
        self.may_have_committed_at_once(known).then_some(known)
    }

    fn may_have_committed_at_once(&self, among: Members) -> bool {
        let Drops { rules, configuration, best, answers } = *self;
        may_have_committed_at_once(
            rules,
            configuration,
            &Voters::of(configuration),
            among,
            best.end(),
            answers,
        )
    }

    fn those(&self, test: impl Fn(&Answer) -> bool) -> Members {
        let named = on_named_directories(self.configuration, self.answers);
        who(self.answers, test).filter(|member| named.contains(member))
    }
}

/// Whether some `among` these `voters` may have been a quorum, beyond `end`, whose commits did not have to age.
pub fn may_have_committed_at_once(
    rules: Rules,
    configuration: &Configuration,
    voters: &Voters,
    among: Members,
    end: EntryId,
    answers: &Answers,
) -> bool {
    let named = on_named_directories(configuration, answers);
    let is_denied = |quorum: Members| {
        let denying =
            who(answers, |it| it.records.deny(quorum, end.term_index())).filter(|it| named.contains(it));
        rules.heeds_denials(voters) && quorum.except(denying) != quorum
    };
    rules.exposure(voters, among).is_none() && voters.may_have_formed_a_quorum(among, is_denied)
}

/// Whether `member` is caught, and holds nothing as late as what it lacks. One misplaced block would leave more behind it.
pub fn has_dropped_its_end(member: Member, target: &Chain, answers: &Answers) -> bool {
    let acked = acknowledged(target, answers)[member].upto;
    let mut held = answers[member].iter().flat_map(Answer::intact);
    caught_dropping(target, answers).contains(member) && held.all(|range| AckBound::of(range.last) < acked)
}

/// Those whose logs end before a commit that the stamps in `best` say they acknowledged.
pub fn caught_dropping(best: &Chain, answers: &Answers) -> Members {
    let acked = acknowledged(best, answers);
    let lacks_it = |member| answers[member].as_ref().is_some_and(|it| it.acked_at_most < acked[member].upto);
    who(answers, |_| true).filter(lacks_it)
}

/// How far a member had acknowledged the log, and the entry whose stamp says so.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Acknowledged {
    upto: AckBound,
    said_by: TermIndex,
}

/// What the stamps in `best` say that each member acknowledged, on the directory from which it answers.
fn acknowledged(best: &Chain, answers: &Answers) -> PerMember<Acknowledged> {
    let (configurations, mut acked) = (configurations(answers), PerMember::<Acknowledged>::default());
    let voter_at = |place, entry: EntryId| {
        // A new leader or a trim states the configuration again. If the voter's own disk has the same from before the stamp, no place has
        // changed between, since a removal is remembered and a change of voters cannot be undone without one.
        let restated = || {
            let committed = configurations.committed()?;
            let voter = committed.configuration.voters().iter().nth(place)?;
            let own = answers[voter].as_ref()?.configurations.before(entry, best)?;
            (own.configuration.without_leaps() == committed.configuration.without_leaps())
                .then_some(committed)
        };
        let logged = configurations.before(entry, best).or_else(restated).filter(|_| best.contains(entry))?;
        let voter = logged.configuration.voters().iter().nth(place)?;
        logged.configuration.names(voter, answers[voter].as_ref()?.directory).then_some(voter)
    };
    for (place, stamp) in all(answers).flat_map(|it| it.stamps.0.into_iter().enumerate()) {
        if let Some((upto, entry)) = stamp
            && let Some(voter) = voter_at(place, entry)
        {
            acked[voter] = acked[voter].max(Acknowledged { upto, said_by: entry.term_index() });
        }
    }
    acked
}
