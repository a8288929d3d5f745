//! The one way from a call into the node, which is through its source's room there.
//!
//! An ordinary call takes its room before it is decoded, and keeps it to its end. A stream, a lock or a probe may last
//! for any time and make any number of requests, so each of those takes room by itself.

use super::Backend;
use crate::admission::{Claim, Resource};
use crate::handle::abandoned;
use caulk_node::kv::{Outcome, Response};
use caulk_node::{Error, Reply, Request};
use std::pin::pin;
use std::time::Duration;
use tokio::sync::oneshot;

/// What a key or a record of an answer takes up, apart from its bytes.
const ITEM_BYTES: usize = 128;

/// How a call's requests come by their room.
#[derive(Clone, Copy)]
pub enum Room {
    /// The call has it already.
    Held,
    /// Each waits for it, at most this long.
    Each(Duration),
    /// Each may also use the source's reserve, so that a flood of writes from its address costs no lease.
    Urgent(Duration),
}

impl Backend {
    pub fn with_room(&self, room: Room) -> Backend {
        Backend { room, ..self.clone() }
    }

    pub(super) fn urgently(&self) -> Backend {
        match self.room {
            Room::Each(timeout) => self.with_room(Room::Urgent(timeout)),
            _ => self.clone(),
        }
    }

    pub(super) async fn ask(&self, request: Request) -> Result<Reply, Error> {
        let (timeout, is_urgent) = match self.room {
            Room::Held => return self.handle.request(self.caller.credential.clone(), request).await,
            Room::Each(timeout) => (timeout, false),
            Room::Urgent(timeout) => (timeout, true),
        };
        let answer = self.ask_apart(request, timeout, is_urgent);
        answer.await.unwrap_or(Err(Error::TimedOut)).map(|(reply, _)| reply)
    }

    /// In a task of its own. The room is then held exactly as long as the node has the request, even if the caller is
    /// dropped, or is a stream that nobody reads.
    fn ask_apart(
        &self,
        request: Request,
        timeout: Duration,
        is_urgent: bool,
    ) -> oneshot::Receiver<Result<(Reply, Claim), Error>> {
        let (handle, account, credential) =
            (self.handle.clone(), self.account.clone(), self.caller.credential.clone());
        let (mut caller, answer) = oneshot::channel();
        self.account.slicer.spawn(async move {
            let bytes = request.weight();
            let _room = tokio::select! {
                biased;
                () = caller.closed() => return,
                Some(reserve) = account.enter_reserve(bytes), if is_urgent => (Some(reserve), None),
                room = account.enter_node(bytes, timeout) => match room {
                    Some(room) => (None, Some(room)),
                    None => return drop(caller.send(Err(Error::Overloaded))),
                },
            };
            let mut asked = pin!(handle.request(credential, request));
            let result = tokio::select! {
                result = &mut asked => result,
                () = caller.closed() => abandoned(asked).await,
            };
            // A stream may not come for its answer for as long as its earlier ones are unread.
            drop(caller.send(result.and_then(|reply| {
                let claim =
                    account.claim(Resource::AnswerBytes, page_bytes(&reply)).ok_or(Error::Overloaded)?;
                Ok((reply, claim))
            })));
        });
        answer
    }
}

/// Zero for all but the answers to reads, so no other is ever refused. Keys and values are shared with the store.
fn page_bytes(reply: &Reply) -> usize {
    match reply {
        Reply::Records { records, .. } => records.iter().map(|(_, data)| ITEM_BYTES + data.len()).sum(),
        Reply::Kv(Response { outcome: Outcome::Range { kvs, .. }, .. }) => ITEM_BYTES * kvs.len(),
        _ => 0,
    }
}
