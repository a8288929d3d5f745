//! `--climate aftermath`: blackouts that drop commits and leave a sign of it, and what may then hide that sign.
//!
//! The manual promises a report for each such sign. Chance would seldom put four disks on record, or strike while a report stands.

use crate::dice::{Dice, millis};
use crate::disk::Faults;
use crate::disk::damage::Harm;
use crate::faint_traces::forgetting;
use crate::fault_kinds::DiskDamage;
use crate::liveness::RESUME_WITHIN;
use crate::nodes::{NodeId, NodeSet, PerNode};
use crate::outcome::{Check, require};
use crate::trace::note;
use crate::world::World;
use caulk_node::{DiskRecord, State};
use caulk_storage::{DROPS_SYNCS, Disk};
use std::time::Duration;

impl World {
    pub fn suffer_an_aftermath(&mut self) -> Check {
        let machines = self.setup.machines();
        machines.iter().for_each(|node| self.steer(node, |faults| Faults { dropped_syncs: 1.0, ..faults }));
        self.await_normal_operation()?;
        match self.rng.u32(..if self.setup.keepers.is_empty() { 4 } else { 6 }) {
            0 => self.black_out_after_one_went_dark()?,
            1 => self.black_out_as_a_rack_returns()?,
            2 => self.damage_disks_while_a_loss_is_reported()?,
            3 => return self.black_out_again_after_recover(),
            _ => self.black_out_beside_a_late_keeper()?,
        }
        self.start_all(machines)?;
        self.everyone_ends_whole()
    }

    /// L1401. One honest voter goes dark, and the rest write on, and then drop unequal parts of that.
    fn black_out_after_one_went_dark(&mut self) -> Check {
        let (window, early) = (self.window(), self.rng.subset(self.setup.everyone(), 1));
        note!(self, Story, "== {early:?} goes dark before the rest");
        self.tally.add("blackouts after a voter had gone dark", 1);
        self.write_busily(window / 4)?;
        self.black_out(early, |_| Duration::ZERO)?;
        let lead = self.rng.up_to(window * 2);
        self.write_busily(lead)?;
        self.black_out(self.setup.machines().except(early), |world| world.rng.up_to(lead.min(window)))
    }

    /// L1403. The disks are on record. Some return from an outage, and a blackout then takes them back into their recoveries.
    fn black_out_as_a_rack_returns(&mut self) -> Check {
        let (everyone, window) = (self.setup.everyone(), self.window());
        let count = self.rng.pick(&[4, 5]);
        let known = self.rng.subset(everyone, count);
        known.iter().try_for_each(|member| self.warn_of_drops(member))?;
        self.await_normal_operation()?;
        let size = self.rng.usize(1..=everyone.len() - 2);
        let rack = self.rng.subset(everyone, size);
        note!(self, Story, "== {known:?} are on record, and a blackout follows the return of {rack:?}");
        self.tally.add("blackouts just after a rack's return", 1);
        self.write_busily(window / 2)?;
        self.black_out(rack, |world| world.rng.up_to(window))?;
        self.run_quietly_for(self.patience())?;
        self.start_all(rack)?;
        // Each goes back to about the last moment at which it was unproven.
        let (mut back_to, until) = (PerNode::<Duration>::default(), self.now + self.patience());
        while self.now < until && self.those(|status| status.proven) != everyone {
            self.those(|status| !status.proven).iter().for_each(|member| back_to[member] = self.now);
            self.run_for(millis(1) / 2)?;
        }
        let (returned_at, commit) = (self.now, self.oracle.newest_commit());
        while self.now < returned_at + window / 2 && self.oracle.newest_commit().index.0 < commit.index.0 + 2
        {
            self.write_busily(window / 20)?;
        }
        for machine in self.setup.machines().iter() {
            let since = if rack.contains(machine) { back_to[machine] } else { returned_at };
            self.kill(machine, forgetting((self.now - since).min(window)))?;
        }
        Ok(())
    }

    /// L1405. Whoever has the newest commit loses it, once the cluster has had time to report.
    fn damage_disks_while_a_loss_is_reported(&mut self) -> Check {
        let (window, honest) = (self.window(), self.rng.subset(self.setup.everyone(), 1));
        self.write_busily(window / 2)?;
        let longest = window / self.rng.pick(&[1, 10, 20]);
        self.black_out(honest, |_| Duration::ZERO)?;
        self.black_out(self.setup.machines().except(honest), |_| longest)?;
        self.start_all(self.setup.machines())?;
        self.run_quietly_for(self.patience() * 2)?;
        if self.reporting().is_empty() {
            return Ok(());
        }
        let commit = self.oracle.newest_commit();
        note!(self, Story, "== the last copies of {commit:?} are to go, while a loss is reported");
        self.tally.add("last copies destroyed while a loss was reported", 1);
        for member in self.oracle.holders_of_newest_commit().iter() {
            let restarts = self.rng.bool();
            if restarts {
                self.black_out(NodeSet::default().with(member), |_| Duration::ZERO)?;
            }
            match self.oracle.spot_in_entry(member, commit, &mut self.rng) {
                Some(spot) if !restarts || self.rng.percent(70) => {
                    let harm = self.rng.pick(&[Harm::Remove, Harm::Remove, Harm::Flip(0)]);
                    self.damage_disk(member, DiskDamage::At(harm, spot))
                }
                _ if restarts => self.damage_disk(member, DiskDamage::Wipe),
                _ => {}
            }
        }
        self.run_quietly_for(self.patience() * 2)
    }

    /// L1404. Every voter drops a commit that an honest keeper has saved. That keeper returns late, and another may be down.
    fn black_out_beside_a_late_keeper(&mut self) -> Check {
        let (window, honest) = (self.window(), self.rng.subset(self.setup.keepers, 1));
        let count = self.rng.usize(..2);
        let down = self.rng.subset(self.setup.keepers.except(honest), count);
        note!(self, Story, "== {down:?} are down, and after a blackout {honest:?} returns late");
        self.tally.add("blackouts after which an honest keeper was late", 1);
        self.black_out(down, |_| Duration::ZERO)?;
        let time = self.rng.up_to(RESUME_WITHIN / 2);
        self.run_quietly_for(time)?;
        self.write_busily(window / 2)?;
        self.black_out(honest, |_| Duration::ZERO)?;
        self.black_out(self.setup.machines().except(honest), |_| window)?;
        self.start_all(self.setup.everyone())?;
        let time = self.rng.up_to(RESUME_WITHIN);
        self.run_quietly_for(time)
    }

    /// L1402. The disks that a reported blackout catches are on record after `caulk recover`, so the next is reported too.
    ///
    /// The oracle knows of one history only, and so cannot judge the second.
    fn black_out_again_after_recover(&mut self) -> Check {
        let (window, machines) = (self.window(), self.setup.machines());
        self.write_busily(window)?;
        self.black_out(machines, |world| world.rng.up_to(window))?;
        let caught = self.oracle.caught_by_stamps();
        self.start_all(machines)?;
        self.run_quietly_for(self.patience() * 2)?;
        if !self.oracle.commit_at_once(caught) || self.reporting().is_empty() {
            return self.everyone_ends_whole();
        }
        self.force_recovery(self.setup.everyone(), 0)?;
        let believed = caught.filter(|member| !self.oracle.is_on_record(member));
        require!(believed.is_empty(), "stamps caught {believed:?}, and after recover they are not on record");

        note!(self, Story, "== a blackout after recover, in which every disk goes back as far");
        self.tally.add("blackouts after a forced recovery", 1);
        let time = window * 2 + self.rng.up_to(self.patience());
        self.run_quietly_for(time)?;
        self.write_busily(window / 2)?;
        let newest = self.eras().judged.1;
        self.black_out(machines, |_| window)?;
        let is_gone = self.oracle.is_gone(newest);
        self.start_all(machines)?;
        self.run_quietly_for(RESUME_WITHIN)?;
        require!(!is_gone || !self.reporting().is_empty(), "after recover, {newest:?} is lost in silence");
        Ok(())
    }

    /// The cluster has gone on without a commit. A keeper whose disk names it must have it reported, once it is back.
    pub fn late_keepers_show_the_loss(&mut self) -> Check {
        let (keepers, until) = (self.oracle.keepers_with_proof(), self.now + RESUME_WITHIN);
        if keepers.is_empty() {
            return Ok(());
        }
        self.tally.add("lost writes that a keeper had to show afterwards", 1);
        self.start_keepers(keepers)?;
        while self.reporting().is_empty() {
            require!(
                self.now < until,
                "a commit is lost in silence, though the disks of {keepers:?} named it"
            );
            self.probe(self.running());
            self.run_quietly_for(self.setup.config.election_timeout)?;
        }
        Ok(())
    }

    /// As its server does, when another node on the same disk has been caught.
    pub fn warn_of_drops(&mut self, member: NodeId) -> Check {
        let disk = &self[member].host.disk;
        disk.create(DROPS_SYNCS).and_then(|_| disk.sync()).expect("memory does not fail");
        self.oracle.handle_declared(member);
        self.turn(member, |node| node.handle_disk_record(DiskRecord::Warned)).map(drop)
    }

    fn reporting(&self) -> NodeSet {
        self.those(|status| status.state == State::Lost)
    }

    /// The most that a disk may drop.
    fn window(&self) -> Duration {
        self.setup.config.fsync_window
    }

    fn black_out(&mut self, machines: NodeSet, mut drops: impl FnMut(&mut World) -> Duration) -> Check {
        machines.iter().try_for_each(|machine| {
            let forget = drops(self);
            self.kill(machine, forgetting(forget))
        })
    }

    /// Sends some forty writes in each window.
    fn write_busily(&mut self, time: Duration) -> Check {
        let until = self.now + time;
        while self.now < until {
            self.probe(self.running());
            let pause = self.rng.up_to(self.window() / 20);
            self.run_for(pause.min(until - self.now))?;
        }
        Ok(())
    }
}
