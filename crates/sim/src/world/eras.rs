//! Judging nodes and clients once a forced recovery has begun, when there may be several histories at once.
//!
//! Each forced recovery begins an *era*, and a member that missed it lives on in the old one for a while. Each era must
//! have one history, and revisions must rise from era to era. Beyond that, clients are judged in full by the history of
//! the newest era that has committed an entry of its own. What nodes of other eras say is left out of that.

use super::World;
use crate::aftermath::Aftermath;
use crate::oracle::Sighting;
use crate::outcome::{Check, require};
use caulk_consensus::{EntryId, LeaderId, Member};
use caulk_node::{Error, Reply, RequestId};

impl World {
    pub fn aftermath(&mut self) -> &mut Aftermath {
        self.aftermath.as_mut().expect("an operator is at work")
    }

    pub(super) fn judge_step_in_era(&mut self, member: Member, seen: &Sighting) -> Check {
        self.aftermath().eras.insert(member, seen.era);
        let top = self.aftermath().commits.entry(seen.era).or_insert(EntryId::GENESIS);
        let (low, high) =
            if top.index < seen.commit.index { (*top, seen.commit) } else { (seen.commit, *top) };
        *top = high;
        require!(
            self.oracle.leads_to(low, high),
            "{member:?} is in {:?}, where both {low:?} and {high:?} are committed",
            seen.era
        );
        self.clients.trimmed = self.clients.trimmed.max(seen.trim.index);
        let has_own_commit = seen.era != LeaderId::default() && high.leader_id.term >= seen.era.term;
        if has_own_commit && seen.era >= self.aftermath().judged.0 {
            self.judge_clients_by(seen, high)?;
        }
        Ok(())
    }

    /// Hands the clients' judge what it lacks of the history up to `top`.
    fn judge_clients_by(&mut self, seen: &Sighting, top: EntryId) -> Check {
        let (_, mut known) = std::mem::replace(&mut self.aftermath().judged, (seen.era, top));
        if !self.oracle.leads_to(known, top) {
            self.tally.add("histories by which clients were judged afresh", 1);
            self.clients.forget_history();
            known = EntryId::GENESIS;
        }
        let entries = self.oracle.entries_between(known, top);
        entries.iter().try_for_each(|entry| self.clients.handle_commit(entry, seen.time))
    }

    /// Whether what `member` says now belongs to the history that clients are judged by.
    pub(super) fn is_judged(&self, member: Member) -> bool {
        self.aftermath.as_ref().is_none_or(|Aftermath { eras, judged: (era, _), .. }| {
            *era != LeaderId::default() && eras.get(&member) == Some(era)
        })
    }

    pub(super) fn judge_reply_in_era(
        &mut self,
        member: Member,
        id: RequestId,
        result: Result<Reply, Error>,
    ) -> Check {
        let aftermath = self.aftermath();
        let (sent_in, era) = (aftermath.sent_in.remove(&id).unwrap_or_default(), aftermath.eras[&member]);
        if let Ok(Reply::Kv(response)) = &result {
            let before = aftermath.shown.range(..sent_in).map(|(_, &revision)| revision).max();
            require!(
                Some(response.revision) > before,
                "{member:?} in {sent_in:?} shows {response:?} after {before:?}"
            );
            let shown = aftermath.shown.entry(era).or_default();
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
