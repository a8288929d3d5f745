//! Tells a member where in the log its earlier writes end, so that it can find out which of them a link has lost.
//!
//! That is the log's end at a moment when none of them waits here any more. The answer leaves once that is committed, behind
//! the answers to those writes.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardResponse};
use super::Proposer;
use caulk_consensus::{Index, Time};

pub(super) struct Settlement {
    id: CallId,
    arrived: Time,
    end: Option<Index>,
}

impl Proposer {
    /// A member asks again and again, so one of its requests at a time will do.
    pub fn admit_settlement(&mut self, id: CallId, cx: &Context) {
        if self.settlements.iter().all(|other| other.id.member != id.member) {
            self.settlements.push(Settlement { id, arrived: cx.now, end: None });
        }
    }

    /// Call it before a batch is begun: under load, that is the only time when no job has any writes.
    pub(super) fn settle(&mut self, cx: &mut Context) {
        let Proposer { settlements, queue, lanes, huge, leader_id, .. } = self;
        settlements.retain_mut(|Settlement { id, arrived, end }| {
            let mut waiting =
                queue.parked.iter().chain(lanes.writes()).chain(huge.writes()).chain(&queue.ready);
            if end.is_none()
                && queue.in_background.is_none()
                && !waiting.any(|work| work.id.member == id.member && work.arrived <= *arrived)
            {
                *end = Some(cx.replica.end().index);
            }
            let committed = end.filter(|&end| end <= cx.replica.commit().index);
            committed
                .inspect(|&end| cx.forwarder.respond(*id, ForwardResponse::Settled(*leader_id, end)))
                .is_none()
        });
    }
}
