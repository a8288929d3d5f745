//! R2: filling holes and mending checkpoints from whoever has an intact copy. No leader is needed.
//!
//! This file asks the peers and takes their answers. `wants` says what to ask for.

mod checkpoints;
mod holes;
mod wants;

use super::Consensus;
use crate::fetch::Fetcher;
use crate::message::{Note, Offer};
use crate::survey::{Answer, lacking_everywhere};
use crate::unreadable::Unreadable;
use crate::{
    ChunkSet, Config, EntryId, Event, FetchRequest, FetchResponse, Index, Member, Offset, Stage, Task, Term,
    Time,
};
use std::time::Duration;

pub struct Repair {
    pub fetcher: Fetcher,
    pub unreadable: Unreadable,
    /// Checkpoints (or the empty state) that no peer could complete, or link to the trim point.
    hopeless: Vec<EntryId>,
    /// When something last arrived, or repair began.
    progress_at: Time,
    /// There was damage at the last look.
    active: bool,
    /// A damaged checkpoint was given up, and should be replaced from the state in memory.
    pub rebuild: bool,
    /// The disk has been searched in full since the last damage was found.
    pub has_looked_again: bool,
    pub wants_second_look: bool,
    /// How far the boot searched the disk.
    pub searched_to: Offset,
    /// See [`crate::Found::unnamed`]. They are kept until a peer names them, or this node serves without them.
    unnamed: Vec<Index>,
    spoke_at: Option<Time>,
}

impl Repair {
    pub fn new(config: &Config, now: Time, searched_to: Offset, unnamed: Vec<Index>) -> Repair {
        let fetcher = Fetcher::new(config.election_timeout / 2);
        Repair {
            fetcher,
            unreadable: Unreadable::default(),
            hopeless: Vec::new(),
            progress_at: now,
            active: false,
            rebuild: false,
            has_looked_again: false,
            wants_second_look: false,
            searched_to,
            unnamed,
            spoke_at: None,
        }
    }

    /// Peers have just said that they hold what is wanted, or nobody has been asked for it yet.
    pub fn restart(&mut self, now: Time) {
        self.fetcher.forget_refusals(crate::Members::all(crate::MAX_MEMBERS));
        self.progress_at = now;
    }

    pub fn is_time_to_speak(&mut self, now: Time, every: Duration) -> bool {
        let due = self.spoke_at.is_none_or(|at| at + every <= now);
        if due {
            self.spoke_at = Some(now);
        }
        due
    }
}

impl Consensus {
    /// Answers `Task::Allowance`.
    pub fn handle_allowance(&mut self, now: Time, peer: Member) {
        self.now = now;
        if !self.log.is_anchored() {
            // A ruling has come in between.
            self.repair.fetcher.delivered(peer);
        } else if let Some(request) = self.repair.fetcher.send(peer, now) {
            self.note(peer, Note::Fetch { request, pin: self.pin(), urgent: self.leader().is_none() });
        }
    }

    fn on_damage(&mut self) {
        self.repair.has_looked_again = false;
        // Peers may be counting on the lost copy, even if this node does not need it (R4).
        self.new_stamp();
        self.out.save();
        if !self.log.is_whole() {
            self.resign("it found damage");
        }
    }

    pub(super) fn advance_repair(&mut self) {
        self.give_up_blocks();
        if self.is_serving() {
            self.drop_unnamed_checkpoints();
        }
        if self.log.is_whole() || !self.log.is_anchored() || self.halted.is_some() {
            if std::mem::take(&mut self.repair.active) && self.is_serving() {
                self.mark_now(false);
                self.out.tell(Event::Repaired);
                self.repair.fetcher.rest();
                self.begin_to_serve();
            }
            return;
        }
        if !std::mem::replace(&mut self.repair.active, true) {
            self.repair.restart(self.now);
            self.repair.hopeless.clear();
        }
        self.repair.fetcher.expire(self.config.peers(), self.now);
        let sources = self.reachable();
        // With no peer in reach nothing can be concluded, for a while: links take a moment to come up.
        let conclusive = !sources.is_empty()
            || self.config.size == 1
            || self.repair.progress_at + self.config.election_timeout / 2 <= self.now;
        // A machine that has lost power closes no connection. It is asked last, and nothing waits for it.
        let peers = self.config.peers();
        let awake = peers.filter(|peer| self.heard_lately(peer) || !self.repair.fetcher.is_tardy(peer));
        for request in self.wants() {
            let fetcher = &self.repair.fetcher;
            if fetcher.is_asked_for(awake, &request) {
                continue;
            }
            let willing = fetcher.willing(sources, &request);
            let likely = willing.filter(|peer| awake.contains(peer));
            let asked =
                if likely.is_empty() && !fetcher.is_asked_for(peers, &request) { willing } else { likely };
            let idle = asked.filter(|peer| !fetcher.is_busy(peer));
            if let Some(peer) = idle.iter().max_by_key(|&peer| self.preference(peer)) {
                self.out.start(Task::Allowance { peer, bytes: self.size_of(&request) });
                self.repair.fetcher.reserve(peer, request.clone());
            }
            if likely.is_empty() && conclusive {
                self.on_nobody_has(&request);
            }
        }
        self.drop_needless_checkpoints();
    }

    pub(super) fn is_progressing(&self) -> bool {
        self.log.is_anchored() && self.now < self.repair.progress_at + self.config.election_timeout / 2
    }

    /// Whether this node is on its way to serving, as far as it can tell.
    pub(super) fn is_mending(&self) -> bool {
        // Its own state can replace any checkpoint.
        let self_sufficient = self.is_proven() && self.log.holes().is_empty() && self.fitness.loaded;
        let hopeful = !self.is_surveying() || self.is_progressing() || self_sufficient;
        (hopeful && self.log.is_anchored() || !self.repair.has_looked_again)
            && self.halted.is_none()
            && !self.is_serving()
    }

    /// Prefers a peer that is awake, and spares the leader.
    fn preference(&self, peer: Member) -> (bool, bool) {
        (self.heard_lately(peer), self.leader().is_none_or(|(leader, _)| leader != peer))
    }

    pub(super) fn on_fetched(&mut self, from: Member, response: FetchResponse) {
        let asked = self.repair.fetcher.was_sent(from).is_some();
        match response {
            // A slice may reach past its reign's end, where a deposed leader has entries of its own.
            FetchResponse::Entries(batch) if asked && self.log.chain().overlap(&batch.range).is_none() => {
                self.repair.fetcher.refused(from, self.now)
            }
            FetchResponse::Entries(batch) => {
                self.fill_holes(&batch);
                if asked {
                    self.on_progress(from);
                }
            }
            FetchResponse::Sequel(batch) => self.fill_holes(&batch),
            FetchResponse::Chunks { at, first, chunks } => {
                let wanted =
                    |lacking: &ChunkSet| lacking.contains(first) && lacking.contains(0) == (first == 0);
                if matches!(self.log.stage(at), Some(Stage::Lacking(lacking)) if wanted(lacking)) {
                    self.repair.fetcher.hold(from);
                    self.out.start(Task::Store { peer: from, at, first, chunks });
                } else if asked {
                    self.repair.fetcher.delivered(from);
                }
            }
        }
    }

    fn on_progress(&mut self, from: Member) {
        self.repair.fetcher.delivered(from);
        self.repair.fetcher.count_progress(self.now);
        self.repair.progress_at = self.now;
        self.retention.mark_is_stale(self.now);
    }

    /// Whatever a peer's answer to a survey shows that it has, it is asked for again.
    pub(super) fn reconsider_refusals(&mut self, peer: Member, answer: &Answer) {
        let checkpoints = || answer.checkpoints.iter();
        let is_new = |at: EntryId| self.log.stage(at).is_none() && at.end >= self.log.chain().start().end;
        let has = |request: &FetchRequest| match request {
            FetchRequest::Entries { leader_id, span } => {
                let mut in_chain = answer.intact().filter_map(|range| self.log.chain().overlap(range));
                in_chain.any(|range| range.leader_id() == *leader_id && range.touches(span))
            }
            FetchRequest::Chunks { at, chunks } => {
                !lacking_everywhere(checkpoints(), *at).contains(chunks.start)
            }
            FetchRequest::AnyCheckpoint => checkpoints().any(|held| held.is_whole() && is_new(held.at)),
        };
        // That is as good as progress, so that no loss is reported in the meantime.
        let may_fetch = |request: &FetchRequest| *request != FetchRequest::AnyCheckpoint && has(request);
        if self.log.is_anchored() && self.wants().iter().any(may_fetch) {
            self.repair.progress_at = self.now;
        }
        self.repair.fetcher.reconsider(peer, has);
    }

    pub(super) fn on_refused(
        &mut self,
        from: Member,
        term: Term,
        request: &FetchRequest,
        offer: Option<Offer>,
    ) {
        if self.repair.fetcher.was_sent(from) == Some(request) {
            self.repair.fetcher.refused(from, self.now);
        }
        if let Some(offer) = offer.filter(|_| self.log.is_anchored() && !self.log.is_whole()) {
            self.consider(term, &offer);
        }
    }
}
