//! `--climate rack`: the outage that caulk is built for, and no other fault.
//!
//! Any three of five lose power together, forget up to a window of fsyncs, and suffer any damage. They return in any
//! order, and may be struck again while they recover. The other two stay up and in reach, so every commit is on one
//! of them. In this climate a lost write is therefore a violation, whether or not the cluster reports it.

use super::dice::Dice;
use super::fault_kinds::Kill;
use super::outcome::Check;
use super::trace::note;
use super::world::World;
use crate::disk::damage::Backup;
use crate::nodes::NodeSet;

impl World {
    /// Each outage strikes a cluster that has got over the one before, so each may have other victims.
    pub fn suffer_rack_outages(&mut self, outages: u32) -> Check {
        // A log that is never trimmed would grow until a wiped node needs 30 s just to make its tiny segments.
        let is_trimmed = self.setup.config.retain_bytes < 1 << 20;
        for _ in 0..if is_trimmed { outages } else { outages.min(3) } {
            self.await_normal_operation()?;
            let rack = self.rng.subset(self.setup.everyone(), 3);
            if self.rng.percent(25) {
                self.two_survivors_and_one_more_resume(rack)?;
            } else {
                self.rack_fails_repeatedly(rack)?;
            }
            self.everyone_resumes()?;
            self.everything_is_repaired()?;
        }
        self.audit()
    }

    fn rack_fails_repeatedly(&mut self, rack: NodeSet) -> Check {
        // Damage may include the return of an old copy of the disk.
        for member in rack.iter() {
            self[member].backup = Backup::take(&*self[member].host.disk).ok();
        }
        for _ in 0..self.rng.pick(&[1, 1, 2, 4]) {
            self.work()?;
            self.cut_power_of(rack)?;
            self.damage_disks(rack, self.setup.hazards.rot, self.setup.hazards.wipe);
            for _ in 0..self.rng.u32(1..=3) {
                let returning = self.rng.subset(rack.except(self.running()), 1);
                self.start_all(returning)?;
                let pause = self.patience() / self.rng.pick(&[1, 10, 1000]);
                let pause = self.rng.up_to(pause);
                self.run_for(pause)?;
            }
        }
        Ok(())
    }

    /// In the same instant, or each a few calls to its disk from now.
    fn cut_power_of(&mut self, rack: NodeSet) -> Check {
        note!(self, Story, "== rack outage of {rack:?}");
        self.tally.add("rack outages", 1);
        let with_fuses = self.rng.bool();
        for member in rack.iter() {
            let kill = std::iter::repeat_with(|| self.draw_kill()).find(|kill| !matches!(kill, Kill::Crash));
            let kill = kill.expect("most kills are power losses");
            if with_fuses {
                let calls = self.rng.u32(..10);
                self.light_fuse(member, calls, kill);
            } else {
                self.kill(member, kill)?;
            }
        }
        self.burn_fuses(rack)
    }
}
