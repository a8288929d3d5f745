//! What must hold after each step of a node, and of its disk at the end of a run.

use super::{Observation, Oracle, Written, raw_disk};
use crate::nodes::NodeId;
use crate::outcome::{Check, Stop, require};
use crate::trace::standing;
use caulk_consensus::{EntryId, Index, Term};
use caulk_node::{Damage, Role, State, Status};
use std::rc::Rc;

impl Oracle {
    /// A node that recovers after a term was won may have helped to win it, and so has no vote left in it.
    pub(super) fn check_vote(&mut self, member: NodeId, before: &Status, status: &Status) -> Check {
        let leads = (status.role == Role::Leader).then_some(status.term);
        if std::mem::replace(&mut self.nodes[member].leads, leads) != leads {
            self.forget_leadership(member);
        }
        if let Some((leader, term)) = self.nodes[member].led_at_start
            && status.counters.recoveries > 0
            && status.counters.votes_cast > before.counters.votes_cast
        {
            let still_leads = self.nodes[leader].leads == Some(term) && !self.nodes[leader].unproven;
            require!(
                status.term > term || !still_leads,
                "{member:?} voted in term {term}, which {leader:?} had won"
            );
        }
        Ok(())
    }

    /// Once a leadership is over, every disk may forget its term, and that may be won again.
    pub(super) fn forget_leadership(&mut self, leader: NodeId) {
        for known in &mut self.nodes.0 {
            known.led_at_start.take_if(|(member, _)| *member == leader);
        }
    }

    /// A torn write harms no entry that was synced, once the node has opened its disk again.
    pub(super) fn check_neighbours(&mut self, member: NodeId, status: &Status) -> Check {
        if matches!(status.damage.first(), Some(Damage::Disk { .. })) {
            return Ok(());
        }
        for entry in std::mem::take(&mut self.nodes[member].synced) {
            // One that lies past the end of its log, both then and now, is a discarded entry, which a boot may cut on
            // purpose.
            let end = status.last_index.max(self.nodes[member].reached.index.0);
            let owed = self.ledger.trim.index.0 + 1..=end;
            let is_owed = owed.contains(&entry.id.index.0) && !self.nodes[member].misread;
            require!(
                !is_owed || self.holds(member, &entry),
                "a torn write has ruined {:?} on {member:?}",
                entry.id
            );
        }
        Ok(())
    }

    /// A node may serve without having met a block that cannot be read, so serving alone does not show it repaired.
    pub(super) fn forget_repaired_blocks(&mut self, member: NodeId) {
        let mut unreadable = std::mem::take(&mut self.nodes[member].unreadable);
        unreadable.retain(|entry| entry.id.index > self.nodes[member].trim && !self.holds(member, entry));
        self.nodes[member].unreadable = unreadable;
    }

    /// Known damage stays known until it is repaired, also across a crash. R9 lets a node serve without what it never held,
    /// if its checkpoint stands for that, or if it knows that to be committed, and was proven or has long had no leader. It may never serve
    /// without what was `ruined` on its disk. A directory that `is_new`, and has never had the state, must have the checkpoint.
    pub(super) fn check_repairs(
        &mut self,
        member: NodeId,
        seen: &Observation,
        status: &Status,
        ruined: &[Rc<Written>],
        is_new: bool,
    ) -> Check {
        let known = &mut self.nodes[member];
        // The rule's 5 s, on a clock that may run fast. A node that was proven already need not wait for them.
        let is_awaited = *known.led_at.get_or_insert(seen.time) + std::time::Duration::from_secs(4)
            <= seen.time
            || seen.before.proven;
        known.led_at = if status.leader.is_some() { Some(seen.time) } else { known.led_at };
        for damage in status.damage.iter().filter(|damage| !seen.before.damage.contains(damage)) {
            if let Damage::Entries { first, last, .. } = *damage {
                self.nodes[member].reported_damage.push(first..=last);
                if self.nodes[member].has_lied {
                    let intact = self.intact_entries(member).into_iter().map(|entry| entry.id);
                    self.nodes[member]
                        .overlooked
                        .extend(intact.filter(|id| (first..=last).contains(&id.index.0)));
                }
            }
        }
        let known = &mut self.nodes[member];
        for hole in &seen.unlisted {
            let (first, last) = (hole.after.index.0 + 1, hole.last.index.0);
            if !known.reported_damage.iter().any(|noted| noted.contains(&first) && noted.contains(&last)) {
                known.reported_damage.push(first..=last);
            }
        }
        if status.state == State::Serving && status.lacking_bytes == 0 {
            known.overlooked.clear();
        }
        if status.state != State::Serving || known.reported_damage.is_empty() {
            return Ok(());
        }
        let reported_damage = std::mem::take(&mut known.reported_damage);
        let shared = self.ledger.branch(seen.end).last().map_or(seen.end, |entry| entry.parent);
        let owed = self.ledger.committed_after(seen.trim.index).iter();
        for entry in
            owed.take_while(|entry| self.ledger.is_committed(shared) && entry.id.index <= shared.index)
        {
            let was_damaged = reported_damage.iter().any(|entries| entries.contains(&entry.id.index.0));
            let may_be_skipped = || {
                entry.id.index.0
                    <= if is_awaited && !is_new { status.commit_index } else { status.checkpoint_index }
                    && status.lacking_bytes > 0
                    && ruined.iter().all(|other| other.id != entry.id)
            };
            let is_sound = !was_damaged
                || may_be_skipped()
                || self.nodes[member].damaged_while_running
                || self.holds(member, entry);
            require!(is_sound, "{member:?} serves, and has not repaired {:?}", entry.id);
        }
        Ok(())
    }

    /// Votes can arrive late, so a winner need not hold what was committed in a later term than its own.
    pub(super) fn check_winner(&self, member: NodeId, term: Term, end: EntryId) -> Check {
        // A lone member proposes in the step in which it wins, and writes that in the next.
        if self.voter_sets.iter().any(|voters| voters.len() == 1) && self.ledger.get(end).is_none() {
            return Ok(());
        }
        let first_lacked = self.ledger.fork(end)?.unwrap_or(Index(end.index.0 + 1));
        match self.ledger.committer(first_lacked) {
            Some(committer) if committer.leader_id.term <= term => {
                Err(self.judge_rewrite(first_lacked, format!("{member:?} won {term:?} with {end:?}")))
            }
            _ => Ok(()),
        }
    }

    /// A leader that never heard of a commit whose loss is excusable needs no election and no commit to go on without
    /// it. Once a majority is proven without it, that leader answers reads.
    pub(super) fn notice_excusable_rewrite(&self) -> Check {
        let Some((from, excuse)) = self.excusable else { return Ok(()) };
        let first_lacked = |member: NodeId| {
            let end = self.nodes[member].end;
            let first = self.ledger.fork(end).ok()?.unwrap_or(Index(end.index.0 + 1));
            (first <= self.ledger.top().index).then_some(first)
        };
        let lacking = self.proven().filter(|member| first_lacked(member).is_some());
        let has_gone_on = self.voter_sets.iter().any(|voters| voters.except(lacking).len() < voters.half())
            && lacking.iter().any(|member| self.nodes[member].leads.is_some())
            && lacking.iter().any(|member| Some(from) <= first_lacked(member));
        let lost = lacking.iter().filter_map(first_lacked).max().filter(|_| has_gone_on);
        // If keepers leave no excuse, the run goes on, and fails at the first commit or answer that shows the loss.
        lost.map(|index| self.weigh_excuse(index, excuse))
            .filter(|stop| !stop.is_failure())
            .map_or(Ok(()), Err)
    }

    pub(super) fn judge_rewrite(&self, index: Index, milestone: String) -> Stop {
        let entry = self.ledger.committed(index).expect("a rewrite is of something");
        match self.excusable {
            Some((from, excuse)) if from <= index => self.weigh_excuse(index, excuse),
            _ => Stop::Violation(format!(
                "history is rewritten: {milestone}, without the committed {:?}, of which {:?} hold a copy",
                entry.id,
                self.copies(entry)
            )),
        }
    }

    /// A stopped node's disk must be whole, and hold each committed entry, byte for byte, at its offset.
    pub fn audit(&self, member: NodeId, status: &Status) -> Check {
        let owed = self.ledger.committed_after(self.nodes[member].trim);
        let lacked = owed.iter().find(|entry| !self.holds(member, entry)).map(|entry| entry.id);
        require!(lacked.is_none(), "in the end {member:?} lacks {lacked:?}, and is {}", standing(status));
        let damage = self.damage(member);
        require!(damage.is_empty(), "in the end {member:?} serves, and inspection finds {damage:?}");
        let mut odd = None;
        raw_disk::visit(self.host(member), |name, bytes| {
            if self.ledger.checkpoints.get(name).is_some_and(|first| first != bytes) {
                odd = Some(name.to_owned());
            }
        });
        require!(odd.is_none(), "{member:?}'s {odd:?} is not the same as the first one of that name");
        Ok(())
    }

    pub fn damage(&self, member: NodeId) -> Vec<String> {
        raw_disk::inspect(self.host(member)).damage
    }
}

/// Promise 4. A node may find damage later in the step in which it voted, or repair it earlier in that step.
pub(super) fn check_standing(member: NodeId, before: &Status, after: &Status) -> Check {
    let is_damaged = |status: &Status| !status.damage.is_empty();
    let (old, new) = (&before.counters, &after.counters);
    let took_part = new.votes_cast > old.votes_cast || new.campaigns > old.campaigns;
    // A disk that has failed twice in the same way was open in between.
    let mut lasting = before.damage.iter().filter(|damage| !matches!(damage, Damage::Disk { .. }));
    let stayed_damaged = lasting.any(|damage| after.damage.contains(damage));
    require!(!(took_part && stayed_damaged), "{member:?} voted or campaigned, and is {}", standing(after));
    let is_fit = !is_damaged(after) && after.state == State::Serving;
    require!(
        after.role == Role::Follower || is_fit,
        "{member:?} has not stepped down, and is {}",
        standing(after)
    );
    require!(after.state != State::Serving || is_fit, "{member:?} serves, and is {}", standing(after));
    Ok(())
}
