//! One call, and the stages that it passes through.

use super::super::Context;
use super::Caller;
use super::kind::{GuardedAppend, Kind, Read, Write};
use crate::api::{ClientAddress, MemoryShare, Request};
use caulk_consensus::{Index, LeaderId, Member, Time};
use caulk_kv::{AuthUpdate, Command, Credential};
use std::sync::Arc;

pub(super) struct Call {
    pub caller: Caller,
    pub credential: Credential,
    pub request: Arc<Request>,
    pub bytes: usize,
    /// What the views that are made for it count against.
    pub share: Option<Arc<dyn MemoryShare>>,
    pub arrived: Time,
    pub stage: Stage,
    pub stage_since: Time,
    pub attempt: u32,
    /// Its client has gone, so it is not sent to a leader, or not again. After an outage, thousands of such writes would
    /// otherwise be executed ahead of those that somebody still waits for.
    pub is_abandoned: bool,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// To be routed: at once if it is in `fresh`, otherwise at the next sweep.
    Held,
    /// It waits for the response of this leadership, which may be this node's own.
    Sent(Member, LeaderId),
    /// A write whose leader failed, and whose entry was found in the log. It waits for the keys as they were before.
    Rebuilding,
    /// A read that waits for a read index,
    AwaitingReadIndex,
    /// then for the state to get there,
    Applying(Index),
    /// then perhaps for an old revision, a new record, or its turn for a job.
    Blocked,
    Running,
    MovingLeader(Member),
}

impl Call {
    pub fn new(
        caller: Caller,
        credential: Credential,
        request: Arc<Request>,
        bytes: usize,
        cx: &Context,
    ) -> Call {
        let kind = match &*request {
            Request::Kv { command: Command::Grant { .. } | Command::Renew(..), .. } => {
                Kind::Lease(Box::default())
            }
            Request::Kv { command, .. } if !command.is_read() => Kind::Write(Write::default()),
            Request::Append { after: None, .. } => Kind::Write(Write::default()),
            Request::Append { after: Some(_), .. } => {
                let (check, write) = (Read::new(cx.out.shown), Write::default());
                Kind::GuardedAppend(Box::new(GuardedAppend { check, write, waiting: None }))
            }
            Request::Kv { .. }
            | Request::ReadLog { .. }
            | Request::Check(_)
            | Request::Snapshot
            | Request::ReadRedo { .. }
            | Request::ListMembers => Kind::Read(Box::new(Read::new(cx.out.shown))),
            Request::ChangeMembers(_) | Request::ChangeMembersIf(..) => Kind::Members(Box::default()),
            Request::MoveLeader(_) => Kind::MoveLeader,
        };
        let mut call = Call {
            caller,
            credential,
            request,
            bytes,
            share: None,
            arrived: cx.now,
            stage: Stage::Held,
            stage_since: cx.now,
            attempt: 0,
            is_abandoned: false,
            kind,
        };
        call.check_receipt_first();
        call
    }

    pub fn is_write(&self) -> bool {
        match &self.kind {
            Kind::Write(_) | Kind::Lease(_) => true,
            Kind::GuardedAppend(append) => append.waiting.is_none(),
            Kind::Read(_) | Kind::Members(_) | Kind::MoveLeader => false,
        }
    }

    /// Whether running it twice does no harm. A second renewal only makes a lease last longer.
    pub fn is_repeatable(&self) -> bool {
        !self.is_write()
            || matches!(
                *self.request,
                Request::Kv {
                    command: Command::Renew(..)
                        | Command::TimeToLive { .. }
                        | Command::AuthUpdate(AuthUpdate::IssueToken { .. } | AuthUpdate::RenewToken { .. }),
                    ..
                }
            )
    }

    /// Whether it may have taken effect, and so cannot simply be tried again.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.stage, Stage::Sent(..) | Stage::Rebuilding) && !self.is_repeatable()
    }

    pub fn address(&self) -> Option<ClientAddress> {
        self.share.as_ref().map(|share| share.address())
    }

    /// The leader is told whose a write is only if that may need a view.
    pub fn client_to_charge(&self) -> Option<ClientAddress> {
        let names_revision =
            matches!(&*self.request, Request::Kv { command, .. } if command.reads_at_a_revision());
        self.address().filter(|_| names_revision || !self.is_write())
    }

    pub fn check_receipt_first(&mut self) {
        if let Kind::GuardedAppend(append) = &mut self.kind
            && let Request::Append { after: Some(after), .. } = *self.request
        {
            append.waiting = Some(std::mem::replace(&mut self.request, Request::Check(after).into()));
        }
    }

    /// The append that has waited for its receipt to be checked.
    pub fn take_append(&mut self) -> Option<Arc<Request>> {
        if let Kind::GuardedAppend(append) = &mut self.kind { append.waiting.take() } else { None }
    }
}
