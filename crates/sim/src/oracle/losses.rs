//! What a fault destroyed, and whether that is a reason to refuse, or an excuse for going on without it.

use super::ledger::Fate;
use super::{NodeHistory, Oracle, Written, format, raw_disk};
use crate::disk::damage::Harm;
use crate::disk::{PowerLoss, Remains, Rng, lose_power};
use crate::fault_kinds::DiskDamage;
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::{Excuse, Stop};
use caulk_consensus::{AckBound, EntryId, Index, Offset, TermIndex};
use std::rc::Rc;
use std::time::Duration;

pub enum Cause {
    /// `since` is the earliest time, by the world's clock, of anything that it may have undone.
    PowerLoss {
        lied: bool,
        torn: bool,
        garbled: bool,
        since: Duration,
    },
    DiskDamage(DiskDamage),
}

/// What one disk held before a fault.
pub struct Before {
    entries: Vec<Rc<Written>>,
    /// Uncommitted entries that it had begun to write, and visibly not finished.
    torn: Vec<Rc<Written>>,
    saved_open_end: bool,
}

/// What a fault did to one disk.
pub struct Effect {
    cause: Cause,
    /// It left an older copy of the metadata, from when the node could not tell where its log ended.
    reopened_end: bool,
    lost: Vec<Rc<Written>>,
    /// Torn entries that now look as if they had been finished and then ruined.
    disguised: Vec<Rc<Written>>,
    /// It took the last copy of something that matters.
    pub is_fatal: bool,
}

impl Oracle {
    /// For [`Oracle::weigh`] to compare with after a fault.
    pub fn before_fault(&self, member: NodeId) -> Before {
        let entries = self.intact_entries(member);
        let begun = entries.last().into_iter().flat_map(|last| self.ledger.branch(last.id));
        let torn = begun
            .filter(|entry| self.shows_blank(member, entry) && !self.holds(member, entry))
            .cloned()
            .collect();
        Before { entries, torn, saved_open_end: self.has_saved_open_end(member) }
    }

    /// Finds the committed entries that no honest power loss could take, by trying the one that takes most.
    pub fn note_what_is_synced(&mut self, member: NodeId) {
        let (disk, mut synced) = (self.host(member).disk.clone(), self.intact_entries(member));
        let (image, loss) = (
            disk.image(),
            PowerLoss { at: Duration::ZERO, forget: Duration::ZERO, remains: Remains::Nothing },
        );
        lose_power(&*disk, loss, &mut Rng::with_seed(0)).expect("memory does not fail");
        synced.retain(|entry| self.ledger.is_committed(entry.id) && self.holds(member, entry));
        // Taking back the write that repaired an unreadable block shows its old bytes, which no reader could have had.
        synced.retain(|entry| self.nodes[member].unreadable.iter().all(|other| other.id != entry.id));
        disk.revert(image);
        self.nodes[member].synced = synced;
    }

    pub fn weigh(&self, member: NodeId, before: &Before, cause: Cause) -> Effect {
        let after = self.intact_entries(member);
        let key = |entry: &Rc<Written>| (entry.id.end, entry.id.hash);
        let lost: Vec<_> = before
            .entries
            .iter()
            .filter(|entry| after.binary_search_by_key(&key(entry), key).is_err())
            .cloned()
            .collect();
        let is_disk_damage = matches!(cause, Cause::DiskDamage(_));
        let matters = |entry: &Written| match self.ledger.is_committed(entry.id) {
            true => entry.id.index > self.owed_after(),
            false => is_disk_damage && entry.id.term_index() > self.ledger.top().term_index(),
        };
        let wiped = self.setup.everyone().filter(|other| self.nodes[other].wiped).with(member);
        let is_fatal = lost.iter().any(|entry| {
            matters(entry) && self.copies(entry).is_empty() && self.keepers_with(entry).is_empty()
        }) || matches!(
            cause,
            Cause::DiskDamage(DiskDamage::Wipe | DiskDamage::Remount(_) | DiskDamage::OlderCopy)
        ) && wiped.len() >= self.setup.majority()
            || !self.can_rebuild(self.setup.everyone());
        let reopened_end = !before.saved_open_end && self.has_saved_open_end(member);
        let is_local = matches!(cause, Cause::DiskDamage(DiskDamage::At(..) | DiskDamage::Unreadable(_)));
        let is_disguised = |entry: &&Rc<Written>| is_local && !self.shows_blank(member, entry);
        let disguised = before.torn.iter().filter(is_disguised).cloned().collect();
        Effect { cause, reopened_end, lost, disguised, is_fatal }
    }

    pub fn handle_fault(
        &mut self,
        member: NodeId,
        Effect { cause, reopened_end, lost, disguised, .. }: Effect,
    ) {
        disguised.iter().for_each(|entry| entry.fate.set(Fate { destroyed: true, ..entry.fate.get() }));
        // Zeros, also where the fill is taken back, or a misplaced block can happen to complete an entry that was torn.
        if let Cause::DiskDamage(DiskDamage::At(Harm::Zero | Harm::Misplace(_), _))
        | Cause::PowerLoss { lied: true, .. } = cause
        {
            self.look_for_new_entries(member);
        }
        let is_silent = matches!(cause, Cause::PowerLoss { lied: true, .. });
        let is_copy = matches!(cause, Cause::DiskDamage(DiskDamage::OlderCopy));
        if is_copy {
            self.note_image(member);
            let files = raw_disk::metadata_fingerprints(self.host(member));
            self.nodes[member].copied_metadata.extend(files);
        }
        let is_damage = matches!(cause, Cause::DiskDamage(_));
        if let Cause::DiskDamage(DiskDamage::Unreadable(_)) = cause {
            self.nodes[member].unreadable.extend(lost.iter().cloned());
        }
        if is_silent {
            self.note_drop(member, &lost);
        }
        let known = &mut self.nodes[member];
        known.has_ever_gone_back |= is_silent || is_copy;
        let taken_back = lost.iter().filter(|_| is_silent).map(|entry| entry.id.term_index());
        known.taken_back = taken_back.fold(known.taken_back, TermIndex::max);
        for entry in lost {
            let fate = entry.fate.get();
            // A tear can leave less than a word of the fill, and then looks just like damage.
            let is_ambiguous =
                matches!(cause, Cause::PowerLoss { torn: true, .. }) && !self.shows_blank(member, &entry);
            if is_ambiguous {
                self.nodes[member].torn_unseen = self.nodes[member].torn_unseen.max(entry.id.term_index());
            }
            if is_damage && !self.nodes[member].overlooked.contains(&entry.id) {
                let known = &mut self.nodes[member];
                known.ruined.push(entry.clone());
                known.cut_short.retain(|&id| id != entry.id);
                known.is_cut_short_unsorted = true;
                // After a power loss there is no memo. It has answered only for what it had when it was last proven.
                let answered_for = match known.unproven {
                    false => Some(known.reached),
                    true => Some(known.proven_end).filter(|_| !known.recovering),
                };
                let is_cut_short = answered_for.is_some_and(|end| entry.id.term_index() > end);
                known.cut_short.extend(is_cut_short.then_some(entry.id));
            }
            let (dropped, destroyed) =
                (fate.dropped || is_silent, fate.destroyed || is_damage || is_ambiguous);
            let extinct = fate.extinct || (dropped || destroyed) && self.copies(&entry).is_empty();
            entry.fate.set(Fate { dropped, destroyed, extinct });
        }
        // Damage to the metadata can hide an entry that was ruined earlier, by lowering `synced_to` below a drop.
        let first_drop = is_damage.then(|| self.first_visible_drop(member)).flatten();
        let is_hidden = |entry: &&Rc<Written>| {
            first_drop.is_some_and(|first| first < entry.id.index)
                && self.ledger.is_committed(entry.id)
                && !self.has_header(member, entry)
        };
        for entry in self.nodes[member].ruined.iter().filter(is_hidden) {
            entry.fate.set(Fate { dropped: true, ..entry.fate.get() });
        }
        // A ruined copy is evidence too, and can be lost without a sign.
        for entry in self.ledger.committed_after(self.owed_after()).iter().filter(|_| is_silent) {
            if entry.fate.get().destroyed && !self.holds(member, entry) {
                entry.fate.set(Fate { dropped: true, ..entry.fate.get() });
            }
        }
        self.checkpoints_damaged |= match &cause {
            Cause::DiskDamage(DiskDamage::At(_, spot) | DiskDamage::Unreadable(spot)) => {
                format::checkpoint(&spot.file).is_some()
            }
            Cause::DiskDamage(disk_damage) => {
                matches!(disk_damage, DiskDamage::Wipe | DiskDamage::Remount(_) | DiskDamage::OlderCopy)
            }
            Cause::PowerLoss { lied, .. } => *lied && self.setup.config.strict_recovery,
        };
        let has_open_end =
            matches!(cause, Cause::DiskDamage(DiskDamage::Remount(_))) && self.has_saved_open_end(member);
        // Damage that leaves neither a segment nor any readable metadata is as good as a wipe: the node begins a new directory.
        let mut is_emptied = is_damage && raw_disk::synced_to(self.host(member)).is_none();
        raw_disk::visit(self.host(member), |name, _| is_emptied &= format::segment(name).is_none());
        let known = &mut self.nodes[member];
        known.end_hidden |= match cause {
            Cause::PowerLoss { lied, since, .. } => lied && known.end_hidden_at >= Some(since),
            Cause::DiskDamage(_) => is_copy,
        };
        if reopened_end && known.end_hidden_at.is_some() {
            known.end_blurred = Some(Excuse::OldMetadata);
        }
        if is_silent || is_copy {
            (known.reached, known.has_lied) = (TermIndex::default(), true);
        }
        if is_silent || is_damage {
            known.reported_damage.clear();
            known.synced.clear();
        }
        if is_emptied {
            (known.gone_with_directory, known.unrefilled) =
                (known.ruined.len(), Some(self.ledger.top().index));
        }
        // A copy is another directory, of which the memo knows nothing.
        known.memo_lost |= is_copy;
        if let Cause::DiskDamage(DiskDamage::Remount(earlier)) = cause {
            (known.remounted, known.may_be_learner) = (earlier.is_some(), earlier.is_some());
            known.ruined_unseen = known.remounted;
            // It may have been left before it had recovered from being empty.
            known.end_hidden |= has_open_end;
        }
        known.wiped |=
            is_copy || matches!(cause, Cause::DiskDamage(DiskDamage::Wipe | DiskDamage::Remount(_)));
        known.unproven |= matches!(
            cause,
            Cause::DiskDamage(DiskDamage::Wipe | DiskDamage::Remount(_) | DiskDamage::OlderCopy)
        );
        known.damaged |= !matches!(cause, Cause::PowerLoss { lied: false, garbled: false, .. });
        known.write_spoiled |= matches!(cause, Cause::PowerLoss { torn: true, .. });
        known.damaged_while_running |= matches!(cause, Cause::DiskDamage(_));
        self.look_for_metadata(member);
        if self.nodes[member].damaged && (is_copy || raw_disk::synced_to(self.host(member)).is_none()) {
            self.look_for_gap(member);
        }
        self.reconsider(member);
    }

    /// A failed sync tears a write as a power loss does, and it too can leave less than a word of the fill. The entry then
    /// looks like one that was finished and has rotted. `written` is what the log held from `start` on, before the tear.
    pub(super) fn handle_failed_sync(&mut self, member: NodeId, start: Offset, written: &[u8]) {
        let was_whole = |entry: &Written| {
            entry.start() >= start && written[(entry.start() - start) as usize..].starts_with(&entry.bytes)
        };
        let looks_rotten = |entry: &Written| !self.holds(member, entry) && !self.shows_blank(member, entry);
        let mut highest = self.nodes[member].torn_unseen;
        for entry in self.ledger.ending_in(start..start + written.len() as u64) {
            if !self.ledger.is_committed(entry.id) && was_whole(entry) && looks_rotten(entry) {
                entry.fate.set(Fate { destroyed: true, ..entry.fate.get() });
                highest = highest.max(entry.id.term_index());
            }
        }
        self.nodes[member].torn_unseen = highest;
    }

    pub(super) fn look_for_new_entries(&mut self, member: NodeId) {
        let extent = raw_disk::extent(self.host(member));
        self.ledger.read_entries(extent.start, &raw_disk::read_log(self.host(member), extent));
    }

    /// A boot that completes a torn repair covers the fill that showed through it, which may have been the last.
    pub(super) fn look_after_boot(&mut self, member: NodeId) {
        let Some(before) = self.nodes[member].intact_at_start.take() else { return };
        if self.intact_entries(member).len() > before && !self.shows_its_end(member) {
            self.nodes[member].end_hidden = true;
        }
    }

    /// With no `synced_to`, or a copy's, fill before an intact entry may as well be a finished write that was dropped.
    fn look_for_gap(&mut self, member: NodeId) {
        let Some(last) = self.intact_entries(member).pop().map(|entry| entry.id) else { return };
        let has_gap = self.ledger.branch(last).any(|entry| !self.holds(member, entry));
        if last.term_index() > self.ledger.top().term_index() && has_gap {
            self.nodes[member].end_blurred = Some(Excuse::TornWithoutMetadata);
        }
    }

    pub fn handle_memo_lost(&mut self, member: NodeId) {
        self.nodes[member].is_known_to_drop |= self.nodes[member].has_run_since_going_back;
        self.nodes[member].was_on_record |= self.nodes[member].is_on_record;
        (self.nodes[member].memo_lost, self.nodes[member].unproven) = (true, true);
        self.reconsider(member);
    }

    /// Looks at what the evidence now is, after some of it was lost.
    fn reconsider(&mut self, member: NodeId) {
        let known = &self.nodes[member];
        let may_be_hidden = known.damaged || known.write_spoiled;
        self.nodes[member].end_hidden = known.end_hidden || may_be_hidden && !self.shows_its_end(member);
        self.find_excusable_loss();
    }

    /// A block that a node has given up reading is damaged, as far as anyone can tell. One that it read at a second
    /// try is not, and nor is the rest of its disk.
    pub(super) fn handle_unread_blocks(&mut self, member: NodeId, blocks: &[(u64, u64)]) {
        let lasting = self.host(member).state().unreadable.len();
        self.host(member).state().unreadable.extend(blocks);
        self.find_excusable_loss();
        self.host(member).state().unreadable.truncate(lasting);
    }

    /// Finds the committed entries of which a silent disk has left neither a copy nor a witness.
    pub(super) fn find_excusable_loss(&mut self) {
        self.possible_voter_sets().into_iter().for_each(|voters| self.find_excusable_loss_among(voters));
        self.look_for_signs();
    }

    fn find_excusable_loss_among(&mut self, voters: NodeSet) {
        let is_gone = |entry: &Written| !voters.iter().any(|member| self.holds(member, entry));
        let is_dropped = |entry: &&Rc<Written>| entry.fate.get().dropped && is_gone(entry);
        if !self.ledger.committed_after(self.ledger.trim.index).iter().any(|entry| is_dropped(&entry)) {
            return;
        }
        let witnessed = voters.iter().map(|member| self.witnesses_up_to(member)).max().unwrap_or_default();
        let committed = self.ledger.committed_after(Index(0));
        let unwitnessed = &committed[committed.partition_point(|entry| entry.id.term_index() <= witnessed)..];
        // A majority that lost it to damage alone must refuse, whatever the others dropped.
        let is_traceless = |entry: &&Rc<Written>| {
            let got_so_far = voters.filter(|m| {
                self.nodes[m].reached >= entry.id.term_index() && !self.passes_for_named(m, witnessed)
            });
            // A directory that had it may yet be mounted again.
            let is_unmounted =
                |m: NodeId| self.nodes[m].wiped && self.nodes[m].served_on != self.directory(m);
            is_dropped(entry)
                && got_so_far.len() < voters.majority()
                && !got_so_far.iter().any(is_unmounted)
                && !self.is_followed_by_a_commit(entry, voters)
        };
        let Some(dropped) = unwitnessed.iter().find(is_traceless) else { return };
        // A disk that goes back in time also takes back the checkpoints for which earlier entries were deleted.
        let checkpointed = self.whole_checkpoints(voters).next().unwrap_or_default();
        let was_deleted = |entry: &&Rc<Written>| {
            checkpointed < entry.id.index && entry.id.index <= self.ledger.trim.index && is_gone(entry)
        };
        let first = unwitnessed.iter().find(was_deleted).map_or(dropped.id.index, |entry| entry.id.index);
        let from = self.ledger.first_resting_on(first.min(dropped.id.index));
        let is_mixed = dropped.fate.get().destroyed;
        let excuse = if is_mixed { Excuse::DroppedAndDestroyed } else { Excuse::QuorumDropped };
        if self.excusable.is_none() {
            self.note_what_keepers_know();
        }
        self.excusable = self.excusable.filter(|&(earlier, _)| earlier <= from).or(Some((from, excuse)));
    }

    /// The first commit past `synced_to` that an unproven node's disk has dropped. A ruined header beyond that is, byte for byte,
    /// damage to unwritten space.
    fn first_visible_drop(&self, member: NodeId) -> Option<Index> {
        let known = &self.nodes[member];
        let synced_to =
            raw_disk::synced_to(self.host(member)).filter(|_| known.unproven && !known.ruined.is_empty())?;
        let mut since_synced_to = self.ledger.committed_after(synced_to.index).iter();
        since_synced_to
            .find(|entry| entry.fate.get().dropped && self.shows_blank(member, entry))
            .map(|entry| entry.id.index)
    }

    /// Whether a commit has no copy left, though no damage ever touched it.
    pub fn has_lost_a_commit_to_drops_alone(&self) -> bool {
        let mut owed = self.ledger.committed_after(self.owed_after()).iter();
        owed.any(|entry| {
            entry.fate.get().extinct
                && !entry.fate.get().destroyed
                && self.copies(entry).union(self.keepers_with(entry)).is_empty()
        })
    }

    /// Why the cluster may refuse even with every member there. `None` if it must recover.
    pub fn why_refuse(&self) -> Option<Stop> {
        self.reasons_to_refuse().min_by_key(Stop::weakness)
    }

    /// Those of each set of voters that may be in force. Keepers and dropped syncs are reported differently, so both may be given.
    pub(super) fn reasons_to_refuse(&self) -> impl Iterator<Item = Stop> {
        self.possible_voter_sets().into_iter().flat_map(|voters| {
            let reason = self.why_refuse_among(voters);
            let is_open = matches!(reason, None | Some(Stop::Excused(Excuse::NoKeeperVouches)));
            let drops = is_open.then(|| self.why_drops_refuse(voters)).into_iter().flatten();
            let past_a_hole = (is_open && self.may_hide_ends_past_holes(voters)).then_some(Excuse::PastAHole);
            reason.into_iter().chain(drops.chain(past_a_hole).map(Stop::Excused))
        })
    }

    fn why_refuse_among(&self, voters: NodeSet) -> Option<Stop> {
        let mut held: Vec<_> =
            voters.iter().flat_map(|member| self.intact_entries(member)).map(|entry| entry.id.hash).collect();
        held.sort();
        let is_gone = |entry: &Rc<Written>| {
            held.binary_search(&entry.id.hash).is_err() && !self.is_owed_by_a_keeper(entry.id)
        };
        // That a removed member has heard of a trim does not help the voters.
        let heard = self.sure_members().union(voters).iter().map(|member| self.nodes[member].trim).max();
        for gone in
            self.ledger.committed_after(heard.unwrap_or_default()).iter().filter(|entry| is_gone(entry))
        {
            // Nodes that have already set out to go on without a traceless entry cut its predecessors themselves.
            let is_excusable = self.excusable.is_some_and(|(from, _)| from <= gone.id.index);
            // A copy on a node that is no voter may not be asked for.
            let is_elsewhere = !self.copies(gone).is_empty();
            if gone.fate.get().extinct || is_excusable || is_elsewhere {
                return Some(Stop::CorrectRefusal("an acknowledged entry has no intact copy"));
            } else if gone.id.index > self.highest_trim_heard {
                return Some(Stop::Violation(format!("{:?} is gone, and no fault is to blame", gone.id)));
            }
        }
        if !self.can_rebuild(voters) {
            return Some(match self.checkpoints_damaged || self.can_rebuild(self.setup.everyone()) {
                true => Stop::CorrectRefusal("the log is trimmed, and no checkpoint can be pieced together"),
                false => Stop::Violation(
                    "the log is trimmed with no checkpoint left, and no fault is to blame".into(),
                ),
            });
        }
        let top = self.ledger.top();
        let mut beyond =
            self.ledger.ending_in(0..Offset::MAX).filter(|entry| entry.id.term_index() > top.term_index());
        let was_finished_and_is_gone = |entry: &Rc<Written>| {
            let is_in_old_memo =
                voters.iter().any(|voter| self.nodes[voter].in_old_memo >= entry.id.term_index())
                    || self.is_in_another_memo(entry);
            // K3: the copy of the metadata that rested may be from before its node rightly cut the entry.
            let is_in_old_copy = || {
                voters
                    .iter()
                    .any(|it| self.nodes[it].fell_back && self.witnesses_up_to(it) >= entry.id.term_index())
            };
            is_gone(entry)
                && (entry.fate.get().dropped
                    || entry.fate.get().destroyed
                    || is_in_old_memo
                    || is_in_old_copy())
        };
        if beyond.any(|entry| {
            self.ledger.branch(entry.id).any(was_finished_and_is_gone) && self.is_pointed_to(entry, voters)
                || self.ledger.branch(entry.id).any(is_gone)
                    && (self.may_be_left_by_a_cut(entry, voters) || self.was_reported_lost(entry))
        }) {
            return Some(Stop::Excused(Excuse::FinishedEntryGone));
        }
        let has_forgotten = |voter| {
            self.nodes[voter].lost_metadata
                || self.nodes[voter].has_lied && self.nodes[voter].ever_lost_metadata
        };
        if self.ledger.top() == EntryId::GENESIS && voters.iter().all(has_forgotten) {
            return Some(Stop::Excused(Excuse::MembersUnknown));
        }
        let lone = || self.may_have_gone_on_alone().then_some(Excuse::LoneVoterUnproven);
        self.why_tails_are_unknown(voters)
            .or_else(lone)
            .or_else(|| self.why_keepers_refuse(voters, is_gone))
            .map(Stop::Excused)
    }

    /// Whether anything is left to show that `entry` may have been acknowledged: a node that knows it finished
    /// writing that far, or a majority that cannot rule it out.
    fn is_pointed_to(&self, entry: &Written, voters: NodeSet) -> bool {
        let position = entry.id.term_index();
        let named = self.surely_named().except(self.without_terms());
        let knows =
            |member| self.nodes[member].end.term_index().max(self.witnesses_up_to(member)) >= position;
        let doubts = |member| {
            let known: &NodeHistory = &self.nodes[member];
            let holds_more =
                || self.intact_entries(member).iter().any(|held| held.id.term_index() >= position);
            // Its memo, or an earlier start, saw the entry before the disk took it back, and it has saved that.
            // A saved bound is no excuse alone: the node must really have written so far.
            let saved_bound = || raw_disk::metadata(self.host(member)).saved_bound;
            let remembers = || {
                known.taken_back.max(known.in_old_memo) >= position
                    && saved_bound() >= Some(AckBound::of(entry.id))
            };
            known.end_hidden
                || known.end_blurred.is_some()
                || !named.contains(member)
                || known.reached.max(known.torn_unseen) >= position
                || holds_more()
                || self.has_ruined_copy(member, entry)
                || remembers()
        };
        self.setup.everyone().iter().any(knows)
            || self.is_in_another_memo(entry)
            || self.outlasts_a_blackout(entry, voters)
            || voters.filter(doubts).len() >= voters.majority()
    }

    /// A node reads only the memo of the machine that it is on. But what it has said from the other may count until it has
    /// recovered.
    fn is_in_another_memo(&self, entry: &Written) -> bool {
        self.hosts.iter().zip(&self.nodes.0).any(|(host, known)| {
            let may_be_told = |machine: &usize| known.recovering || *machine == host.state().machine;
            (0..2).filter(may_be_told).any(|machine| known.in_other_memo[machine] >= entry.id.term_index())
        })
    }

    fn why_tails_are_unknown(&self, voters: NodeSet) -> Option<Excuse> {
        let nodes = || voters.iter().map(|member| &self.nodes[member]);
        if nodes().filter(|known| known.memo_lost && known.end_hidden).count() >= voters.majority() {
            return Some(Excuse::TailsUnknown);
        }
        let unsure = nodes().filter(|known| {
            (known.memo_lost || known.fell_back) && (known.end_hidden || known.end_blurred.is_some())
        });
        let unsure: Vec<_> = unsure.collect();
        let excuse = unsure.iter().find_map(|known| known.end_blurred).unwrap_or(Excuse::OldMetadata);
        if unsure.len() >= voters.majority() {
            return Some(excuse);
        }
        let hidden = self.with_hidden_ends(voters);
        if hidden.len() >= voters.majority() {
            return Some(Excuse::MajorityWiped);
        }
        let hidden = hidden.union(self.admitted_unseen(voters));
        // Another directory knows nothing of what the named one acknowledged, and only a majority can admit it.
        let is_stuck = |&(of, unnamed): &(NodeSet, NodeSet)| {
            of == voters
                && (unnamed.len() >= voters.half() || unnamed.union(hidden).len() >= voters.majority())
        };
        if self.unnamed_voters().iter().any(is_stuck) {
            return Some(Excuse::OtherDirectories);
        }
        let unsure = hidden.union(self.without_terms());
        let may_hide_an_epoch = |&(of, unnamed): &(NodeSet, NodeSet)| {
            of == voters
                && voters.filter(|voter| unnamed.union(unsure).contains(voter)).len() >= voters.majority()
        };
        self.unnamed_voters().iter().any(may_hide_an_epoch).then_some(Excuse::TermsUnknown)
    }

    /// The memo of a disk that is gone says nothing, since the member may have run elsewhere after it was written.
    fn with_hidden_ends(&self, voters: NodeSet) -> NodeSet {
        let is_hidden = |known: &NodeHistory| {
            (known.unproven || known.recovering && known.lost_metadata || known.memo_lost || known.fell_back)
                && (known.end_hidden || known.end_blurred.is_some())
        };
        voters.filter(|member| is_hidden(&self.nodes[member]))
    }

    /// An earlier directory can be made a learner and admitted in one step, and so never be seen as one.
    fn admitted_unseen(&self, voters: NodeSet) -> NodeSet {
        voters.filter(|member| self.nodes[member].may_be_learner && self.nodes[member].end_hidden)
    }

    /// L2041: whether a majority cannot tell where their logs ended, counting those that may have forgotten a jump. Until it has a target,
    /// each later start of such a node reads its tail in the same way, however many copies it finds.
    fn may_hide_ends_past_holes(&self, voters: NodeSet) -> bool {
        let known_commit = voters.iter().map(|voter| self.nodes[voter].commit.end).max().unwrap_or_default();
        // In a blackout, such bytes are taken for a torn write.
        let has_more = |voter| {
            !self.is_blacked_out(voters) && self.end_of_bytes_past_a_hole(voter) > Some(known_commit)
                || self.hides_an_end_past_a_hole(voter)
        };
        let jumpers = voters.filter(|voter| self.is_without_its_term(voter) && has_more(voter));
        let unnamed = self.unnamed_voters().into_iter().filter(|it| it.0 == voters).map(|it| it.1);
        let others = [self.with_hidden_ends(voters), self.admitted_unseen(voters), self.without_terms()];
        let unsure = unnamed.chain(others).fold(jumpers, NodeSet::union).filter(|it| voters.contains(it));
        !jumpers.is_empty() && unsure.len() >= voters.majority()
    }

    /// Whether it has started from one copy of its metadata or none.
    fn is_without_its_term(&self, member: NodeId) -> bool {
        let known: &NodeHistory = &self.nodes[member];
        // What it has saved is no excuse alone: that must once have been true.
        let is_back_there = || raw_disk::metadata(self.host(member)).term_may_be_old;
        known.fell_back
            || known.lost_metadata
            || (known.ever_fell_back || known.ever_lost_metadata) && is_back_there()
    }

    /// R12: those, while a voter is on another directory.
    fn without_terms(&self) -> NodeSet {
        let is_one_unmounted = self.surely_named() != self.setup.everyone();
        self.setup.everyone().filter(|member| is_one_unmounted && self.is_without_its_term(member))
    }
}
