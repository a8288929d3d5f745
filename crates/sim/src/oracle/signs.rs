//! The signs of a dropped commit for which the manual promises a report. Where the disks show one, going on is not excused.
//!
//! These are the cases of "When a write can vanish unnoticed" in `docs/operating/limits.md`, read off the disks. They are asked only
//! about a commit that is really gone, so they need none of the rules by which a survey spares an outage that lost nothing.

use super::{Oracle, Written, format, raw_disk};
use crate::nodes::{NodeId, NodeSet, PerNode};
use crate::setup::address;
use caulk_consensus::{AckBound, EntryId, Index, Member, TermIndex};
use caulk_node::Status;
use caulk_storage::DROPS_SYNCS;
use std::cell::Cell;
use std::rc::Rc;

/// What the disks showed of a commit that no voter holds, when the first node came to look.
#[derive(Default)]
pub struct Signs {
    /// The first such commit.
    gone: Index,
    /// Why the voters must report it.
    on_voters: Option<String>,
    /// Those whose disks name it as committed, or a later entry.
    on_keepers: NodeSet,
    /// The commit that each of them names.
    named: PerNode<Index>,
    /// The first commit that the cluster has gone on without. That is after `gone` if keepers had copies of the ones between.
    pub(super) given_up: Cell<Index>,
    looks: Looks,
    /// The highest entry that each disk has dropped while it was on record.
    dropped_on_record: PerNode<TermIndex>,
    /// Those that were ready when they were last seen proven. The rest may have been left out of quorums.
    counting: NodeSet,
}

/// What a new look at the disks may change.
#[derive(Clone, Copy, Default, PartialEq)]
enum Looks {
    /// No node has started since the loss, so none has seen the disks yet.
    #[default]
    Replace,
    /// A node may rightly have gone by what they showed then. So a sign can be destroyed, and a new one comes too late.
    Narrow,
    /// Every disk will return as it was.
    Frozen,
}

impl Signs {
    pub fn handle_start(&mut self) {
        if self.looks == Looks::Replace && self.gone != Index::default() {
            self.looks = Looks::Narrow;
        }
    }

    /// The cluster has committed more, so whatever seemed to be gone was not.
    pub fn handle_commit(&mut self) {
        (self.gone, self.on_voters, self.on_keepers, self.looks) = Default::default();
    }

    pub fn handle_step(&mut self, member: NodeId, status: &Status) {
        if status.proven {
            self.counting =
                if status.counts { self.counting.with(member) } else { self.counting.without(member) };
        }
    }

    pub fn handle_keeper_harm(&mut self, keeper: NodeId) {
        self.on_keepers = self.on_keepers.without(keeper);
    }
}

impl Oracle {
    pub fn is_on_record(&self, member: NodeId) -> bool {
        let mut is_there = false;
        raw_disk::visit(self.host(member), |name, _| is_there |= name == DROPS_SYNCS);
        is_there
    }

    /// A power loss has silently taken these entries from a disk.
    pub(super) fn note_drop(&mut self, member: NodeId, lost: &[Rc<Written>]) {
        if let Some(highest) = lost.iter().map(|entry| entry.id.term_index()).max() {
            let is_on_record = self.is_on_record(member);
            self.signs.dropped_on_record[member] = if is_on_record { highest } else { TermIndex::default() };
        }
    }

    /// Call it after each fault.
    pub(super) fn look_for_signs(&mut self) {
        let is_due = self.excusable.is_some() && self.signs.looks != Looks::Frozen;
        let Some(gone) = is_due.then(|| self.first_without_a_copy()).flatten() else { return };
        let on_voters = self.sole_voters().and_then(|voters| {
            self.sign_in_stamps(&voters, gone).or_else(|| self.sign_on_record(&voters, gone))
        });
        let (naming, signs) = (self.keepers_that_name(gone), &mut self.signs);
        if signs.looks == Looks::Replace {
            naming.iter().for_each(|&(keeper, commit)| signs.named[keeper] = commit);
            let on_keepers = naming.iter().map(|&(keeper, _)| keeper).collect();
            (signs.gone, signs.on_voters, signs.on_keepers) = (gone.index, on_voters, on_keepers);
        } else {
            signs.on_voters = signs.on_voters.take().and(on_voters);
        }
    }

    pub(super) fn freeze_signs(&mut self) {
        self.look_for_signs();
        self.signs.looks = Looks::Frozen;
    }

    /// Why the voters should not have gone on without a commit.
    pub(super) fn overlooked_sign(&self) -> Option<&str> {
        self.signs.on_voters.as_deref()
    }

    /// Those who must bring a lost commit to light, however late they return.
    pub fn keepers_with_proof(&self) -> NodeSet {
        self.signs.on_keepers.filter(|keeper| self.signs.named[keeper] >= self.signs.given_up.get())
    }

    /// The voters, in the order of a stamp's bits. `None` during a change, or if disks are not suspected at all.
    fn sole_voters(&self) -> Option<Vec<NodeId>> {
        let [configuration] = &self.possible_configurations()[..] else { return None };
        let node_at = |member| self.setup.everyone().iter().find(|&it| Member::at(&address(it)) == member);
        let is_settled = configuration.other_voters() == configuration.voters() && !self.setup.trusts_disks();
        let voters = Option::<Vec<_>>::from_iter(configuration.voters().iter().map(node_at))?;
        let named = self.surely_named();
        (is_settled && voters.iter().all(|&voter| named.contains(voter))).then_some(voters)
    }

    /// Two disks provably dropped what they had acknowledged, and all but one are caught so, or provably behind.
    fn sign_in_stamps(&self, voters: &[NodeId], gone: EntryId) -> Option<String> {
        let acknowledged = self.acknowledged_before(voters, gone.index);
        let commit = acknowledged.0.iter().flatten().max_by_key(|entry| entry.id.index)?;
        let all = NodeSet::from_iter(voters.iter().copied());
        let caught = self.lacking(&acknowledged);
        let rest = all.filter(|voter| !self.ends_before(voter, commit));
        // That is the outage of a rack beside a voter that lags, unless a whole quorum is caught.
        let is_vouched = !rest.except(self.in_doubt()).is_empty() && caught.len() < all.len().min(4);
        (caught.len() >= 2 && rest.len() <= 1 && !is_vouched && self.keepers_with(commit).is_empty())
            .then(|| format!("stamps catch {caught:?}, and only {rest:?} have {:?}", commit.id))
    }

    /// Those whom the stamps that are left show to have dropped what they acknowledged.
    pub fn caught_by_stamps(&self) -> NodeSet {
        let gone = self.first_without_a_copy().map_or(Index(self.ledger.top().index.0 + 1), |it| it.index);
        let acknowledged = self.sole_voters().map(|voters| self.acknowledged_before(&voters, gone));
        self.lacking(&acknowledged.unwrap_or_default())
    }

    fn lacking(&self, acknowledged: &PerNode<Option<Rc<Written>>>) -> NodeSet {
        let lacks_it = |voter| acknowledged[voter].as_ref().is_some_and(|it| self.ends_before(voter, it));
        self.setup.everyone().filter(lacks_it)
    }

    pub(super) fn first_without_a_copy(&self) -> Option<EntryId> {
        let mut owed = self.ledger.committed_after(self.owed_after()).iter();
        owed.find(|entry| self.copies(entry).is_empty()).map(|entry| entry.id)
    }

    /// Whether neither a voter nor a keeper has this entry.
    pub fn is_gone(&self, entry: EntryId) -> bool {
        self.ledger.get(entry).is_some_and(|entry| self.disks_with(entry).is_empty())
    }

    /// For each voter, the newest commit that a surviving stamp says it had. Only those of the last leadership before `gone`
    /// count, and only since it last changed the members or trimmed the log.
    fn acknowledged_before(&self, voters: &[NodeId], gone: Index) -> PerNode<Option<Rc<Written>>> {
        let before = &self.ledger.committed_after(Index(0))[..gone.0 as usize - 1];
        let leader_id = before.last().map(|entry| entry.id.leader_id);
        let is_held = |entry: &&Rc<Written>| {
            Some(entry.id.leader_id) == leader_id && entry.id.index > self.ledger.written_trim.index
        };
        let is_recent = |entry: &&Rc<Written>| is_held(entry) && entry.configuration.is_none();
        let recent = &before[before.len() - before.iter().rev().take_while(is_recent).count()..];
        let mut acknowledged = PerNode::default();
        for entry in recent {
            let Some((places, distance)) = format::stamp(self.cluster(), entry.start(), &entry.bytes) else {
                continue;
            };
            let upto = entry.start().saturating_sub(distance);
            let Some(acked) = before.iter().rfind(|it| it.id.end <= upto).filter(is_held) else { continue };
            for (_, &voter) in voters.iter().enumerate().filter(|(place, _)| places >> place & 1 == 1) {
                let known: &mut Option<Rc<Written>> = &mut acknowledged[voter];
                if known.as_ref().is_none_or(|known| known.id.index < acked.id.index) {
                    *known = Some(acked.clone());
                }
            }
        }
        acknowledged
    }

    /// Whether `member`'s disk shows beyond doubt that its log ends before `entry`.
    fn ends_before(&self, member: NodeId, entry: &Written) -> bool {
        let (known, position) = (&self.nodes[member], entry.id.term_index());
        let mut from_there = self.ledger.ending_in(entry.start()..u64::MAX);
        self.can_deny(member)
            && self.witnesses_up_to(member) < position
            && raw_disk::metadata(self.host(member)).saved_bound < Some(AckBound::of(entry.id))
            && known.in_old_memo < position
            && !from_there.any(|later| self.has_header(member, later))
            && self.intact_entries(member).iter().all(|held| held.id.term_index() < position)
    }

    /// Every disk that dropped it was on record, or enough of them to have acknowledged it by themselves.
    fn sign_on_record(&self, voters: &[NodeId], gone: EntryId) -> Option<String> {
        let voters = NodeSet::from_iter(voters.iter().copied());
        let dropping = voters.filter(|voter| self.nodes[voter].taken_back >= gone.term_index());
        let known = dropping.filter(|voter| {
            self.signs.dropped_on_record[voter] >= gone.term_index() && !self.nodes[voter].wiped
        });
        let counted = known.filter(|voter| known == dropping || self.signs.counting.contains(voter));
        self.commit_at_once(counted).then(|| format!("{counted:?} dropped it while they were on record"))
    }

    /// Whether these are four voters, or all of fewer, and of more than one rack.
    pub fn commit_at_once(&self, voters: NodeSet) -> bool {
        let (everyone, rack) =
            (self.setup.everyone(), voters.iter().next().map(|it| self.setup.rack_mates(it)));
        let is_one_rack = rack.is_some_and(|rack| voters.except(rack).is_empty() && rack != everyone);
        voters.len() >= everyone.len().min(4) && !is_one_rack
    }

    /// Each with the commit that it names.
    fn keepers_that_name(&self, gone: EntryId) -> Vec<(NodeId, Index)> {
        let naming = self.listed(self.keepers_that(|_| true)).iter().filter_map(|keeper| {
            let saved = raw_disk::inspect(self.host(keeper));
            let commit =
                saved.commit.filter(|&commit| saved.damage.is_empty() && self.leads_to(gone, commit))?;
            Some((keeper, commit.index))
        });
        naming.collect()
    }
}
