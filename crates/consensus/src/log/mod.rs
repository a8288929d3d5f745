//! A node's log as consensus sees it: its *chain*, which is the history that it answers for, and its *holdings*, which
//! are the entries that it has intact.
//!
//! An entry that is in the first and not in the second is a *hole*. Damage, a recovery's target and a jump over trimmed
//! log all come down to holes, so one mechanism repairs them all.

mod chain;
mod checkpoint;
mod configurations;
mod forced_recovery;
mod holdings;
mod holes;
mod left_behind;
mod recent;
mod skipped;
mod spans;
mod stored;
mod unchained;
mod unreadable;
mod visits;

pub use chain::Chain;
pub use checkpoint::{Checkpoint, ChunkSet, Manifest, Stage};
pub use configurations::Configurations;
pub use forced_recovery::ForcedRecovery;
pub use holdings::Holdings;
pub use recent::Recent;
pub use skipped::Skipped;
pub use spans::Spans;
pub use unchained::Unchained;

use crate::quorum::Voters;
use crate::{
    Batch, Configuration, EntryId, EntryRange, Index, LeaderId, LoggedConfiguration, Offset, TermIndex,
};
use holes::Holes;
use left_behind::LeftBehind;
use std::ops::Range;
use std::sync::Arc;
use unreadable::Unreadable;

/// What is known of the log. The entries themselves are on disk, apart from the newest.
#[derive(Debug)]
pub struct Log {
    /// If `anchored`, the history that this node answers for. Otherwise only the history up to the metadata's
    /// `synced_to`.
    chain: Chain,
    /// False from a power loss until recovery has a target. Once true, `holdings`, `trim` and `commit` are
    /// all within `chain`.
    anchored: bool,
    holdings: Holdings,
    unchained: Unchained,
    left_behind: LeftBehind,
    /// See [`ForcedRecovery::gaps`]. None of them is in `holdings`.
    gaps: Holdings,
    /// None of it is in `holdings`.
    skipped: Skipped,
    /// See [`Self::excuse`].
    is_excused: bool,
    unreadable: Unreadable,
    /// Fetched entries that the node keeps in memory for a while. For every rule they are still holes.
    gathered: Holdings,
    /// See [`crate::Found::unread`].
    unread: Option<Range<Offset>>,
    /// Those of the chain, and of every intact entry, that can still matter.
    configurations: Configurations,
    /// The one at the chain's end, or if the log is not anchored the newest. `voters` is derived from it.
    configuration: Arc<Configuration>,
    voters: Voters,
    /// `configurations` has changed since `take_news_of_members`.
    has_news_of_members: bool,
    /// The trim point, which is committed. No node need keep the entries up to here.
    trim: EntryId,
    commit: EntryId,
    /// Oldest first.
    checkpoints: Vec<Checkpoint>,
    recent: Recent,
    /// Derived from the rest, since they are asked for at every turn.
    holes: Holes,
    rebuild_from: Option<EntryId>,
}

impl Log {
    pub(crate) fn new(
        synced_to: Chain,
        holdings: Holdings,
        unchained: Unchained,
        trim: EntryId,
        commit: EntryId,
        checkpoints: Vec<Checkpoint>,
        configurations: Configurations,
    ) -> Log {
        let committed = checkpoints.iter().map(|checkpoint| checkpoint.at).chain([commit, trim]);
        let commit = committed.max_by_key(|entry| entry.end).unwrap_or(commit);
        let (recent, holes) = Default::default();
        let mut log = Log {
            chain: synced_to,
            anchored: false,
            unreadable: Unreadable::default(),
            gathered: Holdings::default(),
            unread: None,
            holdings,
            unchained,
            left_behind: LeftBehind::default(),
            gaps: Holdings::default(),
            skipped: Skipped::default(),
            is_excused: false,
            trim,
            commit,
            checkpoints,
            recent,
            holes,
            rebuild_from: None,
            configurations,
            configuration: Arc::default(),
            voters: Voters::default(),
            has_news_of_members: true,
        };
        log.refresh_configuration();
        log.refresh();
        log
    }

    /// The metadata may be older than some of the holdings.
    pub(crate) fn with_skipped(mut self, mut skipped: Skipped) -> Log {
        self.intact().for_each(|range| skipped.spans.remove(range.span()));
        self.skipped = skipped;
        self.find_holes();
        self
    }

    /// The commits that must still be verified before this node votes.
    pub fn unread(&self) -> Option<Range<Offset>> {
        self.unread.clone()
    }

    pub(crate) fn set_unread(&mut self, unread: Option<Range<Offset>>) {
        self.unread = unread;
        self.refresh_base();
    }

    /// The history that this node answers for, if the log [is anchored](Self::is_anchored).
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// R16: whether `entry` could be in this history, as far as the chain and the leaps before it show.
    pub(crate) fn may_have(&self, entry: EntryId) -> bool {
        self.chain.allows(entry)
            && !self.configuration().has_leapt_over(entry.leader_id.term.0, entry.index.0)
    }

    /// Whether the node knows which history it answers for. After a power loss it does not, until it has a target.
    pub fn is_anchored(&self) -> bool {
        self.anchored
    }

    /// The chain's last entry.
    pub fn end(&self) -> EntryId {
        self.chain.end()
    }

    /// The trim point. No node need keep the entries up to here.
    pub fn trim(&self) -> EntryId {
        self.trim
    }

    /// The newest entry that is known to be committed.
    pub fn commit(&self) -> EntryId {
        self.commit
    }

    /// The configuration in force. It has no members if this node knows of none.
    pub fn configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    pub(crate) fn configurations(&self) -> &Configurations {
        &self.configurations
    }

    pub(crate) fn voters(&self) -> &Voters {
        &self.voters
    }

    pub(crate) fn take_news_of_members(&mut self) -> bool {
        std::mem::take(&mut self.has_news_of_members)
    }

    /// The entries that are intact on disk.
    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    /// Other intact entries, which the node offers to peers and does not answer for.
    pub fn unchained(&self) -> &Unchained {
        &self.unchained
    }

    /// See [`ForcedRecovery::gaps`].
    pub fn gaps(&self) -> &Holdings {
        &self.gaps
    }

    /// No state from before this offset is of any use, since the chain does not lead on from there without a gap.
    pub(crate) fn unbroken_from(&self) -> Offset {
        self.gaps.last().map_or(0, |gap| gap.last.end).max(self.chain.start().end)
    }

    /// All that is on the disk and can be handed out.
    pub(crate) fn intact(&self) -> impl Iterator<Item = EntryRange> + '_ {
        self.holdings.ranges().chain(self.unchained.ranges()).copied()
    }

    /// Whether any of that lies in `span`.
    pub(crate) fn has_intact_in(&self, span: &Range<Offset>) -> bool {
        self.holdings.touching(span.clone()).chain(self.unchained.ranges()).any(|range| range.touches(span))
    }

    /// The ranges of one leadership that touch `span`, are on the disk and can be handed out.
    pub fn intact_of(&self, leader_id: LeaderId, span: Range<Offset>) -> Holdings {
        let near = self.holdings.touching(span).chain(self.unchained.ranges());
        near.filter(|range| range.leader_id() == leader_id).copied().collect()
    }

    /// Whole or not, oldest first.
    pub fn checkpoints(&self) -> &[Checkpoint] {
        &self.checkpoints
    }

    /// The newest whole checkpoint, or the empty state, from which held entries lead to the trim point.
    pub fn rebuild_from(&self) -> Option<EntryId> {
        self.rebuild_from
    }

    pub(crate) fn skipped(&self) -> &Skipped {
        &self.skipped
    }

    /// Whether a vote may be waiting for the checkpoint `at` this entry: no other can rebuild the state, or this one stands
    /// for more of what was skipped.
    pub fn has_use_for(&self, at: EntryId) -> bool {
        self.rebuild_from.is_none_or(|base| self.skipped.bytes_in(base.end..at.end) > 0)
    }

    /// Whether a newer checkpoint than the one `at` this entry, whole or not, stands for log that this node would otherwise have to fetch.
    pub fn has_better_than(&self, at: EntryId) -> bool {
        self.checkpoints.last().is_some_and(|newest| self.skipped.bytes_in(at.end..newest.at.end) > 0)
    }

    /// Whether it could rebuild the state without a checkpoint that has yet to be read back.
    pub fn has_read_back_a_base(&self) -> bool {
        let read = self.checkpoints.iter().filter(|held| held.is_whole() && !held.stage.is_unread());
        read.map(|held| held.at).chain([EntryId::GENESIS]).any(|base| self.leads_on_from(base))
    }

    /// Whether it has yet to fetch some of the log that it skipped.
    pub fn lacks_skipped(&self) -> bool {
        self.skipped.bytes_in(self.trim.end..Offset::MAX) > 0
    }

    /// Whether it has skipped some of the log after its newest base.
    pub fn skips_after_base(&self) -> bool {
        self.skipped.bytes_in(self.rebuild_from.unwrap_or_default().end..Offset::MAX) > 0
    }

    /// The state needs none of the log up to here.
    pub(crate) fn replay_from(&self) -> Offset {
        self.rebuild_from.unwrap_or_default().end.max(self.recent.applied())
    }

    /// Whether it is whole, and has no log left to fetch either.
    pub fn is_complete(&self) -> bool {
        self.holes().is_empty() && self.is_whole()
    }

    /// Whether there is no known [damage](Self::damage), no bad chunk, nothing [unread](Self::unread), and a way to rebuild the state.
    pub fn is_whole(&self) -> bool {
        self.damage().next().is_none()
            && self.unread.is_none()
            && self.rebuild_from.is_some()
            && self.unfinished().all(|at| self.is_optional(at))
    }

    /// The checkpoints that lack chunks, oldest first.
    pub fn unfinished(&self) -> impl Iterator<Item = EntryId> {
        self.checkpoints.iter().filter(|held| held.lacking().is_some()).map(|held| held.at)
    }

    /// R9: whether the checkpoint `at` this entry would only save time. The disk has never had it, and the log leads there from another.
    pub(crate) fn is_optional(&self, at: EntryId) -> bool {
        let is_reached =
            |base: EntryId| base.end < at.end && self.holes().touching(base.end..at.end).next().is_none();
        self.skipped.is_fetching_checkpoint(at.end) && self.rebuild_from.is_some_and(is_reached)
    }

    /// Any checkpoint beyond those that it has will only be on its way.
    pub(crate) fn expect_checkpoint(&mut self) {
        self.skipped.checkpoints_after.get_or_insert(self.checkpoints.last().map_or(0, |held| held.at.end));
    }

    /// Whether a proven node with this log may vote and lead.
    pub fn may_serve(&self) -> bool {
        self.is_whole() || self.is_excused && self.is_only_behind()
    }

    /// R9: whether all that keeps the log from being whole is commits that it skipped, and checkpoints that it has never had.
    pub(crate) fn is_only_behind(&self) -> bool {
        let Some(had) = self.skipped.checkpoints_after.filter(|_| self.anchored && self.unread.is_none())
        else {
            return false;
        };
        self.lacks_only_skipped_commits() && self.unfinished().all(|at| at.end > had)
    }

    /// R9: lets a node that is only behind serve before it can rebuild the state. Returns whether that is news.
    pub(crate) fn excuse(&mut self) -> bool {
        let is_news = !self.may_serve() && self.is_only_behind();
        self.is_excused |= is_news;
        is_news
    }

    /// Ends an excuse that no longer applies. Returns whether there was one.
    pub(crate) fn lapse_excuse(&mut self) -> bool {
        let lapses = self.is_excused && !self.is_only_behind();
        self.is_excused &= !lapses;
        lapses
    }

    /// No checkpoint up to `end` is merely being fetched: the disk has had one there.
    pub(crate) fn demand_checkpoints(&mut self, end: Offset) {
        self.skipped.checkpoints_after = self.skipped.checkpoints_after.map(|had| had.max(end));
    }

    /// Nobody in reach has what it lacks, so that keeps the node from serving again.
    pub(crate) fn end_excuse(&mut self) {
        self.is_excused = false;
    }

    /// The newest aged checkpoint from which the held log leads on, or else the empty state.
    pub(crate) fn aged_checkpoint(&self) -> EntryId {
        let aged = self.checkpoints.iter().rev().filter(|checkpoint| checkpoint.stage == Stage::Aged);
        aged.map(|checkpoint| checkpoint.at).find(|&at| self.leads_on_from(at)).unwrap_or(EntryId::GENESIS)
    }

    pub(crate) fn unreadable(&self) -> &Unreadable {
        &self.unreadable
    }

    pub(crate) fn unreadable_mut(&mut self) -> &mut Unreadable {
        &mut self.unreadable
    }

    pub(crate) fn gathered_mut(&mut self) -> &mut Holdings {
        &mut self.gathered
    }

    /// The entries that are still in memory.
    pub fn recent(&self) -> &Recent {
        &self.recent
    }

    /// The state needs no entry up to `applied` any more.
    pub(crate) fn set_applied(&mut self, applied: Offset, io_unit: u64) {
        self.recent.set_applied(applied);
        self.recent.shrink(self.commit.end, io_unit);
    }

    /// Adds to the end.
    pub(crate) fn append(&mut self, batch: Batch, io_unit: u64) {
        assert!(self.anchored && self.unchained.ranges().is_empty());
        self.chain.push(batch.range);
        self.holdings.insert(batch.range);
        if !batch.configurations.is_empty() {
            batch.configurations.iter().for_each(|logged| self.configurations.insert(logged.clone()));
            self.refresh_configuration();
        }
        self.recent.shrink(self.commit.end, io_unit);
        self.recent.push(batch);
    }

    pub(crate) fn fill(&mut self, range: EntryRange) {
        self.holdings.insert(range);
        self.review_holes_in(&range);
        self.refresh_base();
    }

    /// This disk has never held what it lacks from `start` on.
    pub(crate) fn skip_from(&mut self, start: Offset) {
        self.skipped.spans.remove(start..Offset::MAX);
        self.skipped.checkpoints_after.get_or_insert(start);
        for hole in Vec::from_iter(self.lacking_after(self.chain.start())) {
            self.skipped.spans.insert(hole.after.end.max(start)..hole.last.end);
        }
        self.find_holes();
    }

    /// Whether nothing shows that this disk has ever had an entry or a checkpoint.
    pub(crate) fn is_untouched(&self) -> bool {
        let names_nothing = self.end() == EntryId::GENESIS && self.commit == EntryId::GENESIS;
        names_nothing && self.intact().next().is_none()
    }

    /// This disk has never held anything. It gets no [excuse](Self::excuse), and so does not vote before it has the state.
    pub(crate) fn skip_all(&mut self) {
        self.skip_from(0);
        self.skipped.checkpoints_after = None;
    }

    /// Whether it has skipped some of the log, and can have no excuse, so that it votes only once it has the state.
    pub(crate) fn awaits_state(&self) -> bool {
        self.skipped.checkpoints_after.is_none() && !self.skipped.spans.is_empty() && !self.is_whole()
    }

    pub(crate) fn lose(&mut self, range: &EntryRange) {
        self.holdings.remove(range);
        self.unchained.remove(range);
        self.left_behind.entries.remove(range);
        self.review_holes_in(range);
        self.refresh_base();
    }

    /// Answers for `chain` from now on, which must allow `commit`. Intact entries that are not in it become unchained.
    /// `theirs` has the chain's configurations. Returns the unchained entries that have become holdings.
    pub(crate) fn adopt(
        &mut self,
        mut chain: Chain,
        trim: EntryId,
        theirs: &Configurations,
    ) -> Vec<EntryRange> {
        assert!(chain.allows(self.commit), "R7: a commit is never given up");
        // What this node knows or holds before the chain's start may link an older checkpoint to it.
        if self.anchored && self.chain.contains(chain.start()) {
            let known = self.chain.up_to(chain.start());
            let mut earlier = known.ranges().rev();
            chain.extend_back(|_| earlier.next());
        }
        chain
            .extend_back(|start| self.holdings.at(start.end.checked_sub(1)?).filter(|it| it.contains(start)));
        let known = [self.trim, trim].into_iter().filter(|&trim| chain.contains(trim));
        self.trim = known.max_by_key(|trim| trim.end).unwrap_or(chain.start());
        if self.commit.end < self.trim.end {
            self.commit = self.trim;
        }
        let mut outside = self.holdings.keep(|range| chain.overlap(range));
        let unchained = self.unchained.take();
        let claimed: Vec<EntryRange> = unchained.iter().filter_map(|range| chain.overlap(range)).collect();
        outside.extend(unchained);
        outside.retain(|range| range.last.end > chain.start().end);
        for range in outside {
            match chain.overlap(&range) {
                Some(claimed) => range.without(&claimed).for_each(|rest| self.unchained.insert(rest)),
                None => self.unchained.insert(range),
            }
        }
        for &range in &claimed {
            self.holdings.insert(range);
            self.skipped.spans.remove(range.span());
        }
        self.skipped.spans.remove(0..chain.start().end);
        self.skipped.spans.remove(chain.end().end..Offset::MAX);
        self.chain = chain;
        self.anchored = true;
        (self.unreadable, self.left_behind) = Default::default();
        match theirs.committed().map(|logged| logged.at) {
            Some(at) if !self.chain.allows(at) => {
                theirs.iter().for_each(|logged| self.configurations.insert(logged.clone()))
            }
            _ => self.configurations.merge(theirs),
        }
        // The configurations before the committed one are forgotten, so a history that ended before it would have none.
        self.learn_commit(self.configurations.committed().map(|logged| logged.at).unwrap_or_default());
        self.configurations.learn_commit(&self.chain, self.commit);
        self.forget_discarded_configurations();
        self.recent.clear();
        self.refresh();
        claimed
    }

    /// Forgets the unchained entries, except those to `spare`, and returns them.
    pub(crate) fn discard_unchained(&mut self, spare: impl Fn(&EntryRange) -> bool) -> Vec<EntryRange> {
        let (spared, discarded): (Vec<EntryRange>, Vec<EntryRange>) =
            self.unchained.take().into_iter().partition(spare);
        spared.into_iter().for_each(|range| self.unchained.insert(range));
        self.forget_discarded_configurations();
        discarded
    }

    /// R10: forgets all that `forced_recovery` leaves out, and with it which history this node answers for. Returns
    /// the entries and the checkpoints that are given up.
    pub(crate) fn keep_only(&mut self, forced_recovery: &ForcedRecovery) -> (Vec<EntryRange>, Vec<EntryId>) {
        let mut discarded = self.holdings.keep(|range| forced_recovery.admitted_part(range));
        let admitted =
            self.unchained.take().into_iter().filter_map(|range| forced_recovery.admitted_part(&range));
        admitted.for_each(|range| self.unchained.insert(range));
        discarded.extend(self.take_back_left_behind(forced_recovery));
        self.gaps = forced_recovery.gaps.clone();
        discarded.extend(self.intact().flat_map(|range| self.gaps.within(range)));
        self.gaps.ranges().for_each(|gap| self.holdings.remove(gap));
        let kept = self.unchained.take().into_iter().flat_map(|range| self.gaps.lacking_in(range));
        kept.for_each(|range| self.unchained.insert(range));
        let given_up = self.checkpoints.extract_if(.., |checkpoint| !forced_recovery.admits(checkpoint.at));
        let given_up = given_up.map(|checkpoint| checkpoint.at).collect();
        if !forced_recovery.admits(self.trim) || self.trim.end < forced_recovery.trim.end {
            self.trim = forced_recovery.trim;
        }
        // What a forced recovery keeps is committed from then on, because a person has been told that it is kept.
        let known = [self.commit, self.trim].into_iter().filter(|&entry| forced_recovery.admits(entry));
        self.commit =
            known.fold(forced_recovery.chain.end(), |a, b| std::cmp::max_by_key(a, b, |entry| entry.end));
        if !forced_recovery.admits(self.end()) {
            self.chain = Chain::at(EntryId::GENESIS);
        }
        (self.anchored, self.skipped) = (false, Skipped::default());
        let first = LoggedConfiguration {
            at: forced_recovery.chain.end(),
            configuration: forced_recovery.configuration.without_eras().into(),
        };
        self.configurations.begin_era(first, TermIndex { term: forced_recovery.era.term, index: Index(0) });
        self.refresh_configuration();
        self.recent.clear();
        self.refresh();
        (discarded, given_up)
    }

    /// Returns whether that was news. An entry that is not in the chain is passed over.
    pub(crate) fn learn_commit(&mut self, commit: EntryId) -> bool {
        let news = self.anchored && commit.end > self.commit.end && self.chain.contains(commit);
        if news {
            self.commit = commit;
            self.has_news_of_members |= self.configurations.learn_commit(&self.chain, commit);
        }
        news
    }

    /// As `learn_commit`.
    pub(crate) fn learn_trim(&mut self, trim: EntryId) -> bool {
        let news = self.anchored && trim.end > self.trim.end && self.chain.contains(trim);
        if news {
            self.learn_commit(trim);
            self.trim = trim;
            self.refresh();
        }
        news
    }

    /// Forgets the entries up to `start`, which is at or before the trim point.
    pub(crate) fn forget_up_to(&mut self, start: EntryId) {
        assert!(start.end <= self.trim.end);
        self.chain = self.chain.starting_at(start);
        self.holdings.keep(|range| self.chain.overlap(range));
        self.skipped.spans.remove(0..start.end);
        self.left_behind = LeftBehind::default();
        self.refresh();
    }

    /// How far the checkpoint `at` this entry can be relied on, if this node has one there.
    pub fn stage(&self, at: EntryId) -> Option<&Stage> {
        self.checkpoints.iter().find(|checkpoint| checkpoint.at == at).map(|checkpoint| &checkpoint.stage)
    }

    /// Adds or changes a checkpoint, or with `None` forgets it.
    pub(crate) fn set_stage(&mut self, at: EntryId, stage: Option<Stage>) {
        if matches!(stage, Some(Stage::Verified { .. } | Stage::Aged)) {
            self.demand_checkpoints(at.end);
        }
        self.checkpoints.retain(|checkpoint| checkpoint.at != at);
        self.checkpoints.extend(stage.map(|stage| Checkpoint { at, stage }));
        self.checkpoints.sort_by_key(|checkpoint| checkpoint.at.end);
        self.refresh_base();
    }

    /// Whether the state at `entry` and the held log together give the state at the trim point or later.
    pub(crate) fn leads_on_from(&self, entry: EntryId) -> bool {
        self.chain.contains(entry)
            && entry.end >= self.unbroken_from()
            && (entry.end >= self.trim.end
                || self.lacking_after(entry).next().is_none_or(|hole| hole.after.end >= self.trim.end))
    }

    /// Whether the state `at` this entry, or a later one, follows from the held log and a checkpoint that `counts`.
    pub(crate) fn can_rebuild(&self, at: EntryId, counts: impl Fn(&Checkpoint) -> bool) -> bool {
        let base =
            self.checkpoints.iter().rfind(|held| counts(held)).map_or(EntryId::GENESIS, |held| held.at);
        let mut reached = std::iter::successors(Some(base), |&entry| Some(self.holdings.after(entry)?.last));
        reached.any(|entry| entry.end >= at.end)
    }

    fn forget_discarded_configurations(&mut self) {
        let is_unchained = |at| self.unchained.ranges().iter().any(|range| range.contains(at));
        self.configurations.retain_pending(|at| self.chain.contains(at) || is_unchained(at));
        self.refresh_configuration();
    }

    fn refresh_configuration(&mut self) {
        let in_force = if self.anchored {
            self.configurations.at_end_of(&self.chain)
        } else {
            self.configurations.newest()
        };
        self.configuration = in_force.map(|logged| logged.configuration.clone()).unwrap_or_default();
        (self.voters, self.has_news_of_members) = (Voters::of(&self.configuration), true);
    }

    fn refresh(&mut self) {
        self.find_holes();
        self.refresh_base();
    }

    fn refresh_base(&mut self) {
        assert!(self.trim.end <= self.commit.end, "only committed entries are trimmed");
        assert!(!self.anchored || self.chain.contains(self.trim) && self.chain.contains(self.commit));
        let whole = self.checkpoints.iter().rev().filter(|checkpoint| checkpoint.is_whole());
        let mut bases = whole.map(|checkpoint| checkpoint.at).chain([EntryId::GENESIS]);
        self.rebuild_from = bases.find(|&base| self.leads_on_from(base));
        if self.anchored && self.is_whole() {
            let had = self.skipped.checkpoints_after.filter(|_| self.unfinished().next().is_some());
            (self.skipped.checkpoints_after, self.is_excused) = (had, false);
        }
    }
}
