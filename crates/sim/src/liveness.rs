//! The fair part of a run: once the faults have stopped, the cluster must resume, or refuse for a true reason.

use super::dice::{Dice, millis};
use super::fault_kinds::{DiskDamage, Kill};
use super::outcome::{Check, Excuse, Stop, require};
use super::process::Milestone;
use super::trace::{note, standing};
use super::world::World;
use crate::disk::Remains;
use crate::nodes::{NodeId, NodeSet};
use caulk_consensus::Outage;
use caulk_node::{Damage, Loss, Role, State};
use std::time::Duration;

/// Promise 5.
pub const RESUME_WITHIN: Duration = Duration::from_secs(30);

impl World {
    /// Ends all faults, and takes the cluster through each situation in which it has promised to serve.
    pub fn demand_service(&mut self) -> Check {
        self.end_all_faults()?;
        if self.rng.percent(50) {
            self.healthy_majority_resumes()?;
        }
        self.everyone_resumes()?;
        self.release(self.setup.everyone(), 100);
        self.everything_is_repaired()?;
        if !self.setup.keepers.is_empty() {
            self.demand_of_keepers()?;
        }
        match self.rng.u32(..9) {
            0 | 1 if self.setup.size() == 5 && !self.setup.config.strict_recovery => {
                self.rack_outage_ends()?
            }
            2 if self.setup.size() == 5 => self.follower_recovers_quietly()?,
            3 => self.healthy_majority_resumes()?,
            4 if self.setup.size() > 2 => self.slow_transfer_ends()?,
            5 if self.setup.size() > 2 => self.slow_election_ends()?,
            6 if self.setup.size() == 5 && !self.setup.config.strict_recovery => {
                self.outage_with_one_away_ends()?
            }
            7 if self.setup.size() > 2 => self.remounted_member_rejoins()?,
            8 if self.setup.size() == 5 && !self.setup.config.strict_recovery => self.shutdown_ends()?,
            _ => return self.audit(),
        }
        self.everyone_ends_whole()
    }

    /// The write is excused, but not a second use of its revision. The cluster may yet refuse, which uses none.
    pub fn write_on_after_a_lost_write(&mut self) -> Check {
        note!(self, Story, "== a write is lost, and from here on only revisions are judged");
        let (everyone, until) = (self.setup.everyone(), self.now + RESUME_WITHIN);
        self.allow_for_deposed_leaders()?;
        let enough = self.judge_revisions_alone()?.writes + 3;
        self.calm();
        // The step that showed the loss was cut short, and its process would wait for ever for what that should have done.
        for member in everyone.iter() {
            self.put_out_fuse(member);
            self.kill(member, Kill::Crash)?;
        }
        self.start_all(everyone)?;
        while self.judge_revisions_alone()?.writes < enough && self.now < until {
            self.probe(self.running());
            self.run_for(self.setup.config.election_timeout)?;
        }
        self.tally.add("lost writes after which new revisions were checked", (self.now < until).into());
        Ok(())
    }

    pub fn end_all_faults(&mut self) -> Check {
        self.calm();
        self.setup.machines().iter().for_each(|member| _ = self.put_out_fuse(member));
        (self.setup.hazards.spare_last_copy, self.setup.hazards.starve) = (false, 0);
        let stalls = self.setup.machines().iter().map(|member| self[member].host.state().time);
        self.run_for(stalls.fold(self.now, Duration::max) - self.now)
    }

    pub fn everyone_ends_whole(&mut self) -> Check {
        self.everyone_resumes()?;
        self.everything_is_repaired()?;
        self.audit()
    }

    /// Any three healthy nodes are enough, also if they have all just crashed.
    fn healthy_majority_resumes(&mut self) -> Check {
        let named = self.oracle.surely_named();
        let healthy =
            self.serving().filter(|member| self.oracle.is_unharmed(member) && named.contains(member));
        let group = self.rng.subset(healthy, self.setup.majority());
        if group.len() < self.setup.majority() {
            return Ok(());
        }
        note!(self, Story, "== only {group:?}, who are healthy");
        self.tally.add("checks that a bare healthy majority resumes", 1);
        self.network.isolate(group, self.setup.everyone());
        if self.rng.percent(40) {
            group.iter().try_for_each(|member| self.kill(member, Kill::Crash))?;
            self.start_all(group)?;
        }
        self.must_resume(group, "a healthy majority")
    }

    pub fn everyone_resumes(&mut self) -> Check {
        note!(self, Story, "== everyone, on a fair network");
        let everyone = self.setup.everyone();
        self.network.heal();
        self.start_all(everyone)?;
        self.await_or_judge(everyone, "serve", |world| {
            world.serving() == everyone && world.oracle.surely_named() == everyone
        })
    }

    /// Damage that a node has not found is found by its next pass over the disk, at the latest after a restart.
    pub fn everything_is_repaired(&mut self) -> Check {
        let everyone = self.setup.everyone();
        for member in everyone.filter(|member| self.oracle.was_damaged_while_running(member)).iter() {
            self.kill(member, Kill::Crash)?;
        }
        self.start_all(everyone)?;
        self.await_or_judge(everyone, "verify and repair its disk", |world| {
            world.those(|status| status.state == State::Serving && status.verified && status.loaded)
                == everyone
        })
    }

    /// Three lose power in normal operation and are damaged, and one of them returns.
    fn rack_outage_ends(&mut self) -> Check {
        let everyone = self.setup.everyone();
        self.await_normal_operation()?;
        let rack = self.rng.subset(everyone, 3);
        if self.rng.percent(30) {
            note!(self, Story, "== {rack:?} run alone, and may forget that they have stopped");
            self.network.isolate(rack, everyone);
            self.must_resume(rack, "three healthy nodes")?;
            self.network.heal();
            if self.rng.bool() {
                self.await_no_permits()?;
            } else {
                let time = self.rng.up_to(self.setup.config.fsync_window * 2);
                self.run_for(time)?;
            }
        }
        self.two_survivors_and_one_more_resume(rack)
    }

    /// Two of three that ran alone are enough if their disks are whole (R5, row 2).
    fn more_of_a_lone_trio_return(&mut self, rack: NodeSet) -> Check {
        let second = self.rng.subset(rack.except(self.running()), 1);
        self.start_all(second)?;
        let config = &self.setup.config;
        let may_deny = config.survives != Outage::Rack && !config.fsync_window.is_zero();
        let may_deny = may_deny && self.oracle.can_mend_itself(self.running());
        if !may_deny || !self.running().iter().all(|member| self.oracle.can_deny(member)) {
            return self.run_for(self.patience());
        }
        self.tally.add("checks that two of three that ran alone resume", 1);
        self.must_resume(self.running(), "two survivors and two of three that had run alone")
    }

    pub fn two_survivors_and_one_more_resume(&mut self, rack: NodeSet) -> Check {
        let everyone = self.setup.everyone();
        let mut promises = self.rng.u32(1..10);
        self.run_until(self.patience(), |_, milestone| {
            promises -= u32::from(matches!(milestone, Milestone::Promised(_) | Milestone::Committed));
            promises == 0
        })?;
        note!(self, Story, "== rack outage of {rack:?}");
        let is_catching_up = !everyone.except(rack).except(self.serving()).is_empty();
        let may_hold_permit =
            self.those(|status| status.permits.iter().any(|held| NodeSet::named(held) == rack));
        self.tally.add("checks that two survivors and one more resume", 1);
        let ran_on_keepers = self.oracle.rests_on_keepers();
        self.strike_keepers_beside(rack)?;
        self.perhaps_strike_one_of_two_keepers()?;
        for member in rack.iter() {
            self.cut_power_sparing_metadata(member)?;
        }
        let returning = self.rng.subset(rack, 1);
        self.start_all(returning)?;
        // What has aged since then is on their disks alone.
        if ran_on_keepers {
            return self.run_for(self.patience());
        }
        // A permit that is held, or was dropped less than W ago, may be on the disk. One log cannot show what the three did (K2).
        if returning.except(may_hold_permit).is_empty() {
            self.tally.add("rack outages just after the rack had run alone", 1);
            self.run_for(self.patience())?;
            return if is_catching_up { Ok(()) } else { self.more_of_a_lone_trio_return(rack) };
        }
        match self.must_resume(self.running(), "two survivors and one that returned") {
            // A survivor that has jumped (R9) is not healthy yet, and the only copies of what it lacks may be away.
            Err(Stop::NeedlessRefusal(_))
                if is_catching_up && !self.oracle.has_every_entry(self.running(), everyone.except(rack)) =>
            {
                self.tally.add("rack outages that took the only copies of an entry", 1);
                Ok(())
            }
            result => result,
        }
    }

    pub fn cut_power_sparing_metadata(&mut self, member: NodeId) -> Check {
        // This leaves at least one copy of the metadata: a node without any must wait for all five.
        let kill = match self.draw_kill() {
            Kill::PowerLoss { forget, remains: Remains::Nothing }
                if forget <= self.setup.config.fsync_window =>
            {
                Kill::PowerLoss { forget, remains: Remains::Nothing }
            }
            Kill::PowerLoss { forget, remains: Remains::Prefix } => {
                Kill::PowerLoss { forget, remains: Remains::Prefix }
            }
            _ => Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::random(&mut self.rng) },
        };
        self.kill(member, kill)?;
        self.damage_sparing_metadata(member);
        Ok(())
    }

    fn damage_sparing_metadata(&mut self, member: NodeId) {
        let mut copies_hit = 0;
        for _ in 0..self.rng.pick(&[0, 1, 1, 4]) {
            let Some(disk_damage) = self.draw_damage(member) else { continue };
            let (DiskDamage::At(_, spot) | DiskDamage::Unreadable(spot)) = &disk_damage else { continue };
            let is_metadata = spot.file.starts_with("meta-");
            copies_hit += u32::from(is_metadata);
            if !is_metadata || copies_hit == 1 {
                self.damage_disk(member, disk_damage);
            }
        }
    }

    /// One follower's power loss and recovery force no election.
    fn follower_recovers_quietly(&mut self) -> Check {
        self.await_normal_operation()?;
        let Some(leader) = self.leader() else { return Ok(()) };
        let term = self.status(leader).map(|status| status.term);
        let follower = self.rng.subset(self.setup.everyone().without(leader), 1);
        self.tally.add("checks that a follower recovers without an election", 1);
        for member in follower.iter() {
            let kill = self.draw_kill();
            self.kill(member, kill)?;
        }
        self.everyone_resumes()?;
        // A transfer may be half way.
        if self.leader().is_none() {
            self.run_for(self.setup.config.election_timeout)?;
        }
        let now = self.leader().and_then(|leader| self.status(leader)).map(|status| status.term);
        // R13: the leadership may have left its rack meanwhile, in one transfer.
        let has_moved_out = now == term.map(|term| term + 1)
            && self
                .leader()
                .is_some_and(|successor| self.size_of_rack(successor) < self.size_of_rack(leader));
        require!(now == term || has_moved_out, "the recovery of {follower:?} forced an election");
        Ok(())
    }

    fn size_of_rack(&self, node: NodeId) -> usize {
        let Some(rack) = self.status(node).and_then(|status| status.rack.as_ref()) else { return 1 };
        self.those(|status| status.rack.as_ref() == Some(rack)).len()
    }

    /// On an overloaded machine every message is late. Candidates must not go on splitting the vote.
    fn slow_election_ends(&mut self) -> Check {
        self.await_normal_operation()?;
        let Some(leader) = self.leader() else { return Ok(()) };
        self.tally.add("checks that an election ends over slow links", 1);
        self.kill(leader, Kill::Crash)?;
        let (timeout, everyone) = (self.setup.config.election_timeout, self.setup.everyone());
        self.network.distant = (everyone, timeout / self.rng.pick(&[5, 10]));
        self.clients.wind_down(false);
        self.must_resume(self.running(), "the followers of a crashed leader, over slow links,")?;
        self.network.distant = Default::default();
        Ok(())
    }

    /// A wiped node behind a slow link catches up, though the log is trimmed several times in the meanwhile.
    fn slow_transfer_ends(&mut self) -> Check {
        self.await_normal_operation()?;
        let followers = self.those(|status| status.role == Role::Follower);
        let Some(member) = self.rng.one_of(followers) else { return Ok(()) };
        self.tally.add("checks that a transfer outruns trimming", 1);
        let (timeout, pause) = (self.setup.config.election_timeout, self.setup.load.pause);
        self.kill(member, Kill::Crash)?;
        self.damage_disk(member, DiskDamage::Wipe);
        (self.network.distant, self.setup.load.pause) =
            ((NodeSet::default().with(member), timeout / 5), timeout / 12);
        self.everyone_resumes()?;
        (self.network.distant, self.setup.load.pause) = (Default::default(), pause);
        Ok(())
    }

    /// Until all follow one leader and hold no permit, and no power loss could bring back a wiped or copied disk.
    pub fn await_normal_operation(&mut self) -> Check {
        self.restart_outdated_keepers()?;
        self.await_no_permits()?;
        self.run_for(self.setup.config.fsync_window * 10 / 9 + self.setup.config.heartbeat_interval)
    }

    fn await_no_permits(&mut self) -> Check {
        let everyone = self.setup.everyone();
        let is_normal = |world: &World| {
            let leader = world.leader().map(|leader| format!("{leader:?}"));
            leader.is_some()
                && world.are_keepers_settled()
                && world.those(|status| {
                    status.permits.is_empty()
                        && status.away.is_none()
                        && status.counts
                        && status.leader == leader
                }) == everyone
        };
        self.await_or_judge(everyone, "drop its permits", is_normal)
    }

    pub fn must_resume(&mut self, group: NodeSet, who: &str) -> Check {
        if self.resumes(group, |_| true)? {
            return Ok(());
        }
        Err(Stop::NeedlessRefusal(format!(
            "{who} took no write in {RESUME_WITHIN:?}: {}",
            self.describe(group)
        )))
    }

    /// With everyone there, a cluster that does not reach `goal` must report a loss, and be right.
    pub fn await_or_judge(&mut self, group: NodeSet, goal: &str, reached: impl Fn(&World) -> bool) -> Check {
        self.start_keepers(self.setup.keepers)?;
        if self.resumes(group, reached)? {
            return Ok(());
        }
        let (reports, nodes) = (self.reports_refusal(), self.describe(group));
        let loss = self.reported_loss(group);
        if reports {
            let verdict = self.oracle.judge_refusal(loss, &nodes);
            return Err(verdict.unwrap_or_else(|| self.oracle.deny_loss(loss, &nodes)));
        }
        let awaiting = self.those(|status| status.detail.contains("the disks on record"));
        let awaits_disks =
            !awaiting.is_empty() && self.oracle.may_await_disks(self.those(|status| status.proven));
        let is_a_move_unheard = awaiting.iter().any(|member| self.oracle.cannot_tell_of_its_move(member));
        match self.oracle.why_refuse() {
            // A survey gives no verdict while it waits for a disk. The wait names `caulk recover`, as a report would.
            Some(reason) if awaits_disks || is_a_move_unheard => Err(reason),
            None if awaits_disks => Err(Stop::Excused(Excuse::DiskMayComeBack)),
            None if is_a_move_unheard => Err(Stop::Excused(Excuse::MoveUnheard)),
            Some(reason) => {
                Err(Stop::Violation(format!("no loss is reported, though due ({reason}): {nodes}")))
            }
            None => Err(Stop::NeedlessRefusal(format!(
                "no write, or some node did not {goal}, in {RESUME_WITHIN:?}: {nodes}"
            ))),
        }
    }

    /// Whether a node has yet to answer, because it is still trying to read its disk. That may have the entry that is reported lost.
    fn is_retrying_a_disk(&self) -> bool {
        let is_retried =
            |it: &Damage| matches!(it, Damage::Disk { error } if error.contains("if that lasts"));
        !self.those(|status| status.damage.iter().any(is_retried)).is_empty()
    }

    /// Reads that failed for a while may have widened it. It has the usual time to be put right.
    fn is_report_too_wide(&self, group: NodeSet) -> bool {
        let loss = self.reported_loss(group);
        let verdict = self.oracle.judge_refusal(loss, "");
        self.oracle.has_misread() && matches!(verdict, Some(Stop::NeedlessRefusal(_)))
    }

    /// A removed member is refused by those who know of that, so it may miss copies that the voters can see.
    fn reported_loss(&self, group: NodeSet) -> Option<&Loss> {
        let mut losses = group.iter().filter_map(|member| self.status(member)?.loss.as_ref());
        if self.is_changing_members { losses.max_by_key(|loss| loss.first) } else { losses.next() }
    }

    fn reports_refusal(&self) -> bool {
        !self.those(|status| status.state == State::Lost).is_empty()
            || self.those(|status| status.state == State::Blank) == self.setup.everyone()
    }

    /// Whether `goal` is reached in time, and a write that is sent from now on is acknowledged.
    fn resumes(&mut self, group: NodeSet, goal: impl Fn(&World) -> bool) -> Check<bool> {
        let (start, beat) = (self.now, self.setup.config.heartbeat_interval);
        let mut refusing_since = None;
        while self.now < start + RESUME_WITHIN {
            let has_written = self.clients.newest_acknowledged_write() >= Some(start);
            if has_written && goal(self) {
                note!(self, Story, "== that took {:?}", self.now - start);
                self.slowest_recovery = self.slowest_recovery.max(self.now - start);
                return Ok(true);
            }
            if !has_written || refusing_since.is_some() {
                self.probe(group);
            }
            self.run_for(beat)?;
            // A refusal that is due is not watched for the whole time. But no write may pass meanwhile.
            let refuses =
                self.reports_refusal() && self.oracle.why_refuse().is_some() && !self.is_retrying_a_disk();
            refusing_since = refusing_since.or(Some(self.now)).filter(|_| refuses);
            if let Some(since) = refusing_since.filter(|&since| self.now > since + self.patience() * 2)
                && self.clients.newest_acknowledged_write() < Some(since + self.patience())
                && !self.is_report_too_wide(group)
            {
                return Ok(false);
            }
        }
        let wrote_despite_loss = refusing_since.is_some_and(|since| {
            self.now > since + self.patience() * 2
                && self.clients.newest_acknowledged_write() >= Some(since + self.patience())
        });
        require!(!wrote_despite_loss, "writes go on although a loss is reported: {}", self.describe(group));
        Ok(false)
    }

    pub fn probe(&mut self, group: NodeSet) {
        let voters = self.voters();
        if let Some(member) = self.rng.one_of(group.filter(|member| voters.contains(member))) {
            let input = self.clients.probe(member, self.now);
            self.submit(member, input);
        }
    }

    pub fn describe(&self, group: NodeSet) -> String {
        let describe =
            |member: NodeId| format!("{member:?} {}", self.status(member).map_or("is down".into(), standing));
        group.union(self.setup.keepers).iter().map(describe).collect::<Vec<_>>().join("; ")
    }

    /// The last word: clients are owed nothing, and every disk holds exactly what was committed.
    pub fn audit(&mut self) -> Check {
        note!(self, Story, "== audit");
        let (everyone, start) = (self.setup.everyone(), self.now);
        let (awaits_expiry, ttl) = (self.rng.percent(25), self.clients.longest_ttl);
        self.clients.wind_down(awaits_expiry && ttl < RESUME_WITHIN);
        self.settle_debts(start + RESUME_WITHIN)?;
        // A script's lease may last longer than that.
        self.clients.wind_down(awaits_expiry);
        self.settle_debts(start + RESUME_WITHIN + ttl)?;
        for member in everyone.iter() {
            let status = self.status(member).cloned().expect("everyone serves");
            self.end_process(member);
            self.oracle.audit(member, &status)?;
        }
        Ok(())
    }

    fn settle_debts(&mut self, by: Duration) -> Check {
        while let Some(debt) = self.clients.debt().or_else(|| self.laggard()) {
            require!(self.now < by, "in the end, {debt}: {}", self.describe(self.setup.everyone()));
            self.run_for(self.setup.config.heartbeat_interval + millis(1))?;
        }
        Ok(())
    }

    fn laggard(&self) -> Option<String> {
        let top = self.oracle.newest_commit().index.0;
        let current = self.those(|status| {
            status.state == State::Serving && status.applied_index == top && status.lacking_bytes == 0
        });
        // The write in flight may be the one that deletes a half-fetched checkpoint, which the node has given up.
        let is_writing =
            |member: NodeId| self[member].process.as_ref().is_some_and(|it| it.node.has_writes());
        let current = current.filter(|member| !is_writing(member) || self.oracle.damage(member).is_empty());
        self.setup
            .everyone()
            .except(current)
            .iter()
            .next()
            .map(|member| format!("{member:?} has not applied entry {top}"))
    }
}
