//! `--climate rack`: the outage that caulk is built for, and no other fault.
//!
//! The nodes of one rack lose power together, forget up to a window of fsyncs, and suffer any damage. They return in any
//! order, and may be struck again while they recover. The rack is a labelled one, or any three machines whatever their
//! labels. Its switch may die up to 15 s before its power. In a quarter of the seeds, the members are being changed meanwhile.
//!
//! In this climate no lost write is excused. Nor may one be reported, unless a rack that was cut off has gone on alone
//! and then lost every copy to damage.

use super::dice::Dice;
use super::fault_kinds::Kill;
use super::outcome::Check;
use super::trace::note;
use super::world::World;
use crate::nodes::{MAX_NODES, NodeId, NodeSet};
use caulk_node::Outage;
use std::time::Duration;

impl World {
    /// Each outage strikes a cluster that has got over the one before, so each may have other victims.
    pub fn suffer_rack_outages(&mut self, outages: u32) -> Check {
        if self.rng.percent(25) {
            // It is always the same rack, so that no outage meets a cluster that another has weakened.
            let rack = self.draw_rack(NodeSet::all(MAX_NODES - 1));
            self.may_lose_to_damage = true;
            self.change_members_under_faults(|world| world.rack_fails_repeatedly(rack))?;
            return self.everyone_ends_whole();
        }
        for _ in 0..outages {
            self.await_normal_operation()?;
            let rack = self.draw_rack(self.setup.everyone());
            // Of three voters, damage may strike every one.
            self.may_lose_to_damage = self.victims_in(rack) == self.setup.everyone();
            if rack.except(NodeSet::keepers()).len() == 3 && self.setup.size() == 5 && self.rng.percent(25) {
                self.two_survivors_and_one_more_resume(rack)?;
            } else {
                self.rack_fails_repeatedly(rack)?;
            }
            self.everyone_resumes()?;
            self.everything_is_repaired()?;
        }
        self.clients.demand_no_gap()?;
        self.audit()
    }

    /// Only `--survive-power-loss-of rack` may take the labels at their word.
    fn draw_rack(&mut self, machines: NodeSet) -> NodeSet {
        let labelled = machines.filter(|node| self.setup.rack_of(node).is_some());
        match self.rng.one_of(labelled) {
            Some(node) if self.setup.config.survives == Outage::Rack || self.rng.bool() => {
                machines.filter(|other| self.setup.rack_of(other) == self.setup.rack_of(node))
            }
            _ => self.rng.subset(machines.union(self.setup.keepers), 3),
        }
    }

    /// Those of `rack` that take part. If they are all the voters that some log has had, one of those keeps its power,
    /// because only `--survive-power-loss-of all` survives the loss of every disk's last writes.
    fn victims_in(&self, rack: NodeSet) -> NodeSet {
        let sets = self.oracle.voter_sets().iter().filter(|_| !self.setup.survives_all());
        sets.fold(rack.filter(|node| self.setup.everyone().contains(node)), |victims, voters| {
            let spared = voters.iter().next().filter(|_| voters.except(victims).is_empty());
            spared.map_or(victims, |spared| victims.without(spared))
        })
    }

    /// The rack is cut off, in silence, and has a while to go on by itself.
    fn cut_switch_of(&mut self, rack: NodeSet) -> Check {
        note!(self, Story, "== the switch of {rack:?} dies");
        self.tally.add("racks whose switch died before their power", 1);
        self.may_lose_to_damage = true;
        let (inside, outside) = match self.setup.keepers.is_empty() || self.rng.bool() {
            true => (rack.union(self.keepers_beside(rack)), self.setup.machines()),
            // Only the other voters are out of its reach.
            false => (rack, self.setup.everyone()),
        };
        self.network.isolate(inside, outside);
        let seconds = self.rng.pick(&[1, 8, 15]);
        let time = self.rng.up_to(Duration::from_secs(seconds));
        self.run_quietly_for(time.max(Duration::from_secs(seconds / 15 * 10)))
    }

    fn rack_fails_repeatedly(&mut self, rack: NodeSet) -> Check {
        // Damage may include the return of an old copy of the disk.
        self.victims_in(rack).iter().for_each(|member| self.back_up(member));
        if self.rng.bool() {
            self.cut_switch_of(self.victims_in(rack))?;
        }
        for _ in 0..self.rng.pick(&[1, 1, 2, 4]) {
            self.work()?;
            // A change goes on while the switch is dead, and between two outages.
            let (keepers, rack) = (rack.filter(NodeId::is_keeper), self.victims_in(rack));
            let keepers = keepers.union(self.keepers_beside(rack));
            self.cut_power_of(rack)?;
            keepers.iter().try_for_each(|keeper| self.strike_keeper(keeper))?;
            self.network.heal();
            self.damage_disks(rack, self.setup.hazards.rot, self.setup.hazards.wipe);
            for _ in 0..self.rng.u32(1..=3) {
                let returning =
                    self.rng.subset(rack.union(keepers).filter(|node| self.status(node).is_none()), 1);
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
