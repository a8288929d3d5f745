//! The other side of repair: every node hands out what it holds intact, whatever its own standing.

use super::Consensus;
use crate::message::{Note, Offer, Pin};
use crate::stride::MOST_SLICES;
use crate::{Batch, Goods, Member, Task, Time, Want};
use std::time::Duration;

impl Consensus {
    pub(super) fn on_fetch(&mut self, from: Member, want: Want, pin: Pin, urgent: bool) {
        self.retention.pin(from, pin, self.now + self.pin_time());
        match self.held_part(&want) {
            // One read at a time for each peer. The reply to the one under way answers this request too.
            Some(_) if self.retention.is_reading_for(from) => {}
            Some(part) => {
                let until = match &want {
                    Want::Entries { span, .. } => {
                        span.end.min(span.start.saturating_add(MOST_SLICES * self.config.slice_bytes))
                    }
                    _ => 0,
                };
                self.retention.begin_read(from, want);
                self.out.start(Task::Serve { peer: from, want: part, until, urgent });
            }
            None => self.refuse(from, want),
        }
    }

    /// Answers `Task::Serve`, with `None` if the read failed.
    pub fn handle_served(&mut self, now: Time, peer: Member, goods: Option<Goods>, sequels: Vec<Batch>) {
        self.now = now;
        // These go first, since the reply makes the peer ask for whatever it then lacks.
        sequels.into_iter().for_each(|batch| self.note(peer, Note::Fetched(Goods::Sequel(batch))));
        match (self.retention.end_read(peer), goods) {
            (_, Some(goods)) => self.note(peer, Note::Fetched(goods)),
            (Some(want), None) => self.refuse(peer, want),
            (None, None) => {}
        }
    }

    fn pin_time(&self) -> Duration {
        self.config.election_timeout * 10
    }

    /// The first unbroken stretch of `want` that this node holds.
    fn held_part(&self, want: &Want) -> Option<Want> {
        match want {
            Want::Entries { reign, span } => self.log.intact_of(*reign).runs().iter().find_map(|run| {
                let start = span.start.max(run.after.end);
                let span = start
                    ..span
                        .end
                        .min(run.last.end)
                        .min(start.saturating_add(MOST_SLICES * self.config.slice_bytes));
                (!span.is_empty()).then_some(Want::Entries { reign: *reign, span })
            }),
            Want::Pieces { at, pieces } => {
                let held = self.log.checkpoints().iter().find(|checkpoint| checkpoint.at == *at)?;
                let has = |piece: &u32| held.lacking().is_none_or(|lacking| !lacking.contains(*piece));
                let mut asked = pieces.clone().take(MOST_SLICES as usize * self.config.slice_pieces as usize);
                let first = asked.find(has)?;
                Some(Want::Pieces {
                    at: *at,
                    pieces: first..first + 1 + asked.take_while(has).count() as u32,
                })
            }
            Want::AnyCheckpoint => None,
        }
    }

    fn refuse(&mut self, peer: Member, want: Want) {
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
        self.note(peer, Note::Refused { want, offer });
    }
}
