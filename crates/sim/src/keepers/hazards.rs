//! What befalls the keepers in the episodes of [`schedule`](crate::schedule).

use crate::dice::Dice;
use crate::disk::Remains;
use crate::disk::damage::{Files, Harm};
use crate::fault_kinds::{DiskDamage, Kill};
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::Check;
use crate::trace::note;
use crate::world::World;
use caulk_consensus::Change;

impl World {
    /// At the beginning of an episode. Most come back, and some are cut off from the `group`, from the rest, or from both.
    pub fn unsettle_keepers(&mut self, group: NodeSet) -> Check {
        if self.setup.keepers.is_empty() {
            return Ok(());
        }
        self.draw_change_of_keepers();
        let (everyone, hazards) = (self.setup.everyone(), self.setup.hazards.keepers);
        for keeper in self.setup.keepers.iter() {
            if self.rng.percent(hazards.cut) {
                let far = self.rng.pick(&[group, everyone.except(group), everyone]);
                self.cut_keepers_off(NodeSet::default().with(keeper), far);
            }
            if self.status(keeper).is_none() && self.rng.percent(80) {
                if self.rng.percent(hazards.relabel) {
                    let rack = self.rng.pick(&['a', 'a', 'b', 'z']);
                    note!(self, Story, "{keeper:?} IS MOVED to rack {rack}");
                    self.tally.add("keepers moved to another rack", 1);
                    self.setup.keeper_racks.insert(keeper, rack);
                }
                self.start(keeper)?;
            }
        }
        self.trouble(self.setup.keepers);
        Ok(())
    }

    pub(super) fn cut_keepers_off(&mut self, keepers: NodeSet, from: NodeSet) {
        note!(self, Story, "== nothing passes between {keepers:?} and {from:?}");
        self.network.isolate(keepers, keepers.union(from));
    }

    /// A cluster that has none soon asks for one, at whatever version it is. One that is removed is left running.
    pub(super) fn draw_change_of_keepers(&mut self) {
        let (listed, chance) = (self.listed_keepers(), self.setup.hazards.keepers.change);
        let Some(voter) = self.rng.one_of(self.serving()).filter(|_| self.leader().is_some()) else { return };
        let lacks_one = listed.len() < self.setup.keepers.len().min(2);
        if !self.rng.percent(if lacks_one { 50 } else { chance }) {
            return;
        }
        let change = match (self.rng.one_of(listed), self.rng.one_of(NodeSet::keepers().except(listed))) {
            (Some(keeper), _) if self.rng.percent(if lacks_one { chance } else { 90 }) => {
                self.tally.add("removals of a keeper asked for", 1);
                Change::RemoveKeeper(self.member(keeper))
            }
            (_, Some(keeper)) => {
                self.tally.add("additions of a keeper asked for", 1);
                self.tally.add("additions of a keeper asked for in an upgrade", self.upgrade.is_drawn.into());
                self.setup.keepers = self.setup.keepers.with(keeper);
                self.addition_of(keeper)
            }
            (_, None) => return,
        };
        self.change_keepers(change, voter);
    }

    /// At the end of an episode, in the same instant as the voters.
    pub fn attack_keepers(&mut self) -> Check {
        if self.setup.keepers.is_empty() {
            return Ok(());
        }
        let victims = self.victims(self.setup.hazards.keepers.kill, self.mortal_keepers());
        if self.rng.percent(70) {
            victims.iter().try_for_each(|keeper| self.strike_keeper(keeper))?;
        } else {
            for keeper in victims.iter() {
                let (calls, kill) = (self.rng.u32(..4), self.draw_kill());
                self.light_fuse(keeper, calls, kill);
            }
        }
        let bystanders = self.victims(self.setup.hazards.rot / 2, self.running_keepers());
        bystanders.iter().for_each(|keeper| self.rot_keeper(keeper));
        Ok(())
    }

    pub(super) fn mortal_keepers(&self) -> NodeSet {
        self.setup.keepers.iter().skip(self.setup.hazards.keepers.spares_one.into()).collect()
    }

    /// It stops, and its disk may come to any harm.
    pub fn strike_keeper(&mut self, keeper: NodeId) -> Check {
        let (hazards, kill) = (self.setup.hazards, self.draw_kill());
        self.kill(keeper, kill)?;
        if self.rng.percent(hazards.rot) {
            self.rot_keeper(keeper);
        }
        match self.rng.u32(..3) {
            _ if !self.rng.percent(hazards.wipe * 2) => {}
            // To put back an image would break the declaration.
            0 | 1 if self.setup.safe_disks.contains(keeper) => {}
            0 if self[keeper].backup.is_some() => {
                self.tally.add("keepers put back to an older copy", 1);
                self.damage_disk(keeper, DiskDamage::OlderCopy)
            }
            1 => {
                self.kill(keeper, Kill::PowerLoss { forget: self.patience() * 4, remains: Remains::Nothing })?
            }
            _ => {
                self.tally.add("keepers wiped", 1);
                self.damage_disk(keeper, DiskDamage::Wipe)
            }
        }
        Ok(())
    }

    fn rot_keeper(&mut self, keeper: NodeId) {
        let disk = self[keeper].host.disk.clone();
        let Ok(Some(spot)) = Files::Any.spot(&*disk, &mut self.rng) else { return };
        let damage = match Harm::random(&*disk, &mut self.rng) {
            Ok(harm) if self.rng.percent(90) => DiskDamage::At(harm, spot),
            _ => DiskDamage::Unreadable(spot),
        };
        self.tally.add("keepers damaged", 1);
        self.damage_disk(keeper, damage);
    }
}
