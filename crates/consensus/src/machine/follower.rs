//! Taking a leader's entries, and the one way in which a log is ever cut.

use super::{Consensus, Following, Role, Standing};
use crate::durable::Halt;
use crate::message::{Ack, Append, Cargo, Fitness, Reply};
use crate::{AckBound, Batch, Chain, EntryId, EntryRange, Event, Member, Offset, Term, Write};

/// Committed batches kept in memory, in slices, for a follower that is a little behind.
const RECENT_SLICES: u64 = 4;

impl Consensus {
    pub(super) fn on_append(&mut self, from: Member, term: Term, append: Append) -> Option<Reply> {
        if term < self.term {
            return self.is_acknowledging().then_some(Reply::Denied { poll: false });
        }
        // A late append could ask again for a permit that has been dropped, and that would block a recovery.
        let (leader_id, trio_changes) = self.peers[from].trio_changes;
        if append.leader_id == leader_id && append.trio_changes < trio_changes {
            return None;
        }
        self.peers[from].trio_changes = (append.leader_id, append.trio_changes);
        if self.is_acknowledging() {
            self.raise_term(term);
        }
        // Even a node that acknowledges nothing wants to know where to forward its clients.
        if self.leader() != Some((from, append.leader_id)) {
            self.out.tell(Event::Follows { term, leader: from });
        }
        self.forget_reported_losses();
        let leader = Some((from, append.leader_id, self.now));
        self.role = Role::Follower(Following { leader, until: self.election_deadline() });
        if !self.is_acknowledging() {
            return None;
        }

        if let Cargo::Jump(chain) = &append.cargo
            && chain.end() == append.after
        {
            self.jump(chain, append.trim);
        }
        if !self.log.chain().contains(append.after) {
            return Some(Reply::Mismatch { attempt: append.attempt, chain: self.log.chain().clone() });
        }
        let upto = match append.cargo {
            Cargo::Entries(batch) if batch.range.after == append.after => self.take_entries(batch)?,
            _ => append.after,
        };
        self.learn_commit(if append.commit.end < upto.end { append.commit } else { upto });
        self.learn_trim(append.trim);
        self.release_permits(append.trio, append.wide);
        Some(Reply::Ack(Ack {
            upto,
            permit: self.use_permit(append.trio, upto.index),
            ticket: append.ticket,
            further: Some(self.log.end()).filter(|&end| end != upto),
            checkpoint: self.aged_checkpoint(),
            fitness: self.own_fitness(),
        }))
    }

    pub(super) fn own_fitness(&self) -> Fitness {
        Fitness { serving: self.is_serving(), ..self.fitness }
    }

    /// Returns the batch's last entry, or `None` if taking it would undo a commit or cost a block that
    /// cannot be read.
    fn take_entries(&mut self, batch: Batch) -> Option<EntryId> {
        let EntryRange { after, last } = batch.range;
        self.fill_holes(&batch);
        let shared = self.log.chain().overlap(&batch.range).map_or(after, |known| known.last);
        if let Some(new) = batch.within(&EntryRange { after: shared, last }) {
            if shared != self.log.end() && !self.adopt(self.log.chain().up_to(shared), self.log.trim()) {
                return None;
            }
            if self.repair.unreadable.bars(&new.range) {
                return None;
            }
            self.append(new);
        }
        Some(last)
    }

    pub(super) fn append(&mut self, batch: Batch) {
        if !self.log.unchained().ranges().is_empty() {
            self.cut(|_| false);
        }
        self.log.append(batch.clone(), RECENT_SLICES * self.config.io_unit_bytes);
        self.out.write(Write::Put(batch));
        self.out.remember();
        self.retention.mark_is_stale(self.now);
    }

    /// Moves on to a committed chain that this node's own cannot be joined to, since the log between them is
    /// trimmed. All that it had acknowledged is either in that history or can never be committed.
    pub(super) fn jump(&mut self, committed: &Chain, trim: EntryId) {
        let (from, to) = (self.log.end(), committed.end());
        if to.end <= self.log.commit().end || self.log.chain().contains(to) {
            return;
        }
        // The mark is about to leap. Until there is fill after it, a power loss would leave the node open-ended.
        if self.is_proven() && to.end > from.end {
            self.out.write(Write::Cut(to.end));
        }
        if self.adopt(committed.clone(), trim) {
            self.out.tell(Event::Jumped { from, to });
            self.learn_commit(to);
            self.repair.fetcher.hurry();
        }
    }

    /// Answers for `chain` from now on: what is not in it is cut, and what is not held of it is a hole.
    /// Returns false, and halts, if that would give up an entry that is known to be committed (R7).
    pub(super) fn adopt(&mut self, chain: Chain, trim: EntryId) -> bool {
        let is_allowed = self.answer_for(chain, trim);
        if is_allowed {
            self.cut(|_| false);
        }
        is_allowed
    }

    /// The first half of `adopt`. The mark comes down first, or a crash during the cut would look like a loss.
    pub(super) fn answer_for(&mut self, chain: Chain, trim: EntryId) -> bool {
        if !chain.allows(self.log.commit()) {
            self.halt(Halt::Diverged(self.log.commit().index));
            return false;
        }
        if let Standing::Unproven { mark, head, saved_head } = &mut self.standing {
            if !chain.allows(*mark) {
                let shared = self.log.chain().shared(&chain).filter(|shared| shared.end <= mark.end);
                *mark = shared.unwrap_or(EntryId::GENESIS);
            }
            if *head != AckBound::OPEN_ENDED {
                *head = chain.highest_within(*head);
            }
            (*saved_head, self.refilling, self.term_may_be_old) = (*head, AckBound::of(chain.end()), false);
        }
        let claimed = self.log.adopt(chain, trim);
        self.repair.unreadable = Default::default();
        self.save_now();
        self.out.write(Write::Claim(claimed));
        true
    }

    /// The second half: the disk's log ends where the chain does, or after the leftovers to `spare`.
    pub(super) fn cut(&mut self, spare: impl Fn(&EntryRange) -> bool) {
        let strays = self.log.give_up_leftovers(spare);
        let spared = self.log.unchained().ranges().iter().map(|range| range.last.end);
        self.out.write(Write::SetAside(strays));
        self.out.write(Write::Cut(spared.fold(self.log.end().end, Offset::max)));
    }
}
