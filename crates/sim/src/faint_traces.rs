//! Outages that leave only a faint trace of a commit, or of a disk's true age. Chance would seldom line these up.

use super::dice::Dice;
use super::fault_kinds::{DiskDamage, Kill};
use super::nodes::NodeId;
use super::outcome::Check;
use super::process::Milestone;
use super::trace::note;
use super::world::World;
use crate::disk::Remains;
use caulk_consensus::EntryId;
use std::time::Duration;

impl World {
    /// Lets the cluster get over its other faults, and then deals one of these, if its disks drop syncs.
    pub fn leave_a_faint_trace(&mut self) -> Check {
        if !self.setup.hazards.lies || self.setup.config.fsync_window.is_zero() {
            return Ok(());
        }
        self.end_all_faults()?;
        self.everyone_resumes()?;
        self.everything_is_repaired()?;
        self.await_normal_operation()?;
        match self.rng.u32(..3) {
            0 if self.setup.size() == 5 => self.put_back_a_recognisable_image(),
            1 if self.setup.size() > 2 => self.mount_disks_late(),
            _ => self.drop_blocks_out_of_order(),
        }
    }

    /// Every disk drops one commit, and some keep what follows it.
    fn drop_blocks_out_of_order(&mut self) -> Check {
        let Some(dropped) = self.next_commit()? else { return Ok(()) };
        for _ in 0..self.rng.pick(&[1, 1, 2, 5]) {
            self.next_commit()?;
        }
        note!(self, Story, "== every disk drops {dropped:?}");
        self.tally.add("blackouts that dropped blocks out of order", 1);
        let (everyone, count) = (self.setup.everyone(), self.rng.pick(&[1, 2, 5]));
        let patchy = self.rng.subset(everyone, count);
        for member in everyone.iter() {
            let keeping = Kill::DropsBlocks { keeps_from: dropped.end };
            self.kill(
                member,
                if patchy.contains(member) { keeping } else { forgetting(self.setup.config.fsync_window) },
            )?;
        }
        Ok(())
    }

    /// All but one or two disks drop the newest commit, and the nodes of those start before they are mounted.
    fn mount_disks_late(&mut self) -> Check {
        self.next_commit()?;
        let (everyone, count) = (self.setup.everyone(), self.rng.pick(&[1, 2]));
        let late = self.rng.subset(self.oracle.holders_of_newest_commit(), count.min(everyone.len() / 2));
        note!(self, Story, "== blackout, after which the disks of {late:?} are mounted late");
        self.tally.add("blackouts after which disks were mounted late", 1);
        for member in everyone.iter() {
            let forget = if late.contains(member) { Duration::ZERO } else { self.setup.config.fsync_window };
            self.kill(member, forgetting(forget))?;
        }
        late.iter().for_each(|member| self.damage_disk(member, DiskDamage::Remount(None)));
        self.start_all(everyone)?;
        self.run_quietly_for(self.patience() * 2)?;
        for member in late.iter() {
            self.kill(member, Kill::Crash)?;
            self.damage_disk(member, DiskDamage::Remount(Some(self[member].shelf.len() - 1)));
        }
        Ok(())
    }

    /// Three run alone and lose power. One returns on an image, which lacks what the other two know to have aged on it.
    fn put_back_a_recognisable_image(&mut self) -> Check {
        let everyone = self.setup.everyone();
        // The image is made by undoing syncs. Any that a disk had honoured would leave files of different ages, which is K5.
        let shares = Vec::from_iter(everyone.iter().map(|member| (member, self.drop_syncs(member, 1.0))));
        self.run_quietly_for(self.patience() / 2)?;
        let imaged_at = self.now;
        self.must_resume(everyone, "five healthy nodes")?;
        self.run_quietly_for(self.patience())?;
        let trio = self.rng.subset(everyone, 3);
        let imaged = self.rng.subset(trio, 1);
        note!(self, Story, "== {trio:?} run alone, and {imaged:?} returns on an image");
        self.tally.add("images that peers could recognise", 1);
        self.network.isolate(trio, everyone);
        self.must_resume(trio, "three healthy nodes")?;
        // The fastest clock makes it a tenth longer.
        let age = (self.now - imaged_at) * 11 / 10;
        for member in trio.iter() {
            self.kill(member, forgetting(if imaged.contains(member) { age } else { Duration::ZERO }))?;
        }
        for (member, share) in shares {
            self.drop_syncs(member, share);
        }
        self.network.heal();
        self.start_all(imaged)?;
        self.run_quietly_for(self.patience() * 2)
    }

    /// Returns the share that it dropped until now.
    pub fn drop_syncs(&self, member: NodeId, share: f64) -> f64 {
        std::mem::replace(&mut self[member].host.state().faults.dropped_syncs, share)
    }

    fn next_commit(&mut self) -> Check<Option<EntryId>> {
        self.probe(self.setup.everyone());
        let reached = self.run_until(self.patience(), |_, milestone| milestone == Milestone::Committed)?;
        Ok(reached.map(|_| self.oracle.newest_commit()))
    }
}

pub fn forgetting(forget: Duration) -> Kill {
    Kill::PowerLoss { forget, remains: Remains::Nothing }
}
