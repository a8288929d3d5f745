//! `--climate drill`: one cluster of `caulk-lab rack-outage`, with the default settings.
//!
//! Three of five lose power under load, with or without labels. They suffer the standard damage, or in a third of the seeds that of
//! `--all-drop-fsyncs`. The cluster must become whole with no person, no lost write and no gap in its revisions.
//! In a quarter of the seeds there is then a second outage, as with `--already-down`, and in half of those with `--switch-first`.
//! If there are keepers, one may die with the rack, or one or both before it.

use super::dice::{Dice, millis};
use super::fault_kinds::{DiskDamage, Kill};
use super::outcome::Check;
use super::trace::note;
use super::world::World;
use crate::disk::damage::{Files, Harm, Spot};
use crate::disk::drill::{PlannedDamage, last_append, segments_to_lose};
use crate::nodes::{NodeId, NodeSet};
use std::collections::BTreeSet;

impl World {
    pub fn suffer_the_drill(&mut self, seed: u64) -> Check {
        let (everyone, is_labelled) = (self.setup.everyone(), !self.setup.racks.is_empty());
        let rack = if is_labelled { NodeSet::all(3) } else { self.rng.subset(everyone, 3) };
        let all_drop_fsyncs = seed.is_multiple_of(3);
        self.tally.add("drills with labels", is_labelled.into());
        self.await_normal_operation()?;
        if !self.setup.keepers.is_empty() {
            self.demand_of_keepers()?;
            self.await_normal_operation()?;
        }
        self.work()?;
        self.perhaps_strike_one_of_two_keepers()?;
        self.strike(rack, all_drop_fsyncs)?;
        self.everyone_resumes()?;
        self.everything_is_repaired()?;
        self.clients.demand_no_gap()?;
        self.tally.add("drills after which all five were whole", 1);
        if !seed.is_multiple_of(4) {
            return self.audit();
        }
        self.weaken(rack)?;
        let resumed = self.strike(rack, all_drop_fsyncs)?;
        self.tally.add("drills that resumed with members down already", resumed.into());
        Ok(())
    }

    /// One or two members go down for good, and the rack may then be cut off.
    fn weaken(&mut self, rack: NodeSet) -> Check {
        self.await_normal_operation()?;
        let (everyone, count) = (self.setup.everyone(), self.rng.pick(&[1, 2]));
        self.rng.subset(everyone, count).iter().try_for_each(|member| self.kill(member, Kill::Crash))?;
        self.run_quietly_for(millis(15_000))?;
        self.work()?;
        if self.rng.bool() {
            note!(self, Story, "== the switch of {rack:?} dies");
            self.network.isolate(rack, everyone);
            let lead = self.rng.up_to(millis(8000));
            self.run_for(lead)?;
        }
        Ok(())
    }

    /// Returns whether the drill demands service of those that then run: a survivor, and three in all whose metadata is readable.
    fn strike(&mut self, rack: NodeSet, all_drop_fsyncs: bool) -> Check<bool> {
        note!(self, Story, "== rack outage of {rack:?}");
        let survivors = self.running().except(rack);
        // K2: with no labels the three soon go on alone, and one survivor cannot vouch for what they did (R5, row 2).
        let ran_alone = self.those(|status| status.permits.iter().any(|held| NodeSet::named(held) == rack));
        let may_wait =
            self.setup.racks.is_empty() && survivors.len() == 1 && rack.except(ran_alone).is_empty();
        self.tally.add("drills in which one member outlived three that ran alone", may_wait.into());
        let (mut returning, mut readable) = (Vec::new(), survivors.len());
        for member in self.running().except(survivors).iter() {
            let planned = match all_drop_fsyncs {
                true => PlannedDamage::dropping_fsyncs(),
                false => PlannedDamage::standard(&mut self.rng),
            };
            self.cut_power_as_planned(member, planned)?;
            let keeps_metadata = self.damage_as_planned(member, planned);
            if !planned.stays_down {
                returning.push(member);
                readable += usize::from(keeps_metadata);
            }
        }
        self.run_for(millis(5000))?;
        self.network.heal();
        self.rng.shuffle(&mut returning);
        for member in returning {
            self.start_all(NodeSet::default().with(member))?;
            let pause = self.rng.pick(&[0, 10, 100, 1000]);
            self.run_for(millis(pause))?;
        }
        let must_write = !survivors.is_empty() && readable >= self.setup.majority() && !may_wait;
        if must_write {
            self.must_resume(self.running(), "three with readable metadata, among them a survivor,")?;
        }
        Ok(must_write)
    }

    pub fn cut_power_as_planned(&mut self, member: NodeId, planned: PlannedDamage) -> Check {
        let last_append = last_append(&*self[member].host.disk).expect("memory does not fail");
        let loss = planned.power_loss(self.now, &mut self.rng);
        self.kill(member, Kill::PowerLoss { forget: loss.forget, remains: loss.remains })?;
        if let Some((spot, old)) = last_append.filter(|_| planned.torn_tail && !planned.dropped_fsyncs) {
            let point = self.rng.usize(..old.len());
            self.tear_at(member, &Spot { offset: spot.offset + point as u64, ..spot }, &old[point..]);
        }
        Ok(())
    }

    /// Returns whether a copy of the metadata is surely left.
    pub fn damage_as_planned(&mut self, member: NodeId, planned: PlannedDamage) -> bool {
        if planned.wiped {
            self.damage_disk(member, DiskDamage::Wipe);
            return false;
        }
        let host = self[member].host.clone();
        let disk = &*host.disk;
        let lost = segments_to_lose(disk, planned.missing_segments, &mut self.rng);
        for file in lost.expect("memory does not fail") {
            self.damage_disk(member, DiskDamage::At(Harm::Remove, Spot { file, offset: 0 }));
        }
        let mut harms = Vec::from_iter((0..planned.flipped_bits).map(|_| Harm::Flip(self.rng.u8(..8))));
        if planned.misplaced_block {
            harms.push(Harm::Misplace(self.any_spot(member)));
        }
        let copies = Files::Metadata.on(disk).expect("memory does not fail");
        let mut spared = BTreeSet::from_iter(copies.into_iter().map(|(name, _)| name));
        for harm in harms {
            let spot = self.any_spot(member);
            spared.remove(&spot.file);
            self.damage_disk(member, DiskDamage::At(harm, spot));
        }
        // The power loss may have torn one.
        spared.len() > usize::from(planned.torn_tail && planned.dropped_fsyncs)
    }

    fn any_spot(&mut self, member: NodeId) -> Spot {
        let host = self[member].host.clone();
        Files::Any.spot(&*host.disk, &mut self.rng).ok().flatten().expect("a member has files")
    }
}
