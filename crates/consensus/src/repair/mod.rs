//! R2: filling holes and repairing checkpoints from whoever has an intact copy. No leader is needed.
//!
//! This file asks the peers and takes their replies. `plan` says what to ask for, `fetcher` keeps track of who has been
//! asked, and `holes` and `checkpoints` put what arrives in its place. `pace` says when the leader must slow down.
//! `renewal` keeps the peers from deleting what is still to come, and `doubts` says what may be lost.
//! `optional` fetches a checkpoint in place of a long replay.

mod checkpoints;
mod doubts;
mod fetcher;
mod holes;
mod optional;
mod pace;
mod plan;
mod renewal;
mod segments;
#[cfg(test)]
mod tests;

pub(crate) use plan::lacking_bytes;

use crate::answer::{Answer, lacking_everywhere};
use crate::context::Context;
use crate::message::Note;
use crate::{
    ChunkReply, ChunkSet, Config, EntryId, EntryRange, FetchRequest, FetchResponse, Index, Member, Members,
    Stage, Task, Time,
};
use checkpoints::Transfer;
use doubts::Doubts;
use fetcher::Fetcher;
use pace::Pace;
use renewal::Renewal;
use std::time::Duration;

/// R9: for how long an election waits for a node that is only behind. Most have their state by then, and so are one more copy of it.
const ELECTION_WAITS: Duration = Duration::from_secs(5);

pub struct Repair {
    fetcher: Fetcher,
    pub pace: Pace,
    pub doubts: Doubts,
    renewal: Renewal,
    /// Checkpoints, or the empty state, that no peer could complete or link to the trim point.
    hopeless: Vec<EntryId>,
    transfers: Vec<Transfer>,
    /// The peers that were serving when this node took its target.
    witnesses: Members,
    /// When something last arrived, or repair began.
    progress_at: Time,
    /// When it last came to have something to fetch.
    began_at: Time,
    /// When something last did arrive.
    fetched_at: Option<Time>,
    /// There was something to fetch at the last look.
    is_active: bool,
    /// There was damage, too.
    was_damaged: bool,
    /// While it is damaged and has no leader, so that an election may be waiting for it: since when.
    awaited: Option<Time>,
    /// See [`Self::put_off_commits`].
    puts_off_commits: bool,
    /// When it may next say that it is far behind.
    far_behind_at: Time,
    /// If the last chunks found no room: when to go on fetching.
    no_room_until: Option<Time>,
    /// When it last took on a checkpoint.
    listed_at: Time,
    /// A damaged checkpoint was given up, and should be replaced from the state in memory.
    wants_rebuild: bool,
    /// See [`crate::Found::unnamed`]. They are kept until a peer names them, or this node serves without them.
    unnamed: Vec<Index>,
}

/// What a look at the damage came to.
#[derive(Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum Outcome {
    /// There is nothing to fetch, or the peers have been asked.
    Pending,
    /// There was damage to fetch at the last look, and there is none now.
    Over,
    /// Something that the log needs is held by no peer in reach.
    Stalled,
}

impl Repair {
    pub fn new(config: &Config, now: Time, unnamed: Vec<Index>) -> Repair {
        let fetcher = Fetcher::new(config.election_timeout / 2);
        Repair {
            fetcher,
            pace: Pace::default(),
            doubts: Doubts::default(),
            renewal: Renewal::default(),
            hopeless: Vec::new(),
            transfers: Vec::new(),
            witnesses: Members::default(),
            progress_at: now,
            began_at: now,
            fetched_at: None,
            is_active: false,
            was_damaged: false,
            awaited: None,
            puts_off_commits: false,
            far_behind_at: now,
            no_room_until: None,
            listed_at: now,
            wants_rebuild: false,
            unnamed,
        }
    }

    /// Peers have just said that they hold what is wanted, or nobody has been asked for it yet.
    pub fn restart(&mut self, now: Time) {
        self.fetcher.forget_all_refusals();
        self.progress_at = now;
    }

    /// A survey has given a target, from these `witnesses` if any. Each fetch costs a round trip and three syncs, and an
    /// election may be waiting for the last of them, so there is no time to start with small ones.
    pub fn on_target(&mut self, witnesses: Members, now: Time) {
        self.restart(now);
        self.witnesses = witnesses;
        self.fetcher.widen();
    }

    pub fn has_witnesses(&self) -> bool {
        !self.witnesses.is_empty()
    }

    /// R5: while this holds, only entries that are not known to be committed are fetched. Writes may be waiting for those alone.
    pub fn put_off_commits(&mut self, holds: bool) {
        self.puts_off_commits = holds;
    }

    /// There is nothing left to fetch.
    pub fn rest(&mut self) {
        self.witnesses = Members::default();
        self.fetcher.rest();
    }

    /// Trimming is gaining on this repair.
    pub fn hurry(&mut self) {
        self.fetcher.hurry();
    }

    pub fn is_progressing(&self, cx: &Context) -> bool {
        cx.log.is_anchored() && cx.now < self.progress_at + cx.config.election_timeout / 2
    }

    /// R9: whether this repair is taking too long for an election to wait for it.
    pub fn holds_up_election(&self, cx: &Context) -> bool {
        self.awaited.is_some_and(|since| since + ELECTION_WAITS <= cx.now)
    }

    /// A new target is no progress here, or two that lack the same could keep vouching for each other, and hide a loss.
    pub fn has_just_fetched(&self, cx: &Context) -> bool {
        self.fetched_at.is_some_and(|at| cx.now < at + cx.config.election_timeout / 2)
    }

    pub fn on_link(&mut self, peer: Member, up: bool, now: Time) {
        if up {
            self.fetcher.forget_refusals(Members::default().with(peer));
        } else {
            self.fetcher.refused(peer, now);
        }
    }

    /// `peer` has dropped what this node sent. The request is made again, since waiting it out would count as a refusal.
    pub fn on_request_dropped(&mut self, peer: Member) {
        if self.fetcher.was_sent(peer).is_some() {
            self.fetcher.delivered(peer);
        }
    }

    /// Asks for whatever is damaged. `leader` is asked last.
    pub fn advance(&mut self, leader: Option<Member>, cx: &mut Context) -> Outcome {
        if let Some((bytes, leader)) = self.pace.poll_limit(cx).zip(leader) {
            cx.note(leader, Note::SlowDown(bytes));
        }
        let may_fetch = cx.log.is_anchored() && !cx.is_halted();
        let is_damaged = may_fetch && !cx.log.is_whole();
        let is_over = std::mem::replace(&mut self.was_damaged, is_damaged) && !is_damaged;
        self.awaited = (is_damaged && leader.is_none()).then(|| self.awaited.unwrap_or(cx.now));
        if !may_fetch || cx.log.is_complete() && cx.log.unfinished().next().is_none() {
            if std::mem::take(&mut self.is_active) && !is_over {
                self.rest();
            }
            return if is_over { Outcome::Over } else { Outcome::Pending };
        }
        if is_over {
            // What it has skipped is fetched from the next look on.
            cx.schedule.look_at(cx.now);
            return Outcome::Over;
        }
        if !std::mem::replace(&mut self.is_active, true) {
            self.restart(cx.now);
            self.began_at = cx.now;
            self.hopeless.clear();
            self.renewal = Renewal::default();
        }
        self.fetcher.expire(cx.book.members(), cx.now);
        self.doubts.retain(cx.book.members());
        self.say_if_far_behind(leader, cx);
        self.renewal.advance(leader.is_some(), self.progress_at, cx);
        let outcome = self.ask_peers(leader, cx.evidence.is_proven(), cx);
        self.drop_needless_checkpoints(cx);
        // R9: a late reply or a broken link is remembered as a refusal long after the repair has gone on. So a node that lacks
        // only what it has skipped is not stalled while that keeps arriving, which it cannot for ever.
        let is_arriving = self.fetched_at.is_some_and(|at| cx.now < at + ELECTION_WAITS);
        if is_arriving && cx.evidence.is_proven() && cx.log.is_only_behind() {
            Outcome::Pending
        } else {
            outcome
        }
    }

    fn ask_peers(&mut self, leader: Option<Member>, is_proven: bool, cx: &mut Context) -> Outcome {
        let (peers, sources, mut outcome) = (cx.book.members(), cx.reachable(), Outcome::Pending);
        // With no peer in reach nothing can be concluded, for a while: connections take a moment to come up.
        let is_conclusive = !sources.is_empty()
            || cx.log.configuration().is_lone()
            || self.progress_at + cx.config.election_timeout / 2 <= cx.now;
        // A machine that has lost power closes no connection. It is asked last, and nothing waits for it.
        let awake = peers.filter(|peer| cx.heard_lately(peer) || !self.fetcher.is_tardy(peer));
        for request in self.requests(cx) {
            if self.fetcher.is_asked_for(awake, &request) {
                continue;
            }
            let willing = self.fetcher.willing(sources, &request);
            let likely = willing.filter(|peer| awake.contains(peer));
            let is_last_resort = likely.is_empty() && !self.fetcher.is_asked_for(peers, &request);
            let candidates = if is_last_resort { willing } else { self.best_of(likely, &request, leader) };
            let idle = candidates.filter(|peer| !self.fetcher.is_busy(peer));
            if let Some(peer) = idle.iter().max_by_key(|&peer| (cx.heard_lately(peer), leader != Some(peer)))
            {
                self.fetcher.reserve(peer, request.clone());
                let bytes = self.fetcher.charge(peer, plan::size_of(&request, &cx.config), cx.now);
                cx.out.start(Task::Allowance { peer, bytes });
            }
            if likely.is_empty()
                && is_conclusive
                && !self.try_another_base(&request, cx)
                && self.gives_up(&request, sources.filter(|peer| awake.contains(peer)), is_proven, cx)
            {
                outcome = Outcome::Stalled;
            }
        }
        outcome
    }

    /// None of `sources` has brought `request`. Returns whether that calls for a survey.
    ///
    /// R9: a proven node has skipped only commits, and a majority held each of those. So slow or absent peers are no reason
    /// for it to stop acknowledging or voting. But if a majority lack one, it may be lost, and counts as damage.
    fn gives_up(&self, request: &FetchRequest, sources: Members, is_proven: bool, cx: &mut Context) -> bool {
        let span = match request {
            FetchRequest::Entries { span, .. } => span,
            FetchRequest::AnyCheckpoint => return self.lacks_a_base(&cx.log),
            FetchRequest::Chunks { .. } => return true,
        };
        let wanted = |hole: &EntryRange| hole.after.end.max(span.start)..hole.last.end.min(span.end);
        let is_skipped =
            cx.log.holes().touching(span.clone()).all(|hole| cx.log.skipped().covers(&wanted(hole)));
        let lacking = self.fetcher.lacking(sources, request);
        let is_gone = lacking == sources && cx.has_majority_with(lacking);
        if is_gone && cx.log.skipped().bytes_in(span.clone()) > 0 {
            cx.log.demand(span.clone());
            cx.schedule.save_soon(cx.now);
        }
        is_gone || !is_proven || !is_skipped
    }

    /// While there is no leader, a request waits for a witness, unless they have all refused it. The other peers are
    /// probably recovering from the same outage. Then they lack the same newest entries, and need their disks themselves.
    /// With no witness, those who have just lacked a part of it are asked last (H2260).
    fn best_of(&self, sources: Members, request: &FetchRequest, leader: Option<Member>) -> Members {
        let witnesses = sources.filter(|peer| self.witnesses.contains(peer));
        let hopeful = sources.filter(|peer| !self.fetcher.has_lacked_part_of(peer, request));
        [witnesses, hopeful].into_iter().find(|best| leader.is_none() && !best.is_empty()).unwrap_or(sources)
    }

    /// The machine's budget allows the request that is reserved for `peer`.
    pub fn on_allowance(&mut self, peer: Member, urgent: bool, cx: &mut Context) {
        if !cx.log.is_anchored() {
            // A forced recovery has come in between.
            self.fetcher.delivered(peer);
        } else if let Some(request) = self.fetcher.send(peer, cx.now) {
            cx.note(peer, Note::Fetch { request, pin: plan::pin(&cx.log), urgent });
        }
    }

    /// It may have waited for this node's writes, which is no delay of the peer's. So its time limit begins again.
    pub fn on_request_left(&mut self, peer: Member, request: &FetchRequest, now: Time) {
        if self.fetcher.was_sent(peer) == Some(request) {
            self.fetcher.send(peer, now);
        }
    }

    pub fn on_fetched(&mut self, from: Member, response: FetchResponse, cx: &mut Context) {
        let was_asked = self.fetcher.was_sent(from).is_some();
        if was_asked {
            self.fetcher.on_reply(from, cx.now);
        }
        match response {
            // A request may reach past the end of its leader's entries, where a deposed leader has more of its own.
            FetchResponse::Entries(batch) if was_asked && cx.log.chain().overlap(&batch.range).is_none() => {
                self.fetcher.refused(from, cx.now)
            }
            FetchResponse::Entries(batch) => {
                if cx.log.holes_in(&batch.range).is_empty() {
                    self.fetcher.on_needless_reply(from, &batch.range);
                } else {
                    self.fetcher.on_useful_reply();
                }
                self.fill_holes(&[batch], cx);
                if was_asked {
                    self.fetcher.delivered(from);
                    self.on_progress(cx);
                }
            }
            FetchResponse::Sequel(batch) => self.fill_holes(&[batch], cx),
            FetchResponse::Chunks { at, first, chunks } => {
                // Only the manifest can check the other chunks, so it must come first.
                let wants =
                    |lacking: &ChunkSet| lacking.contains(first) && lacking.lacks_manifest() == (first == 0);
                if matches!(cx.log.stage(at), Some(Stage::Lacking(lacking)) if wants(lacking)) {
                    let reply = ChunkReply { peer: from, at, first };
                    self.fetcher.on_storing(reply, chunks.len() as u32);
                    self.pace.count(chunks.iter().map(|chunk| chunk.len() as u64).sum());
                    cx.out.start(Task::Store { reply, chunks });
                } else if was_asked {
                    self.fetcher.delivered(from);
                }
            }
        }
    }

    /// `from` has none of `request`, and its trim point is `trim`.
    pub fn on_refused(&mut self, from: Member, request: &FetchRequest, trim: EntryId, now: Time) {
        let is_owed = matches!(request, FetchRequest::Entries { span, .. } if trim.end <= span.start);
        if self.fetcher.was_sent(from) == Some(request) {
            self.fetcher.end_in_refusal(from, is_owed, now);
        }
    }

    /// Whatever a peer's answer to a survey shows that it has, it is asked for again.
    pub fn reconsider_refusals(&mut self, peer: Member, answer: &Answer, cx: &Context) {
        let (log, checkpoints) = (&cx.log, || answer.checkpoints.iter());
        let is_new = |at: EntryId| log.stage(at).is_none() && at.end >= log.unbroken_from();
        let has = |request: &FetchRequest| match request {
            FetchRequest::Entries { leader_id, span } => {
                let mut in_chain = answer.intact().filter_map(|range| log.chain().overlap(range));
                in_chain.any(|range| range.leader_id() == *leader_id && range.touches(span))
            }
            FetchRequest::Chunks { at, chunks } => {
                !lacking_everywhere(checkpoints(), *at).contains(chunks.start)
            }
            FetchRequest::AnyCheckpoint => checkpoints().any(|held| held.is_whole() && is_new(held.at)),
        };
        // That is as good as progress, so that no loss is reported in the meantime.
        let may_fetch = |request: &FetchRequest| *request != FetchRequest::AnyCheckpoint && has(request);
        if log.is_anchored() && self.requests(cx).iter().any(may_fetch) {
            self.progress_at = cx.now;
        }
        self.fetcher.reconsider(peer, has);
    }

    fn on_progress(&mut self, cx: &mut Context) {
        self.fetcher.count_progress(cx.now);
        (self.progress_at, self.fetched_at) = (cx.now, Some(cx.now));
        cx.schedule.save_soon(cx.now);
    }
}
