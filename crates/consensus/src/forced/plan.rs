//! R10: from the members' reports, the most that a forced recovery can keep, and what it gives up.
//!
//! This is a pure function. A forced recovery begins a new *era*, in a term far above any that the old one can have
//! reached. So an entry belongs to the new history if it is in the chain that was kept, or of such a term. A member
//! that turns up later can sort its own disk by that test.
//!
//! The hard part is a log that has branches. Raft would take the highest, but with commits missing that may be a
//! deposed leader's *dead branch*. `journal/which-branch-to-keep.md` has the cases.

use super::MemberReport;
use super::roll_call::call_roll;
use crate::answer::lacking_everywhere;
use crate::revision::{highest_used, revision_after};
use crate::{AckBound, Chain, EntryId, EntryRange, ForcedRecovery, Index, Introduction, LeaderId, Term};

/// How far a new era's first term is above the reported ones. The members that did not report are too few to elect
/// anyone, so their terms cannot get this far ahead.
pub(crate) const TERM_JUMP: u32 = 100_000;

/// A forced recovery that has yet to be applied, and what a person must be told about it.
#[derive(Clone, Debug)]
pub struct RecoveryPlan {
    /// What the members will be given.
    pub forced_recovery: ForcedRecovery,
    /// The highest entry that some member finished writing or still holds, if that is not kept.
    pub discarded_to: Option<Index>,
    /// The first and last of the entries that a member knows were committed, and in whose place others are kept. There
    /// are such only after R7's halt for two histories.
    pub supplanted: Option<(Index, Index)>,
    /// The first and last of another leader's entries, in whose place others are kept, and which may have been committed.
    /// The later entry that committed them may be lost. Or they are the higher ones, and are given up because a majority hold
    /// the others.
    pub rival: Option<(Index, Index)>,
    /// The nodes that may have acknowledged more than anyone can name.
    pub open_ended: Vec<String>,
    /// The voters that did not answer, by name. Whatever only they hold is given up.
    pub absent: Vec<String>,
    /// The voters that answered from another address or another directory than the one on record.
    pub moved: Vec<String>,
    /// The nodes that answered, and are no voters. If the voters alone would keep less, these become learners.
    pub strangers: Vec<String>,
    /// How many voters answered. The plan may be applied only if that reaches `needed`.
    pub answered: usize,
    /// A majority, so that the rest cannot carry the old history on.
    pub needed: usize,
    /// The plan must not be applied yet, because a disk could still forget its fence. A member that misses the forced
    /// recovery could then vouch for that node (R5), and go on with it in the old history.
    pub must_age: bool,
    /// These entries' effects are kept, in a checkpoint, but they can no longer be read from the log.
    pub history_lost: Option<(Index, Index)>,
    /// The plan must not be applied yet, because it rests on a state that is still only in a member's memory.
    pub awaits_checkpoint: bool,
    /// Damaged checkpoints that would keep more, if a member found the rest of their chunks. The best is first.
    pub partial_checkpoints: Vec<EntryId>,
}

/// The era of the next forced recovery. It is chosen before the members are fenced, so that they can remember it.
/// `time` is in microseconds since 1970.
pub fn next_era<'a>(reports: impl IntoIterator<Item = &'a MemberReport>, time: u64) -> LeaderId {
    let reports = Vec::from_iter(reports);
    let all = || reports.iter();
    let term = all().map(|report| report.term).max().unwrap_or_default();
    let known = all().filter_map(|report| report.forced_recovery.as_ref());
    let nonce = known.map(|forced_recovery| forced_recovery.era.nonce.saturating_add(1)).fold(time, u64::max);
    LeaderId { term: Term(term.0.saturating_add(TERM_JUMP)), nonce }
}

/// Keeps the highest history that can be rebuilt from the reports of those who are `present`. A blank node has none.
/// `seeds` are the names and addresses of `--initial-cluster`.
pub fn plan_recovery(
    present: &[(Introduction, Option<MemberReport>)],
    seeds: &[(String, String)],
    era: LeaderId,
) -> RecoveryPlan {
    let all = || present.iter().flat_map(|(_, report)| report);
    let mut remains = Remains::new(all().collect());
    let mut call = call_roll(present, &remains.reports, seeds);
    let held = remains.ranges.clone();
    let forgotten = remains.forgotten_leaders(call.needed);
    remains.drop_dead_branches(&forgotten);
    // The voters fetch only from members. So the others are either not relied on, or are made learners.
    let is_stranger = |own: &Introduction| call.strangers.contains(&own.name);
    let of_voters = present.iter().filter(|(own, _)| !is_stranger(own)).flat_map(|(_, report)| report);
    let of_voters = remains.held_by(of_voters.collect());
    if of_voters.best_end() == remains.best_end()
        && remains.partial_checkpoints_beyond(remains.best_end()).is_empty()
    {
        remains = of_voters;
    } else {
        for (own, _) in present.iter().filter(|(own, report)| is_stranger(own) && report.is_some()) {
            let with_it = call.configuration.with_learner(own.address.clone(), false);
            call.configuration = with_it.unwrap_or(call.configuration);
        }
    }
    let (base, is_on_disk) = remains.best_base();
    let trims = remains.reports.iter().map(|report| report.answer.trim).filter(|trim| remains.admits(*trim));
    let old_trim = trims.max_by_key(|trim| trim.end).unwrap_or(EntryId::GENESIS);
    let chain = remains.longest_chain_through(base, old_trim);
    let (end, trim) = (chain.end(), if chain.contains(old_trim) { old_trim } else { chain.start() });

    let named = all().flat_map(|report| {
        [
            report.answer.written_at_least.index,
            report.answer.commit.index,
            report.applied.unwrap_or(end).index,
        ]
    });
    let not_kept = held.iter().filter(|range| !chain.allows(range.last)).map(|range| range.last.index);
    let discarded_to = named.filter(|&index| index > end.index).chain(not_kept).max();
    let known = held.iter().map(|range| AckBound::of(range.last)).fold(AckBound::of(end), AckBound::max);
    let earlier = Vec::from_iter(all().filter_map(|report| report.forced_recovery.as_ref()));
    let used = highest_used(all().flat_map(MemberReport::last_entries).chain([end.term_index()]), &earlier);
    let is_unbounded =
        |report: &Option<MemberReport>| report.as_ref().is_none_or(|it| it.answer.acked_at_most > known);
    let outvoted = held.iter().filter(|range| forgotten.contains(&range.leader_id()));
    let outvoted = outvoted.map(|range| (Index(range.after.index.0 + 1), range.last.index));
    RecoveryPlan {
        discarded_to,
        supplanted: remains.commits_supplanted_by(&chain, all()),
        rival: covering(outvoted.chain(remains.rival_of(&chain))),
        open_ended: present
            .iter()
            .filter(|(own, report)| is_unbounded(report) || call.on_other_directories.contains(own.member()))
            .map(|(own, _)| own.name.clone())
            .collect(),
        must_age: call.absent.len() + call.moved.len() > 0 && all().any(|report| report.may_forget_fence),
        absent: call.absent,
        moved: call.moved,
        strangers: call.strangers,
        answered: call.answered,
        needed: call.needed,
        history_lost: (trim.index > old_trim.index).then_some((Index(old_trim.index.0 + 1), trim.index)),
        awaits_checkpoint: !is_on_disk,
        partial_checkpoints: remains.partial_checkpoints_beyond(end),
        forced_recovery: ForcedRecovery {
            era,
            first_revision: revision_after(used, era.nonce),
            configuration: call.configuration.into(),
            chain,
            trim,
        },
    }
}

/// The shortest span that covers all of `spans`. Each is a first and a last index.
fn covering(spans: impl Iterator<Item = (Index, Index)>) -> Option<(Index, Index)> {
    spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

/// What the members hold between them, less what an earlier forced recovery gave up.
struct Remains<'a> {
    reports: Vec<&'a MemberReport>,
    /// The forced recovery that began the newest era, if any.
    before: Option<&'a ForcedRecovery>,
    ranges: Vec<EntryRange>,
}

impl<'a> Remains<'a> {
    fn new(mut reports: Vec<&'a MemberReport>) -> Remains<'a> {
        // Of two forced recoveries that knew nothing of each other, the later gave up what was written under the earlier.
        let in_use = reports.iter().filter_map(|report| report.forced_recovery_in_use());
        if let Some(latest) = in_use.max_by_key(|forced_recovery| forced_recovery.era.nonce) {
            reports.retain(|report| {
                report
                    .forced_recovery
                    .as_ref()
                    .is_none_or(|forced_recovery| !forced_recovery.outranks_later(latest))
            });
        }
        let before = reports
            .iter()
            .filter_map(|report| report.forced_recovery.as_ref())
            .max_by_key(|forced_recovery| forced_recovery.era);
        let held = reports.iter().flat_map(|report| report.answer.intact());
        let ranges =
            held.filter_map(|range| before.map_or(Some(*range), |r| r.admitted_part(range))).collect();
        Remains { reports, before, ranges }
    }

    /// The part of these remains that `reports` hold.
    fn held_by(&self, mut reports: Vec<&'a MemberReport>) -> Remains<'a> {
        reports.retain(|report| self.reports.iter().any(|known| std::ptr::eq(*known, *report)));
        let held = || reports.iter().flat_map(|report| report.answer.intact());
        let chains = self.ranges.iter().map(|range| Chain::piece_together(range.after, [*range]));
        let ranges = chains.flat_map(|chain| Vec::from_iter(held().filter_map(|range| chain.overlap(range))));
        Remains { ranges: ranges.collect(), reports, before: self.before }
    }

    fn best_end(&self) -> EntryId {
        self.chain_from(self.best_base().0).end()
    }

    fn admits(&self, entry: EntryId) -> bool {
        self.before.is_none_or(|forced_recovery| forced_recovery.admits(entry))
    }

    fn commits(&self) -> impl Iterator<Item = EntryId> {
        self.reports.iter().map(|report| report.answer.commit).filter(|&commit| self.admits(commit))
    }

    fn chain_from(&self, start: EntryId) -> Chain {
        Chain::piece_together(start, self.ranges.iter().copied())
    }

    /// Where the history breaks off, a deposed leader's entries may still lead on. Their clients may have been
    /// told that they failed, so they must not take the place of what was lost.
    fn drop_dead_branches(&mut self, forgotten: &[LeaderId]) {
        // A leader whose entries begin before a commit, in a later term than that entry's, did not have it. So that
        // leader was deposed, and its entries never counted.
        let commits = self.binding_commits();
        let is_deposed = |range: &EntryRange| {
            forgotten.contains(&range.leader_id())
                || commits.iter().any(|commit| {
                    range.leader_id().term > commit.leader_id.term && range.after.end < commit.end
                })
        };
        self.ranges.retain(|range| !is_deposed(range));
        let base = self.best_base().0;
        let ruined = self.reports.iter().filter_map(|report| report.ruined_next);
        let if_whole = Chain::piece_together(base, self.ranges.iter().copied().chain(ruined));
        let chains = [&if_whole].into_iter().chain(self.reports.iter().map(|report| &report.chain));
        let may_live =
            |chain: &&Chain| self.admits(chain.end()) && !chain.ranges().any(|range| is_deposed(&range));
        let named = chains.filter(may_live).max_by_key(|chain| chain.end().term_index());
        let end = self.chain_from(base).end();
        if let Some(named) = named.filter(|named| named.end().term_index() > end.term_index()) {
            let living = |range: &EntryRange| {
                let before_it = (range.last.end <= named.start().end).then_some(*range);
                // Of a dead branch that reaches past that point, only a commit shows which part is alive.
                let alive =
                    self.commits().filter(|commit| commit.end < named.start().end).chain([named.start()]);
                let last = alive.filter(|&entry| range.contains(entry)).max_by_key(|entry| entry.end);
                let leading_to_it = last.and_then(|last| EntryRange::between(range.after, last));
                [before_it.or(leading_to_it), named.overlap(range)]
            };
            self.ranges = self.ranges.iter().flat_map(living).flatten().collect();
            let end = self.chain_from(self.best_base().0).end();
            if named.start().end >= end.end && named.start().leader_id != end.leader_id {
                self.drop_what_may_be_dead();
            }
        }
    }

    /// The known commits by which a branch can be shown to be dead. Any that is below a commit in the highest chain is
    /// left out: it is either in that chain too, or of a second history (R7).
    fn binding_commits(&self) -> Vec<EntryId> {
        let highest = self.chain_from(self.best_base().0);
        let reached =
            self.commits().filter(|&commit| highest.contains(commit)).map(|commit| commit.term_index());
        let reached = reached.fold(highest.start().term_index(), Ord::max);
        self.commits().filter(|commit| commit.term_index() >= reached).collect()
    }

    /// An old directory can return with terms that the others have forgotten (R12). If the highest chain would replace an
    /// entry that a `majority` hold, that entry was probably committed, though nobody saved that it was. Returns the leaders
    /// that outrank it, unless one of them is known to have committed something.
    ///
    /// A member that knows it wrote those leaders' entries has not forgotten them. Its copy was replaced, and has only come
    /// back because its disk went back in time. So that copy does not count.
    fn forgotten_leaders(&self, majority: usize) -> Vec<LeaderId> {
        let highest = self.chain_from(self.best_base().0);
        let holds = |report: &MemberReport, entry| report.answer.intact().any(|range| range.contains(entry));
        let wrote_over = |report: &MemberReport, entry: EntryId| {
            let AckBound { term, end } = report.answer.acked_at_most;
            let is_in = |range: EntryRange| range.after.end < end && end <= range.last.end;
            term > entry.leader_id.term
                && highest.ranges().any(|range| range.leader_id().term == term && is_in(range))
        };
        let holders = |entry| {
            self.reports.iter().filter(|report| holds(report, entry) && !wrote_over(report, entry)).count()
        };
        let replaced = self.ranges.iter().map(|range| range.last).filter(|&entry| highest.replaces(entry));
        let Some(held) =
            replaced.filter(|&entry| holders(entry) >= majority).map(|entry| entry.leader_id).min()
        else {
            return Vec::new();
        };
        let term = held.term;
        let leaders = Vec::from_iter(
            highest
                .ranges()
                .map(|range| range.leader_id())
                .filter(|leader| *leader != held && leader.term >= term),
        );
        let has_committed = self
            .commits()
            .chain([highest.start()])
            .any(|commit| commit.leader_id.term > term || leaders.contains(&commit.leader_id));
        if has_committed { Vec::new() } else { leaders }
    }

    /// For when nobody can name the part of the log in which a later leader took over, so the last entries before it
    /// may have been replaced. If commits beyond it are lost anyway, those entries are kept only as far as they are
    /// known to be committed.
    fn drop_what_may_be_dead(&mut self) {
        let (base, _) = self.best_base();
        let chain = self.chain_from(base);
        if self.commits().any(|commit| commit.term_index() > chain.end().term_index()) {
            let known =
                self.commits().filter(|&commit| chain.contains(commit)).max_by_key(|commit| commit.end);
            let known = known.unwrap_or(base);
            let living = |range: &EntryRange| match range.last.end <= known.end
                || range.leader_id().term > chain.end().leader_id.term
            {
                true => Some(*range),
                false => EntryRange::between(range.after, known).filter(|_| range.contains(known)),
            };
            self.ranges = self.ranges.iter().filter_map(living).collect();
        }
    }

    /// See [`RecoveryPlan::supplanted`].
    fn commits_supplanted_by(
        &self,
        kept: &Chain,
        all: impl Iterator<Item = &'a MemberReport>,
    ) -> Option<(Index, Index)> {
        let supplanted = all.filter_map(|MemberReport { chain, answer, .. }| {
            let fork = chain.shared(kept).filter(|&fork| fork != kept.end())?;
            let is_past_fork = chain.contains(answer.commit) && fork.end < answer.commit.end;
            (is_past_fork && self.admits(answer.commit))
                .then_some((Index(fork.index.0 + 1), answer.commit.index))
        });
        covering(supplanted)
    }

    /// See [`RecoveryPlan::rival`]. The higher branch is kept, but a later leader may have gone on from the lower one,
    /// as in figure 8 of the Raft paper.
    fn rival_of(&self, kept: &Chain) -> Option<(Index, Index)> {
        let lacks_a_commit = self.commits().any(|commit| commit.term_index() > kept.end().term_index());
        let unsure = self
            .reports
            .iter()
            .filter(|report| lacks_a_commit || report.answer.acked_at_most > AckBound::of(kept.end()));
        let ranges = unsure.flat_map(|report| report.answer.intact());
        let is_earlier = |range: &&EntryRange| range.last.term_index() < kept.end().term_index();
        let rivals =
            ranges.filter(is_earlier).filter(|range| self.admits(range.last) && !kept.allows(range.last));
        let spans = rivals.map(|range| {
            let fork = kept.overlap(range).map_or(range.after, |shared| shared.last);
            (Index(fork.index.0 + 1), range.last.index)
        });
        covering(spans).filter(|&(first, _)| first <= kept.end().index)
    }

    /// The damaged checkpoints from which the log would lead beyond `end`, newest first.
    fn partial_checkpoints_beyond(&self, end: EntryId) -> Vec<EntryId> {
        let held = self.reports.iter().flat_map(|report| &report.answer.checkpoints);
        let with_manifest = held.filter(|held| held.lacking().is_some_and(|lacking| !lacking.contains(0)));
        let mut partial_checkpoints: Vec<EntryId> = with_manifest.map(|held| held.at).collect();
        partial_checkpoints
            .retain(|&at| self.admits(at) && self.chain_from(at).end().term_index() > end.term_index());
        partial_checkpoints.sort_by_key(|at| std::cmp::Reverse(at.end));
        partial_checkpoints.dedup();
        partial_checkpoints
    }

    /// The checkpoint or state in memory from which the log leads highest, and whether it is on a disk. Of several it
    /// is the newest, even if that has yet to be written, because the log before it may have damage that nobody has
    /// found.
    fn best_base(&self) -> (EntryId, bool) {
        let checkpoints = || self.reports.iter().flat_map(|report| &report.answer.checkpoints);
        let whole =
            checkpoints().map(|held| held.at).filter(|&at| lacking_everywhere(checkpoints(), at).is_empty());
        let in_memory = self.reports.iter().filter_map(|report| report.applied);
        let bases = whole.map(|base| (base, true)).chain(in_memory.map(|base| (base, false)));
        bases
            .filter(|&(base, _)| self.admits(base))
            .chain([(EntryId::GENESIS, true)])
            .max_by_key(|&(base, is_on_disk)| {
                (self.chain_from(base).end().term_index(), base.end, is_on_disk)
            })
            .expect("there is always the empty state")
    }

    /// As much of the log before `base` is kept as leads to it without a gap, back to `trim`.
    fn longest_chain_through(&self, base: EntryId, trim: EntryId) -> Chain {
        let shortest = self.chain_from(base);
        let mut starts: Vec<EntryId> =
            self.ranges.iter().map(|range| range.after).filter(|s| s.end > trim.end).collect();
        starts.push(trim);
        starts.sort_by_key(|start| start.end);
        let leads_there = |chain: &Chain| chain.end() == shortest.end() && chain.contains(base);
        starts.into_iter().map(|start| self.chain_from(start)).find(leads_there).unwrap_or(shortest)
    }
}
