//! What keepers must gain, and what their deaths must not cost.

use crate::dice::{Dice, millis};
use crate::fault_kinds::Kill;
use crate::liveness::RESUME_WITHIN;
use crate::nodes::NodeSet;
use crate::outcome::{Check, require};
use crate::process::Process;
use crate::trace::note;
use crate::world::World;
use std::time::Duration;

/// As the manual says.
const GATES_OPEN_AFTER: Duration = Duration::from_secs(3);

impl World {
    /// One of these comes before the other demands, and leaves the voters whole.
    pub fn demand_of_keepers(&mut self) -> Check {
        match self.rng.u32(..4) {
            0 | 1 => self.writes_stay_quick(),
            2 => {
                let count = self.rng.usize(1..=3);
                self.retire_keepers(count)
            }
            _ => Ok(()),
        }
    }

    /// So many die for good. Once they are struck off, that must cost nothing but speed.
    pub fn retire_keepers(&mut self, count: usize) -> Check {
        let dead = self.rng.subset(self.setup.keepers, count);
        note!(self, Story, "== {dead:?} die for good");
        self.tally.add("checks that dead keepers cost nothing but speed", 1);
        dead.iter().try_for_each(|keeper| self.strike_keeper(keeper))?;
        self.setup.keepers = self.setup.keepers.except(dead);
        self.await_normal_operation()
    }

    /// After a forced recovery, which some of them may have missed.
    pub fn keepers_count_again(&mut self) -> Check {
        self.restart_outdated_keepers()?;
        self.await_settled_keepers()
    }

    /// One that has missed a change of voters does not admit the new ones. Real links mend that with a card, and here new flags do.
    pub fn restart_outdated_keepers(&mut self) -> Check {
        let is_outdated =
            |it: &Process| self.setup.everyone().iter().any(|node| !it.peers.contains(&self.member(node)));
        let outdated = self.setup.keepers.filter(|keeper| self[keeper].process.iter().any(is_outdated));
        outdated.iter().try_for_each(|keeper| self.kill(keeper, Kill::Crash))?;
        self.start_keepers(self.setup.keepers)
    }

    pub fn await_settled_keepers(&mut self) -> Check {
        let until = self.now + RESUME_WITHIN;
        while !self.are_keepers_settled() {
            require!(self.now < until, "the keepers never settle: {}", self.describe(self.setup.everyone()));
            self.run_for(millis(100))?;
        }
        Ok(())
    }

    /// Those that lose power together with the voters of `rack`, if that is a labelled one.
    pub fn keepers_beside(&self, rack: NodeSet) -> NodeSet {
        self.setup.keepers.filter(|keeper| !rack.is_empty() && self.setup.rack_mates(keeper) == rack)
    }

    pub fn strike_keepers_beside(&mut self, rack: NodeSet) -> Check {
        self.keepers_beside(rack).iter().try_for_each(|keeper| self.strike_keeper(keeper))
    }

    /// Either of two keepers can vouch. So an outage in normal operation may take one of them too.
    pub fn perhaps_strike_one_of_two_keepers(&mut self) -> Check {
        let useful = self.useful_keepers();
        if useful.len() < 2 || !self.are_keepers_settled() || self.rng.bool() {
            return Ok(());
        }
        self.tally.add("rack outages that took one of two keepers too", 1);
        self.rng.subset(useful, 1).iter().try_for_each(|keeper| self.strike_keeper(keeper))
    }

    /// All but a bare majority stop. No write may then wait to age, if they gave warning, or else once the gates have had time to open.
    pub fn writes_stay_quick(&mut self) -> Check {
        self.finish_announced_stops()?;
        self.await_normal_operation()?;
        let (setup, config) = (&self.setup, &self.setup.config);
        let round = (setup.timing.message + setup.timing.sync) * 8 + setup.timing.job * 4 + millis(15);
        let beat = config.batch_interval * if setup.timing.has_busy_processors { 16 } else { 0 };
        // Otherwise a quick write could not be told from one that has aged.
        if self.useful_keepers().is_empty() || round + beat > config.fsync_window / 2 {
            return Ok(());
        }
        // R16: an ordinary keeper does not stand in without the power-safe one, so writes must only go on.
        let safe = self.running_keepers().filter(|it| self.status(it).is_some_and(|it| it.power_safe));
        let safe = safe.filter(|it| self.listed_keepers().contains(it));
        let must_age = !safe.is_empty() && safe.except(self.useful_keepers()) == safe;
        let (limit, election) = (config.fsync_window * 3 / 4, config.election_timeout * 3);
        let few = self.rng.subset(self.setup.everyone(), self.setup.majority());
        let (gives_warning, opening) = (self.rng.bool(), GATES_OPEN_AFTER + config.fsync_window);
        if gives_warning {
            self.announce_stops(self.setup.everyone().except(few))?;
        }
        let are_safe = self.has_only_safe_keepers();
        let keeps_leader = self.leader().is_some_and(|leader| few.contains(leader));
        note!(self, Story, "== only {few:?} and the keepers, who must be quick");
        self.tally.add("checks that a bare majority is quick with keepers", 1);
        for member in self.setup.everyone().except(few).iter() {
            let kill = self.draw_kill();
            self.kill(member, kill)?;
        }
        if must_age {
            self.must_resume(few, "a bare majority with no keeper that may stand in")?;
            self.everyone_resumes()?;
            return self.everything_is_repaired();
        }
        let awaits_gates = !gives_warning && !are_safe;
        if awaits_gates {
            // The slowest clock takes a ninth longer.
            self.run_quietly_for(opening * 10 / 9 + if keeps_leader { election / 3 } else { election })?;
        }
        self.must_write_within(few, if keeps_leader || awaits_gates { limit } else { limit + election })?;
        for _ in 0..4 {
            self.must_write_within(few, limit)?;
            let pause = self.rng.up_to(Duration::from_secs(3));
            self.run_quietly_for(pause)?;
        }
        self.everyone_resumes()?;
        self.everything_is_repaired()
    }

    /// For how much of the time since `start` the simulator has held back the present leader's batches.
    fn leader_was_held_since(&self, start: Duration) -> Duration {
        let leader = self.leader().and_then(|leader| self[leader].process.as_ref());
        let delays = leader.into_iter().flat_map(|process| &process.late_batches);
        delays.map(|delay| delay.end.min(self.now).saturating_sub(delay.start.max(start))).sum()
    }

    /// No write can pass a batch that the simulator itself holds back, so that time is not counted.
    fn must_write_within(&mut self, group: NodeSet, limit: Duration) -> Check {
        let start = self.now;
        while self.clients.newest_acknowledged_write() < Some(start) {
            require!(
                self.now < start + limit + self.leader_was_held_since(start),
                "with keepers, no write took under {limit:?}: {}",
                self.describe(group)
            );
            self.probe(group);
            self.run_for(limit / 16)?;
        }
        Ok(())
    }
}
