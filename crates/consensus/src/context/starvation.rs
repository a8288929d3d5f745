//! R14: which voters are on machines that lose far more time than the others', to a busy host for example.
//!
//! Commits can do without one of those, but not if it leads. Each node is told its own machine's loss for one short period after
//! another, and tells its peers of any that is worth a mention. Only comparisons count, so a loss that all share changes nothing.

use super::Context;
use crate::message::Note;
use crate::{Member, Members, PerMember, Time, Version};
use std::time::Duration;

/// A machine is starved if it loses so many percent of the time, and so many times what a majority of the voters do.
const STARVED_PERCENT: u8 = 12;
const TIMES_WORSE: u8 = 4;
/// A leader's must have lost that in each of so many periods. One stall is no reason for an election.
const LASTING_PERIODS: usize = 4;
/// A node reports its mean loss over the first or the second of these numbers of periods, whichever is higher.
const REPORTED_PERIODS: [usize; 2] = [2, 16];
/// A report holds for this long, which is more than a quiet node's period.
const REPORT_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Starvation {
    /// This node's, the newest first.
    periods: Vec<u8>,
    /// Each voter's last, this node's too, and when it lapses.
    reports: PerMember<(u8, Time)>,
    starved: Members,
}

impl Starvation {
    pub fn starved(&self) -> Members {
        self.starved
    }

    /// What this node has lost in every recent period, if that is enough to call it starved.
    pub fn lasting_loss(&self) -> Option<u8> {
        self.periods.get(..LASTING_PERIODS)?.iter().copied().min().filter(|&least| least >= STARVED_PERCENT)
    }

    pub fn reported(&self, voter: Member) -> u8 {
        self.reports[voter].0
    }

    pub fn loses_far_less(&self, voter: Member, than: u8) -> bool {
        self.reported(voter) <= than / TIMES_WORSE
    }

    /// Returns what there is to report.
    fn end_period(&mut self, percent: u8) -> u8 {
        self.periods.insert(0, percent);
        self.periods.truncate(REPORTED_PERIODS[1]);
        let mean = |count: usize| {
            let last = &self.periods[..count.min(self.periods.len())];
            (last.iter().copied().map(usize::from).sum::<usize>() / last.len()) as u8
        };
        let loss = mean(REPORTED_PERIODS[0]).max(mean(REPORTED_PERIODS[1]));
        // Less than this would lose no comparison.
        if loss > STARVED_PERCENT / TIMES_WORSE { loss } else { 0 }
    }

    fn note(&mut self, voter: Member, percent: u8, voters: Members, now: Time) {
        self.reports[voter] = (percent, now + REPORT_LASTS);
        self.reports.retain(voters.filter(|voter| now < self.reports[voter].1));
        let is_starved = |loss| {
            loss >= STARVED_PERCENT
                && voters.filter(|other| self.loses_far_less(other, loss)).has_majority_of(voters)
        };
        self.starved = voters.filter(|voter| is_starved(self.reported(voter)));
    }
}

impl Context {
    /// This node's machine has lost so many `percent` of a period. Before version 5 its peers report nothing, and cannot be compared.
    pub fn note_lost_time(&mut self, percent: u8) {
        if self.version() < Version::FIFTH || !self.is_voter() {
            return self.starvation = Starvation::default();
        }
        let (me, loss) = (self.config.me, self.starvation.end_period(percent));
        if loss.max(self.starvation.reported(me)) > 0 {
            self.fellow_voters().iter().for_each(|peer| self.note(peer, Note::LosesTime(loss)));
        }
        self.on_reported_loss(me, loss);
    }

    pub fn on_reported_loss(&mut self, voter: Member, percent: u8) {
        let voters = self.voters().all();
        self.starvation.note(voter, percent, voters, self.now);
    }
}
