//! All that a unary call holds of its source's shares, from its head until its answer has left.
//!
//! A ticket is issued before a byte of the body is read. It then takes over the charge for the request, and the call's room in
//! the node. At the end it is exchanged for the charge on the answer, before that is encoded.

use super::call::{Encodable, Running};
use super::client::{Charge, OpenCall, too_many_requests};
use super::lag::Lag;
use crate::admission::{Admitted, Claim, Hurried};
use crate::api::services::Answer;
use std::time::{Duration, Instant};

pub(super) struct Ticket {
    open: OpenCall,
    request: Option<Claim>,
    /// The room for an answer that it has waited for.
    reserved: Option<Charge>,
}

impl Ticket {
    pub fn issue(open: OpenCall) -> Ticket {
        Ticket { open, request: None, reserved: None }
    }

    /// `claim` is on the request's bytes, and `weight` what it takes once it is decoded.
    pub fn hold_request(&mut self, claim: Claim, weight: usize) -> Answer<()> {
        self.request.insert(claim).grow_to(weight).then_some(()).ok_or_else(too_many_requests)
    }

    /// Waits for room in the node, and keeps that for as long as the node has what `start` asks of it.
    pub async fn run_in_node(
        &self,
        weight: usize,
        timeout: Duration,
        hurried: Option<Hurried>,
        start: impl FnOnce() -> Running,
    ) -> Answer<Encodable> {
        let room = self.open.client().account.enter_node(weight, timeout).await;
        let room = room.ok_or_else(too_many_requests)?;
        let mut inside = InNode(None, &self.open.client().lag);
        let answer = inside.0.insert((start(), Place { room, hurried })).0.as_mut().await;
        inside.0.take().into_iter().for_each(|(_, place)| place.leave(&answer));
        answer
    }

    /// The ticket comes back if there is no room for an answer of so many bytes.
    pub fn exchange(mut self, bytes: usize) -> Result<Charge, Ticket> {
        match self.open.client().may_answer(bytes, self.reserved.take()) {
            true => Ok(self.open.answer(bytes)),
            false => Err(self),
        }
    }

    /// For a read, which can then be run again. It has no room in the node meanwhile.
    pub async fn await_room(&mut self, bytes: usize, patience: Duration) -> Answer<()> {
        self.reserved = Some(self.open.client().await_turn(bytes, patience).await?);
        Ok(())
    }
}

/// A call with the room that it takes in the node.
///
/// The node may already have sent a request to its leader, and then cannot drop it. If cancelling gave the room back,
/// a client that cancels each call at once could fill the node. So a call that is dropped runs to its end in a task of
/// its own.
struct InNode<'a>(Option<(Running, Place)>, &'a Lag);

struct Place {
    room: Admitted,
    hurried: Option<Hurried>,
}

impl Place {
    fn leave(self, answer: &Answer<Encodable>) {
        if let Some(call) = self.hurried.filter(|_| answer.is_ok()) {
            self.room.note_answered(call);
        }
    }
}

impl Drop for InNode<'_> {
    fn drop(&mut self) {
        if let Some((call, place)) = self.0.take() {
            self.1.note_given_up(Instant::now());
            tokio::spawn(async move { place.leave(&crate::handle::abandoned(call).await) });
        }
    }
}
