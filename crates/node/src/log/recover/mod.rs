//! Both ends of `caulk recover`, apart from the sockets (R10).
//!
//! The command asks every member what it holds, and makes a [`Plan`] of what can be kept. If a person accepts that,
//! it fences the members, so that the old history cannot go on. It has them search their disks for more, revises the
//! plan, and tells them to apply it. It can be interrupted at any point, and run again.

mod member;

use super::Preview;
use super::shown::Shown;
use super::work::{ChunkRun, Copies, CopyStep, next_copy};
use caulk_consensus::{
    self as consensus, Chain, Consensus, EntryId, ForcedRecovery, Index, Introduction, LeaderId, MAX_PEERS,
    Manifest, MemberReport, Members, MovedKeepers, Offset, RecoveryPlan, Secret, Version,
};
use caulk_kv::{Revision, Store};
use caulk_storage::{ClusterId, Guard, Unsupported};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

const MAX_REVISION: u64 = Revision::HIGHEST_START.0.cast_unsigned();

/// The history that a node is in. Each forced recovery begins a new one, and until the first it is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Era {
    pub leader_id: LeaderId,
    /// Above any revision that the members could account for when the recovery was planned.
    first_revision: u64,
}

impl Era {
    pub(super) fn of(consensus: &Consensus) -> Era {
        consensus.forced_recovery().map_or(Era::default(), Era::begun_by)
    }

    fn begun_by(recovery: &ForcedRecovery) -> Era {
        Era { leader_id: recovery.era, first_revision: recovery.first_revision }
    }

    /// The revision at which this era begins, if `kept` is the state that it goes on from.
    ///
    /// The plan was made without reading that state, which may show a jump that every member's metadata has forgotten.
    pub fn revision_after(&self, kept: &Store) -> Revision {
        let above_kept = consensus::revision_after(kept.revision().0.cast_unsigned(), self.leader_id.nonce);
        Revision(self.first_revision.min(MAX_REVISION).max(above_kept).cast_signed())
    }

    pub fn is_news_to(&self, store: &Store) -> bool {
        store.era() < self.leader_id.term.0
    }
}

/// One request of `caulk recover` to a member. Each is answered with a [`RecoverReply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoverStep {
    /// Asks what the member holds. Changes nothing.
    Ask,
    /// Asks what the member would give up, from this offset of its log on. Changes nothing.
    Preview(ForcedRecovery, Offset),
    /// Asks which keys these entries touch, from this offset on. Changes nothing.
    Keys(Chain, Offset),
    /// Has the member remember what a person has been shown. Changes nothing else.
    Remember(Shown),
    /// Halts the member until a recovery is applied.
    Fence {
        /// The cluster, which a blank member joins.
        cluster: ClusterId,
        /// The version that it is at.
        version: Version,
        /// The era that the recovery will begin.
        era: LeaderId,
    },
    /// Has a fenced member look for the chunks of another's damaged checkpoint.
    Search(Manifest),
    /// Asks for the chunks of a checkpoint, from this one on. Changes nothing.
    Read(EntryId, u32),
    /// Gives them to a fenced member.
    Store(ChunkRun),
    /// Has a fenced member give up whatever this recovery leaves out, and enter its era.
    Apply(ForcedRecovery),
    /// As `Ask`, and has it ask these keepers at their new addresses from now on. It saves nothing of that.
    Meet(MovedKeepers),
    /// Ends the halt of a member that an earlier run has fenced, unless it has been fenced for another era than this since.
    Lift(Option<LeaderId>),
    /// Has a fenced member go on record for dropping syncs, if it is one of these.
    Blame(Members),
    /// Since version 5: has a member go on in its present era, though it cannot prove that nothing is lost.
    Resume(consensus::Resumption),
}

/// What a member holds, after it has taken a [`RecoverStep`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverReply {
    /// Who answers.
    pub own: Introduction,
    /// The caller knows it to be the new machine for the voter of that name.
    #[serde(skip)]
    pub is_stand_in: bool,
    /// The version that it knows the cluster to be at.
    version: Version,
    /// Lists of names and addresses, for when the disks cannot say who the members are. See `Replica::lists_of_members`.
    seeds: Vec<Vec<(String, String)>>,
    /// The member's wall clock, in microseconds since 1970.
    clock: u64,
    /// The answer to [`RecoverStep::Preview`] or [`RecoverStep::Keys`].
    pub preview: Option<Preview>,
    /// See [`RecoverStep::Remember`].
    shown: Option<Shown>,
    copies: Copies,
    outlook: Outlook,
    /// What it knows of authentication.
    guard: Guard,
    /// Those whose answers its survey waits for.
    awaited: Members,
    /// See [`Consensus::unvoided`].
    unvoided: (Members, Duration),
    /// `None` from a blank node.
    report: Option<(ClusterId, MemberReport)>,
}

impl RecoverReply {
    /// Whether it leads, and takes writes.
    pub fn takes_writes(&self) -> bool {
        self.outlook == Outlook::TakesWrites
    }

    /// The step that lets this member follow `leader`, if only a fence keeps it from that.
    pub fn lift_beside(&self, leader: &RecoverReply) -> Option<RecoverStep> {
        let ((cluster, own), (leaders_cluster, leaders)) = (self.report.as_ref()?, leader.report.as_ref()?);
        (cluster == leaders_cluster && own.is_fenced_beside(leaders))
            .then_some(RecoverStep::Lift(own.fenced_for))
    }

    /// Whether it would ask the keepers elsewhere than `moved` says. A member forgets that whenever it opens its disk afresh.
    pub fn has_yet_to_meet(&self, moved: &MovedKeepers) -> bool {
        self.report.as_ref().is_some_and(|(_, report)| report.moved_keepers() != moved)
    }

    /// Adds what only the links know: the peers whose machines say that no process listens there.
    pub fn with_stopped(mut self, peers: Members) -> RecoverReply {
        self.report.iter_mut().for_each(|(_, report)| report.note_stopped(peers));
        self
    }
}

/// What would become of a member if it were left alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Outlook {
    TakesWrites,
    Led,
    /// Healthy, and without a leader.
    Serving,
    Repairing,
    Waiting,
    Lost,
}

/// Why `caulk recover` does not go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecoverError {
    /// A leader takes writes.
    #[error("the cluster takes writes, so there is nothing to recover from")]
    InService,
    #[error(
        "the cluster is recovering by itself, and need give up nothing; `caulk status` says how far it is"
    )]
    /// The members can still get there without giving anything up.
    Repairing,
    #[error(
        "{needed} members must answer, not {answered}; name them all in --endpoints, and start blank nodes in \
         place of those that are gone. If a node's --initial-cluster is out of date, correct it. A node whose disk \
         is gone also counts the voters that it last knew, at their addresses of that time, until its machine is rebooted"
    )]
    /// The absent members could be a majority, and go on with the old history.
    TooFew {
        /// How many did.
        answered: usize,
        /// A majority.
        needed: usize,
    },
    /// The endpoints are of different clusters, or two are of one member.
    #[error("these nodes are not each a different member of one cluster")]
    Mixed,
    /// No member has any data.
    #[error("every node is blank, so there is nothing to keep; use `caulk init` or `caulk restore`")]
    AllBlank,
    /// Neither a disk, nor a memo, nor the flags of any node that answers can say who the members are.
    #[error(
        "no node that answers knows who the members are, and the others may be going on without them. Start these \
         with every member in --initial-cluster, and with --initial-cluster-state existing, even if there is only one"
    )]
    UnknownMembers,
    /// A member is no longer fenced for this run.
    #[error("another recover, or a restart, came in between")]
    NotFenced,
    /// Less can be kept than the operator accepted.
    #[error("the halted members have found more damage, so that less can be kept than was foreseen")]
    Worse,
    /// The halted members have found that the choice is another than the operator was shown.
    #[error("the halted members have found other branches of the log than were shown")]
    OtherBranches,
    /// What the operator accepted rests on a state that has not reached a disk.
    #[error(
        "no member has written out the state in its memory yet, and without it less would be kept than was shown. Do \
         not restart them: free some space or give a longer --timeout, or see what --without-memory would keep"
    )]
    OnlyInMemory,
    /// A program does not support the version that the cluster is at.
    #[error("{0}")]
    Unsupported(String),
    /// The store could not count on from there.
    #[error("the revision {0} is too high to go on from")]
    RevisionTooHigh(u64),
    /// A member cannot use its disk.
    #[error("the disk is failing: {0}")]
    Disk(String),
    /// Authentication has been on, and the caller has not shown that it is an administrator.
    #[error(
        "authentication is on, or has been, or a member has lost the files that would say. So this needs https and a \
         certificate named in --admin-cert-allowed-cn, or else an --admin-secret-file that is the same as `admin-secret` in the node's --run-dir. \
         A node logs why it refuses a secret"
    )]
    Guarded,
    /// The node was started with `--keeper`.
    #[error("this node is a keeper, which the voters ask by themselves")]
    Keeper,
    /// A keeper has been given a new address, and another node answers at its old one.
    #[error(
        "the keeper {0} answers at its old address as well as at a new one, and only one of the two can be kept. Stop the one that \
         lacks its disk, or has a copy of it"
    )]
    DoubledKeeper(String),
}

/// What one run of `caulk recover` means to do. It is revised as the members report more.
#[derive(Clone, Debug)]
pub struct Plan {
    cluster: ClusterId,
    /// What is kept, and what is given up.
    pub recovery: RecoveryPlan,
    /// What the members said, at their last step.
    replies: Vec<RecoverReply>,
    wishes: Wishes,
    /// What a person has accepted. `None` until the members are fenced, when it is `recovery`.
    shown: Option<Box<RecoveryPlan>>,
    /// The step that the members must still take before they have offered all that they hold.
    search: Option<RecoverStep>,
    /// The step towards a copy, on a majority, of a checkpoint that takes the place of log. With the chunks that they lack.
    copy: Option<(CopyStep, u64)>,
}

/// What the operator has asked for.
#[derive(Clone, Copy, Debug, Default)]
struct Wishes {
    /// One of the plan's branches.
    keep: Option<EntryId>,
    /// To do without any state that is only in a member's memory.
    without_memory: bool,
    /// To give up the log before a gap, which makes room.
    without_gaps: bool,
    /// A revision that clients may have seen.
    min_revision: u64,
}

impl Plan {
    /// From the answers to `Ask`. `clock` is the caller's, in microseconds since 1970.
    ///
    /// The time gives the new revision, and puts two recoveries that know nothing of each other in order. It is
    /// the median of the caller's clock and the members', so that one wrong clock does no harm.
    pub fn new(replies: &[RecoverReply], clock: u64) -> Result<Plan, RecoverError> {
        let mut clocks: Vec<u64> = replies.iter().map(|reply| reply.clock).chain([clock]).collect();
        clocks.sort_unstable();
        let reports = replies.iter().filter_map(|reply| Some(&reply.report.as_ref()?.1));
        let era = consensus::next_era(reports, clocks[clocks.len() / 2]);
        let plan = Plan::for_era(replies, era, Wishes::default())?;
        let is_led = replies.iter().any(|reply| reply.outlook == Outlook::Led);
        if !is_led && (plan.is_stuck() || plan.waits_for_room()) {
            Ok(plan)
        } else {
            Err(RecoverError::Repairing)
        }
    }

    /// Whether the members would not go on by themselves, even if they had room.
    pub fn is_stuck(&self) -> bool {
        let replies = &self.replies;
        let has_blank = replies.iter().any(|reply| reply.report.is_none());
        // A node at another address or on another directory may be serving by its own log, and counts for nobody else.
        let RecoveryPlan { absent, moved, needed, forced_recovery, .. } = &self.recovery;
        let is_voter =
            |reply: &RecoverReply| forced_recovery.configuration.voters().contains(reply.own.member());
        let votes = |reply: &&RecoverReply| !moved.contains(&reply.own.name) && is_voter(reply);
        let voters = replies.iter().filter(votes).filter(|reply| reply.outlook == Outlook::Serving).count();
        let can_elect = voters >= forced_recovery.configuration.voters().majority().max(*needed);
        // The plan goes by the newest voters. A log that breaks off earlier has others, and a survey waits for those too.
        let present = Members::from_iter(replies.iter().map(|reply| reply.own.member()));
        let waits_in_vain = replies.iter().filter(votes).any(|reply| !present.contains_all(reply.awaited));
        let lacks_someone = has_blank || !absent.is_empty() || !moved.is_empty() || waits_in_vain;
        // A node that is no voter can be recovering for ever, since only a leader could admit it. Nor can one on another
        // directory end a wait for the absent.
        let gives_hope = |reply: &RecoverReply| {
            reply.outlook == Outlook::Repairing && is_voter(reply) && (votes(&reply) || !waits_in_vain)
        };
        replies.iter().any(|reply| reply.outlook == Outlook::Lost)
            || lacks_someone && !can_elect && !replies.iter().any(gives_hope)
    }

    /// Whether too few voters have room to repair themselves, and there is log before a gap that could be given up to make some.
    fn waits_for_room(&self) -> bool {
        let forced = &self.recovery.forced_recovery;
        let voters = forced.configuration.voters();
        let is_held_up = |reply: &&RecoverReply| {
            reply.outlook != Outlook::Serving && reply.report.as_ref().is_some_and(|(_, it)| it.is_full())
        };
        let held_up = self.replies.iter().filter(is_held_up).map(|reply| reply.own.member()).collect();
        !forced.retained_gaps().is_empty() && voters.except(held_up).len() < voters.majority()
    }

    /// By how much this plan is too early, and should be made again. A member that did not answer may be frozen, with the last
    /// messages of the old history in its sockets. If it were thawed soon, it would date those after this plan, and halt.
    pub fn too_early_by(&self) -> Duration {
        let present = Members::from_iter(self.replies.iter().map(|reply| reply.own.member()));
        let waits = self.replies.iter().map(|reply| reply.unvoided);
        waits
            .filter(|&(members, _)| !present.contains_all(members))
            .map(|(_, wait)| wait)
            .max()
            .unwrap_or_default()
    }

    /// The plan that keeps `branch`, which must be one of this plan's.
    pub fn keeping(&self, branch: EntryId) -> Plan {
        assert!(self.recovery.branches.contains(&branch));
        self.wishing(Wishes { keep: Some(branch), ..self.wishes })
    }

    /// The plan that goes by the disks alone. Its branches may be others.
    pub fn without_memory(&self) -> Plan {
        self.wishing(Wishes { without_memory: true, keep: None, ..self.wishes })
    }

    /// The plan that trims the log up to the end of its last gap.
    pub fn without_gaps(&self) -> Plan {
        self.wishing(Wishes { without_gaps: true, ..self.wishes })
    }

    fn wishing(&self, wishes: Wishes) -> Plan {
        let era = self.recovery.forced_recovery.era;
        Plan::for_era(&self.replies, era, wishes).expect("no refusal depends on the wishes")
    }

    /// Whether the disks leave several branches open, and nobody has said which to keep.
    pub fn is_undecided(&self) -> bool {
        self.recovery.branches.len() > 1 && self.wishes.keep.is_none()
    }

    /// Whether any member knows that authentication has been on.
    pub fn has_had_authentication(&self) -> bool {
        self.replies.iter().any(|reply| reply.guard != Guard::Never)
    }

    /// Whether authentication has been on, and nothing shows that it is on in what is kept.
    pub fn may_turn_authentication_off(&self) -> bool {
        let RecoveryPlan { forced_recovery, supplanted, .. } = &self.recovery;
        match self.replies.iter().map(|reply| reply.guard).max().unwrap_or_default() {
            Guard::Never => false,
            Guard::Once => true,
            Guard::Since(on) => {
                on > forced_recovery.chain.end().index || supplanted.is_some_and(|(first, _)| on >= first)
            }
        }
    }

    /// The step that follows the printing of this plan.
    pub fn remember(&self) -> RecoverStep {
        let ForcedRecovery { era, chain, .. } = &self.recovery.forced_recovery;
        let on_disks = self.wishing(Wishes { without_memory: true, ..self.wishes }).recovery.forced_recovery;
        let at = self.last_shown().map_or(0, |last| last.at.saturating_add(1)).max(era.nonce);
        RecoverStep::Remember(Shown {
            at,
            kept: chain.end(),
            kept_on_disks: on_disks.chain.end(),
            keep: self.wishes.keep,
            unreadable: self.unreadable_up_to(chain.end()),
        })
    }

    /// The last entry that the last plan to be printed would keep, if this one gives it up though nobody has asked for that.
    pub fn falls_short_of(&self) -> Option<EntryId> {
        let Shown { kept, kept_on_disks, keep, unreadable, .. } = self.last_shown()?;
        let Wishes { without_memory, without_gaps, .. } = self.wishes;
        let is_less_readable = !without_memory && !without_gaps && self.unreadable_up_to(kept) > unreadable;
        let kept = if without_memory { kept_on_disks } else { kept };
        let is_asked_for = self.wishes.keep.is_some_and(|branch| Some(branch) != keep);
        let is_less = is_less_readable || !self.recovery.forced_recovery.chain.allows(kept);
        (!is_asked_for && is_less).then_some(kept)
    }

    fn unreadable_up_to(&self, end: EntryId) -> u64 {
        let count = |&(first, last): &(Index, Index)| (last.min(end.index).0 + 1).saturating_sub(first.0);
        self.recovery.unreadable().iter().map(count).sum()
    }

    fn last_shown(&self) -> Option<Shown> {
        self.replies.iter().filter_map(|reply| reply.shown).max_by_key(|shown| shown.at)
    }

    /// The only step that it takes, if the history can be kept. Whoever has a wish for a new era gets one.
    pub fn resume(&self) -> Option<RecoverStep> {
        let Wishes { without_memory, without_gaps, min_revision, .. } = self.wishes;
        let wishes_an_era = without_memory || without_gaps || min_revision > 0;
        self.recovery.resumption.filter(|_| !wishes_an_era).map(RecoverStep::Resume)
    }

    /// Otherwise, the first step that changes anything.
    pub fn fence(&self) -> RecoverStep {
        assert!(!self.is_undecided());
        let era = self.recovery.forced_recovery.era;
        RecoverStep::Fence { cluster: self.cluster, version: self.version(), era }
    }

    /// The cluster that this is for.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// The version that the cluster is at, and stays at.
    pub fn version(&self) -> Version {
        self.recovery.forced_recovery.configuration.version()
    }

    /// Plans again from what the fenced members say now. Repeat this while the result has a [`Plan::next_step`]. If
    /// that takes too long, set `in_memory` to false, to see whether the disks alone keep as much, and to do with the copies
    /// of the checkpoint that there are.
    ///
    /// No plan that is ready to be applied gives up more than the one that was fenced with.
    pub fn revise(&self, replies: &[RecoverReply], in_memory: bool) -> Result<Plan, RecoverError> {
        let era = self.recovery.forced_recovery.era;
        let is_fenced = |s: &RecoverReply| s.report.as_ref().is_some_and(|(_, t)| t.fenced_for == Some(era));
        if !replies.iter().all(is_fenced) {
            return Err(RecoverError::NotFenced);
        }
        let shown = self.shown.as_deref().unwrap_or(&self.recovery);
        let mut plan = Plan::for_era(replies, era, self.wishes)?;
        plan.check_against(shown)?;
        if !in_memory {
            plan = plan.wishing(Wishes { without_memory: true, ..self.wishes });
            plan.check_against(shown).map_err(|_| RecoverError::OnlyInMemory)?;
            // Disks that take no more chunks must not keep the cluster down for good.
            plan.copy.take_if(|(step, _)| !matches!(step, CopyStep::Wait));
        }
        Ok(Plan { shown: Some(Box::new(shown.clone())), wishes: self.wishes, ..plan })
    }

    fn check_against(&self, shown: &RecoveryPlan) -> Result<(), RecoverError> {
        let (now, then) = (&self.recovery.forced_recovery, &shown.forced_recovery);
        // A person has been told that a damaged checkpoint may take the place of the log before it.
        let foreseen = shown.unreadable();
        let is_new = |&(first, last): &(Index, Index)| {
            let (first, last) = (first.max(Index(then.trim.index.0 + 1)), last.min(then.chain.end().index));
            first <= last && !foreseen.iter().any(|known| known.0 <= first && last <= known.1)
        };
        let is_less_readable =
            self.recovery.unreadable().iter().any(is_new) && shown.partial_checkpoints.is_empty();
        let has_choice = self.recovery.branches.len().max(shown.branches.len()) > 1;
        match () {
            () if self.search.is_some() => Ok(()),
            () if has_choice && self.recovery.branches != shown.branches => Err(RecoverError::OtherBranches),
            () if !now.chain.allows(then.chain.end()) || is_less_readable => Err(RecoverError::Worse),
            () => Ok(()),
        }
    }

    /// Makes the new era begin above `min_revision`, so that a watch which resumes just after it is cancelled too.
    pub fn above(mut self, min_revision: u64) -> Plan {
        let ForcedRecovery { era, first_revision: first, .. } = &mut self.recovery.forced_recovery;
        // A long minimum says that the cluster has gone by the microseconds, which may be further on.
        let by_clock = consensus::clock_above(min_revision, era.nonce);
        *first = by_clock.unwrap_or(min_revision.saturating_add(2)).max(*first);
        self.wishes.min_revision = min_revision;
        self
    }

    /// If so, a later recovery whose disks have forgotten this one could come out lower, unless it is given a minimum.
    pub fn revision_is_not_the_time(&self) -> bool {
        let ForcedRecovery { era, first_revision, .. } = self.recovery.forced_recovery;
        !consensus::is_the_time(first_revision, era.nonce)
    }

    /// What to ask of the members next. `None` once it is time to apply the plan.
    pub fn next_step(&self) -> Option<RecoverStep> {
        let copy = || {
            self.copy.clone().map(|(step, _)| match step {
                CopyStep::Read(at, first) => RecoverStep::Read(at, first),
                CopyStep::Manifest(manifest) => RecoverStep::Search(manifest),
                CopyStep::Store(chunks) => RecoverStep::Store(chunks),
                CopyStep::Wait => RecoverStep::Ask,
            })
        };
        self.search.clone().or(self.recovery.awaits_checkpoint.then_some(RecoverStep::Ask)).or_else(copy)
    }

    /// How much is left to do to give the members their checkpoint. It falls with each step that gets anywhere, and when
    /// a search ends. `None` once a majority have it safe.
    pub fn copying_left(&self) -> Option<u64> {
        self.copy.as_ref().map(|(_, left)| 2 * left + u64::from(self.search.is_some()))
    }

    /// The step that asks how much room the members have, if there is log before a gap that could be given up to make some.
    pub fn ask_for_room(&self) -> Option<RecoverStep> {
        let forced = &self.recovery.forced_recovery;
        (!forced.retained_gaps().is_empty()).then(|| RecoverStep::Preview(forced.clone(), Offset::MAX))
    }

    /// Whether the `replies` to that show that too few voters have room for the log that is kept, and for its checkpoint.
    pub fn lacks_room(&self, replies: &[RecoverReply]) -> bool {
        let voters = self.recovery.forced_recovery.configuration.voters();
        let of_voters = replies.iter().filter(|reply| voters.contains(reply.own.member()));
        let previews = Vec::from_iter(of_voters.filter_map(|reply| reply.preview.as_ref()));
        let checkpoint = previews.iter().filter_map(|it| it.checkpoint_bytes).min().unwrap_or_default();
        let lacking = |it: &Preview| if it.checkpoint_bytes.is_some() { 0 } else { checkpoint.cast_signed() };
        let with_room =
            previews.iter().filter(|it| it.room_beside_log.is_none_or(|room| room >= lacking(it)));
        with_room.count() < voters.majority().min(previews.len())
    }

    /// The step before the last, if any disk is caught.
    pub fn blame(&self) -> Option<RecoverStep> {
        (!self.recovery.caught.is_empty()).then_some(RecoverStep::Blame(self.recovery.caught))
    }

    /// The last step. Without a `secret`, the first leader draws one.
    pub fn apply(&self, secret: Option<Secret>) -> RecoverStep {
        assert!(self.next_step().is_none());
        let (forced, readers) =
            (self.recovery.forced_recovery.clone(), self.replies.iter().map(|reply| &reply.own));
        // Without TLS anyone can pass for a member, so no secrets are kept.
        RecoverStep::Apply(
            match secret.filter(|_| readers.clone().all(|it| it.address.starts_with("https://"))) {
                Some(secret) => forced.with_secret(secret, readers.map(Introduction::member).collect()),
                None => forced,
            },
        )
    }

    /// The revision goes on from here, or from higher.
    pub fn first_revision(&self) -> Revision {
        Revision(self.recovery.forced_recovery.first_revision.min(MAX_REVISION).cast_signed())
    }

    fn for_era(replies: &[RecoverReply], era: LeaderId, wishes: Wishes) -> Result<Plan, RecoverError> {
        let reported = || replies.iter().filter_map(|reply| reply.report.as_ref());
        let cluster = reported().map(|(cluster, _)| *cluster).next();
        let distinct = BTreeSet::from_iter(replies.iter().map(|reply| reply.own.member())).len();
        if distinct != replies.len()
            || distinct > MAX_PEERS
            || reported().any(|(other, _)| Some(*other) != cluster)
        {
            return Err(RecoverError::Mixed);
        }
        if replies.iter().any(RecoverReply::takes_writes) {
            return Err(RecoverError::InService);
        }
        let report = |reply: &RecoverReply| {
            let mut report = reply.report.clone().map(|(_, report)| report);
            report.iter_mut().filter(|_| wishes.without_memory).for_each(|report| report.applied = None);
            (reply.own.clone(), report)
        };
        let seeds = Vec::from_iter(replies.iter().flat_map(|reply| &reply.seeds).map(Vec::as_slice));
        let stand_ins = replies.iter().filter(|it| it.is_stand_in).map(|it| it.own.member()).collect();
        let present = Vec::from_iter(replies.iter().map(report));
        let mut recovery = consensus::plan_recovery(&present, stand_ins, &seeds, era, wishes.keep);
        if seeds.is_empty() && recovery.forced_recovery.configuration.members().is_empty() {
            return Err(cluster.map_or(RecoverError::AllBlank, |_| RecoverError::UnknownMembers));
        }
        if let Some(name) = recovery.doubled_keepers.pop() {
            return Err(RecoverError::DoubledKeeper(name));
        }
        keep_version(&mut recovery.forced_recovery, replies)?;
        if wishes.without_gaps {
            recovery.trim_past_gaps();
        }
        recovery.put_on_record();
        // The absent must be too few to carry the old history on.
        if recovery.answered < recovery.needed {
            return Err(RecoverError::TooFew { answered: recovery.answered, needed: recovery.needed });
        }
        let heard = Vec::from_iter(reported().map(|(_, report)| report));
        let copies = Vec::from_iter(replies.iter().map(|reply| &reply.copies));
        // The trim may be an old one, which some have missed, and of whose checkpoint the majority have lost their copies.
        let forced @ ForcedRecovery { chain, trim, .. } = &recovery.forced_recovery;
        let gives_up_log = !recovery.unreadable().is_empty()
            || heard.iter().any(|report| report.holds_any_before(trim.index));
        let unbroken = chain.starting_at(forced.unbroken_from());
        let copy = gives_up_log.then(|| next_copy(&copies, &unbroken, recovery.needed)).flatten();
        let plan = Plan {
            copy,
            cluster: cluster.ok_or(RecoverError::AllBlank)?,
            replies: replies.to_vec(),
            wishes,
            shown: None,
            search: next_search(&heard, &recovery).or(recovery.must_age.then_some(RecoverStep::Ask)),
            recovery,
        };
        Ok(plan.above(wishes.min_revision))
    }
}

/// R15: the entry that raised the version may be among those given up, but what was written at that version may not be.
fn keep_version(recovery: &mut ForcedRecovery, replies: &[RecoverReply]) -> Result<(), RecoverError> {
    let known = replies.iter().filter(|reply| reply.report.is_some()).map(|reply| reply.version);
    recovery.configuration = recovery.configuration.at_least_at(known.max().unwrap_or_default()).into();
    let version = recovery.configuration.version();
    replies.iter().try_for_each(|RecoverReply { own, .. }| {
        Unsupported::check("the cluster", version, own.versions)
            .map_err(|refusal| RecoverError::Unsupported(format!("{}: {refusal}", own.name)))
    })
}

/// One search at a time, so that two never work on the same file.
fn next_search(reports: &[&MemberReport], recovery: &RecoveryPlan) -> Option<RecoverStep> {
    if reports.iter().any(|report| report.is_searching()) {
        return Some(RecoverStep::Ask);
    }
    let untried =
        recovery.partial_checkpoints.iter().filter(|&&at| !reports.iter().all(|t| t.has_searched_for(at)));
    let mut manifests = untried.filter_map(|&at| reports.iter().find_map(|t| t.manifest(at)));
    manifests.next().cloned().map(RecoverStep::Search)
}
