//! The other side of repair: every node hands out what it holds intact, whatever its own standing.

use super::Consensus;
use crate::message::{Note, Offer, Pin};
use crate::stride::MOST_SLICES;
use crate::{Batch, FetchRequest, FetchResponse, Member, Task, Time};
use std::time::Duration;

impl Consensus {
    pub(super) fn on_fetch(&mut self, from: Member, request: FetchRequest, pin: Pin, urgent: bool) {
        self.retention.pin(from, pin, self.now + self.pin_time());
        match self.held_part(&request) {
            // One read at a time for each peer. The reply to the one under way answers this request too.
            Some(_) if self.retention.is_reading_for(from) => {}
            Some(part) => {
                let until = match &request {
                    FetchRequest::Entries { span, .. } => {
                        span.end.min(span.start.saturating_add(MOST_SLICES * self.config.io_unit_bytes))
                    }
                    _ => 0,
                };
                self.retention.begin_read(from, request);
                self.out.start(Task::Serve { peer: from, request: part, until, urgent });
            }
            None => self.refuse(from, request),
        }
    }

    /// Answers `Task::Serve`, with `None` if the read failed.
    pub fn handle_served(
        &mut self,
        now: Time,
        peer: Member,
        response: Option<FetchResponse>,
        sequels: Vec<Batch>,
    ) {
        self.now = now;
        // These go first, since the reply makes the peer ask for whatever it then lacks.
        sequels.into_iter().for_each(|batch| self.note(peer, Note::Fetched(FetchResponse::Sequel(batch))));
        match (self.retention.end_read(peer), response) {
            (_, Some(response)) => self.note(peer, Note::Fetched(response)),
            (Some(request), None) => self.refuse(peer, request),
            (None, None) => {}
        }
    }

    fn pin_time(&self) -> Duration {
        self.config.election_timeout * 10
    }

    /// The first unbroken stretch of `request` that this node holds.
    fn held_part(&self, request: &FetchRequest) -> Option<FetchRequest> {
        match request {
            FetchRequest::Entries { leader_id, span } => {
                self.log.intact_of(*leader_id).ranges().iter().find_map(|range| {
                    let start = span.start.max(range.after.end);
                    let span = start
                        ..span
                            .end
                            .min(range.last.end)
                            .min(start.saturating_add(MOST_SLICES * self.config.io_unit_bytes));
                    (!span.is_empty()).then_some(FetchRequest::Entries { leader_id: *leader_id, span })
                })
            }
            FetchRequest::Chunks { at, chunks } => {
                let held = self.log.checkpoints().iter().find(|checkpoint| checkpoint.at == *at)?;
                let has = |chunk: &u32| held.lacking().is_none_or(|lacking| !lacking.contains(*chunk));
                let mut asked =
                    chunks.clone().take(MOST_SLICES as usize * self.config.io_unit_chunks as usize);
                let first = asked.find(has)?;
                Some(FetchRequest::Chunks {
                    at: *at,
                    chunks: first..first + 1 + asked.take_while(has).count() as u32,
                })
            }
            FetchRequest::AnyCheckpoint => None,
        }
    }

    fn refuse(&mut self, peer: Member, request: FetchRequest) {
        let log = &self.log;
        let offer = log.is_anchored().then(|| Offer {
            chain: log.chain().up_to(log.commit()),
            trim: log.trim(),
            checkpoints: log
                .checkpoints()
                .iter()
                .filter(|held| held.is_whole())
                .map(|held| held.at)
                .collect(),
        });
        // The asker cannot pin what it is offered until a round trip later.
        if let Some(&newest) = offer.as_ref().and_then(|offer| offer.checkpoints.last()) {
            let pin = Pin { log_after: newest, checkpoint: Some(newest) };
            self.retention.pin_offer(peer, pin, self.now + self.pin_time());
        }
        self.note(peer, Note::Refused { request, offer });
    }
}
