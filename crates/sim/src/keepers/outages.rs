//! The outages that are most dangerous with keepers. Chance would seldom line these up.

use crate::dice::Dice;
use crate::faint_traces::forgetting;
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::Check;
use crate::process::Milestone;
use crate::trace::note;
use crate::world::World;
use std::time::Duration;

impl World {
    /// Lets the cluster get over its other faults, and then deals one of these outages.
    pub fn stage_an_outage_with_keepers(&mut self) -> Check {
        self.end_all_faults()?;
        self.everyone_resumes()?;
        self.everything_is_repaired()?;
        self.await_normal_operation()?;
        self.setup.hazards.keepers.spares_one = false;
        let may_image = self.setup.hazards.lies && !self.setup.survives_all() && self.setup.size() > 2;
        if may_image && self.rng.percent(10) {
            self.put_back_every_image()
        } else if may_image && self.rng.percent(20) {
            self.reboot_the_survivors()
        } else {
            self.run_on_keepers_and_fail()
        }
    }

    /// A bare majority works with the keepers. Some of both lose power, perhaps twice, and turn up among the other voters.
    pub fn run_on_keepers_and_fail(&mut self) -> Check {
        self.calm();
        self.start_all(self.setup.machines())?;
        let rest = self.patience() * self.rng.pick(&[0, 1, 1]);
        self.run_quietly_for(rest)?;
        let voters = self.voters();
        let size = voters.majority();
        let few = if self.rng.percent(25) {
            voters.iter().take(size).collect()
        } else {
            self.rng.subset(voters, size)
        };
        note!(self, Story, "== {few:?} are to run on the keepers");
        self.perhaps_open_gates(few)?;
        let deposed = self.leader().filter(|&leader| !few.contains(leader));
        self.network.isolate(few, self.setup.everyone());
        match (self.rng.u32(..4), self.leader()) {
            (0, Some(leader)) if deposed.is_none() => self.recover_behind(leader, few)?,
            (0 | 1, Some(leader)) if deposed.is_some() => self.work_behind(leader, few)?,
            _ => self.work_on_keepers(few)?,
        }
        for _ in 0..self.rng.pick(&[1, 1, 2]) {
            self.strike_with_keepers(few)?;
        }
        Ok(())
    }

    fn work_on_keepers(&mut self, few: NodeSet) -> Check {
        let window = self.setup.config.fsync_window;
        let time = self.rng.pick(&[Duration::ZERO, window, window * 3, Duration::from_secs(5) + window * 2]);
        let time = self.rng.up_to(time);
        self.run_quietly_for(time)?;
        let some = self.victims(40, self.setup.keepers);
        match self.rng.u32(..3) {
            0 => self.cut_keepers_off(some, few),
            1 => self.draw_change_of_keepers(),
            _ => {
                let some = some.filter(|keeper| self.mortal_keepers().contains(keeper));
                some.iter().try_for_each(|keeper| self.strike_keeper(keeper))?;
                self.start_keepers(some)?;
            }
        }
        (0..self.rng.pick(&[1, 2, 5])).try_for_each(|_| self.write_until(few, Milestone::Committed))
    }

    fn write_until(&mut self, group: NodeSet, awaited: Milestone) -> Check {
        self.probe(group.filter(|member| self.running().contains(member)));
        self.run_until(self.patience(), |doer, milestone| group.contains(doer) && milestone == awaited)
            .map(drop)
    }

    fn set_paused(&mut self, member: NodeId, paused: bool) {
        note!(self, Story, "{member:?} {}", if paused { "IS PAUSED" } else { "wakes" });
        self[member].process.iter_mut().for_each(|process| process.paused = paused);
    }

    /// The `few` commit while the old `leader` sleeps. It wakes with a write of its own, and still reaches the keepers.
    fn work_behind(&mut self, leader: NodeId, few: NodeSet) -> Check {
        self.tally.add("deposed leaders that still reached the keepers", 1);
        self.set_paused(leader, true);
        (0..2).try_for_each(|_| self.write_until(few, Milestone::Committed))?;
        self.set_paused(leader, false);
        (0..3).for_each(|_| self.probe(self.running().filter(|member| member == leader)));
        self.run_for(self.setup.config.heartbeat_interval)
    }

    /// One of the `few` acknowledges an entry, forgets it, and recovers among the other voters. Only then do the keepers hear of it.
    fn recover_behind(&mut self, leader: NodeId, few: NodeSet) -> Check {
        let (keepers, machines) = (self.setup.keepers, self.setup.machines());
        let Some(victim) = self.rng.one_of(few.without(leader)) else { return Ok(()) };
        self.tally.add("recoveries behind the back of a leader that then reached the keepers", 1);
        self.cut_keepers_off(keepers, few);
        self.write_until(NodeSet::default().with(victim), Milestone::Promised(leader))?;
        self.run_for(self.setup.timing.message * 2 + self.setup.timing.sync)?;
        self.set_paused(leader, true);
        self.kill(victim, forgetting(self.longest_lie()))?;
        self.network.heal();
        self.network.isolate(few.without(victim), machines);
        self.start_all(NodeSet::default().with(victim))?;
        self.run_until(self.patience(), |doer, milestone| {
            doer == victim && milestone == Milestone::Recovered
        })?;
        self.network.heal();
        self.network.isolate(few.without(victim).union(keepers), machines);
        self.set_paused(leader, false);
        self.release(keepers, 100);
        self.run_for(self.setup.config.heartbeat_interval * 3)
    }

    fn longest_lie(&self) -> Duration {
        if self.setup.hazards.lies { self.setup.config.fsync_window } else { Duration::ZERO }
    }

    fn strike_with_keepers(&mut self, few: NodeSet) -> Check {
        let (keepers, [size, count, back]) = (
            self.setup.keepers,
            [[1, 2, 3, 3, 3], [0, 0, 1, 1, 3], [1, 1, 2, 3, 3]].map(|it| self.rng.pick(&it)),
        );
        let (down, struck) = (self.rng.subset(few, size), self.rng.subset(self.mortal_keepers(), count));
        note!(self, Story, "== outage of {down:?}, and then of {struck:?}");
        let kind = match struck.len() {
            0 => "outages of a majority that ran on keepers, and of no keeper",
            _ if struck == keepers => "outages of a majority that ran on keepers, and of every keeper",
            _ => "outages of a majority that ran on keepers, and of one of two keepers",
        };
        self.tally.add(kind, (down == few && self.oracle.rests_on_keepers()).into());
        for member in down.iter() {
            let kill = if self.rng.bool() { forgetting(self.longest_lie()) } else { self.draw_kill() };
            self.kill(member, kill)?;
        }
        self.damage_disks(down, self.setup.hazards.rot, self.setup.hazards.wipe);
        let pause = self.setup.config.fsync_window * self.rng.pick(&[0, 0, 0, 5]) / 4;
        self.run_quietly_for(pause)?;
        struck.iter().try_for_each(|keeper| self.strike_keeper(keeper))?;
        self.network.heal();
        let (returning, late) = (self.rng.subset(down, back), self.victims(40, keepers));
        self.cut_keepers_off(late, self.setup.everyone());
        self.start_all(returning.union(keepers))?;
        self.write_until(self.setup.everyone(), Milestone::Committed)
    }

    /// A bare majority commits with the keepers, and they all drop that. The other voters are rebooted before they return.
    fn reboot_the_survivors(&mut self) -> Check {
        let (everyone, window) = (self.setup.everyone(), self.setup.config.fsync_window);
        let few = self.rng.subset(everyone, self.setup.majority());
        note!(self, Story, "== {few:?} and the keepers drop a commit, and the others are rebooted");
        self.tally.add("reboots of those who had outlived a majority and its keepers", 1);
        self.perhaps_open_gates(few)?;
        self.network.isolate(few, everyone);
        (0..2).try_for_each(|_| self.write_until(few, Milestone::Committed))?;
        few.union(self.setup.keepers).iter().try_for_each(|it| self.kill(it, forgetting(window)))?;
        for survivor in self.victims(80, everyone.except(few)).iter() {
            let pause = self.rng.up_to((self.patience() + window) * 2);
            self.run_quietly_for(pause)?;
            if self.rng.bool() {
                self.stop(survivor)?;
                self.run_quietly_for(window * 5 / 4)?;
            }
            self.kill(survivor, forgetting(window))?;
        }
        self.network.heal();
        Ok(())
    }

    /// Every voter's disk goes back, block by block, to before a commit that the keepers have heard of.
    fn put_back_every_image(&mut self) -> Check {
        let everyone = self.setup.everyone();
        let shares = Vec::from_iter(everyone.iter().map(|member| (member, self.drop_syncs(member, 1.0))));
        self.run_quietly_for(self.patience() / 2)?;
        let imaged_at = self.now;
        self.must_resume(everyone, "healthy nodes")?;
        self.run_quietly_for(self.patience())?;
        note!(self, Story, "== every voter returns on an image");
        self.tally.add("old images of every voter, beside keepers", 1);
        for (member, share) in shares {
            self.kill(member, forgetting(self.now - imaged_at))?;
            self.drop_syncs(member, share);
        }
        Ok(())
    }
}
