//! R10: from the members' reports, the most that a forced recovery can keep, and what it gives up.
//!
//! This is a pure function. A forced recovery begins a new *era*, in a term far above any that the old one can have
//! reached. So an entry belongs to the new history if it is in the chain that was kept, or of such a term. A member
//! that turns up later can sort its own disk by that test.
//!
//! Where the log has branches that the disks cannot decide between, there is a plan for each, and a person chooses.

use super::branches::{Branch, TERM_JUMP, Tree};
use super::roll_call::call_roll;
use super::{KeeperHeard, MemberReport};
use crate::answer::{Answer, lacking_everywhere};
use crate::health::answers::{Answers, best_chain, distrust_images, highest_trim, who};
use crate::health::drops::{caught_dropping, has_dropped_its_end};
use crate::revision::first_of_era;
use crate::{
    AckBound, Chain, Checkpoint, EntryId, EntryRange, EraRecord, ForcedRecovery, Holdings, Index,
    Introduction, KeeperInfo, LeaderId, Member, MemberInfo, Members, Resumption, Stage, Term,
};
use std::collections::BTreeMap;

/// A forced recovery that has yet to be applied, and what a person must be told about it.
#[derive(Clone, Debug)]
pub struct RecoveryPlan {
    /// What the members will be given.
    pub forced_recovery: ForcedRecovery,
    /// If there is one, it is given to them instead, and keeps the same.
    pub resumption: Option<Resumption>,
    /// The highest entry that some member finished writing or still holds, if that is not kept.
    pub discarded_to: Option<Index>,
    /// The first and last of the entries that a member knows were committed, and in whose place others are kept. There
    /// are such only after R7's halt for two histories.
    pub supplanted: Option<(Index, Index)>,
    /// The last entry that could be kept of each history that may be the true one, the likeliest first. If there are several,
    /// the plan may be applied only once a person has chosen.
    pub branches: Vec<EntryId>,
    /// The last kept entry that some member knows to be committed.
    pub known_commit: EntryId,
    /// The earlier eras that some member knows of.
    earlier_eras: Vec<LeaderId>,
    /// Those that the newest of them has on record.
    recorded_eras: Vec<EraRecord>,
    /// The nodes that may have acknowledged more than anyone can name.
    pub open_ended: Vec<String>,
    /// The voters that have lost their memory, if they are a majority and some voter demands proof that they dropped nothing (R5).
    pub unproven: Vec<String>,
    /// Those whose disks lack commits that they had acknowledged. They are put on record for dropping syncs (R5).
    pub caught: Members,
    /// The voters that did not answer, by name. Whatever only they hold is given up.
    pub absent: Vec<String>,
    /// The learners whose directories did not answer. One may have the last copy of a commit, which is given up too.
    pub absent_learners: Vec<String>,
    /// If a majority of the voters is unproven, each keeper that does not vouch for them all. It may have had a commit that they
    /// have dropped, and may still have it if it is down, or cannot read its disk.
    pub keepers_relied_on: Vec<String>,
    /// The keepers that may have the last copy of a write, on a disk that the voters have not wholly heard.
    pub unheard_keepers: BTreeMap<String, KeeperHeard>,
    /// Those of them that may be running, and silent only because they are slow or cut off, or because addresses have changed.
    pub keepers_out_of_reach: Vec<String>,
    /// The keepers that are given new addresses.
    pub moved_keepers: Vec<String>,
    /// Those of them that also answer at their old ones. The new era could fetch from only one of the two, so the plan must not be applied.
    pub doubled_keepers: Vec<String>,
    /// Absent voters that may be running, and may know of newer voters than those who answered do.
    pub voters_out_of_reach: Vec<String>,
    /// The voters that answered from another address or another directory than the one on record.
    pub moved: Vec<String>,
    /// The nodes that answered, and are no voters. If the voters alone would keep less, these become learners.
    pub strangers: Vec<String>,
    /// How many voters answered. The plan may be applied only if that reaches `needed`.
    pub answered: usize,
    /// A majority, so that the rest cannot carry the old history on.
    pub needed: usize,
    /// Too few voters have their own, readable disks here to show that the voters have not changed since.
    pub voters_may_be_outdated: bool,
    /// The plan must not be applied yet, because a disk could still forget its fence. A member that misses the forced
    /// recovery could then vouch for that node (R5), and go on with it in the old history.
    pub must_age: bool,
    /// These entries' effects are kept, in a checkpoint, but they are trimmed. Nor can [`ForcedRecovery::gaps`] be read.
    pub history_lost: Option<(Index, Index)>,
    /// The plan must not be applied yet, because it rests on a state that is only in a member's memory, or in a checkpoint that a
    /// power loss could still take. The members give up all that came before it.
    pub awaits_checkpoint: bool,
    /// Damaged checkpoints that would keep more, if a member found the rest of their chunks. The best is first.
    pub partial_checkpoints: Vec<EntryId>,
}

impl RecoveryPlan {
    /// Trims the log up to the end of its last gap, for members that have no room for both that log and the checkpoint.
    pub fn trim_past_gaps(&mut self) {
        let forced = &mut self.forced_recovery;
        if let Some(last) = forced.retained_gaps().last().map(|gap| gap.last) {
            let first = self.history_lost.map_or(Index(forced.trim.index.0 + 1), |(first, _)| first);
            (forced.chain, forced.trim) = (forced.chain.starting_at(last), last);
            self.history_lost = Some((first, last.index));
        }
    }

    /// Notes in the era's configuration what it keeps, so that receipts can be judged once their entries are trimmed. Call it last.
    ///
    /// The entries beyond the known commit may be in the place of others that were acknowledged. And if some earlier era is not on
    /// record, any index may have been used twice.
    pub fn put_on_record(&mut self) {
        let ForcedRecovery { era, chain, configuration, .. } = &self.forced_recovery;
        let (recorded, term) = (&self.recorded_eras, chain.end().leader_id.term);
        let newest = recorded.last().map_or(0, |record| record.term);
        let is_recorded = |era: &LeaderId| {
            recorded.iter().any(|record| (record.term, record.nonce) == (era.term.0, era.nonce))
        };
        let knows_all =
            self.earlier_eras.iter().all(is_recorded) && term.0.saturating_sub(newest) < TERM_JUMP / 2;
        let before_fork = self.supplanted.map_or(self.known_commit.index, |(first, _)| Index(first.0 - 1));
        let kept_to = if knows_all { self.known_commit.index.min(before_fork).0 } else { 0 };
        let unreadable =
            self.unreadable().into_iter().map(|(first, last)| (first.0, last.0)).reduce(|a, b| (a.0, b.1));
        let next = configuration.entering(
            recorded,
            EraRecord { term: era.term.0, nonce: era.nonce, kept_to, unreadable },
            term.0,
        );
        self.forced_recovery.configuration = next.into();
    }

    /// The first and last entry of each stretch whose effects are kept, and that cannot be read.
    pub fn unreadable(&self) -> Vec<(Index, Index)> {
        let mut all = Vec::from_iter(self.history_lost);
        for gap in self.forced_recovery.retained_gaps() {
            match all.last_mut() {
                Some((_, last)) if *last == gap.after.index => *last = gap.last.index,
                _ => all.push((Index(gap.after.index.0 + 1), gap.last.index)),
            }
        }
        all
    }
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

/// Keeps as much as can be rebuilt from the reports of those who are `present`. A blank node has none. `seeds` has each
/// node's `--initial-cluster`. It is of the branch that ends at `keep`, or failing that of the first. The caller knows the
/// `stand_ins` to be new machines for the voters whose names they bear.
pub fn plan_recovery(
    present: &[(Introduction, Option<MemberReport>)],
    stand_ins: Members,
    seeds: &[&[(String, String)]],
    era: LeaderId,
    keep: Option<EntryId>,
) -> RecoveryPlan {
    let all = || present.iter().flat_map(|(_, report)| report);
    let everything = Remains::new(all().collect());
    let mut call = call_roll(present, stand_ins, &everything.reports, seeds);
    let (held, branches) = (&everything.ranges, everything.branches());
    let choices = Vec::from_iter(branches.iter().map(|branch| everything.along(branch)));
    let mut ends = Vec::new();
    for end in choices.iter().map(Remains::best_end) {
        if !ends.contains(&end) {
            ends.push(end);
        }
    }
    let mut remains = choices.iter().find(|choice| Some(choice.best_end()) == keep).unwrap_or(&choices[0]);
    let partial_checkpoints = partial_checkpoints_beyond(&choices, remains.best_end());
    // The voters fetch only from members. So the others are either not relied on, or are made learners.
    let is_stranger = |own: &Introduction| call.non_voters.contains(own.member());
    let of_voters = present.iter().filter(|(own, _)| !is_stranger(own)).flat_map(|(_, report)| report);
    let of_voters = remains.held_by(of_voters.collect());
    let keep_as_much = of_voters.best_end() == remains.best_end()
        && of_voters.kept(remains.trim()) == remains.kept(remains.trim());
    if keep_as_much && partial_checkpoints.is_empty() {
        remains = &of_voters;
    } else {
        for (own, _) in present.iter().filter(|(own, report)| is_stranger(own) && report.is_some()) {
            let with_it = call.configuration.with_learner(own.address.clone(), false);
            call.configuration = with_it.unwrap_or(call.configuration);
        }
    }
    let (base, is_on_disk) = remains.best_base();
    let old_trim = remains.trim();
    let (chain, gaps) = remains.kept(old_trim);
    let (end, trim) = (chain.end(), if chain.contains(old_trim) { old_trim } else { chain.start() });

    let named = all().flat_map(|report| {
        [
            report.answer.written_at_least.index,
            report.answer.remembered.index,
            report.answer.commit.index,
            report.applied.unwrap_or(end).index,
        ]
    });
    let not_kept = held.iter().filter(|range| !chain.allows(range.last)).map(|range| range.last.index);
    let discarded_to = named.filter(|&index| index > end.index).chain(not_kept).max();
    let known = held.iter().map(|range| AckBound::of(range.last)).fold(AckBound::of(end), AckBound::max);
    let earlier = Vec::from_iter(all().filter_map(|report| report.forced_recovery.as_ref()));
    let last_entries = Vec::from_iter(all().flat_map(MemberReport::last_entries).chain([end.term_index()]));
    let is_unbounded = |report: &Option<MemberReport>| {
        report.as_ref().is_none_or(|it| it.answer.acked_at_most > known || it.doubts.has_tail_past_a_hole)
    };
    let copies = || remains.checkpoints().filter(|copy| copy.at == base);
    let has_aged = base == EntryId::GENESIS || copies().any(|copy| copy.stage == Stage::Aged);
    // One that must be pieced together never counts as aged, but its chunks are older than the fences.
    let may_forget_fence = all().any(|report| report.may_forget_fence);
    let will_age = copies().any(|copy| copy.lacking().is_none()) || may_forget_fence;
    let keepers = || call.configuration.keepers().iter();
    let is_relied_on =
        |it: &&KeeperInfo| fails_to_vouch(it.member(), present, call.absent.len(), call.needed, end);
    let unheard_keepers: BTreeMap<_, _> = keepers()
        .filter(|it| is_relied_on(it) || discarded_to > Some(end.index))
        .filter_map(|it| Some((it.name.clone(), heard_of(it.member(), all())?)))
        .filter(|&(_, heard)| heard != KeeperHeard::Whole)
        .collect();
    let moved_keepers = Vec::from_iter(call.moved_keepers.iter().map(|info| info.name.clone()));
    let has_stopped = |member| all().any(|report| report.added.stopped.contains(member));
    let may_run_unheard = |it: &&KeeperInfo| {
        unheard_keepers.get(&it.name) == Some(&KeeperHeard::Silent)
            && (call.have_all_moved || moved_keepers.contains(&it.name) || !has_stopped(it.member()))
    };
    let is_doubled = |old: &&KeeperInfo| {
        call.configuration.keeper(old.member()).is_none()
            && heard_of(old.member(), all()) > Some(KeeperHeard::Silent)
    };
    let may_run_apart = |it: &&MemberInfo| {
        call.may_be_outdated && call.absent.contains(&it.name) && !has_stopped(it.member())
    };
    let apart = call.configuration.members().iter().filter(may_run_apart);
    let may_have_had_more =
        call.on_other_directories.union(caught_in_a_blackout(present, &chain, call.needed));
    let commits = all().map(|report| report.answer.commit).filter(|&commit| chain.contains(commit));
    let plan = RecoveryPlan {
        resumption: None,
        known_commit: commits.fold(base, |a, b| std::cmp::max_by_key(a, b, |it| it.end)),
        earlier_eras: earlier.iter().map(|forced| forced.era).collect(),
        recorded_eras: everything.before.map_or(Vec::new(), |it| it.configuration.eras().to_vec()),
        keepers_relied_on: keepers().filter(is_relied_on).map(|info| info.name.clone()).collect(),
        keepers_out_of_reach: keepers().filter(may_run_unheard).map(|info| info.name.clone()).collect(),
        doubled_keepers: call.moved_keepers.iter().filter(is_doubled).map(|info| info.name.clone()).collect(),
        moved_keepers,
        voters_out_of_reach: apart.map(|info| info.name.clone()).collect(),
        unheard_keepers,
        discarded_to,
        supplanted: commits_supplanted_by(&chain, all()),
        branches: ends,
        open_ended: present
            .iter()
            .filter(|(own, report)| is_unbounded(report) || may_have_had_more.contains(own.member()))
            .map(|(own, _)| own.name.clone())
            .collect(),
        unproven: lacking_proof(present, call.configuration.voters(), call.needed),
        caught: to_put_on_record(present, &chain),
        must_age: call.absent.len() + call.moved.len() > 0 && may_forget_fence,
        absent: call.absent,
        absent_learners: call.absent_learners,
        moved: call.moved,
        strangers: call.strangers,
        answered: call.answered,
        needed: call.needed,
        voters_may_be_outdated: call.may_be_outdated,
        history_lost: (trim.index > old_trim.index).then_some((Index(old_trim.index.0 + 1), trim.index)),
        awaits_checkpoint: !is_on_disk || !has_aged && will_age,
        partial_checkpoints,
        forced_recovery: ForcedRecovery {
            era,
            first_revision: first_of_era(&last_entries, &earlier, era.nonce),
            configuration: call.configuration.into(),
            chain,
            trim,
            gaps,
            is_by_administrator: true,
        },
    };
    RecoveryPlan { resumption: resumption(&plan, present), ..plan }
}

/// Only an era can give up what may be a commit, move a node, or keep one that returns with a commit from halting the cluster.
fn resumption(plan: &RecoveryPlan, present: &[(Introduction, Option<MemberReport>)]) -> Option<Resumption> {
    let reports = present.iter().flat_map(|(_, report)| report);
    let is_heard = |keeper| heard_of(keeper, reports.clone()) == Some(KeeperHeard::Whole);
    let lists = [&plan.absent, &plan.absent_learners, &plan.moved, &plan.moved_keepers];
    // Whatever else the disks have is then a deposed leader's, which a commit rules out. A second branch may be a commit (K6).
    let answers = answers_of(present);
    // A leap that a majority may have forgotten would be made again, and its gap could end below the revisions of the first.
    let voters = plan.forced_recovery.configuration.voters();
    let needs_no_era = !who(&answers, |it| it.term_may_be_old).has_majority_of(voters)
        && best_chain(highest_trim(&answers), &answers).end() == plan.forced_recovery.chain.end()
        && plan.branches.len() <= 1
        && plan.supplanted.is_none()
        && lists.iter().all(|names| names.is_empty())
        && plan.forced_recovery.configuration.keeper_set().iter().all(is_heard);
    Resumption::instead_of(&plan.forced_recovery, plan.known_commit, present).filter(|_| needs_no_era)
}

/// The most that any member has heard of `keeper`. `None` if one of release 0.2 may have heard it, since that does not say.
fn heard_of<'a>(
    keeper: Member,
    reports: impl Iterator<Item = &'a MemberReport> + Clone,
) -> Option<KeeperHeard> {
    let mut lists = reports.map(|report| report.added.keepers.as_ref());
    let heard = lists.clone().flatten().flatten().filter(|it| it.0 == keeper).map(|it| it.1).max();
    heard.or(lists.all(|list| list.is_some()).then_some(KeeperHeard::Silent))
}

fn answers_of(present: &[(Introduction, Option<MemberReport>)]) -> Answers {
    let mut answers = Answers::default();
    for (own, report) in present {
        answers[own.member()] = report.as_ref().map(|report| Answer {
            stamps: report.added.stamps,
            aged_logs: report.latest.aged_logs.clone(),
            last_saved: report.latest.last_saved,
            ..report.answer.clone()
        });
    }
    answers
}

/// See [`RecoveryPlan::caught`]. A node that enters an era disowns what it acknowledged before, so it shows no drop until it has recovered.
fn to_put_on_record(present: &[(Introduction, Option<MemberReport>)], kept: &Chain) -> Members {
    let is_bound_true = |report: &MemberReport| {
        report.forced_recovery.as_ref().is_none_or(|it| it.era.term <= report.answer.acked_at_most.term)
    };
    let mut answers = answers_of(present);
    // An old image says nothing of the disk's cache.
    distrust_images(&mut answers);
    let judged = present.iter().filter(|(_, report)| report.as_ref().is_some_and(is_bound_true));
    judged
        .map(|(own, _)| own.member())
        .filter(|&member| has_dropped_its_end(member, kept, &answers))
        .collect()
}

/// The disks that have provably dropped syncs, now or before, wherever a survey could report that (R5).
fn caught_in_a_blackout(
    present: &[(Introduction, Option<MemberReport>)],
    kept: &Chain,
    majority: usize,
) -> Members {
    let answers = answers_of(present);
    let (caught, unproven) = (caught_dropping(kept, &answers), who(&answers, |it| !it.is_proven()));
    let known = present.iter().filter(|(_, report)| report.as_ref().is_some_and(|it| it.added.drops_syncs));
    let known = Members::from_iter(known.map(|(own, _)| own.member()));
    caught
        .filter(|_| caught.len() >= 2 && unproven.len() >= majority)
        .union(known.filter(|_| known.len() >= majority))
}

/// See [`RecoveryPlan::unproven`]. A fence voids the marks and rosters that could have been such a proof, so none is looked for.
fn lacking_proof(
    present: &[(Introduction, Option<MemberReport>)],
    voters: Members,
    majority: usize,
) -> Vec<String> {
    let reports = present.iter().filter_map(|(own, report)| Some((own, report.as_ref()?)));
    let reports = reports.filter(|(own, _)| voters.contains(own.member()));
    let unproven = reports.clone().filter(|(_, it)| !it.answer.is_proven()).map(|(own, _)| own.name.clone());
    let is_demanded = reports.clone().any(|(_, it)| it.doubts.demands_proof);
    Some(Vec::from_iter(unproven)).filter(|names| is_demanded && names.len() >= majority).unwrap_or_default()
}

/// See [`RecoveryPlan::keepers_relied_on`]. Fenced records may be from an old image, so a keeper must vouch for every unproven node.
fn fails_to_vouch(
    keeper: Member,
    present: &[(Introduction, Option<MemberReport>)],
    absent: usize,
    majority: usize,
    end: EntryId,
) -> bool {
    let answers = present.iter().map(|(_, report)| report.as_ref().map(|report| &report.answer));
    let mut unproven = answers.filter(|answer| answer.is_none_or(|it| !it.is_proven()));
    unproven.clone().count() + absent >= majority
        && (absent > 0
            || unproven.any(|it| it.is_none_or(|it| !it.records.always_name(keeper, end.term_index()))))
}

/// The damaged checkpoints from which the log would lead beyond `end`, newest first.
fn partial_checkpoints_beyond(choices: &[Remains], end: EntryId) -> Vec<EntryId> {
    let mut found = Vec::new();
    for remains in choices {
        let has_manifest = |held: &&Checkpoint| held.lacking().is_some_and(|lacking| !lacking.contains(0));
        let leads_beyond = |&at: &EntryId| {
            remains.admits(at) && remains.chain_from(at).end().term_index() > end.term_index()
        };
        found.extend(remains.checkpoints().filter(has_manifest).map(|held| held.at).filter(leads_beyond));
    }
    found.sort_by_key(|at| std::cmp::Reverse(at.end));
    found.dedup();
    found
}

/// See [`RecoveryPlan::supplanted`].
fn commits_supplanted_by<'a>(
    kept: &Chain,
    all: impl Iterator<Item = &'a MemberReport>,
) -> Option<(Index, Index)> {
    let spans = all.filter_map(|MemberReport { chain, answer, .. }| {
        let fork = chain.shared(kept).filter(|&fork| fork != kept.end())?;
        let is_past_fork = chain.contains(answer.commit) && fork.end < answer.commit.end;
        is_past_fork.then_some((Index(fork.index.0 + 1), answer.commit.index))
    });
    spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

/// What the members hold between them, less what an earlier forced recovery gave up.
struct Remains<'a> {
    reports: Vec<&'a MemberReport>,
    /// The forced recovery that began the newest era, if any.
    before: Option<&'a ForcedRecovery>,
    /// If there is one, all that is not in it has been left out.
    branch: Option<&'a Branch>,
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
        let mut ranges =
            Vec::from_iter(held.filter_map(|range| before.map_or(Some(*range), |r| r.admitted_part(range))));
        for gap in before.iter().flat_map(|forced_recovery| forced_recovery.gaps.ranges()) {
            ranges = ranges.iter().flat_map(|range| range.without(gap)).collect();
        }
        Remains { reports, before, branch: None, ranges }
    }

    /// The histories that these remains leave open.
    fn branches(&self) -> Vec<Branch> {
        let kept = self.before.map(|forced_recovery| &forced_recovery.chain);
        let chains = self.reports.iter().map(|report| &report.chain).chain(kept).flat_map(Chain::ranges);
        let named = chains.chain(self.reports.iter().filter_map(|report| report.ruined_next));
        let named = named.filter_map(|range| self.before.map_or(Some(range), |it| it.admitted_part(&range)));
        let bases = Vec::from_iter(self.bases().map(|(base, _)| base));
        // Only what is committed is applied, checkpointed or trimmed.
        let commits = self.reports.iter().flat_map(|report| [report.answer.commit, report.answer.trim]);
        let commits = commits.chain(self.checkpoints().map(|held| held.at)).chain(kept.map(Chain::end));
        let commits = commits.filter(|&commit| self.admits(commit)).chain(bases.iter().copied());
        Tree::new(named.chain(self.ranges.iter().copied()), commits).branches(&bases)
    }

    /// The part of these remains that is in `branch`.
    fn along(&self, branch: &'a Branch) -> Remains<'a> {
        let longest = |range| branch.overlap(range).max_by_key(|part| part.last.end);
        let ranges = self.ranges.iter().filter_map(longest).collect();
        Remains { reports: self.reports.clone(), before: self.before, branch: Some(branch), ranges }
    }

    /// The part of these remains that `reports` hold.
    fn held_by(&self, mut reports: Vec<&'a MemberReport>) -> Remains<'a> {
        reports.retain(|report| self.reports.iter().any(|known| std::ptr::eq(*known, *report)));
        let mut held = BTreeMap::<LeaderId, Vec<EntryRange>>::new();
        for &range in reports.iter().flat_map(|report| report.answer.intact()) {
            held.entry(range.leader_id()).or_default().push(range);
        }
        let ranges = self.ranges.iter().flat_map(|range| {
            held.get(&range.leader_id()).into_iter().flatten().filter_map(|held| range.overlap(held))
        });
        Remains { ranges: ranges.collect(), reports, ..*self }
    }

    fn best_end(&self) -> EntryId {
        self.chain_from(self.best_base().0).end()
    }

    fn admits(&self, entry: EntryId) -> bool {
        self.before.is_none_or(|forced_recovery| forced_recovery.admits(entry))
            && self.branch.is_none_or(|branch| branch.contains(entry))
    }

    fn checkpoints(&self) -> impl Iterator<Item = &'a Checkpoint> {
        self.reports.iter().flat_map(|report| &report.answer.checkpoints)
    }

    fn chain_from(&self, start: EntryId) -> Chain {
        Chain::piece_together(start, self.ranges.iter().copied())
    }

    /// The states that can be rebuilt without any log, and whether each is on a disk.
    fn bases(&self) -> impl Iterator<Item = (EntryId, bool)> {
        let whole =
            self.checkpoints().filter(|held| lacking_everywhere(self.checkpoints(), held.at).is_empty());
        let in_memory = self.reports.iter().filter_map(|report| report.applied);
        let bases = whole.map(|held| (held.at, true)).chain(in_memory.map(|base| (base, false)));
        bases.filter(|&(base, _)| self.admits(base)).chain([(EntryId::GENESIS, true)])
    }

    /// The checkpoint or state in memory from which the log leads highest, and whether it is on a disk. Of several it
    /// is the newest, even if that has yet to be written, because the log before it may have damage that nobody has
    /// found.
    fn best_base(&self) -> (EntryId, bool) {
        self.bases()
            .max_by_key(|&(base, is_on_disk)| {
                (self.chain_from(base).end().term_index(), base.end, is_on_disk)
            })
            .expect("there is always the empty state")
    }

    fn trim(&self) -> EntryId {
        let trims = self.reports.iter().map(|report| report.answer.trim).filter(|trim| self.admits(*trim));
        trims.max_by_key(|trim| trim.end).unwrap_or(EntryId::GENESIS)
    }

    /// The chain to keep, and its gaps. It begins with the first intact entry after `trim` that is known to lead to the base.
    fn kept(&self, trim: EntryId) -> (Chain, Holdings) {
        let (mut chain, mut gaps) =
            (self.longest_chain_through(self.best_base().0, trim), Holdings::default());
        let Some(named) = self.branch.and_then(|branch| branch.up_to(chain.start())) else {
            return (chain, gaps);
        };
        let named = match named.contains(trim) {
            true => named.starting_at(trim),
            false if named.start().end > trim.end => named,
            false => return (chain, gaps),
        };
        let mut held = Holdings::default();
        self.ranges.iter().filter_map(|range| named.overlap(range)).for_each(|range| held.insert(range));
        if let Some(first) = held.first() {
            let mut earlier = named.starting_at(first.after);
            held.lacking(&earlier).for_each(|gap| gaps.insert(gap));
            chain.ranges().for_each(|range| earlier.push(range));
            chain = earlier;
        }
        (chain, gaps)
    }

    /// As much of the log before `base` is kept as leads to it without a gap, back to `trim`.
    fn longest_chain_through(&self, base: EntryId, trim: EntryId) -> Chain {
        let shortest = self.chain_from(base);
        let mut starts: Vec<EntryId> =
            self.ranges.iter().map(|range| range.after).filter(|s| s.end > trim.end).collect();
        starts.push(trim);
        starts.sort_by_key(|start| start.end);
        let mut broken: Option<Chain> = None;
        for start in starts {
            // In one branch, the log breaks off at the same place from any later start.
            if broken.as_ref().is_none_or(|broken| !broken.contains(start)) {
                let chain = self.chain_from(start);
                if chain.end() == shortest.end() && chain.contains(base) {
                    return chain;
                }
                broken = Some(chain);
            }
        }
        shortest
    }
}
