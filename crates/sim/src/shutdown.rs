//! Clean stops, whose marks let four recover without the fifth, and disks that forget that a mark was withdrawn.

use super::dice::Dice;
use super::fault_kinds::Kill;
use super::outcome::Check;
use super::process::{Input, Milestone};
use super::trace::note;
use super::world::World;
use crate::disk::Remains;
use crate::nodes::{NodeId, NodeSet};
use std::time::Duration;

impl World {
    /// What SIGTERM does first. It lasts until the keepers' gates are open, if the others would be too few.
    pub fn announce_stops(&mut self, members: NodeSet) -> Check {
        let is_awake = |world: &World, member| world[member].process.as_ref().is_some_and(|it| !it.paused);
        note!(self, Story, "{members:?} are about to stop");
        for member in members.filter(|member| is_awake(self, member)).iter() {
            self.submit(member, Input::AnnounceStop);
        }
        loop {
            self.run_for(self.setup.config.heartbeat_interval)?;
            if self.those(|it| it.awaits_gates).filter(|member| is_awake(self, member)).is_empty() {
                return Ok(());
            }
        }
    }

    /// A real server always stops once it has said so. Here some have only been cut off, and their leader would go on expecting them to go.
    pub fn finish_announced_stops(&mut self) -> Check {
        let is_stopping = |member| self[member].process.as_ref().is_some_and(|it| it.is_stopping);
        let stopping = self.setup.everyone().filter(is_stopping);
        if stopping.is_empty() {
            return Ok(());
        }
        for member in stopping.iter() {
            self.kill(member, Kill::Crash)?;
            self.everyone_resumes()?;
        }
        self.everything_is_repaired()?;
        self.run_for(self.setup.config.election_timeout * 2)
    }

    /// What it does last.
    pub fn stop(&mut self, member: NodeId) -> Check {
        if let Some(process) = self[member].process.as_mut().filter(|process| !process.paused) {
            process.inbox.push(Input::Stop);
            note!(self, Story, "{member:?} is told to stop");
            self.tally.add("clean stops", 1);
            self.turn(member, |_| {})?;
        }
        self.kill(member, Kill::Crash)
    }

    /// Some are stopped and started again. At their next commit they may lose power, and then one stays down for a while.
    pub fn restart_cleanly(&mut self) -> Check {
        let (everyone, size) = (self.setup.everyone(), self.rng.pick(&[1, 2, 3, 4, 4, 5, 5]));
        let stopped = self.rng.subset(everyone, size);
        stopped.iter().try_for_each(|member| self.stop(member))?;
        let pause = self.rng.up_to(self.setup.config.fsync_window * 2);
        self.run_quietly_for(pause)?;
        if self.rng.percent(70) {
            self.start_all(stopped)?;
            self.run_until(self.patience(), |_, milestone| milestone == Milestone::Committed)?;
        }
        for member in self.rng.pick(&[stopped, everyone]).iter() {
            let kill = self.draw_kill();
            self.kill(member, kill)?;
        }
        let back = self.rng.subset(everyone, 4);
        self.start_all(back)?;
        self.run_quietly_for(self.patience())
    }

    /// All five are stopped, and their machines are rebooted. One does not return.
    pub fn shutdown_ends(&mut self) -> Check {
        self.await_normal_operation()?;
        let everyone = self.setup.everyone();
        note!(self, Story, "== clean shutdown");
        everyone.iter().try_for_each(|member| self.stop(member))?;
        let reboot = Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::All };
        everyone.iter().try_for_each(|member| self.kill(member, reboot))?;
        let back = self.rng.subset(everyone, 4);
        self.start_all(back)?;
        self.tally.add("checks that four resume after a clean shutdown", 1);
        self.must_resume(back, "four that were shut down cleanly")
    }
}
