//! The other side of repair: every node hands out what it holds intact, whatever its own health.
//!
//! A transfer can take longer than the log is kept. So each request *pins* what its sender still needs (R9), and
//! `retention` deletes nothing that is pinned.

use crate::context::Context;
use crate::fetch_window::MOST_UNITS;
use crate::message::{Note, Offer, Pin};
use crate::{Batch, FetchRequest, FetchResponse, Member, Offset, PerMember, Task, Time};
use std::ops::Range;

/// How long a pin outlasts the request that made it, in election timeouts.
pub const PIN_TIMEOUTS: u32 = 10;
/// For how long a peer's word that it is far behind holds, in election timeouts. It says so once in each.
const BEHIND_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub struct Source {
    clients: PerMember<Client>,
    /// The size of this node's newest checkpoint, as of when a peer last asked for one.
    pub checkpoint_bytes: Option<u64>,
}

/// A peer that fetches from this node.
#[derive(Default)]
struct Client {
    /// What it last asked for and was last offered, and when each of those pins lapses.
    asked: Option<(Pin, Time)>,
    offered: Option<(Pin, Time)>,
    /// Its request, while that is being read. There is one read at a time for each peer.
    reading: Option<FetchRequest>,
    behind: Option<Behind>,
}

/// A peer's word that it must fetch so many `bytes` before it votes.
#[derive(Clone, Copy)]
struct Behind {
    bytes: u64,
    /// None of that log is beyond this place. It takes what the log has grown by since as new entries.
    end: Offset,
    holds_until: Time,
}

impl Source {
    pub fn pins(&self, now: Time) -> impl Iterator<Item = Pin> {
        let pins = self.clients.values().flat_map(|client| [client.asked, client.offered]).flatten();
        pins.filter(move |&(_, until)| now < until).map(|(pin, _)| pin)
    }

    pub fn on_fetch(
        &mut self,
        from: Member,
        request: FetchRequest,
        pin: Pin,
        urgent: bool,
        cx: &mut Context,
    ) {
        let client = &mut self.clients[from];
        client.asked = Some((pin, pin_deadline(cx)));
        match held_part(&request, cx) {
            // The reply to the read that is under way answers this request too.
            Some(_) if client.reading.is_some() => {}
            Some(part) => {
                let until = match &request {
                    FetchRequest::Entries { span, .. } => {
                        span.end.min(span.start.saturating_add(most_bytes(cx)))
                    }
                    _ => 0,
                };
                client.reading = Some(request);
                cx.out.start(Task::Serve { peer: from, request: part, until, urgent });
            }
            None => self.refuse(from, request, cx),
        }
    }

    /// `from` must fetch so many `bytes` before it votes. It is offered what there is, and will ask again.
    pub fn on_far_behind(&mut self, from: Member, bytes: u64, cx: &mut Context) {
        let behind = &mut self.clients[from].behind;
        let end =
            behind.filter(|it| cx.now < it.holds_until && it.bytes > 0).map_or(cx.log.end().end, |it| it.end);
        *behind =
            Some(Behind { bytes, end, holds_until: cx.now + cx.config.election_timeout * BEHIND_TIMEOUTS });
        self.refuse(from, FetchRequest::AnyCheckpoint, cx);
    }

    /// The most that some peer may have to fetch of `span` before it votes. One that lacks less in all than the `checkpoint_bytes` would
    /// not take a checkpoint in its place.
    pub fn spared_in(&self, span: Range<Offset>, checkpoint_bytes: u64, now: Time) -> u64 {
        let said = self.clients.values().filter_map(|client| client.behind);
        let said = said.filter(|it| now < it.holds_until && it.bytes > checkpoint_bytes);
        said.map(|it| it.bytes.min(it.end.min(span.end).saturating_sub(span.start))).max().unwrap_or(0)
    }

    /// There is a new checkpoint. Those who wait for one would not ask again for up to an election timeout.
    pub fn offer_to_those_behind(&mut self, cx: &mut Context) {
        for peer in cx.book.members().iter() {
            if self.clients[peer].behind.is_some_and(|it| it.bytes > 0 && cx.now < it.holds_until) {
                self.refuse(peer, FetchRequest::AnyCheckpoint, cx);
            }
        }
    }

    /// The read for `peer` is over. With `None`, it failed.
    pub fn on_read(
        &mut self,
        peer: Member,
        response: Option<FetchResponse>,
        sequels: Vec<Batch>,
        cx: &mut Context,
    ) {
        // These go first, since the reply makes the peer ask for whatever it then lacks.
        sequels.into_iter().for_each(|batch| cx.note(peer, Note::Fetched(FetchResponse::Sequel(batch))));
        match (self.clients[peer].reading.take(), response) {
            (_, Some(response)) => cx.note(peer, Note::Fetched(response)),
            (Some(request), None) => self.refuse(peer, request, cx),
            (None, None) => {}
        }
    }

    /// What was asked for may have been trimmed, so the refusal offers what could take its place.
    fn refuse(&mut self, peer: Member, request: FetchRequest, cx: &mut Context) {
        let log = &cx.log;
        let offer = log.is_anchored().then(|| Offer {
            history: cx.committed_history(),
            checkpoints: log
                .checkpoints()
                .iter()
                .filter(|held| held.is_whole())
                .map(|held| held.at)
                .collect(),
            checkpoint_bytes: self.checkpoint_bytes.unwrap_or(u64::MAX),
        });
        // The peer cannot pin what it is offered until a round trip later.
        if let Some(&newest) = offer.as_ref().and_then(|offer| offer.checkpoints.last()) {
            self.clients[peer].offered =
                Some((Pin { log_after: newest, checkpoint: Some(newest) }, pin_deadline(cx)));
        }
        cx.note(peer, Note::Refused { request, offer });
    }
}

fn pin_deadline(cx: &Context) -> Time {
    cx.now + cx.config.election_timeout * PIN_TIMEOUTS
}

fn most_bytes(cx: &Context) -> u64 {
    MOST_UNITS * cx.config.io_unit_bytes
}

/// The first unbroken stretch of `request` that this node holds.
fn held_part(request: &FetchRequest, cx: &Context) -> Option<FetchRequest> {
    match request {
        FetchRequest::Entries { leader_id, span } => {
            cx.log.intact_of(*leader_id, span.clone()).ranges().find_map(|range| {
                let start = span.start.max(range.after.end);
                let span = start..span.end.min(range.last.end).min(start.saturating_add(most_bytes(cx)));
                (!span.is_empty()).then_some(FetchRequest::Entries { leader_id: *leader_id, span })
            })
        }
        FetchRequest::Chunks { at, chunks } => {
            let held = cx.log.checkpoints().iter().find(|checkpoint| checkpoint.at == *at)?;
            let has = |chunk: &u32| held.lacking().is_none_or(|lacking| !lacking.contains(*chunk));
            let mut asked = chunks.clone().take(MOST_UNITS as usize * cx.config.io_unit_chunks as usize);
            let first = asked.find(has)?;
            Some(FetchRequest::Chunks {
                at: *at,
                chunks: first..first + 1 + asked.take_while(has).count() as u32,
            })
        }
        FetchRequest::AnyCheckpoint => None,
    }
}
