//! The hostile part of a run: episodes, each of which connects a few nodes, lets them work, and ends in faults.
//!
//! Faults at random moments mostly hit idle nodes. So an episode usually ends at a *milestone* (a vote, a promise,
//! a commit), and the next often belongs to those who know least about it.

use super::dice::{Dice, millis};
use super::fault_kinds::{DiskDamage, Kill};
use super::network::Weather;
use super::outcome::Check;
use super::process::{Input, Milestone};
use super::trace::note;
use super::world::World;
use crate::disk::damage::{Files, Harm, Spot};
use crate::disk::{Faults, Remains};
use crate::nodes::{NodeId, NodeSet};
use std::mem::discriminant;
use std::time::Duration;

impl World {
    pub fn suffer_episodes(&mut self, episodes: u32) -> Check {
        let mut group = self.setup.everyone();
        for _ in 0..episodes {
            if !self.setup.keepers.is_empty() && self.rng.percent(self.setup.hazards.keepers.outage) {
                self.run_on_keepers_and_fail()?;
            }
            group = self.next_group(group);
            self.connect(group)?;
            self.advance_upgrade()?;
            self.unsettle(group);
            self.unsettle_keepers(group)?;
            if self.rng.percent(self.setup.hazards.linger) {
                self.linger()?;
            }
            if self.setup.size() == 5 && self.rng.percent(self.setup.hazards.kill / 16) {
                self.restart_cleanly()?;
            }
            let last_milestone = self.work()?;
            let hazards = self.setup.hazards;
            match last_milestone {
                Some((
                    victim,
                    Milestone::Promised(asker) | Milestone::Voted(asker) | Milestone::Served(asker),
                )) if self.rng.percent(hazards.ambush) => self.ambush(victim, asker)?,
                _ if self.rng.percent(hazards.kill) => {
                    self.attack(group, last_milestone.map(|(doer, _)| doer))?;
                    self.attack_keepers()?
                }
                _ => {}
            }
            if !self.those(|status| status.loss.is_some()).is_empty() && self.oracle.why_refuse().is_some() {
                break;
            }
        }
        Ok(())
    }

    /// Random faults seldom take every copy of the newest commit and leave just one kind of evidence for it.
    /// This does: each node that holds it loses power, and then that entry, in one of a few ways.
    pub fn destroy_newest_commit(&mut self) -> Check {
        self.calm();
        if self.run_until(self.patience(), |_, milestone| milestone == Milestone::Committed)?.is_none() {
            return Ok(());
        }
        let (commit, holders) = (self.oracle.newest_commit(), self.oracle.holders_of_newest_commit());
        note!(self, Story, "== every copy of {commit:?} is to go");
        self.tally.add("attacks on every copy of the newest commit", 1);
        self.setup.hazards.spare_last_copy = false;
        self.setup
            .everyone()
            .iter()
            .for_each(|member| self.network.isolate(NodeSet::default().with(member), self.setup.everyone()));
        let until_recorded = self.rng.pick(&[Duration::ZERO, Duration::ZERO, millis(150)]);
        self.run_for(until_recorded)?;
        let ways = [self.rng.u32(..3), self.rng.u32(..3)];
        for member in holders.iter() {
            let way = self.rng.pick(&ways);
            let forget = if way == 0 && self.setup.hazards.lies {
                self.setup.config.fsync_window
            } else {
                Duration::ZERO
            };
            self.kill(member, Kill::PowerLoss { forget, remains: Remains::Nothing })?;
            match self.oracle.spot_in_entry(member, commit, &mut self.rng) {
                _ if way == 1 => self.damage_disk(member, DiskDamage::Wipe),
                Some(spot) if forget.is_zero() => {
                    self.damage_disk(member, DiskDamage::At(Harm::Flip(0), spot))
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Damages one node again and again, and cuts its power in the middle of each repair.
    pub fn tear_repairs(&mut self) -> Check {
        self.calm();
        self.start_all(self.setup.everyone())?;
        let victim = self.rng.subset(self.setup.everyone(), 1);
        for member in std::iter::repeat_n(victim, 12).flat_map(NodeSet::iter) {
            self.kill(member, Kill::Crash)?;
            let spot = self.oracle.spot_in_log(member, &mut self.rng);
            spot.into_iter().for_each(|spot| self.damage_disk(member, DiskDamage::At(Harm::Flip(0), spot)));
            self.start_all(victim)?;
            self.set_trap(member);
            self.run_for(self.setup.config.heartbeat_interval * 2)?;
            self.put_out_fuse(member);
            self.start_all(victim)?;
            self.run_for(self.setup.config.heartbeat_interval * 2)?;
        }
        Ok(())
    }

    /// Lets what takes seconds happen: a member is recorded as away after 3 s, and one rack asks for permits after 10.
    fn linger(&mut self) -> Check {
        let seconds = if self.setup.racks.is_empty() { 3 } else { self.rng.pick(&[3, 3, 10]) };
        let time = Duration::from_secs(seconds) + self.rng.up_to(self.patience());
        self.run_quietly_for(time)
    }

    /// With few requests, since a long log would only make the run slow.
    pub fn run_quietly_for(&mut self, time: Duration) -> Check {
        let pause = self.setup.load.pause;
        self.setup.load.pause = pause.max(time / 10);
        let result = self.run_for(time);
        self.setup.load.pause = pause;
        result
    }

    /// Long enough for an election on three nodes.
    pub fn patience(&self) -> Duration {
        self.setup.config.election_timeout * 4 + self.setup.config.fsync_window * 2
    }

    fn next_group(&mut self, last: NodeSet) -> NodeSet {
        let (everyone, majority) = (self.setup.everyone(), self.setup.majority());
        // Unproven nodes may need everyone's answer, and a run in which nobody serves tests little.
        let stuck = self.oracle.proven().len() < majority && self.rng.percent(80);
        if stuck || !self.rng.percent(self.setup.hazards.partition) {
            return everyone;
        }
        let size = (majority + self.rng.pick(&[0, 1, 1, 1, 1, 2, 2]) - 1).max(1);
        let core = match self.rng.u32(..6) {
            0 => return last,
            1 | 2 => everyone.except(last),
            3 => everyone.except(self.oracle.holders_of_newest_commit()),
            4 => self.rng.subset(self.oracle.proven(), size),
            _ => NodeSet::default(),
        };
        core.union(self.rng.subset(everyone.except(core), size.saturating_sub(core.len())))
    }

    /// Starts the group and cuts it off from the rest, who go on among themselves if they run.
    fn connect(&mut self, group: NodeSet) -> Check {
        note!(self, Story, "== group {group:?}");
        self.calm();
        let (everyone, hazards) = (self.setup.everyone(), self.setup.hazards);
        self.network.isolate(group, everyone);
        while self.rng.percent(hazards.partition / 3) {
            let [from, to] = [(); 2].map(|()| self.rng.one_of(everyone).expect("there are members"));
            note!(self, Story, "== nothing goes from {from:?} to {to:?}");
            self.network.cut(from, to);
        }
        if self.rng.percent(hazards.bad_network) {
            let [loss, duplication, delay] = [(); 3].map(|()| self.rng.pick(&[0, 3, 25]));
            let longest_delay = self.patience() / self.rng.pick(&[1, 10, 100]);
            self.network.weather = Weather { loss, duplication, delay, longest_delay };
            note!(self, Story, "== {:?}", self.network.weather);
        }
        for member in group.except(self.running()).iter() {
            if self.rng.percent(hazards.kill / 8) {
                let (calls, kill) = (self.rng.u32(..30), self.draw_kill());
                self.light_fuse(member, calls, kill);
            }
        }
        self.start_all(group)?;
        let share = self.rng.pick(&[0, 10, 50, 100]);
        self.release(group, share);
        Ok(())
    }

    /// Lets old messages arrive: at once, or while the episode is under way.
    pub fn release(&mut self, receivers: NodeSet, percent: u32) {
        let spread = self.patience() / self.rng.pick(&[2, 20, 10_000]);
        for packet in self.network.release(receivers, percent, &mut self.rng) {
            let delay = self.rng.up_to(spread);
            self.hand_in(packet.to, delay, Input::Message(packet));
        }
    }

    /// Ends every fault that lasts. Damage stays, and stopped nodes stay stopped.
    pub fn calm(&mut self) {
        self.network.heal();
        for member in self.setup.machines().iter() {
            self[member].host.state().end_faults();
            self[member].process.iter_mut().for_each(|process| process.paused = false);
        }
    }

    /// Troubles that last for one episode.
    fn unsettle(&mut self, group: NodeSet) {
        self.trouble(group);
        if let Some(leader) = self.leader().filter(|_| self.rng.percent(self.setup.hazards.transfer)) {
            note!(self, Story, "{leader:?} is asked to transfer its leadership");
            let delay = self.rng.up_to(self.setup.config.heartbeat_interval);
            self.hand_in(leader, delay, Input::TransferLeadership);
        }
    }

    /// Those of them that befall a machine.
    pub fn trouble(&mut self, group: NodeSet) {
        let hazards = self.setup.hazards;
        for member in self.victims(hazards.pause, group).iter() {
            note!(self, Story, "{member:?} IS PAUSED");
            self[member].process.iter_mut().for_each(|process| process.paused = true);
        }
        for member in self.victims(hazards.bad_disk, group).iter() {
            let [read_errors, write_errors, sync_errors] =
                [(); 3].map(|()| self.rng.pick(&[0.0, 0.0, 0.05, 1.0]));
            let latency = self.setup.config.election_timeout * self.rng.pick(&[0, 0, 0, 1, 20]) / 10;
            self.steer(member, |faults| Faults { read_errors, write_errors, sync_errors, latency, ..faults });
        }
        for member in self.victims(hazards.full_disk, group).iter() {
            let capacity = Some(self.rng.pick(&[0, 0, 16, 32, 64]) << 10);
            self.steer(member, |faults| Faults { capacity, ..faults });
        }
        for member in self.victims(hazards.wipe * 3, group).iter() {
            self.back_up(member);
        }
    }

    pub fn steer(&mut self, member: NodeId, change: impl FnOnce(Faults) -> Faults) {
        let faults = change(self[member].host.state().faults);
        note!(self, Story, "{member:?}'s DISK has {faults:?}");
        self[member].host.state().faults = faults;
    }

    /// Usually nobody or one, and sometimes any number.
    pub fn victims(&mut self, chance: u32, pool: NodeSet) -> NodeSet {
        let size = if self.rng.percent(chance) { self.rng.pick(&[1, 1, 1, 1, 2, 2, 3, 3, 4, 5]) } else { 0 };
        self.rng.subset(pool, size)
    }

    /// Runs until some milestone has been reached a few times, or for a while.
    pub fn work(&mut self) -> Check<Option<(NodeId, Milestone)>> {
        use Milestone::*;
        let anyone = NodeId::new(0);
        let (promised, voted, served) = (Promised(anyone), Voted(anyone), Served(anyone));
        let kinds =
            [promised, promised, promised, Committed, Committed, Committed, Committed, voted, voted, served];
        let kind = match self.rng.u32(..10) {
            0 => {
                let time = self.patience() / self.rng.pick(&[2, 8, 100]);
                return self.run_for(time).map(|()| None);
            }
            1..=3 => self.rng.pick(&[Won, Won, Recovered, Recovered, Fetched, Checkpointed, Trimmed]),
            _ => self.rng.pick(&kinds),
        };
        let mut left: u32 = match kind {
            Promised(_) | Committed => self.rng.pick(&[1, 1, 2, 3, 5, 10]),
            Voted(_) | Recovered | Fetched => self.rng.u32(1..=3),
            _ => 1,
        };
        // A milestone that does not come is not waited for beyond a few commits.
        let mut commits_left: u32 = self.rng.pick(&[2, 4, 12]);
        self.run_until(self.patience(), |_, milestone| {
            left -= u32::from(discriminant(&milestone) == discriminant(&kind));
            commits_left -= u32::from(milestone == Committed && kind != Committed);
            left == 0 || commits_left == 0
        })
    }

    /// Hits `victim` just after it answered `asker`, and lets it recover behind the asker's back while the
    /// answer is still on its way. The answer then arrives, and vouches for something that was forgotten.
    fn ambush(&mut self, victim: NodeId, asker: NodeId) -> Check {
        let everyone = self.setup.everyone();
        let size = self.rng.pick(&[2, 3, 3]);
        let group = self.rng.subset(everyone.without(asker).without(victim), size).with(victim);
        note!(self, Story, "== ambush of {victim:?} behind the back of {asker:?}, in group {group:?}");
        self.tally.add("ambushes", 1);
        self.calm();
        self.network.isolate(group, everyone);
        let answers = self.intercept(victim);
        let frozen = self.rng.percent(70);
        self[asker].process.iter_mut().for_each(|process| process.paused = frozen);
        if self.rng.percent(self.setup.hazards.rot) {
            let disk_damage = self.draw_damage(victim);
            disk_damage.into_iter().for_each(|disk_damage| self.damage_disk(victim, disk_damage));
            self.kill(victim, Kill::Crash)?;
        } else {
            let forget =
                if self.setup.hazards.lies { self.setup.config.fsync_window } else { Duration::ZERO };
            self.kill(victim, Kill::PowerLoss { forget, remains: Remains::Nothing })?;
        }
        self.start_all(group)?;
        let awaited = self.rng.pick(&[
            Milestone::Recovered,
            Milestone::Recovered,
            Milestone::Recovered,
            Milestone::Committed,
        ]);
        self.run_until(self.patience(), |doer, milestone| {
            milestone == awaited && (doer == victim || milestone == Milestone::Committed)
        })?;
        self.calm();
        answers.into_iter().for_each(|packet| self.deliver(packet.to, Input::Message(packet)));
        let share = self.rng.pick(&[0, 100]);
        self.release(everyone, share);
        self.run_until(self.setup.config.heartbeat_interval * 2, |doer, milestone| {
            doer == asker && matches!(milestone, Milestone::Committed | Milestone::Won)
        })
        .map(drop)
    }

    /// Ends an episode: some of the group crash or lose power, and disks are damaged.
    pub fn attack(&mut self, group: NodeSet, doer: Option<NodeId>) -> Check {
        let (everyone, hazards) = (self.setup.everyone(), self.setup.hazards);
        let victims = match (self.rng.u32(..10), doer) {
            (0, _) => self.oracle.holders_of_newest_commit(),
            (1, _) => self.victims(100, self.oracle.holders_of_newest_commit()),
            (2, _) => self.rng.subset(everyone, self.setup.majority()),
            (3, _) => self.victims(100, everyone),
            (4 | 5, Some(doer)) => self.victims(50, group).with(doer),
            _ => self.victims(100, group),
        };
        let shared = self.rng.percent(60).then(|| self.draw_kill());
        let with_fuses = self.rng.percent(40);
        for member in victims.iter() {
            let kill = shared.unwrap_or_else(|| self.draw_kill());
            if with_fuses {
                let calls = self.rng.pick(&[0, 1, 1, 2, 2, 3, 4, 6, 9, 14]);
                self.light_fuse(member, calls, kill);
            } else {
                self.kill(member, kill)?;
            }
        }
        if with_fuses {
            self.burn_fuses(victims)?;
        }
        self.damage_disks(victims, hazards.rot, hazards.wipe);
        for member in self.victims(hazards.move_disk, victims.except(self.running())).iter() {
            self.move_disk(member);
        }
        for member in self.victims(hazards.remount, victims.except(self.running())).iter() {
            let shelved = self[member].shelf.len();
            let earlier =
                Some(self.rng.usize(..shelved.max(1))).filter(|_| shelved > 0 && self.rng.percent(70));
            self.damage_disk(member, DiskDamage::Remount(earlier));
        }
        let bystanders = self.victims(hazards.rot / 2, self.running());
        self.damage_disks(bystanders, 100, 0);
        Ok(())
    }

    /// Gives the fuses a little time, and then strikes those that are left.
    pub fn burn_fuses(&mut self, victims: NodeSet) -> Check {
        let slice = self.setup.config.heartbeat_interval / 2 + millis(1);
        for _ in 0..6 {
            if victims
                .iter()
                .any(|member| self[member].pending_kill.is_some() && self[member].process.is_some())
            {
                self.run_for(slice)?;
            }
        }
        victims
            .iter()
            .try_for_each(|member| self.put_out_fuse(member).map_or(Ok(()), |kill| self.kill(member, kill)))
    }

    pub fn damage_disks(&mut self, members: NodeSet, rot: u32, wipe: u32) {
        // Damage that strikes the same place on several disks is the kind that is hard to repair.
        let shared = self.rng.percent(30).then(|| self.rng.u64(..));
        for member in members.iter() {
            if self.rng.percent(rot) {
                for _ in 0..self.rng.pick(&[1, 1, 1, 2, 5]) {
                    let own = shared
                        .map(|seed| std::mem::replace(&mut self.rng, crate::disk::Rng::with_seed(seed)));
                    let disk_damage = self.draw_damage(member);
                    own.into_iter().for_each(|own| self.rng = own);
                    disk_damage.into_iter().for_each(|disk_damage| self.damage_disk(member, disk_damage));
                }
            }
            if self.rng.percent(wipe) && self[member].process.is_none() {
                let disk_damage = match self.rng.u32(..3) {
                    0 => DiskDamage::AllMetadata,
                    1 if self[member].backup.is_some() => DiskDamage::OlderCopy,
                    _ => DiskDamage::Wipe,
                };
                self.damage_disk(member, disk_damage);
            }
        }
    }

    pub fn draw_kill(&mut self) -> Kill {
        if self.rng.percent(30) {
            return Kill::Crash;
        }
        let (hazards, window) = (self.setup.hazards, self.setup.config.fsync_window);
        let remains = match Remains::random(&mut self.rng) {
            Remains::Garbled if !hazards.garbles => Remains::Patchwork,
            remains => remains,
        };
        let forget = match self.rng.u32(..10) {
            _ if !hazards.lies => Duration::ZERO,
            0 => Duration::ZERO,
            1..=3 => self.rng.up_to(window),
            // A block-level restore of an older image, which only strict recovery is meant to withstand.
            4 if self.setup.config.strict_recovery
                && self.setup.size() == 5
                && !self.setup.survives_all() =>
            {
                let age = if window.is_zero() { self.setup.config.election_timeout } else { window } * 10;
                return Kill::PowerLoss { forget: self.rng.up_to(age), remains: Remains::Nothing };
            }
            _ => window,
        };
        Kill::PowerLoss { forget, remains }
    }

    /// Any byte of any file, but more often one that matters.
    pub fn draw_damage(&mut self, member: NodeId) -> Option<DiskDamage> {
        let disk = self[member].host.disk.clone();
        let spot = match self.rng.u32(..10) {
            0..=2 => self.oracle.spot_near_end(member, &mut self.rng),
            3..=5 => self.oracle.spot_in_log(member, &mut self.rng),
            _ => self.spot_in(member),
        }?;
        if self.rng.percent(8) {
            return Some(DiskDamage::Unreadable(spot));
        }
        Some(DiskDamage::At(Harm::random(&*disk, &mut self.rng).ok()?, spot))
    }

    fn spot_in(&mut self, member: NodeId) -> Option<Spot> {
        let files = self.rng.pick(&[Files::Any, Files::Any, Files::Metadata, Files::Checkpoints]);
        files.spot(&*self[member].host.disk.clone(), &mut self.rng).ok()?
    }
}
