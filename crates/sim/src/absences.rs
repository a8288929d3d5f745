//! What the cluster owes when a member has been away, or comes back with another directory.

use super::dice::Dice;
use super::fault_kinds::{DiskDamage, Kill};
use super::outcome::Check;
use super::trace::note;
use super::world::World;

impl World {
    /// A minority is away while the rest go on writing. Faults strike while it catches up: a leader's death or a second outage, say.
    pub fn return_after_long_absences(&mut self) -> Check {
        let (everyone, timeout, pause) =
            (self.setup.everyone(), self.setup.config.election_timeout, self.setup.load.pause);
        self.calm();
        self.start_all(everyone)?;
        self.run_quietly_for(self.patience())?;
        let count = self.rng.usize(1..=self.setup.size() - self.setup.majority());
        let absent = self.rng.subset(everyone, count);
        note!(self, Story, "== {absent:?} are away for long");
        self.tally.add("long absences", 1);
        for member in absent.iter() {
            let kill = self.draw_kill();
            self.kill(member, kill)?;
        }
        self.setup.load.pause = timeout / 10;
        let absence = self.patience() * self.rng.u32(1..=3);
        self.run_for(absence)?;
        self.network.distant = (absent, timeout / self.rng.pick(&[10, 30, 1000]));
        self.start_all(absent)?;
        let until_faults = self.rng.up_to(timeout * 3);
        self.run_for(until_faults)?;
        if self.rng.percent(70) {
            let victim = if self.rng.bool() { self.leader() } else { self.rng.one_of(absent) };
            self.attack(everyone, victim)?;
        }
        let until_episodes = self.rng.up_to(self.patience());
        self.run_for(until_episodes)?;
        (self.network.distant, self.setup.load.pause) = (Default::default(), pause);
        self.suffer_episodes(2)
    }

    /// One member is down for good. Three of the other four then lose power, and two or three of those return.
    pub fn outage_with_one_away_ends(&mut self) -> Check {
        self.await_normal_operation()?;
        let absent = self.rng.one_of(self.setup.everyone()).expect("there are members");
        let others = self.setup.everyone().without(absent);
        note!(self, Story, "== {absent:?} is away for long");
        let kill = self.draw_kill();
        self.kill(absent, kill)?;
        let (goal, name) = ("record the absent member as away", Some(absent.name()));
        self.await_or_judge(others, goal, |world| {
            world.those(|status| status.away == name && status.permits.is_empty()) == others
        })?;
        self.run_for(self.setup.config.fsync_window * 3 + self.setup.config.heartbeat_interval)?;
        let rack = self.rng.subset(others, 3);
        let is_normal = self.those(|status| status.permits.is_empty()) == others && self.serving() == others;
        note!(self, Story, "== rack outage of {rack:?}");
        rack.iter().try_for_each(|member| self.cut_power_sparing_metadata(member))?;
        let count = self.rng.usize(2..=3);
        let returning = self.rng.subset(rack, count);
        self.start_all(returning)?;
        // Three that may have run alone must wait for the absent member, as ever.
        if !is_normal {
            return self.run_for(self.patience());
        }
        self.tally.add("checks that an outage ends with one member away", 1);
        self.must_resume(self.running(), "one survivor and those that returned, with one member away,")
    }

    /// A member starts without its mount, is admitted on the empty directory, and later gets its old one back.
    pub fn remounted_member_rejoins(&mut self) -> Check {
        self.await_normal_operation()?;
        let member = self.rng.one_of(self.setup.everyone()).expect("there are members");
        self.tally.add("checks that a member rejoins on an empty directory, and then on its old one", 1);
        for earlier in [None, Some(self[member].shelf.len())] {
            self.kill(member, Kill::Crash)?;
            self.damage_disk(member, DiskDamage::Remount(earlier));
            self.everyone_resumes()?;
        }
        Ok(())
    }
}
