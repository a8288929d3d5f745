//! What follows a refusal: an operator runs `caulk recover`, and is interrupted, and members come late.
//!
//! Clients go on calling throughout. Most of the oracle knows of one history only, so `world::eras` judges from here
//! on. In the end every node must serve, with a whole disk, and clients must be owed nothing.

use super::console::Fate;
use super::dice::Dice;
use super::fault_kinds::{DiskDamage, Kill};
use super::outcome::{Check, Stop, require};
use super::trace::note;
use super::world::{Eras, World};
use crate::disk::Remains;
use crate::nodes::{MAX_NODES, NodeId, NodeSet};
use caulk_admin::recover::{Branch, Consent, News, Options, Outcome, Reason, name_of};
use caulk_consensus::{EntryId, LeaderId};
use caulk_node::{LossCause, Node, Plan, RequestId, State};
use std::time::Duration;

/// For all the forced recoveries that hidden damage may call for, one after another.
const RESUME_WITHIN: Duration = Duration::from_secs(60);
/// Which branch, which plan, whether less will do, and for more time. Then one run that goes on.
const MAX_QUESTIONS: u32 = 5;

/// How one run of the command ended. `None` if it was killed.
pub type Ending = Option<Result<Outcome, Reason>>;

impl World {
    /// Returns a failure, or `Ok` once service is back, or if every disk is empty.
    pub fn recover_from_refusal(&mut self) -> Check {
        let everyone = self.setup.everyone();
        let absentees = self.rng.pick(&[0, 0, 1, 2]).min(self.setup.size() - self.setup.majority());
        // Nobody can say which of the machines would be a majority of the voters.
        let absentees = if self.is_changing_members { 0 } else { absentees };
        let present = everyone.except(self.rng.subset(everyone, absentees));
        let interruptions = self.rng.pick(&[0, 1, 1, 3]);
        if absentees == 0 && self.rng.percent(20) {
            self.change_addresses()?;
        }
        self.force_recovery(present, interruptions).map(drop)
    }

    /// Some or all of the machines come back at other addresses. All restart, so that their flags name each other.
    fn change_addresses(&mut self) -> Check {
        let (everyone, count) = (self.setup.everyone(), self.rng.pick(&[1, 3, MAX_NODES]));
        let moved = self.rng.subset(everyone, count).union(self.setup.keepers.filter(|_| count > 1));
        note!(self, Story, "== {moved:?} get new addresses");
        self.tally.add("forced recoveries at new addresses", 1);
        self.begin_judging_by_era();
        self.setup.machines().iter().try_for_each(|node| self.kill(node, Kill::Crash))?;
        moved.iter().for_each(|node| self[node].address.push('0'));
        self.start_keepers(self.setup.keepers)
    }

    fn has_moved(&self, node: NodeId) -> bool {
        self[node].address != crate::setup::address(node)
    }

    /// The manual's word on a loss that is none: with every member present, every acknowledged write is kept.
    pub fn recover_from_false_loss(&mut self) -> Check {
        let owed = self.oracle.newest_commit();
        let mut ends = self.force_recovery(self.setup.everyone(), 0)?;
        ends.push(self.eras().commits.values().next_back().copied().unwrap_or(EntryId::GENESIS));
        for end in ends {
            require!(
                self.oracle.leads_to(owed, end),
                "{owed:?} was intact, and recover went on from {end:?}"
            );
        }
        Ok(())
    }

    /// The others come back afterwards. Returns the last entry that each forced recovery kept.
    pub fn force_recovery(&mut self, present: NodeSet, interruptions: u32) -> Check<Vec<EntryId>> {
        let everyone = self.setup.everyone();
        self.begin_judging_by_era();
        note!(self, Story, "== an operator runs recover, and reaches {present:?}");
        self.network.isolate(present, everyone);
        for _ in 0..interruptions {
            self.interrupted_recover(present)?;
        }
        self.calm();
        self.network.isolate(present, everyone);
        if self.recover_until(present, |world| {
            present.except(world.serving()).filter(|node| world.voters().contains(node)).is_empty()
        })? {
            self.tally.add("late members after a forced recovery", everyone.except(present).len() as u64);
        }
        self.network.heal();
        self.release(everyone, 100);
        let is_whole = |world: &World| {
            let whole =
                world.those(|status| status.state == State::Serving && status.verified && status.loaded);
            world.voters().except(whole).is_empty()
        };
        if self.recover_until(everyone, is_whole)? {
            self.tally.add("refusals that recover brought back", 1);
            self.settle_members()?;
            self.audit_era()?;
            self.keepers_count_again()?;
        }
        Ok(self.eras().kept.clone())
    }

    pub fn begin_judging_by_era(&mut self) {
        let shown = [(LeaderId::default(), self.clients.seen())].into();
        let judged = (LeaderId::default(), self.oracle.newest_commit());
        self.eras.get_or_insert(Eras { shown, judged, ..Eras::default() });
    }

    fn interrupted_recover(&mut self, present: NodeSet) -> Check {
        self.start_all(present)?;
        self.run_and_ask(self.patience(), present)?;
        let size = self.rng.usize(..=(self.setup.size() / 2).max(1));
        let victims = self.rng.subset(present, size);
        let mut forgetful = NodeSet::default();
        for member in victims.iter() {
            let (calls, mut kill) = (self.rng.u32(..60), self.draw_kill());
            // A whole quorum that forgets is beyond any protocol, and a minority of the machines can be most of the voters.
            if let Kill::PowerLoss { forget, .. } = &mut kill
                && !forget.is_zero()
            {
                match self.may_be_quorum(forgetful.with(member)) {
                    true => *forget = Duration::ZERO,
                    false => forgetful = forgetful.with(member),
                }
            }
            self.light_fuse(member, calls, kill);
        }
        let steps = self.rng.usize(1..=present.len() * 3);
        let options = self.draw_options();
        self.recover(present, Fate::KilledAfter(steps), options)?;
        self.tally.add("recovers interrupted", 1);
        // Its plan may count on entries that only they hold. They come back only when it is all over.
        self.attack_keepers()?;
        let time = self.patience() / self.rng.pick(&[1, 10, 1000]);
        self.run_and_ask(time, present)?;
        victims
            .union(self.setup.keepers)
            .iter()
            .try_for_each(|member| self.put_out_fuse(member).map_or(Ok(()), |kill| self.kill(member, kill)))
    }

    fn may_be_quorum(&self, nodes: NodeSet) -> bool {
        let is_majority_of =
            |voters: &NodeSet| voters.filter(|it| nodes.contains(it)).len() >= voters.majority();
        self.oracle.voter_sets().iter().any(is_majority_of)
    }

    /// Runs `recover` whenever it is willing. Returns false if these members have nothing to keep.
    fn recover_until(&mut self, present: NodeSet, goal: impl Fn(&World) -> bool) -> Check<bool> {
        self.start_all(present)?;
        let start = self.now;
        while self.now < start + RESUME_WITHIN {
            self.run_and_ask(self.patience(), present)?;
            if goal(self) && self.clients.newest_acknowledged_write() >= Some(start) {
                return Ok(true);
            }
            self.refill_bypassed(present)?;
            self.return_misplaced(present)?;
            let options = self.draw_options();
            let fate = self.rng.pick(&[Fate::Finishes, Fate::Applies(present)]);
            match self.recover(present, fate, options)? {
                Some(Err(Reason::AllBlank)) => return Ok(false),
                Some(Err(Reason::TooFew)) if present == self.setup.everyone() => {
                    self.clear_outdated_memos()?
                }
                _ => {}
            }
        }
        Err(Stop::NeedlessRefusal(format!("recover brought no service back: {}", self.describe(present))))
    }

    /// As the refusal says. If no disk names the members, and most have moved, the others' memos list addresses at which nothing
    /// will answer. Only a person knows that those are the older ones.
    fn clear_outdated_memos(&mut self) -> Check {
        let everyone = self.setup.everyone();
        let stayed = everyone.filter(|node| !self.has_moved(node));
        let names_members = |node: NodeId| {
            let known = self[node].process.as_ref().and_then(|it| it.node.configuration());
            known.is_some_and(|known| !known.members().is_empty())
        };
        if stayed.len() >= everyone.majority() || everyone.iter().any(names_members) {
            return Ok(());
        }
        self.tally.add("reboots for a memo with old addresses", stayed.len() as u64);
        let reboot = Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::All };
        stayed.iter().try_for_each(|node| self.kill(node, reboot))?;
        self.start_all(stayed)
    }

    /// As its status says, of a member that had moved, and missed the run that would have put its new address on record.
    fn return_misplaced(&mut self, present: NodeSet) -> Check {
        let Some(known) = self.configuration() else { return Ok(()) };
        for node in present.filter(|node| known.get(self.member(node)).is_none()).iter() {
            if let Some(record) = known.members().iter().find(|info| info.name == node.name()) {
                self.tally.add("members that missed a recover, and went back to their old addresses", 1);
                self.kill(node, Kill::Crash)?;
                self[node].address = record.address.clone();
                self.start_all(NodeSet::default().with(node))?;
            }
        }
        Ok(())
    }

    /// If no disk in reach names the members, `recover` keeps nothing, and goes by the flags. A member that missed that, and knows the voters
    /// at other addresses, rightly reports two histories. The operator has accepted the loss, and gives it an empty directory.
    fn refill_bypassed(&mut self, present: NodeSet) -> Check {
        let Some(new) = self.configuration().filter(|_| self.eras().kept.contains(&EntryId::GENESIS)) else {
            return Ok(());
        };
        let halted =
            self.those(|status| status.loss.as_ref().is_some_and(|it| it.cause == LossCause::TwoHistories));
        let is_bypassed = |node: &Node| {
            node.era() == LeaderId::default()
                && node.configuration().is_some_and(|old| old.voters() != new.voters())
        };
        let bypassed = halted.filter(|node| {
            present.contains(node) && self[node].process.iter().any(|it| is_bypassed(&it.node))
        });
        self.tally.add("members refilled after a recover that knew of no voters", bypassed.len() as u64);
        bypassed.iter().try_for_each(|node| self.refill(node))
    }

    fn refill(&mut self, node: NodeId) -> Check {
        self.kill(node, Kill::Crash)?;
        self.damage_disk(node, DiskDamage::Wipe);
        self.start_all(NodeSet::default().with(node))
    }

    /// Where `recover` asks, the operator knows what clients were told: the branch with the most commits and nothing in their
    /// place.
    fn choose_branch(&mut self, branches: &[Branch]) -> String {
        self.tally.add("forced recoveries that asked which branch to keep", 1);
        let top = self.eras().judged.1;
        let history = self.oracle.entries_between(EntryId::GENESIS, top);
        let merit = |&end: &EntryId| {
            let own = self.oracle.entries_between(EntryId::GENESIS, end);
            let shared =
                own.iter().zip(&history).take_while(|(own, committed)| own.id == committed.id).count();
            (shared, shared == own.len().min(history.len()))
        };
        let ends = Vec::from_iter(branches.iter().map(|branch| branch.end));
        let branch = ends.iter().copied().rev().max_by_key(merit).expect("there is a branch");
        note!(self, Story, "== of {ends:?} the operator keeps {branch:?}");
        name_of(branch)
    }

    /// Some operators read the plan first, and accept it by its name. Some give the command no time.
    fn draw_options(&mut self) -> Options {
        let consent = self.rng.pick(&[Consent::AsShown, Consent::Withheld]);
        Options { consent, timeout: self.patience() * self.rng.pick(&[0, 1, 1, 1]), ..self.recover_options() }
    }

    /// The flags with which the operator accepts whatever is shown.
    pub fn recover_options(&self) -> Options {
        let (accept_few_copies, timeout) = (self.accepts_few_copies, self.patience());
        Options {
            consent: Consent::AsShown,
            accept_auth_off: true,
            accept_old_access: true,
            accept_few_copies,
            timeout,
            ..Options::default()
        }
    }

    /// Runs the command, and runs it again with the answer to each question that it asks.
    pub fn recover(&mut self, present: NodeSet, fate: Fate, mut options: Options) -> Check<Ending> {
        // An old disk may still list keepers that have been removed and switched off.
        options.gone = self
            .setup
            .machines()
            .union(NodeSet::keepers())
            .except(present)
            .iter()
            .map(NodeId::name)
            .collect();
        for _ in 0..MAX_QUESTIONS {
            match self.recover_once(present, fate, &options)? {
                Some(Ok(Outcome::Undecided(branches))) => options.keep = Some(self.choose_branch(&branches)),
                Some(Ok(Outcome::Planned(plan))) => options.consent = Consent::Plan(plan.summary.hash()),
                Some(Err(Reason::TimeUp)) => options.timeout += self.patience(),
                Some(Err(Reason::KeepsLess)) => {}
                ending => return Ok(ending),
            }
        }
        Ok(None)
    }

    pub fn recover_once(&mut self, present: NodeSet, fate: Fate, options: &Options) -> Check<Ending> {
        let moved_keepers = self.running_keepers().filter(|keeper| self.has_moved(keeper));
        let mut endpoints = Vec::from_iter(present.union(moved_keepers).iter());
        self.rng.shuffle(&mut endpoints);
        note!(self, Story, "== recover on {endpoints:?} with {options:?}; it {fate:?}");
        let ending = self.run_command(fate, async |console| {
            let judge = |news: News| {
                if let News::Lifted(names) = news {
                    console
                        .world()
                        .tally
                        .add("fences lifted after an interrupted recover", names.len() as u64);
                }
                if let News::Applying(plan) = news {
                    console.require(console.world().judge_decision(plan, options.consent));
                }
                Ok(())
            };
            caulk_admin::recover(console, &endpoints, options, judge).await
        })?;
        if let Some(Err(failure)) = &ending {
            note!(self, Story, "== recover refuses: {:#}", failure.error);
        }
        Ok(ending.map(|result| result.map_err(|failure| failure.reason)))
    }

    fn judge_decision(&mut self, plan: &Plan, consent: Consent) -> Check {
        self.tally.add("forced recoveries accepted by name", matches!(consent, Consent::Plan(_)).into());
        note!(self, Story, "== FORCED RECOVERY {:?}", plan.recovery);
        self.tally.add("forced recoveries", 1);
        self.eras().kept.push(plan.recovery.forced_recovery.chain.end());
        if plan.resume().is_some() {
            return self.judge_resumption(plan);
        }
        let (forced, mut gaps) = (&plan.recovery.forced_recovery, plan.recovery.unreadable());
        gaps.retain(|&(_, last)| last > forced.trim.index);
        self.tally.add("forced recoveries that left a gap", (!gaps.is_empty()).into());
        let trimmed = forced.gaps.ranges().filter(|gap| gap.last.end <= forced.trim.end);
        gaps.extend(trimmed.map(|gap| (caulk_consensus::Index(gap.after.index.0 + 1), gap.last.index)));
        self.eras().gaps.insert(forced.era, gaps);
        if self.eras().kept.len() == 1 {
            self.oracle.judge_plan(plan, self.accepts_few_copies)?;
        }
        Ok(())
    }

    /// No era begins, so what was committed beyond the plan's end is taken out of the present one.
    fn judge_resumption(&mut self, plan: &Plan) -> Check {
        self.tally.add("forced recoveries that kept the history", 1);
        if self.eras().kept.len() == 1 {
            self.oracle.judge_plan(plan, false)?;
        }
        let (end, (era, top)) = (plan.recovery.forced_recovery.chain.end(), self.eras().judged);
        if !self.oracle.leads_to(top, end) {
            self.tally.add("forced recoveries that kept the history, and gave up a commit", 1);
            let eras = self.eras();
            eras.commits.remove(&era);
            eras.has_given_up_a_commit = true;
        }
        Ok(())
    }

    /// Meanwhile a client writes to these members, and reads from any.
    fn run_and_ask(&mut self, time: Duration, members: NodeSet) -> Check {
        let end = self.now + time;
        while self.now < end {
            self.write_and_read(members);
            self.run_for((self.setup.config.heartbeat_interval * 2).min(end - self.now))?;
        }
        Ok(())
    }

    pub fn write_and_read(&mut self, members: NodeSet) {
        self.probe(members.filter(|member| self.running().contains(member)));
        let serializable = self.rng.percent(70);
        if let Some(member) = self.rng.one_of(self.running()) {
            self.read_everything(member, serializable);
        }
    }

    fn read_everything(&mut self, member: NodeId, serializable: bool) -> RequestId {
        let (id, input) =
            (self.clients.next_id(), self.clients.read_everything(member, serializable, self.now));
        self.submit(member, input);
        id
    }

    /// Every node answers a read, which is judged like any other, and clients are owed nothing.
    fn audit_era(&mut self) -> Check {
        let was_winding_down = self.clients.winding_down;
        self.clients.wind_down(false);
        self.run_for(self.patience())?;
        for member in self.setup.everyone().iter() {
            let id = self.read_everything(member, false);
            self.run_for(self.patience())?;
            require!(matches!(self.clients.answer(id), Some(Ok(_))), "in the end {member:?} does not answer");
        }
        let start = self.now;
        while let Some(debt) = self.clients.debt() {
            require!(self.now < start + RESUME_WITHIN, "after a forced recovery, {debt}");
            self.run_for(self.setup.config.heartbeat_interval)?;
        }
        self.clients.winding_down = was_winding_down;
        Ok(())
    }
}
