//! `--climate unruly`: three members stay healthy and connected, while the other two misbehave without end.
//!
//! The other climates demand service only once every fault has ended. Promise 5 does not wait for that. Here no fault ever
//! touches the healthy three or the links between them, so at every moment a write that is sent to one of them from then on
//! must be acknowledged within 30 s. Nothing is excused, but two open bugs that make a write late are recognised, and counted.
//! Keepers may misbehave too, and of three voters only one does.

use super::dice::{Dice, millis};
use super::fault_kinds::Kill;
use super::liveness::RESUME_WITHIN;
use super::outcome::{Check, OpenBug, Stop};
use super::trace::note;
use super::world::World;
use crate::disk::Faults;
use crate::nodes::{NodeId, NodeSet};
use caulk_node::{Index, RequestId};
use std::time::Duration;

/// How long the two keep the same habits: time enough for a hang that begins late to show.
const SPELL: Duration = Duration::from_secs(65);
/// On average. At even times the probes could keep step with a link that flaps.
const PROBE_EVERY: Duration = millis(400);
const FULL_LOAD_PERCENT: u32 = 25;

#[derive(Clone, Copy, Debug)]
enum Vice {
    SlowDisk(Duration),
    FullDisk,
    ReadOnlyDisk,
    /// This share of all calls fails.
    FlakyDisk(f64),
    /// Nothing of its own reaches `mute_to`, and nothing from `deaf_to` reaches it.
    Links {
        mute_to: NodeSet,
        deaf_to: NodeSet,
    },
    SlowLinks(Duration),
    Frozen,
    Crashed,
    Powerless,
}

/// A vice, and when its member gives way to it.
#[derive(Debug)]
struct Habit {
    member: NodeId,
    vice: Vice,
    /// For how long it is off and then on, by turns. `None` if it is never off again.
    rhythm: Option<[Duration; 2]>,
    /// Each of those times is drawn afresh, up to twice as long.
    is_erratic: bool,
    is_on: bool,
    turns_at: Duration,
}

impl Habit {
    fn is_mostly_deaf_to(&self, peers: NodeSet) -> bool {
        let Vice::Links { deaf_to, mute_to } = self.vice else { return false };
        let hearers = peers.except(mute_to);
        !hearers.is_empty()
            && hearers.except(deaf_to).is_empty()
            && self.rhythm.is_some_and(|[hears, deaf]| deaf > hears)
    }
}

/// The writes that are sent to the healthy three.
struct Probes {
    healthy: NodeSet,
    unanswered: Vec<(RequestId, Duration)>,
    next_at: Duration,
    /// When the newest that was acknowledged had been sent.
    served_at: Duration,
    /// Whether an open bug is only counted. In a script it is a failure.
    counts_open_bugs: bool,
    /// Those of the healthy on whose disks H647 can show.
    slowest: NodeSet,
    /// Those of the others that by turns hear the healthy who hear them and, for longer, do not. H1940 can show if one leads.
    mostly_deaf: NodeSet,
    /// Promise 5's time has run out.
    is_late: bool,
    /// The open bug that explains that. It is looked for once in each wait.
    open_bug: Option<OpenBug>,
    /// The newest commit, and when it was first seen.
    commit: (Index, Duration),
    /// Its term, and when that first had a commit.
    committing: (u32, Duration),
    /// The newest term of any healthy member, when a probe was last acknowledged.
    served_in: u32,
}

impl Probes {
    fn new(healthy: NodeSet, now: Duration) -> Probes {
        Probes {
            healthy,
            unanswered: Vec::new(),
            next_at: now,
            served_at: now,
            counts_open_bugs: false,
            slowest: NodeSet::default(),
            mostly_deaf: NodeSet::default(),
            is_late: false,
            open_bug: None,
            commit: (Index(0), now),
            committing: (0, now),
            served_in: 0,
        }
    }
}

impl World {
    pub fn suffer_two_unruly_members(&mut self, spells: u32) -> Check {
        self.await_normal_operation()?;
        let mut unruly = self.draw_unruly();
        if !self.setup.keepers.is_empty() {
            let voters = self.rng.subset(unruly, self.setup.size() / 2);
            unruly = voters.union(self.victims(70, self.setup.keepers));
        }
        let mut probes = Probes::new(self.setup.everyone().except(unruly), self.now);
        // A long log makes the run slow, so only some seeds keep the load at which a backlog can form.
        if self.rng.percent(FULL_LOAD_PERCENT) {
            self.tally.add("unruly runs at the full load", 1);
        } else {
            self.setup.load.pause *= 12;
        }
        self.draw_disk_speeds();
        (probes.slowest, probes.counts_open_bugs) = (self.slowest_disks().except(unruly), true);
        for _ in 0..spells {
            let mut habits = Vec::new();
            for member in unruly.iter() {
                habits.extend((0..self.rng.pick(&[1, 1, 2, 3])).map(|_| self.draw_habit(member)));
            }
            note!(self, Story, "== {:?} are healthy, and the others have {habits:?}", probes.healthy);
            self.tally.add("spells of two unruly members", 1);
            self.endure(unruly, &mut habits, &mut probes)?;
        }
        self.network.distant = Default::default();
        for member in self.setup.everyone().iter() {
            self[member].host.state().sync_time = self.setup.timing.sync;
        }
        self.end_all_faults()?;
        self.everyone_ends_whole()?;
        self.clients.demand_no_gap()
    }

    /// For scripts: `member` stops and starts again `every` so often, and the others that run must serve meanwhile.
    #[cfg(test)]
    pub fn restart_repeatedly(&mut self, member: NodeId, loses_power: bool, every: Duration) -> Check {
        self.endure_one(member, if loses_power { Vice::Powerless } else { Vice::Crashed }, [every, millis(1)])
    }

    /// For scripts: `member` is `awake` and `frozen` by turns, and the others that run must serve meanwhile.
    #[cfg(test)]
    pub fn freeze_repeatedly(&mut self, member: NodeId, awake: Duration, frozen: Duration) -> Check {
        self.endure_one(member, Vice::Frozen, [awake, frozen])
    }

    /// For scripts: `member` `hears` and is `deaf` by turns. While it is deaf, those that it is `mute_to` do not hear it either.
    #[cfg(test)]
    pub fn deafen_repeatedly(
        &mut self,
        member: NodeId,
        mute_to: NodeSet,
        [hears, deaf]: [Duration; 2],
    ) -> Check {
        let deaf_to = self.setup.everyone().without(member);
        self.endure_one(member, Vice::Links { mute_to, deaf_to }, [hears, deaf])
    }

    /// For scripts: the others that run must serve for a spell, whatever has been done to `members`.
    #[cfg(test)]
    pub fn serve_beside(&mut self, members: NodeSet, counts_open_bugs: bool) -> Check {
        let (mut probes, end) = (Probes::new(self.running().except(members), self.now), self.now + SPELL);
        (probes.slowest, probes.counts_open_bugs) = (self.slowest_disks().except(members), counts_open_bugs);
        while self.now < end || probes.is_late {
            self.demand_writes(&mut probes)?;
            self.run_for(probes.next_at.saturating_sub(self.now))?;
        }
        Ok(())
    }

    #[cfg(test)]
    fn endure_one(&mut self, member: NodeId, vice: Vice, rhythm: [Duration; 2]) -> Check {
        let habit =
            Habit { member, vice, rhythm: Some(rhythm), is_erratic: false, is_on: false, turns_at: self.now };
        let mut probes = Probes::new(self.running().without(member), self.now);
        self.endure(NodeSet::default().with(member), &mut [habit], &mut probes)
    }

    /// For scripts: one of `members` fails `every` so often, each in its turn, and is down for a quarter of that time. If it leads, it
    /// `hands_over` first or not. The others must serve meanwhile.
    #[cfg(test)]
    pub fn fail_in_turn(&mut self, members: NodeSet, hands_over: bool, every: Duration) -> Check {
        let (mut probes, end) = (Probes::new(self.running().except(members), self.now), self.now + SPELL);
        let mut serve_for = |world: &mut World, time: Duration| {
            (0..50).try_for_each(|_| world.demand_writes(&mut probes).and_then(|()| world.run_for(time / 50)))
        };
        for member in Vec::from_iter(members.iter()).into_iter().cycle() {
            if self.now >= end {
                break;
            }
            if hands_over {
                self.deliver(member, super::process::Input::TransferLeadership);
                self.run_for(millis(50))?;
            }
            self.kill(member, Kill::Crash)?;
            serve_for(self, every / 4)?;
            self.start_all(members)?;
            serve_for(self, every * 3 / 4)?;
        }
        Ok(())
    }

    fn endure(&mut self, unruly: NodeSet, habits: &mut [Habit], probes: &mut Probes) -> Check {
        let end = self.now + SPELL;
        probes.mostly_deaf = unruly.filter(|member| {
            habits.iter().any(|habit| habit.member == member && habit.is_mostly_deaf_to(probes.healthy))
        });
        while self.now < end || probes.is_late {
            self.follow_habits(unruly, habits)?;
            self.demand_writes(probes)?;
            // If the leader's deafness is what holds the writes up, its end must let them through.
            if probes.open_bug == Some(OpenBug::H1940) {
                for habit in habits.iter_mut().filter(|habit| habit.is_mostly_deaf_to(probes.healthy)) {
                    (habit.is_on, habit.turns_at) = (false, Duration::MAX);
                }
                probes.mostly_deaf = NodeSet::default();
            }
            let next = habits.iter().map(|habit| habit.turns_at).fold(probes.next_at, Duration::min);
            self.run_for(next.saturating_sub(self.now))?;
        }
        Ok(())
    }

    /// A member is healthy even if its disk is hundreds of times slower than its peers'. With slower ones than these, H647 is common.
    fn draw_disk_speeds(&mut self) {
        if !self.rng.percent(30) {
            return;
        }
        self.tally.add("runs with disks of very different speeds", 1);
        for member in self.setup.everyone().iter() {
            let longest = self.setup.config.election_timeout * self.rng.pick(&[1, 1, 1, 30, 200, 200]) / 1000;
            note!(self, Story, "== {member:?}'s syncs take up to {longest:?}");
            self[member].host.state().sync_time = longest;
        }
    }

    /// The slowest that are drawn, on which H647 begins to show.
    fn slowest_disks(&self) -> NodeSet {
        let slowest = self.setup.config.election_timeout / 5;
        self.setup.everyone().filter(|member| self[member].host.state().sync_time == slowest)
    }

    /// Often the leader is one of them, and often they leave the healthy three alone in one rack.
    fn draw_unruly(&mut self) -> NodeSet {
        let everyone = self.setup.everyone();
        let outsiders = everyone.filter(|member| self.setup.rack_mates(member).len() < 3);
        if outsiders.len() == 2 && self.rng.percent(70) {
            self.tally.add("healthy trios inside one rack", 1);
            return outsiders;
        }
        match self.leader().filter(|_| self.rng.bool()) {
            Some(leader) => self.rng.subset(everyone.without(leader), 1).with(leader),
            None => self.rng.subset(everyone, 2),
        }
    }

    fn draw_habit(&mut self, member: NodeId) -> Habit {
        let (rng, timeout) = (&mut self.rng, self.setup.config.election_timeout);
        let others = self.setup.everyone().without(member);
        let delay = timeout * rng.pick(&[1, 3, 8, 20, 50]) / 10;
        let [mute_to, deaf_to] = [(); 2].map(|()| {
            let size = rng.usize(0..=4);
            rng.subset(others, size)
        });
        let vice = match rng.u32(..14) {
            0 | 1 => Vice::SlowDisk(delay),
            2 => Vice::FullDisk,
            3 => Vice::ReadOnlyDisk,
            4 => Vice::FlakyDisk(rng.pick(&[0.01, 0.1])),
            5 | 6 => Vice::Links { mute_to, deaf_to },
            7 => Vice::Links { mute_to, deaf_to: mute_to },
            8 => Vice::SlowLinks(delay / 2),
            9 => Vice::Frozen,
            10 | 11 => Vice::Crashed,
            _ => Vice::Powerless,
        };
        let stops_it = matches!(vice, Vice::Frozen | Vice::Crashed | Vice::Powerless);
        let rhythm = [[30, 200, 200, 700, 1500, 4000, 9000], [1, 1, 200, 700, 1500, 4000, 9000]]
            .map(|times| millis(rng.pick(&times)));
        Habit {
            member,
            vice,
            rhythm: rng.percent(if stops_it { 80 } else { 35 }).then_some(rhythm),
            is_erratic: rng.bool(),
            is_on: false,
            turns_at: self.now + rng.up_to(timeout) * rng.pick(&[0, 1, 10]),
        }
    }

    /// Turns on and off what is due, and makes the machines and links of the `unruly` agree with that.
    fn follow_habits(&mut self, unruly: NodeSet, habits: &mut [Habit]) -> Check {
        let now = self.now;
        for habit in habits.iter_mut().filter(|habit| habit.turns_at <= now) {
            habit.is_on = !habit.is_on;
            habit.turns_at = match habit.rhythm.map(|times| times[usize::from(habit.is_on)]) {
                Some(time) if habit.is_erratic => now + self.rng.up_to(time * 2),
                Some(time) => now + time,
                None => Duration::MAX,
            };
            let Habit { member, vice, is_on, .. } = *habit;
            note!(self, Story, "== {member:?} {} {vice:?}", if is_on { "begins" } else { "ends" });
            match vice {
                Vice::Crashed if is_on => self.kill(member, Kill::Crash)?,
                Vice::Powerless if is_on => {
                    let kill = self.draw_kill();
                    self.kill(member, kill)?;
                }
                _ => {}
            }
        }
        for member in unruly.iter() {
            self.network.reconnect(member);
            self[member].host.state().end_faults();
            self[member].process.iter_mut().for_each(|process| process.paused = false);
        }
        self.network.distant = Default::default();
        let mut awake = unruly;
        for &Habit { member, vice, .. } in habits.iter().filter(|habit| habit.is_on) {
            let faults = self[member].host.state().faults;
            self[member].host.state().faults = match vice {
                Vice::SlowDisk(latency) => Faults { latency, ..faults },
                Vice::FullDisk => Faults { capacity: Some(0), ..faults },
                Vice::ReadOnlyDisk => Faults { write_errors: 1.0, sync_errors: 1.0, ..faults },
                Vice::FlakyDisk(share) => {
                    Faults { read_errors: share, write_errors: share, sync_errors: share, ..faults }
                }
                _ => faults,
            };
            match vice {
                Vice::Links { mute_to, deaf_to } => {
                    mute_to.iter().for_each(|peer| self.network.cut(member, peer));
                    deaf_to.iter().for_each(|peer| self.network.cut(peer, member));
                }
                Vice::SlowLinks(delay) => self.network.distant = (self.network.distant.0.with(member), delay),
                Vice::Frozen => self[member].process.iter_mut().for_each(|process| process.paused = true),
                Vice::Crashed | Vice::Powerless => awake = awake.without(member),
                _ => {}
            }
        }
        // A machine whose disk is still busy with the last process cannot start the next.
        self.start_all(awake.filter(|member| self[member].host.state().time <= now))
    }

    fn demand_writes(&mut self, probes: &mut Probes) -> Check {
        if self.now < probes.next_at {
            return Ok(());
        }
        let (served_at, waited) = (probes.served_at, self.now - probes.served_at);
        probes.unanswered.retain(|&(id, sent)| {
            let answer = self.clients.answer(id);
            if answer.is_some_and(Result::is_ok) {
                probes.served_at = probes.served_at.max(sent);
            }
            answer.is_none()
        });
        if probes.served_at > served_at || probes.served_in == 0 {
            probes.served_in = self.newest_term(probes.healthy);
        }
        self.slowest_recovery = self.slowest_recovery.max(waited);
        let limit = self.allow_for_open_bugs(probes, waited);
        if waited > limit {
            let (healthy, nodes) = (probes.healthy, self.describe(self.setup.everyone()));
            return Err(Stop::NeedlessRefusal(format!(
                "{healthy:?} are healthy, and took no write in {limit:?}: {nodes}"
            )));
        }
        probes.unanswered.push((self.clients.next_id(), self.now));
        self.probe(probes.healthy);
        probes.next_at = self.now + self.rng.up_to(PROBE_EVERY * 2);
        Ok(())
    }

    fn newest_term(&self, members: NodeSet) -> u32 {
        members.iter().filter_map(|member| Some(self.status(member)?.term)).max().unwrap_or(0)
    }

    /// Counts the bug by which a write is late, if it is a known one. Returns how long the probes may have `waited`.
    fn allow_for_open_bugs(&mut self, probes: &mut Probes, waited: Duration) -> Duration {
        let commit = self.oracle.newest_commit();
        if commit.index > probes.commit.0 {
            probes.commit = (commit.index, self.now);
        }
        if commit.leader_id.term.0 != probes.committing.0 {
            probes.committing = (commit.leader_id.term.0, self.now);
        }
        let was_late = std::mem::replace(&mut probes.is_late, waited > RESUME_WITHIN);
        if probes.is_late != was_late {
            probes.open_bug =
                self.recognise_open_bug(probes).filter(|_| !was_late && probes.counts_open_bugs);
        }
        if let Some(bug) = probes.open_bug.filter(|&bug| self.open_bugs.insert(bug)) {
            note!(self, Story, "== {}", bug.text());
        }
        match probes.open_bug {
            Some(OpenBug::H1940) => RESUME_WITHIN * 3 / 2,
            Some(OpenBug::H647) => RESUME_WITHIN * 2,
            _ => RESUME_WITHIN,
        }
    }

    fn recognise_open_bug(&self, probes: &Probes) -> Option<OpenBug> {
        let term = self.newest_term(probes.healthy);
        if term > probes.served_in {
            // A leader that has committed for as long as a call may take has had its election.
            let config = &self.setup.config;
            let longest_call = config.request_timeout + config.fsync_window * 2;
            let is_settled = probes.committing.0 == term && probes.committing.1 + longest_call <= self.now;
            (!is_settled && !probes.slowest.is_empty()).then_some(OpenBug::H647)
        } else {
            let is_leader_deaf = self.leader().is_some_and(|it| probes.mostly_deaf.contains(it));
            (is_leader_deaf && self.now < probes.commit.1 + RESUME_WITHIN / 2).then_some(OpenBug::H1940)
        }
    }
}
