//! `--climate blackout`: all five lose power while a batch is being written, and there is no other fault.
//!
//! The disks are honest and nothing rots, so no acknowledged write can be gone, and any refusal is needless to whoever
//! runs the cluster. This shows how well a design tells torn writes from corrupt ones. With power-safe keepers, most blackouts are staggered instead.

use super::fault_kinds::Kill;
use super::outcome::{Check, Excuse, Stop};
use super::trace::note;
use super::world::World;
use crate::dice::Dice;
use crate::disk::Remains;
use caulk_node::Loss;
use std::time::Duration;

impl World {
    pub fn suffer_blackouts(&mut self, blackouts: u32) -> Check {
        for _ in 0..blackouts {
            self.await_normal_operation()?;
            self.work()?;
            if self.has_only_safe_keepers() && self.rng.percent(75) {
                self.cut_power_by_and_by()?;
            } else {
                self.cut_power_within_a_batch()?;
            }
            match self.everyone_resumes() {
                // Of three voters, two tears that look like damage are a majority's. Keepers have no part in that.
                Err(Stop::Excused(Excuse::FinishedEntryGone))
                    if self.setup.size() == 3 && !self.blames_a_keeper() =>
                {
                    self.tally.add("blackouts of three in which two tears looked like damage", 1);
                    return self.recover_from_false_loss();
                }
                result => result?,
            }
            self.everything_is_repaired()?;
        }
        self.audit()
    }

    fn blames_a_keeper(&self) -> bool {
        let names_one =
            |loss: &Loss| self.setup.keepers.iter().any(|keeper| loss.reason.contains(&keeper.name()));
        !self.those(|status| status.loss.as_ref().is_some_and(names_one)).is_empty()
    }

    /// With power-safe keepers it does not matter when each machine goes dark, or whether its switch does so first.
    fn cut_power_by_and_by(&mut self) -> Check {
        note!(self, Story, "== staggered blackout");
        self.tally.add("staggered blackouts with power-safe keepers", 1);
        let (machines, mut left) = (self.setup.machines(), self.setup.machines());
        let mut has_rested_on_keepers = false;
        while !left.is_empty() {
            let (pool, size) = (
                if left == machines && self.rng.bool() { self.setup.everyone() } else { left },
                self.rng.usize(1..=3),
            );
            let wave = self.rng.subset(pool, size.min(pool.len()));
            if self.rng.percent(25) {
                self.network.isolate(wave, machines);
                self.write_for_a_while()?;
            }
            has_rested_on_keepers |= self.oracle.rests_on_keepers();
            for machine in wave.iter() {
                let remains = self.rng.pick(&[Remains::All, Remains::Nothing]);
                self.kill(machine, Kill::PowerLoss { forget: Duration::ZERO, remains })?;
            }
            left = left.except(wave);
            self.write_for_a_while()?;
        }
        self.tally
            .add("staggered blackouts in which commits rested on keepers", has_rested_on_keepers.into());
        self.network.heal();
        Ok(())
    }

    fn write_for_a_while(&mut self) -> Check {
        let longest = Duration::from_millis(self.rng.pick(&[20, 500, 3_000, 10_000]));
        for _ in 0..3 {
            self.probe(self.running());
            let pause = self.rng.up_to(longest / 3);
            self.run_quietly_for(pause)?;
        }
        Ok(())
    }

    /// Each node dies between its next write to the log and the sync. Half of the time, the leader lasts until the others are dead.
    fn cut_power_within_a_batch(&mut self) -> Check {
        note!(self, Story, "== blackout");
        self.tally.add("blackouts", 1);
        let everyone = self.setup.everyone();
        let kill = Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::Prefix };
        let last = self.leader().filter(|_| self.rng.bool());
        let first = last.map_or(everyone, |leader| everyone.without(leader));
        for member in first.iter() {
            self[member].host.state().dies_after_log_write = true;
            self[member].pending_kill = Some(kill);
        }
        let recycling = everyone.filter(|member| self.oracle.ends_in_recycled_segment(member));
        self.tally.add("blackouts with a majority in recycled segments", (recycling.len() >= 3).into());
        self.probe(everyone);
        self.burn_fuses(first)?;
        last.into_iter().chain(self.setup.keepers.iter()).try_for_each(|node| self.kill(node, kill))
    }
}
