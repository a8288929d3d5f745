//! Members that move between machines, and come back wiped to memos that are no longer true (R6).
//!
//! A node that believed such a memo would deny writes that it had acknowledged elsewhere. Random faults almost never
//! line this up, so some seeds do it on purpose.

use super::dice::Dice;
use super::fault_kinds::{DiskDamage, Kill};
use super::outcome::{Check, Stop};
use super::process::Milestone;
use super::trace::note;
use super::world::World;
use crate::disk::Remains;
use crate::nodes::{NodeId, NodeSet};
use std::time::Duration;

impl World {
    /// A few members move, out of sight of some others. Then all that hold the newest commit are wiped.
    pub fn wander_and_wipe(&mut self) -> Check {
        note!(self, Story, "== members wander");
        self.calm();
        self.start_all(self.setup.everyone())?;
        self.run_for(self.patience())?;
        let mut group = self.rng.subset(self.setup.everyone(), self.setup.majority());
        let mut away = NodeSet::default();
        for _ in 0..self.rng.pick(&[1, 1, 2, 3, 3, 6]) {
            let Some(member) = self.rng.one_of(group) else { break };
            let onlookers = self.rng.pick(&[0, 0, 1, 1, 4]);
            let onlookers = self.rng.subset(self.setup.everyone().except(group), onlookers);
            self.wander(member, group.union(onlookers))?;
            away = if away.contains(member) { away.without(member) } else { away.with(member) };
            if self.rng.percent(15) {
                group = self.rng.subset(self.setup.everyone().without(member), group.len() - 1).with(member);
            }
        }
        self.calm();
        self.network.isolate(group, self.setup.everyone());
        self.start_all(self.setup.everyone())?;
        self.run_for(self.patience())?;
        if self.run_until(self.patience(), |_, milestone| milestone == Milestone::Committed)?.is_none() {
            return Ok(());
        }
        self.wipe_newest_commit(away)
    }

    /// A wiped majority may have acknowledged anything, even if its machines kept their power. So the cluster must
    /// report a possible loss, and `caulk recover` must then keep every commit. Nothing else passes.
    pub fn wiped_majority_waits_for_recover(&mut self) -> Check {
        note!(self, Story, "== a majority is wiped, and keeps its power");
        self.tally.add("checks that a wiped majority waits for recover, which keeps every commit", 1);
        self.clients.winding_down = false;
        for member in self.rng.subset(self.setup.everyone(), self.setup.majority()).iter() {
            self.kill(member, Kill::Crash)?;
            self.damage_disk(member, DiskDamage::Wipe);
        }
        match self.everyone_resumes() {
            Ok(()) => Err(Stop::Violation("a wiped majority went on without an operator".into())),
            Err(Stop::Excused(excuse)) if excuse.is_refusal() => self.recover_from_false_loss(),
            Err(stop) => Err(stop),
        }
    }

    /// Restarts `member` on its other machine, and lets it recover among `group`.
    fn wander(&mut self, member: NodeId, group: NodeSet) -> Check {
        self.calm();
        self.network.isolate(group, self.setup.everyone());
        self.kill(member, Kill::Crash)?;
        self.move_disk(member);
        if self.rng.percent(40) {
            self.damage_disk(member, DiskDamage::Wipe);
        }
        self.start_all(self.setup.everyone())?;
        self.run_until(self.patience(), |doer, milestone| {
            doer == member && milestone == Milestone::Recovered
        })?;
        if let Some(witness) = self.rng.one_of(group.without(member)).filter(|_| self.rng.percent(30)) {
            let kill = self.draw_kill();
            self.kill(witness, kill)?;
            self.start_all(self.setup.everyone())?;
            self.run_for(self.patience())?;
        }
        Ok(())
    }

    fn wipe_newest_commit(&mut self, away: NodeSet) -> Check {
        note!(self, Story, "== every copy of {:?} is to be wiped", self.oracle.newest_commit());
        self.tally.add("wipes of a quorum whose members had moved", 1);
        self.setup.hazards.spare_last_copy = false;
        let everyone = self.setup.everyone();
        everyone.iter().for_each(|member| self.network.isolate(NodeSet::default().with(member), everyone));
        for member in self.oracle.holders_of_newest_commit().iter() {
            let is_away = away.contains(member);
            let power_loss = Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::Nothing };
            let kill = if self.rng.percent(if is_away { 10 } else { 40 }) { power_loss } else { Kill::Crash };
            self.kill(member, kill)?;
            if self.rng.percent(if is_away { 90 } else { 50 }) {
                self.move_disk(member);
            }
            self.damage_disk(member, DiskDamage::Wipe);
        }
        Ok(())
    }
}
