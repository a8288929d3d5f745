//! Who is asked for what, during repair.
//!
//! Each peer has at most one request out, so a transfer draws on all of them at their own speeds. A peer
//! that refuses, or does not reply, is not asked for the same thing again for a while. One that has sent chunks is asked for
//! more while those are stored, so that its disk, the link and this disk all work at once.

use crate::fetch_window::FetchWindow;
use crate::{ChunkReply, EntryRange, FetchRequest, MAX_VOTERS, Member, Members, PerMember, Time};
use std::time::Duration;

/// Enough to pass over a long stretch that one peer lacks and another has.
pub const MAX_REFUSALS: usize = 128;
/// How far a peer's time limit may grow, as a multiple of the first.
const MAX_PATIENCE: u32 = 16;
/// The longest wait for the budget that is allowed for, as a multiple of the first time limit. A full disk can make one of any length.
const MAX_BUDGET_WAIT: u32 = 128;

/// A peer is asked for nothing while so many of its replies are being stored.
const MOST_STORING: usize = 2;

/// For each request that spanned gaps in vain, so many are for one hole. That bounds what such tries can waste.
const SINGLE_HOLES: u32 = 16;

#[derive(Debug)]
pub struct Fetcher {
    sources: PerMember<Source>,
    /// The first time limit for a reply, and how long a refusal is remembered.
    patience: Duration,
    window: FetchWindow,
    is_hurried: bool,
    /// So many replies must still fill a hole before a request may span gaps again.
    single_holes_left: u32,
}

#[derive(Debug, Default)]
struct Source {
    request: Option<Request>,
    /// Its replies that are being stored, each with what it was asked for.
    storing: Vec<(ChunkReply, FetchRequest)>,
    refusals: Vec<Refusal>,
    /// The multiple of `patience` that it is allowed. It doubles whenever a reply is late, or a slow link would be
    /// asked for the same thing for ever. A prompt reply halves it, since the late ones may only have been lost.
    slowness: u32,
    /// What the budget has been paid for its next reply. A refusal moves no bytes, so it leaves this for the next request.
    paid_bytes: u64,
    /// Since when its request has waited for the budget.
    unpaid_since: Option<Time>,
    /// How long the last such wait was.
    budget_wait: Duration,
}

#[derive(Debug)]
struct Refusal {
    request: FetchRequest,
    forgotten_at: Time,
    /// The peer has said that it lacks these entries, and has not trimmed them. Otherwise it may only have been slow.
    is_lacking: bool,
}

#[derive(Debug)]
struct Request {
    request: FetchRequest,
    /// `None` while the delay is this node's own: it waits for its budget.
    due: Option<Time>,
}

impl Fetcher {
    pub fn new(patience: Duration) -> Fetcher {
        let (sources, window) = Default::default();
        Fetcher { sources, patience, window, is_hurried: false, single_holes_left: 0 }
    }

    /// How many I/O units to ask for at once.
    pub fn window(&self, io_unit_bytes: u64) -> u64 {
        self.window.units(io_unit_bytes)
    }

    /// A reply has brought something. If those come seldom, the window widens.
    pub fn count_progress(&mut self, now: Time) {
        self.window.count_step(now, self.patience * 2);
    }

    pub fn widen(&mut self) {
        self.window = FetchWindow::WIDEST;
    }

    /// Trimming is gaining on this repair, so it takes the widest window at once.
    pub fn hurry(&mut self) {
        (self.window, self.is_hurried) = (FetchWindow::WIDEST, true);
        // The peers have moved on, and may have a newer checkpoint to offer.
        for source in self.sources.values_mut() {
            source.refusals.retain(|refusal| refusal.request != FetchRequest::AnyCheckpoint);
        }
    }

    pub fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    /// Whether one request may cover several holes, and the entries between them.
    pub fn may_span_gaps(&self) -> bool {
        self.single_holes_left == 0
    }

    /// A peer replies with the first stretch that it holds of a request. If that lies between two holes, asking again
    /// would bring the same. So each hole is asked for by itself, for a while. Another peer may have them all.
    pub fn on_needless_reply(&mut self, peer: Member, reply: &EntryRange) {
        if matches!(self.was_sent(peer), Some(FetchRequest::Entries { span, .. }) if span.start < reply.after.end)
        {
            self.single_holes_left = SINGLE_HOLES;
        }
    }

    pub fn on_useful_reply(&mut self) {
        self.single_holes_left = self.single_holes_left.saturating_sub(1);
    }

    pub fn is_busy(&self, peer: Member) -> bool {
        self.sources[peer].request.is_some() || self.sources[peer].storing.len() >= MOST_STORING
    }

    /// Whether `peer` has missed two time limits.
    pub fn is_tardy(&self, peer: Member) -> bool {
        self.sources[peer].slowness > 2
    }

    pub fn is_asked_for(&self, among: Members, request: &FetchRequest) -> bool {
        among.iter().map(|peer| &self.sources[peer]).any(|source| {
            let storing = source.storing.iter().map(|(_, asked)| asked);
            source.request.iter().map(|it| &it.request).chain(storing).any(|asked| asked.overlaps(request))
        })
    }

    /// Those of `peers` who have not lately refused `request`.
    pub fn willing(&self, peers: Members, request: &FetchRequest) -> Members {
        peers.filter(|peer| !self.sources[peer].refusals.iter().any(|refusal| refusal.request == *request))
    }

    /// Those of `peers` who have lately said that they lack `request`, although they should have it.
    pub fn lacking(&self, peers: Members, request: &FetchRequest) -> Members {
        let says_so = |refusal: &Refusal| refusal.is_lacking && refusal.request == *request;
        peers.filter(|peer| self.sources[peer].refusals.iter().any(says_so))
    }

    pub fn has_lacked_part_of(&self, peer: Member, request: &FetchRequest) -> bool {
        self.sources[peer].refusals.iter().any(|it| it.is_lacking && it.request.overlaps(request))
    }

    /// Chooses `peer` for `request`, which waits for the machine's budget before it is sent.
    pub fn reserve(&mut self, peer: Member, request: FetchRequest) {
        self.sources[peer].request = Some(Request { request, due: None });
    }

    /// The request reserved for `peer` may bring so many `bytes`. Returns how many of them the budget has yet to allow.
    pub fn charge(&mut self, peer: Member, bytes: u64, now: Time) -> u64 {
        let source = &mut self.sources[peer];
        let unpaid = bytes.saturating_sub(source.paid_bytes);
        source.paid_bytes += unpaid;
        source.unpaid_since = (unpaid > 0).then_some(now);
        unpaid
    }

    /// The budget allows the request reserved for `peer`: returns it, to be sent.
    pub fn send(&mut self, peer: Member, now: Time) -> Option<FetchRequest> {
        let source = &mut self.sources[peer];
        if let Some(since) = source.unpaid_since.take() {
            source.budget_wait = now.saturating_sub(since).min(self.patience * MAX_BUDGET_WAIT);
        }
        let request = source.request.as_mut()?;
        request.due = Some(now + self.patience * source.slowness.max(1));
        Some(request.request.clone())
    }

    /// `peer` has sent what it was asked for.
    pub fn on_reply(&mut self, peer: Member, now: Time) {
        let source = &mut self.sources[peer];
        let due = source.request.as_ref().and_then(|request| request.due);
        if source.slowness > 1 && due.is_some_and(|due| now + self.patience * source.slowness * 3 / 4 <= due)
        {
            source.slowness /= 2;
            // A lost reply counted as a refusal, and is remembered by the old time limit.
            source.refusals.retain(|refusal| refusal.is_lacking);
        }
    }

    /// A `reply` of so many `chunks` is being stored. It may be a late one, and the peer have another request by now.
    pub fn on_storing(&mut self, reply: ChunkReply, chunks: u32) {
        let ChunkReply { peer, at, first } = reply;
        let brought = FetchRequest::Chunks { at, chunks: first..first.saturating_add(chunks) };
        // A peer that is still reading for an earlier request takes that reply to answer this one too.
        let sent = self.was_sent(peer).cloned().inspect(|_| self.delivered(peer));
        self.sources[peer].storing.push((reply, sent.filter(|it| it.overlaps(&brought)).unwrap_or(brought)));
    }

    /// Returns what was asked for.
    pub fn on_stored(&mut self, reply: ChunkReply) -> Option<FetchRequest> {
        self.sources[reply.peer].storing.extract_if(.., |(it, _)| *it == reply).next().map(|(_, asked)| asked)
    }

    /// That counts as a refusal.
    pub fn on_not_stored(&mut self, reply: ChunkReply, now: Time) {
        if let Some(request) = self.on_stored(reply) {
            self.note_refusal(reply.peer, request, false, now);
        }
    }

    pub fn delivered(&mut self, peer: Member) {
        let source = &mut self.sources[peer];
        (source.request, source.paid_bytes) = (None, 0);
    }

    /// Counts whatever was asked of `peer` as refused.
    pub fn refused(&mut self, peer: Member, now: Time) {
        self.sources[peer].paid_bytes = 0;
        self.end_in_refusal(peer, false, now);
    }

    pub fn end_in_refusal(&mut self, peer: Member, is_lacking: bool, now: Time) {
        if let Some(Request { request, .. }) = self.sources[peer].request.take() {
            self.note_refusal(peer, request, is_lacking, now);
        }
    }

    fn note_refusal(&mut self, peer: Member, request: FetchRequest, is_lacking: bool, now: Time) {
        // A refusal must outlast the wait for each other peer to be free, for the budget, and for the reply. Otherwise
        // "nobody has it" would never be seen.
        let turn = |source: &Source| (self.patience * source.slowness).max(source.budget_wait);
        let slowest = self.sources.values().map(turn).fold(self.patience, Duration::max);
        let refusals = &mut self.sources[peer].refusals;
        if refusals.len() == MAX_REFUSALS {
            refusals.remove(0);
        }
        refusals.push(Refusal { request, forgotten_at: now + slowest * 2 * MAX_VOTERS as u32, is_lacking });
    }

    pub fn was_sent(&self, peer: Member) -> Option<&FetchRequest> {
        self.sources[peer]
            .request
            .as_ref()
            .filter(|request| request.due.is_some())
            .map(|request| &request.request)
    }

    pub fn forget_all_refusals(&mut self) {
        self.sources.values_mut().for_each(|source| source.refusals.clear());
    }

    pub fn forget_refusals(&mut self, peers: Members) {
        peers.iter().for_each(|peer| self.sources[peer].refusals.clear());
    }

    /// Forgets `peer`'s refusals of what it has just said that it `has`. A late reply counts as a refusal, and could
    /// otherwise be remembered for over a minute.
    pub fn reconsider(&mut self, peer: Member, has: impl Fn(&FetchRequest) -> bool) {
        self.sources[peer].refusals.retain(|refusal| !has(&refusal.request));
    }

    /// There is nothing left to fetch.
    pub fn rest(&mut self) {
        *self = Fetcher::new(self.patience);
    }

    /// Forgets old refusals, and counts overdue replies as new ones.
    pub fn expire(&mut self, peers: Members, now: Time) {
        self.sources.retain(peers);
        for peer in peers.iter() {
            let source = &mut self.sources[peer];
            source.refusals.retain(|refusal| now < refusal.forgotten_at);
            if source.request.as_ref().and_then(|request| request.due).is_some_and(|due| due <= now) {
                if source.slowness == MAX_PATIENCE {
                    self.window.narrow();
                }
                source.slowness = (source.slowness.max(1) * 2).min(MAX_PATIENCE);
                self.refused(peer, now);
            }
        }
    }
}
