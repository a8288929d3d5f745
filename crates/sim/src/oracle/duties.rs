//! Rules that are checked for themselves, since breaking one loses a write only after a rare run of faults.
//!
//! They err towards silence: they follow a node only while it stays proven, and on one machine.

use super::Observation;
use crate::nodes::{NodeId, NodeSet, PerNode};
use crate::outcome::{Check, require};
use crate::setup::Setup;
use caulk_consensus::{EntryId, Index, LeaderId, Outage, Term, TermIndex};
use caulk_node::{Damage, Status};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Duties(PerNode<Duty>, FirstSeen, FirstTerms);

/// When each entry was first seen at the end of a log.
type FirstSeen = BTreeMap<(LeaderId, Index), Duration>;

/// When each term was first seen.
type FirstTerms = BTreeMap<u32, Duration>;

#[derive(Default)]
struct Duty {
    /// The highest that its log has ever been, so a bound on all that it has acknowledged.
    reached: TermIndex,
    /// The same for its term.
    highest_term: u32,
    /// It has been proven, in one process, since before it had any entry above this.
    steady_above: TermIndex,
    /// The newest entry that it helped a trio to commit, and that trio.
    debt: Option<(EntryId, NodeSet)>,
    /// A sync on its own thread has failed, and it has not opened its disk since.
    sync_failed: bool,
    /// The last term in which it voted, for itself or another. This alone outlives a crash.
    voted_in: Option<u32>,
    /// The write with that vote may not have ended, and then a crash rightly takes it.
    may_be_unwritten: bool,
    /// Its term when this process began to recover. It may have voted in that one and forgotten, so it never may again.
    recovering_in: Option<u32>,
    /// The term that it showed when its disk last failed. The disk may have forgotten that one, but the status never falls.
    failed_in: Option<u32>,
}

impl Duties {
    pub fn handle_new_process(&mut self, member: NodeId) {
        let Duty { reached, highest_term, voted_in, may_be_unwritten, failed_in, .. } = self.0[member];
        let voted_in = voted_in.filter(|&term| !may_be_unwritten && failed_in < Some(term));
        self.0[member] = Duty { reached, highest_term, steady_above: reached, voted_in, ..Duty::default() };
    }

    /// Other voters have other quorums, and a commit by one of those releases a permit too.
    pub fn forget_trios(&mut self) {
        self.0.0.iter_mut().for_each(|duty| duty.debt = None);
    }

    pub fn forget_vote(&mut self, member: NodeId) {
        self.0[member].voted_in = None;
    }

    /// Raft: a vote is synced before it is sent, and a node that crashes still knows that it has voted.
    pub fn check_vote(&mut self, member: NodeId, seen: &Observation, status: &Status) -> Check {
        let (old, new, term) = (&seen.before.counters, &status.counters, status.term);
        if matches!(status.damage.first(), Some(Damage::Disk { .. })) {
            self.0[member].failed_in = Some(term);
        }
        if !status.proven || !seen.before.proven || new.recoveries > old.recoveries {
            let duty = &mut self.0[member];
            duty.voted_in = duty.recovering_in.filter(|_| status.proven && new.recoveries > old.recoveries);
            let is_recovering = !status.proven && !matches!(status.damage.first(), Some(Damage::Disk { .. }));
            duty.recovering_in = duty.recovering_in.or(Some(term)).filter(|_| is_recovering);
        } else if new.votes_cast + new.campaigns > old.votes_cast + old.campaigns {
            self.0[member].may_be_unwritten = true;
            require!(seen.synced || seen.is_writing, "{member:?} voted in term {term}, and synced nothing");
            let is_true_term = self.0[member].failed_in < Some(term);
            let last = self.0[member].voted_in.take().filter(|_| is_true_term);
            require!(
                last != Some(term),
                "{member:?} votes in term {term}, in which it may have voted already"
            );
            // A second message may have raised the term after the vote, which was then not of this term.
            self.0[member].voted_in = Some(term).filter(|_| seen.messages <= 1 && is_true_term);
        }
        let duty = &mut self.0[member];
        duty.may_be_unwritten &= seen.is_writing && seen.saved_vote < duty.voted_in;
        Ok(())
    }

    pub fn note_end(&mut self, member: NodeId, seen: &Observation, status: &Status) {
        self.1.entry((seen.end.leader_id, seen.end.index)).or_insert(seen.time);
        let mut reached = self.0[member].reached.max(seen.end.term_index());
        if !status.proven && seen.before.proven {
            // It may have acknowledged anything earlier in this step, and its log no longer shows what.
            reached = self.0.0.iter().map(|duty| duty.reached).fold(reached, TermIndex::max);
        }
        let duty = &mut self.0[member];
        duty.reached = reached;
        if !status.proven
            || !seen.before.proven
            || status.counters.recoveries > seen.before.counters.recoveries
        {
            (duty.steady_above, duty.debt) = (reached, None);
        }
    }

    /// R3: a node that helped a trio to commit an entry does not deny that until a fourth has got as far. With rosters, it may
    /// instead have a floor that reaches the entry. Call it after `note_end`.
    pub fn check_permits(
        &mut self,
        setup: &Setup,
        member: NodeId,
        status: &Status,
        new_commit: Option<EntryId>,
    ) -> Check {
        if let Some(entry) = new_commit
            && let trio = self.as_far_as(setup.everyone(), entry)
            && (trio.len(), setup.everyone().len()) == (3, 5)
        {
            for helper in trio.filter(|helper| self.0[helper].steady_above < entry.term_index()).iter() {
                self.0[helper].debt = Some((entry, trio));
            }
        }
        let Some((entry, trio)) = self.0[member].debt else { return Ok(()) };
        let (term, index) = status.roster_floor;
        let is_covered = !status.rosters.is_empty()
            && TermIndex { term: Term(term), index: Index(index) } >= entry.term_index();
        require!(
            self.as_far_as(setup.everyone(), entry) != trio
                || is_covered
                || status.permits.iter().any(|held| NodeSet::named(held) == trio),
            "{member:?} would deny {trio:?}, who alone hold the committed {entry:?}"
        );
        Ok(())
    }

    /// R13: an entry that one outage could take from all who may hold it is committed no sooner than W after it was
    /// written. Call it after `note_end`.
    pub fn check_ageing(&self, setup: &Setup, seen: &Observation, new_commit: Option<EntryId>) -> Check {
        let Some(entry) = new_commit.filter(|_| setup.size() > 1) else { return Ok(()) };
        let holders = self.as_far_as(setup.everyone(), entry);
        let age = self.age(entry, seen.time);
        // A clock may be a tenth fast.
        require!(
            !must_age(setup, setup.everyone(), holders) || age >= setup.config.fsync_window * 4 / 5,
            "{entry:?} is committed after {age:?}, and only {holders:?} hold it"
        );
        Ok(())
    }

    /// R3: with rosters, three of five elect no sooner than W after their term began. `is_elected` if `member` has just come to lead those five.
    pub fn check_election(
        &mut self,
        setup: &Setup,
        member: NodeId,
        seen: &Observation,
        status: &Status,
        is_elected: bool,
    ) -> Check {
        let (term, duty) = (status.term, &mut self.0[member]);
        duty.highest_term = duty.highest_term.max(term);
        let age = seen.time.saturating_sub(*self.2.entry(term).or_insert(seen.time));
        if !is_elected || setup.size() != 5 || seen.before.rosters.is_empty() {
            return Ok(());
        }
        let voters = setup.everyone().filter(|voter| self.0[voter].highest_term >= term);
        require!(
            voters.len() > 3 || age >= setup.config.fsync_window * 4 / 5,
            "{member:?} leads {age:?} after term {term} began, and only {voters:?} know of it"
        );
        Ok(())
    }

    /// How long before `time` the entry was first seen in a log.
    pub fn age(&self, entry: EntryId, time: Duration) -> Duration {
        let ends = self.1.range((entry.leader_id, entry.index)..=(entry.leader_id, Index(u64::MAX)));
        ends.map(|(_, &at)| time.saturating_sub(at)).max().unwrap_or_default()
    }

    pub fn as_far_as(&self, voters: NodeSet, entry: EntryId) -> NodeSet {
        voters.filter(|member| self.0[member].reached >= entry.term_index())
    }

    /// R6: a node whose sync failed is unproven when it opens its disk again.
    pub fn check_memo(
        &mut self,
        needs_no_peers: bool,
        member: NodeId,
        seen: &Observation,
        status: &Status,
    ) -> Check {
        let has_failed = matches!(status.damage.first(), Some(Damage::Disk { .. }));
        let duty = &mut self.0[member];
        // An honest disk needs no memo, and a lone member may recover within the step.
        require!(
            !(duty.sync_failed && !needs_no_peers && status.proven),
            "{member:?} is proven by a memo that has outlived a failed sync"
        );
        duty.sync_failed = has_failed && (duty.sync_failed || seen.sync_failed);
        Ok(())
    }
}

/// R13: whether one outage could take an entry from all its `holders`.
pub fn must_age(setup: &Setup, voters: NodeSet, holders: NodeSet) -> bool {
    let labels = || holders.iter().filter_map(|holder| setup.rack_of(holder));
    let spans_racks = labels().min() != labels().max();
    let is_in_one_rack =
        holders != voters && holders.iter().any(|holder| holders.except(setup.rack_mates(holder)).is_empty());
    match setup.config.survives {
        Outage::All => true,
        Outage::Rack if spans_racks => false,
        Outage::Rack | Outage::Three => holders.len() < voters.len().min(4) || is_in_one_rack,
    }
}
