//! This node's side of being asked as leader: during a reign of its own, and after.
//!
//! A deposed leader still owes answers for what it proposed. It learns from the committed log which of those
//! entries survived, and answers each with its response or with "not executed", so that stepping down, finding
//! damage or handing over costs no client an error.

use super::Context;
use super::office::{Drafting, Office, Owed};
use super::order::Order;
use super::post::{Answer, Ticket};
use super::state::Fate;
use crate::api::Error;
use caulk_consensus::{EntryId, LeaderId, Time};
use caulk_kv::Effects;
use std::collections::VecDeque;

/// How many of its own past reigns a node still answers for.
const REIGNS_KEPT: usize = 16;

#[derive(Default)]
pub(super) struct Leader {
    office: Option<Office>,
    /// The last reigns of this process, newest first.
    former: VecDeque<Former>,
}

struct Former {
    leader_id: LeaderId,
    owed: VecDeque<Owed>,
    /// By then, whoever asked has given up.
    until: Time,
}

impl Leader {
    pub fn handle_write(&mut self, ticket: Ticket, leader_id: LeaderId, order: Order, cx: &mut Context) {
        self.follow_reign(cx);
        match &mut self.office {
            Some(office) if office.leader_id == leader_id => office.admit(ticket, order, cx),
            _ if self.former.iter().any(|former| former.leader_id == leader_id) => {
                cx.post.answer(ticket, Answer::NotExecuted)
            }
            // An earlier process may have had another copy of this question.
            _ => cx.post.answer(ticket, Answer::Done(Err(Error::LeaderChanged))),
        }
    }

    pub fn handle_commit_question(&mut self, ticket: Ticket, cx: &mut Context) {
        self.follow_reign(cx);
        if let Some(office) = &mut self.office {
            office.admit_commit_question(ticket);
        }
    }

    pub fn finish_batch(&mut self, drafting: Drafting, cx: &mut Context) {
        self.follow_reign(cx);
        match &mut self.office {
            Some(office) if office.leader_id == drafting.leader_id() => office.finish_batch(drafting, cx),
            _ => drafting.abandon(cx),
        }
    }

    pub fn take_effects(&mut self, entry: EntryId) -> Option<Effects> {
        self.office.as_mut()?.take_effects(entry)
    }

    pub fn unblock(&mut self) {
        if let Some(office) = &mut self.office {
            office.unblock();
        }
    }

    pub fn is_pressed(&self, cx: &Context) -> bool {
        self.office.as_ref().is_some_and(|office| office.is_pressed(cx))
    }

    pub fn step(&mut self, cx: &mut Context) {
        self.follow_reign(cx);
        if let Some(office) = &mut self.office {
            office.step(cx);
        }
        for former in &mut self.former {
            former.settle(cx);
        }
    }

    pub fn deadline(&self) -> Time {
        self.office.as_ref().map_or(Time::MAX, Office::deadline)
    }

    /// The history has been replaced, so the fate of what was proposed can no longer be read from it.
    pub fn start_over(&mut self, cx: &mut Context) {
        self.step_down(cx);
        self.former.iter_mut().for_each(|former| former.owed.clear());
    }

    fn follow_reign(&mut self, cx: &mut Context) {
        let leader_id =
            cx.replica.leader().filter(|&(leader, _)| leader == cx.config.me).map(|(_, leader_id)| leader_id);
        if leader_id != self.office.as_ref().map(|office| office.leader_id) {
            self.step_down(cx);
            self.office = leader_id.map(|leader_id| Office::new(leader_id, cx));
        }
    }

    fn step_down(&mut self, cx: &mut Context) {
        if let Some(office) = self.office.take() {
            let (leader_id, until) = (office.leader_id, cx.now + cx.config.request_timeout);
            self.former.truncate(REIGNS_KEPT - 1);
            self.former.push_front(Former { leader_id, owed: office.close(cx), until });
        }
    }
}

impl Former {
    fn settle(&mut self, cx: &mut Context) {
        if cx.now >= self.until {
            self.owed = VecDeque::new();
        }
        let Some(state) = cx.applier.state() else { return };
        while let Some(owed) = self.owed.pop_front() {
            match state.fate(self.leader_id, owed.index) {
                Fate::Committed => cx.post.answer(owed.ticket, Answer::Done(owed.result)),
                Fate::Replaced => cx.post.answer(owed.ticket, Answer::NotExecuted),
                Fate::Undecided => return self.owed.push_front(owed),
            }
        }
    }
}
