//! R7: a member is replaced by a blank machine at a new address, while its old machine lives on.
//!
//! The world has one site for each member, so the two machines take turns in it. The other stands still, as
//! behind a partition, while what it has sent goes on arriving. If both were ever counted, two quorums with no
//! node in common would commit different entries, and the oracle would see history rewritten.

use super::dice::{Dice, union};
use super::fault_kinds::{DiskDamage, Kill};
use super::host::Host;
use super::outcome::{Check, Stop};
use super::process::Process;
use super::trace::note;
use super::world::{Site, Twin, World};
use crate::disk::damage::Harm;
use caulk_consensus::{EntryId, Member, Members};
use caulk_node::State;

/// How often an old machine that is needed comes back.
const MAX_RETURNS: u32 = 4;

impl World {
    pub fn machine_is_replaced(&mut self) -> Check {
        let everyone = self.setup.everyone();
        let member = self.leader().filter(|_| self.rng.percent(30)).or(self.rng.one_of(everyone));
        let member = member.expect("there are members");
        let old = self[member].address.clone();
        self.add_machine(member)?;

        let (others, mut last) = (everyone.without(member), Members::default());
        for _ in 0..self.rng.pick(&[4, 12, 30]) {
            // Usually each machine gets a half of the others to itself.
            let core = if self.rng.percent(60) { others.except(last) } else { self.rng.subset(others, 2) };
            let size = self.rng.pick(&[0, 0, 0, 1, 2]);
            last = union(core, self.rng.subset(others, size));
            self.episode_with(last.with(member))?;
            if self.rng.percent(75) {
                self.switch_machines();
            }
        }

        self.retire_old_machine(&old)?;
        if self.setup.size() == 5 && self.oracle.trim().0 > 0 {
            self.everything_is_repaired()?;
            self.move_is_missed()?;
        }
        Ok(())
    }

    /// Random episodes seldom leave a member with the newest log and no word of the move. This does: it sleeps
    /// through the move with a hole in its log, repairs that from one witness, and then meets the old machine.
    fn move_is_missed(&mut self) -> Check {
        let everyone = self.setup.everyone();
        let mut cast = Vec::from_iter(everyone.iter());
        self.rng.shuffle(&mut cast);
        let (member, sleeper, witness) = (cast[0], cast[1], cast[2]);
        note!(self, Story, "== {sleeper:?} is to miss a move, and to hear only from {witness:?}");
        self.tally.add("moves that a member missed", 1);
        self.kill(sleeper, Kill::Crash)?;
        let spot = self.oracle.spot_in_log(sleeper, &mut self.rng);
        spot.into_iter().for_each(|spot| self.damage_disk(sleeper, DiskDamage::At(Harm::Flip(0), spot)));
        let (old, missed) = (self[member].address.clone(), self.oracle.newest_commit().index);
        self.add_machine(member)?;
        self.switch_machines();
        self.start_all(everyone.without(sleeper))?;
        for _ in 0..4 {
            if !self.serving().contains(member) || self.oracle.trim() <= missed {
                self.run_for(self.patience())?;
            }
        }
        // The witness's log must end in a commit, since a peer is offered nothing else.
        self.clients.winding_down = true;
        self.run_for(self.setup.config.election_timeout)?;
        let pair = Members::from_iter([sleeper, witness]);
        self.network.isolate(pair, everyone);
        self.clients.winding_down = false;
        self.start_all(pair)?;
        self.run_for(self.patience())?;
        self.switch_machines();
        for _ in 0..2 {
            self.episode_with(pair.with(member))?;
        }
        self.retire_old_machine(&old)
    }

    /// Gives `member` a blank machine at a new address, which stands still until the two are switched.
    pub fn add_machine(&mut self, member: Member) -> Check {
        note!(self, Story, "== {member:?} is replaced at a new address");
        self.tally.add("machines replaced while the old one lived", 1);
        // From here on no client calls either machine.
        self.kill(member, Kill::Crash)?;
        let mut site =
            Site::new(Host::new(&self.setup, self.rng.fork()), format!("{}0", self[member].address));
        site.life = self[member].life + (1 << 32);
        self.twin = Some(Twin { member, hears_all: self.rng.bool(), site, events: Vec::new() });
        Ok(())
    }

    /// The cluster must now do without it. If it is right to wait for it, the old machine comes back for a while.
    fn retire_old_machine(&mut self, old: &str) -> Check {
        let (everyone, mut returns) = (self.setup.everyone(), 0);
        loop {
            let member = self.twin.as_ref().expect("there are two").member;
            self.kill(member, Kill::Crash)?;
            if self[member].address == old {
                self.switch_machines();
                self.kill(member, Kill::Crash)?;
            }
            note!(self, Story, "== the old machine is gone");
            let twin = self.twin.take();
            match self.everyone_resumes() {
                Err(Stop::NeedlessRefusal(_)) if returns < MAX_RETURNS && self.must_wait_for(member) => {
                    returns += 1
                }
                result => return result,
            }
            self.tally.add("replacements that had to wait for the old machine", 1);
            self.kill(member, Kill::Crash)?;
            self.twin = twin;
            self.switch_machines();
            self.start_all(everyone)?;
            self.run_for(self.patience())?;
        }
    }

    /// No seat moves without a leader. So the others may wait for `member`'s old machine if too few of them serve,
    /// and each of the rest lacks a target or some of its log, with no two witnesses that would do for it (R5).
    fn must_wait_for(&self, member: Member) -> bool {
        let (everyone, serving) = (self.setup.everyone(), self.serving());
        let is_pair = self.setup.size() == 5 && serving.len() == 2 && !self.setup.config.strict_recovery;
        let trio: Vec<_> = everyone.except(serving).iter().map(|other| format!("{other:?}")).collect();
        let is_stuck = |Process { status, node, .. }: &Process| {
            status.state == State::Waiting
                && status.waiting_for == [format!("{member:?}")]
                && (node.end() == EntryId::GENESIS || !status.damage.is_empty())
                && (!is_pair || status.permits.contains(&trio))
        };
        let stuck = everyone.filter(|other| self[other].process.as_ref().is_some_and(is_stuck));
        serving.len() < self.setup.majority() && union(serving, stuck).with(member) == everyone
    }

    fn episode_with(&mut self, group: Members) -> Check {
        note!(self, Story, "== group {group:?}");
        self.network.heal();
        self.network.isolate(group, self.setup.everyone());
        self.start_all(self.setup.everyone())?;
        let share = self.rng.pick(&[0, 50, 100]);
        self.release(group, share);
        let time = self.patience() / self.rng.pick(&[1, 1, 2, 4]);
        let time = time / 2 + self.rng.up_to(time);
        self.run_for(time)?;
        // A majority stays healthy without either machine, or the cluster would be right to wait for the old one.
        if let Some(victim) = self.rng.one_of(group).filter(|_| self.rng.percent(30)) {
            let member = self.twin.as_ref().expect("there are two").member;
            let healthy = self.serving().without(member).without(victim);
            let kill = if healthy.len() >= self.setup.majority() { self.draw_kill() } else { Kill::Crash };
            self.kill(victim, kill)?;
        }
        Ok(())
    }

    pub fn switch_machines(&mut self) {
        let mut twin = self.twin.take().expect("there are two");
        let (member, waiting) = (twin.member, self.take_events_of(twin.member));
        std::mem::swap(&mut self[member], &mut twin.site);
        for event in std::mem::replace(&mut twin.events, waiting) {
            self.schedule(self.now, event);
        }
        note!(self, Story, "== {member:?} is now the machine at {}", self[member].address);
        self.oracle.handle_other_machine(member, self[member].host.clone());
        self.twin = Some(twin);
    }
}
