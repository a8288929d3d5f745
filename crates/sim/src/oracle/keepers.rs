//! What each keeper has held and heard, and whether the voters can ask it.

use super::{Observation, Oracle, Written, raw_disk};
use crate::nodes::{NodeId, NodeSet, PerNode};
use crate::outcome::{Check, require};
use crate::setup::address;
use caulk_consensus::{EntryId, Member, RunId, Tail, TermIndex};
use caulk_node::Status;
use std::time::Duration;

/// As the protocol says.
const RUNS_REMEMBERED: usize = 16;

/// What has happened to a keeper.
#[derive(Clone, Default)]
pub struct KeeperHistory {
    /// The highest entry that it knew of when it was last seen.
    pub end: EntryId,
    /// The same without what it has had only a note of, and so may forget with its run.
    pub synced_end: EntryId,
    /// It has ever known of a commit.
    pub knows_a_commit: bool,
    /// The highest that the end has ever been, and the racks that it has been in since.
    reached: (TermIndex, Vec<Option<String>>),
    highest_term: u32,
    /// Since when it has run, on a working disk, and with a fair link to every voter.
    pub at_hand_since: Option<Duration>,
    /// When a fault last took something from its disk.
    pub harmed_at: Option<Duration>,
    pub run: Option<RunId>,
    /// How many it has had, and whether one has counted while it was not power-safe.
    runs: usize,
    was_ordinary: bool,
    /// It has been power-safe by its flag, and its disk has undone a sync or been put back.
    was_declared: bool,
    has_gone_back: bool,
    /// How far it had got when it last did so after it had been power-safe.
    broke_declaration_at: Option<TermIndex>,
    /// The leader has said that this run counts.
    counts: bool,
    /// For each voter: from when until when it was seen to have just one roster, which named this run.
    named: PerNode<Option<(Duration, Duration)>>,
}

impl Oracle {
    pub fn handle_keeper_step(
        &mut self,
        keeper: NodeId,
        tail: Option<Tail>,
        seen: &Observation,
        status: &Status,
    ) -> Check {
        let known = self.keepers.entry(keeper).or_default();
        (known.end, known.counts) = (seen.end, status.counts);
        known.knows_a_commit |= seen.commit != EntryId::GENESIS;
        let held = tail.iter().flat_map(|it| it.entries.ranges()).map(|range| range.last);
        let synced = held.chain([seen.commit]).max_by_key(EntryId::term_index).unwrap_or_default();
        known.synced_end = std::cmp::min_by_key(synced, seen.end, EntryId::term_index);
        let run = tail.map(|tail| tail.run);
        if std::mem::replace(&mut known.run, run) != run {
            (known.named, known.runs) = (PerNode::default(), known.runs + 1);
        }
        known.was_declared |= status.power_safe;
        known.was_ordinary |= run.is_some() && !status.power_safe;
        require!(known.has_gone_back || !status.drops_syncs, "{keeper:?} blames an honest disk");
        require!(
            !(status.drops_syncs && status.power_safe),
            "{keeper:?} keeps its standing on a disk that is on record"
        );
        known.highest_term = known.highest_term.max(status.term);
        if seen.end.term_index() > known.reached.0 {
            known.reached = (seen.end.term_index(), Vec::new());
        }
        if !known.reached.1.contains(&status.rack) {
            known.reached.1.push(status.rack.clone());
        }
        if !status.damage.is_empty() || seen.sync_failed {
            self.handle_keeper_harm(keeper);
        }
        Ok(())
    }

    /// Its disk has undone a sync, or been put back.
    pub fn handle_keeper_going_back(&mut self, keeper: NodeId) {
        let known = self.keepers.entry(keeper).or_default();
        known.has_gone_back = true;
        known.broke_declaration_at = known.was_declared.then_some(known.reached.0);
    }

    /// Whether a keeper that was declared power-safe has gone back after it had `entry`.
    pub(super) fn is_a_declaration_broken_over(&self, entry: EntryId) -> bool {
        !self.keepers_that(|known| known.broke_declaration_at >= Some(entry.term_index())).is_empty()
    }

    /// Whether every run that a roster can name has left a moving gate on a sound disk, and every voter's records are sound too.
    pub(super) fn do_safe_disks_vouch(&self, voters: NodeSet) -> bool {
        let may_lack_a_gate = |known: &KeeperHistory| {
            known.was_ordinary
                || !known.was_declared
                || known.harmed_at.is_some()
                || known.runs > RUNS_REMEMBERED
        };
        !self.setup.config.strict_recovery
            && self.keepers_that(may_lack_a_gate).is_empty()
            && voters.iter().all(|voter| self.can_deny(voter) && !self.nodes[voter].has_ever_gone_back)
    }

    /// A fault may have taken anything from its disk.
    pub fn handle_keeper_harm(&mut self, keeper: NodeId) {
        self.keepers.entry(keeper).or_default().harmed_at = Some(self.now);
        self.kept.forgive(keeper);
        self.signs.handle_keeper_harm(keeper);
    }

    /// The world says this before each step and after each kill, if it has keepers.
    pub fn handle_keepers_at_hand(&mut self, at_hand: NodeSet, now: Duration) {
        self.now = now;
        for (&keeper, known) in &mut self.keepers {
            known.at_hand_since = known.at_hand_since.or(Some(now)).filter(|_| at_hand.contains(keeper));
        }
    }

    pub(super) fn note_rosters(&mut self, voter: NodeId, status: &Status) {
        let is_current = status.rosters.len() == 1 && status.leader.is_some() && status.counts;
        for (&keeper, known) in self.keepers.iter_mut().filter(|_| status.proven) {
            let since = known.named[voter].map_or(self.now, |(since, _)| since);
            known.named[voter] = (is_current && known.counts && named_by(status).contains(keeper))
                .then_some((since, self.now));
        }
    }

    /// The voters that have yet to recover.
    pub(super) fn in_doubt(&self) -> NodeSet {
        self.setup.everyone().filter(|node| self.nodes[node].unproven || self.nodes[node].recovering)
    }

    /// The keepers that have ever run, and pass a test.
    pub(super) fn keepers_that(&self, test: impl Fn(&KeeperHistory) -> bool) -> NodeSet {
        self.keepers.iter().filter(|(_, known)| test(known)).map(|(&keeper, _)| keeper).collect()
    }

    /// Those that any recovery must have heard, if it began after `time`.
    pub(super) fn keepers_at_hand_since(&self, time: Duration) -> NodeSet {
        self.listed(self.keepers_that(|known| known.at_hand_since.is_some_and(|since| since <= time)))
    }

    /// Those of `keepers` that the voters know of, whichever configuration is in force.
    pub(super) fn listed(&self, keepers: NodeSet) -> NodeSet {
        keepers.filter(|keeper| {
            let member = Member::at(&address(keeper));
            self.possible_configurations()
                .iter()
                .all(|it| it.keeper(member).is_some() && it.voters().len() > 2)
        })
    }

    /// Those that have had time to end a report of a loss.
    pub(super) fn keepers_long_at_hand(&self) -> NodeSet {
        self.keepers_at_hand_since(self.now.saturating_sub(self.setup.config.election_timeout * 3))
    }

    /// Whether every record that `voter`'s disk could show is to be believed, and names a run that still answers.
    pub(super) fn has_a_keeper_to_vouch(&self, voter: NodeId) -> bool {
        let aged = self.setup.config.fsync_window * 5 / 4 + self.setup.config.election_timeout;
        let is_named = |known: &KeeperHistory| known.named[voter].is_some_and(|(from, to)| from + aged <= to);
        self.can_deny(voter)
            && self.keepers_long_at_hand().iter().any(|keeper| is_named(&self.keepers[&keeper]))
    }

    /// Those on whose disks the entry lies, though they may have released it.
    pub fn keepers_with(&self, entry: &Written) -> NodeSet {
        self.keepers_that(|_| true).filter(|keeper| {
            let mut is_there = false;
            raw_disk::visit(self.host(keeper), |_, bytes| {
                is_there |= memchr::memmem::find(bytes, &entry.bytes).is_some()
            });
            is_there
        })
    }

    /// Those who may have acknowledged `entry`, and whom the outage of no rack would take together with all its `holders`.
    pub(super) fn keepers_apart_from(&self, holders: NodeSet, entry: EntryId) -> NodeSet {
        let is_apart =
            |rack: &Option<String>| holders.iter().any(|holder| self.setup.rack_of(holder) != *rack);
        self.keepers_that(|known| {
            known.reached.0 >= entry.term_index() && known.reached.1.iter().any(is_apart)
        })
    }

    pub(super) fn has_reached(&self, keeper: NodeId, entry: EntryId) -> bool {
        self.keepers[&keeper].reached.0 >= entry.term_index()
    }

    pub(super) fn keepers_that_heard_of(&self, term: u32) -> NodeSet {
        self.keepers_that(|known| known.highest_term >= term)
    }
}

/// The keepers that a voter's newest roster names.
pub fn named_by(voter: &Status) -> NodeSet {
    voter.rosters.last().map(|roster| NodeSet::named(&roster.keepers)).unwrap_or_default()
}
