//! Keepers: machines that hold the entries which have not aged, so that a bare majority of the voters can commit at once.
//!
//! A keeper is a process like any other, on the machines k1 to k3. It is never among [`Setup::everyone`](crate::setup::Setup::everyone),
//! so what is written for voters leaves it alone: a partition of the voters leaves it in reach of both sides.
//!
//! - `plan`: which seeds have keepers, and in which racks.
//! - `hazards`: what befalls them in each episode.
//! - `outages`: a bare majority runs on them, and loses power.
//! - `demands`: writes must be quick with them, and their deaths must cost nothing else.

mod demands;
mod hazards;
mod outages;
mod plan;

pub use plan::WithKeepers;

use crate::dice::Dice;
use crate::disk::Faults;
use crate::liveness::RESUME_WITHIN;
use crate::nodes::{NodeId, NodeSet};
use crate::oracle::named_by;
use crate::outcome::{Check, require};
use crate::trace::note;
use crate::world::World;
use caulk_consensus::Change;
use caulk_node::{Request, RequestId, State, Status};

impl World {
    /// Adds the setup's keepers to a cluster that has just been founded.
    pub fn add_first_keepers(&mut self) -> Check {
        for keeper in self.setup.keepers.iter() {
            self.start_keepers(NodeSet::default().with(keeper))?;
            self.insist_on(self.addition_of(keeper), |world| world.listed_keepers().contains(keeper))?;
        }
        Ok(())
    }

    /// Asks until the change shows, while there are no faults.
    fn insist_on(&mut self, change: Change, is_done: impl Fn(&World) -> bool) -> Check {
        let (until, mut asked) = (self.now + RESUME_WITHIN, None);
        while !is_done(self) {
            let answer = asked.map(|id| self.clients.answer(id));
            require!(self.now < until, "{change:?} is never made: {answer:?}");
            if let Some(leader) = self.leader().filter(|_| !matches!(answer, Some(None))) {
                asked = Some(self.change_keepers(change.clone(), leader));
            }
            self.run_for(self.setup.config.heartbeat_interval)?;
        }
        Ok(())
    }

    pub fn addition_of(&self, keeper: NodeId) -> Change {
        Change::AddKeeper { name: keeper.name(), address: self[keeper].address.clone() }
    }

    pub fn change_keepers(&mut self, change: Change, through: NodeId) -> RequestId {
        note!(self, Story, "== {through:?} is asked for {change:?}");
        self.request(through, Request::ChangeMembers(change))
    }

    pub fn start_keepers(&mut self, keepers: NodeSet) -> Check {
        keepers.except(self.running_keepers()).iter().try_for_each(|keeper| self.start(keeper))
    }

    /// Mostly, all but these `few` say that they are about to stop. The few then commit with the keepers as soon as they are alone.
    pub fn perhaps_open_gates(&mut self, few: NodeSet) -> Check {
        if self.setup.keepers.is_empty() || !self.rng.percent(75) {
            return Ok(());
        }
        self.announce_stops(self.voters().except(few))
    }

    pub fn running_keepers(&self) -> NodeSet {
        self.setup.keepers.filter(|keeper| self.status(keeper).is_some())
    }

    /// Whether it has keepers, and all of them run with a declaration in force.
    pub fn has_only_safe_keepers(&self) -> bool {
        let (keepers, is_safe) =
            (self.setup.keepers, |keeper| self.status(keeper).is_some_and(|it| it.power_safe));
        !keepers.is_empty() && keepers.iter().all(is_safe)
    }

    /// Which of them a voter would hear at once, if it asked.
    pub fn tell_oracle_of_keepers(&mut self) {
        if self.setup.keeper_racks.is_empty() {
            return;
        }
        let is_at_hand = |keeper: NodeId| {
            let (process, host) = (&self[keeper].process, self[keeper].host.state());
            process.as_ref().is_some_and(|it| !it.paused && it.status.state == State::Serving)
                && host.faults == Faults { dropped_syncs: host.faults.dropped_syncs, ..Faults::default() }
                && host.time < self.now + self.setup.config.heartbeat_interval
                && self.setup.everyone().iter().all(|voter| self.network.is_fair(voter, keeper))
        };
        self.oracle.handle_keepers_at_hand(self.setup.keepers.filter(is_at_hand), self.now);
    }

    /// As the leader has them.
    pub fn listed_keepers(&self) -> NodeSet {
        self.configuration().map(|known| self.nodes_at(known.keeper_set())).unwrap_or_default()
    }

    /// The listed keepers that run, and that every majority of the voters could use.
    pub fn useful_keepers(&self) -> NodeSet {
        let (setup, listed) = (&self.setup, self.listed_keepers());
        let is_apart = |keeper| setup.rack_mates(keeper).len() < setup.majority();
        let useful = self.running_keepers().filter(|keeper| listed.contains(keeper) && is_apart(keeper));
        let has_use = !setup.survives_all() && !setup.config.fsync_window.is_zero();
        useful.filter(|_| has_use && setup.majority() + useful.len() >= 4)
    }

    /// Whether each serving voter has one roster, which names every useful keeper and none that is down.
    pub fn are_keepers_settled(&self) -> bool {
        if self.setup.keeper_racks.is_empty() {
            return true;
        }
        let (useful, running) = (self.useful_keepers(), self.running_keepers());
        let is_unsettled = |status: &Status| {
            let named = named_by(status);
            status.rosters.len() > 1 || !useful.except(named).is_empty() || !named.except(running).is_empty()
        };
        useful.iter().all(|keeper| self.status(keeper).is_some_and(|status| status.counts))
            && self.those(|status| status.state == State::Serving && is_unsettled(status)).is_empty()
    }
}
