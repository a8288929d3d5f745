//! Judging nodes and clients once a forced recovery has begun, when there may be several histories at once.
//!
//! Each forced recovery begins an *era*, and a member that missed it lives on in the old one for a while. Each era must
//! have one history, and revisions must rise from era to era. Beyond that, clients are judged in full by the history of
//! the newest era that has committed an entry of its own. What nodes of other eras say is left out of that.

use super::World;
use super::revisions::Revisions;
use crate::nodes::NodeId;
use crate::oracle::Observation;
use crate::outcome::{Check, require};
use caulk_consensus::{EntryId, Index, LeaderId};
use caulk_node::kv::Revision;
use caulk_node::{Error, Reply, RequestId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Eras {
    /// The era that each node was last seen in.
    pub of_member: BTreeMap<NodeId, LeaderId>,
    /// The newest commit of each era.
    pub commits: BTreeMap<LeaderId, EntryId>,
    /// The highest revision that a client has had from each era.
    pub shown: BTreeMap<LeaderId, Revision>,
    /// The era that each request's node was in when it was sent.
    pub sent_in: BTreeMap<RequestId, LeaderId>,
    /// The era whose history the clients are judged by, and the last entry of it that they have been given.
    pub judged: (LeaderId, EntryId),
    /// The last entry that each forced recovery keeps.
    pub kept: Vec<EntryId>,
    /// What the plan for each era called unreadable, after its trim point.
    pub gaps: BTreeMap<LeaderId, Vec<(Index, Index)>>,
    /// A forced recovery has done so without beginning an era. The history goes on from an earlier entry, in a later term.
    pub has_given_up_a_commit: bool,
    /// Histories have parted with no forced recovery, so that no client can be judged.
    pub revisions_alone: Option<Revisions>,
}

impl World {
    pub fn eras(&mut self) -> &mut Eras {
        self.eras.as_mut().expect("an operator is at work")
    }

    pub(super) fn judge_step_in_era(&mut self, member: NodeId, seen: &Observation) -> Check {
        self.eras().of_member.insert(member, seen.era);
        if let Some(revisions) = self.eras.as_mut().and_then(|eras| eras.revisions_alone.as_mut()) {
            return revisions.judge_up_to(seen.commit, &self.oracle);
        }
        let top = self.eras().commits.entry(seen.era).or_insert(EntryId::GENESIS);
        let (low, high) =
            if top.index < seen.commit.index { (*top, seen.commit) } else { (seen.commit, *top) };
        *top = high;
        require!(
            self.oracle.leads_to(low, high),
            "{member:?} is in {:?}, where both {low:?} and {high:?} are committed",
            seen.era
        );
        self.clients.trimmed = self.clients.trimmed.max(seen.trim.index);
        // The first era can go on too, if a copy turns up before anyone is fenced.
        let known = self.eras().judged.1;
        let has_own_commit = match seen.era == LeaderId::default() {
            true if self.eras().has_given_up_a_commit && high.leader_id.term > known.leader_id.term => true,
            true => high.index > known.index && self.oracle.leads_to(known, high),
            false => high.leader_id.term >= seen.era.term,
        };
        if has_own_commit && seen.era >= self.eras().judged.0 {
            self.judge_clients_by(seen, high)?;
        }
        Ok(())
    }

    /// Hands the clients' judge what it lacks of the history up to `top`.
    fn judge_clients_by(&mut self, seen: &Observation, top: EntryId) -> Check {
        let (_, mut known) = std::mem::replace(&mut self.eras().judged, (seen.era, top));
        self.clients.gaps = self.eras().gaps.get(&seen.era).cloned().unwrap_or_default();
        if !self.oracle.leads_to(known, top) {
            self.tally.add("histories by which clients were judged afresh", 1);
            self.clients.forget_history();
            known = EntryId::GENESIS;
        }
        let entries = self.oracle.entries_between(known, top);
        entries.iter().try_for_each(|entry| self.clients.handle_commit(entry, seen.time))
    }

    /// Whether what `member` says now belongs to the history that clients are judged by.
    pub(super) fn is_judged(&self, member: NodeId) -> bool {
        self.eras.as_ref().is_none_or(|eras| {
            eras.revisions_alone.is_none() && eras.of_member.get(&member) == Some(&eras.judged.0)
        })
    }

    pub(super) fn judge_reply_in_era(
        &mut self,
        member: NodeId,
        id: RequestId,
        result: Result<Reply, Error>,
    ) -> Check {
        let eras = self.eras();
        let (sent_in, era) = (eras.sent_in.remove(&id).unwrap_or_default(), eras.of_member[&member]);
        if let Ok(Reply::Kv(response)) = &result {
            let before = eras.shown.range(..sent_in).map(|(_, &revision)| revision).max();
            require!(
                Some(response.revision) > before,
                "{member:?} in {sent_in:?} shows {response:?} after {before:?}"
            );
            let shown = eras.shown.entry(era).or_default();
            *shown = response.revision.max(*shown);
        }
        if sent_in == era && self.is_judged(member) {
            self.tally.add("answers checked after a forced recovery", result.is_ok().into());
            return self.clients.handle_reply(id, result, self.now);
        }
        self.clients.ignore_reply(id);
        Ok(())
    }
}
