//! R5, row 2: a target is enough if every quorum that has no witness is denied.
//!
//! A *witness* is a serving voter whose log is within the target. It holds all that it ever acknowledged, so no quorum that it was
//! in has committed more. Any other quorum must be *denied* by what its own members answer, whether or not they are serving.
//! Three need two denials: that they acted alone, and that they acted with keepers (R16).

use super::answers::{Answers, on_named_directories, who};
use super::keepers::has_voucher;
use crate::answer::Answer;
use crate::quorum::Voters;
use crate::rules::Rules;
use crate::{AckBound, Configuration, EntryId, Members, Runs};

/// What the answers of one round deny, of anything beyond a target.
pub struct Denials<'a> {
    rules: Rules,
    /// The one at the target's end.
    configuration: &'a Configuration,
    end: EntryId,
    answers: &'a Answers,
    /// The voters that have answered from their named directories. Nobody else is believed (R12).
    named: Members,
    witnesses: Members,
    /// Those on whose disks nothing beyond the target had aged.
    by_log: Members,
    /// Those who stopped cleanly within the target.
    by_mark: Members,
    minds_keepers: bool,
}

impl<'a> Denials<'a> {
    /// Only witnesses and records count.
    pub fn by_records(
        rules: Rules,
        configuration: &'a Configuration,
        end: EntryId,
        answers: &'a Answers,
    ) -> Self {
        let voters = configuration.voters().union(configuration.other_voters());
        let named = on_named_directories(configuration, answers).filter(|member| voters.contains(member));
        let is_witness =
            |it: &Answer| it.serving.as_ref().is_some_and(|log| log.end().term_index() <= end.term_index());
        let witnesses = who(answers, is_witness).filter(|member| named.contains(member));
        let (by_log, by_mark) = Default::default();
        Denials { rules, configuration, end, answers, named, witnesses, by_log, by_mark, minds_keepers: true }
    }

    /// As if no three had ever been able to act with keepers. No target rests on this.
    pub fn but_for_keepers(self) -> Self {
        Denials { minds_keepers: false, ..self }
    }

    /// Logs and marks count too. One disk may be an old image, so they are believed only in pairs, and among four answers.
    /// `None` if they say nothing under these rules, or during a change of voters.
    pub fn by_all_means(self) -> Option<Self> {
        let voters = self.configuration.voters();
        let applies = self.rules.heeds_denials(&Voters::of(self.configuration))
            && self.configuration.voter_sets() == [voters; 2];
        if self.named.len() < 4 {
            return applies.then_some(self);
        }
        let by_mark = self.those(|it| it.has_stopped_within(self.end));
        applies.then_some(Denials { by_log: self.denying_by_log(), by_mark, ..self })
    }

    pub fn witnesses(&self) -> Members {
        self.witnesses
    }

    /// Whether every quorum that may have formed has a witness, or is denied.
    pub fn suffice(&self) -> bool {
        self.configuration.voter_sets().into_iter().all(|voters| {
            let others = voters.except(self.witnesses);
            !Voters::among(self.configuration, voters)
                .may_have_formed_a_quorum(others, |quorum| self.deny(quorum))
        })
    }

    /// Those on whose word the target rests.
    pub fn who(&self) -> Members {
        let others = self.configuration.voters().except(self.witnesses);
        let quorums = others.subsets(3).chain(others.subsets(4));
        let by_records = quorums.flat_map(|quorum| self.denying_by_records(quorum).iter()).collect();
        self.witnesses.union(self.by_log).union(self.by_mark).union(by_records)
    }

    fn deny(&self, quorum: Members) -> bool {
        // R6: every quorum had two members whose marks could not come back. R13: a trio committed only what had aged on each.
        let by_disk = if quorum.is_trio() { self.by_mark.union(self.by_log) } else { self.by_mark };
        let alone = self.denying_by_records(quorum).len() >= self.records_needed(quorum)
            || quorum.except(by_disk).len() <= 1;
        alone && (!quorum.is_trio() || quorum.except(self.by_mark).len() <= 1 || self.deny_keepers(quorum))
    }

    /// If both the others left first, a trio has probably run alone, and a disk whose records deny that may be an old image.
    fn records_needed(&self, quorum: Members) -> usize {
        let left_first = self.those(|it| it.testimony.left_first).except(quorum);
        if quorum.is_trio() && left_first.len() >= 2 { 2 } else { 1 }
    }

    /// R16: whether `trio` has done nothing beyond the target with keepers. Its logs cannot show that, since nothing had to age.
    fn deny_keepers(&self, trio: Members) -> bool {
        let has_voucher = |runs: Runs| has_voucher(runs, self.end, self.answers);
        let denying = self.those(|it| it.records.confine_keepers(trio, self.end.term_index(), has_voucher));
        !self.minds_keepers || trio.iter().any(|member| denying.contains(member))
    }

    fn denying_by_records(&self, quorum: Members) -> Members {
        let denying =
            self.those(|it| !self.rules.is_strict() && it.records.deny(quorum, self.end.term_index()));
        denying.filter(|member| quorum.contains(member))
    }

    /// A trio also commits at once whatever a fourth voter holds, so its logs deny something only beside two witnesses.
    fn denying_by_log(&self) -> Members {
        let (bound, has_everyone) = (AckBound::of(self.end), self.named == self.configuration.voters());
        let ages = self.rules.every_trio_ages() && self.witnesses.len() >= 2;
        // A silent voter may lead by votes that only these knew of.
        let knows_term = |it: &Answer| !it.term_may_be_old || has_everyone;
        // One that ran with other settings has void records, or a floor that covers what it promised under those (R6).
        let denies = |it: &Answer| it.aged_at_most <= bound && it.records.speak_for(self.end.term_index());
        let by_log = self.those(|it| ages && denies(it) && knows_term(it)).except(self.witnesses);
        // A write that was misplaced looks like one that was dropped, however old it is. So while the third disk may have it, one of the
        // logs must deny without resting on that, and with the metadata that would name such a write.
        let plain = self.those(|it| it.acked_at_most <= bound && !it.synced_to_may_be_old);
        let is_plain = by_log.iter().any(|member| plain.contains(member));
        by_log.filter(|_| is_plain || has_everyone)
    }

    fn those(&self, test: impl Fn(&Answer) -> bool) -> Members {
        who(self.answers, test).filter(|member| self.named.contains(member))
    }
}
