//! The one way from a call into the node, which is through its source's room there.
//!
//! An ordinary call takes its room before it is decoded, and keeps it to its end. A stream, a lock or a probe may last
//! for any time and make any number of requests, so each of those takes room by itself.
//!
//! A Tail takes none. It waits for other clients to write, so how long it stays says nothing of the node's load.

use super::Backend;
use crate::Handle;
use crate::admission::{Account, Claim, Resource};
use crate::handle::{abandoned, is_abandoned};
use crate::host::Monotonic;
use caulk_node::kv::{Command, Credential, Outcome, Response, Revision};
use caulk_node::{Clock, Error, Origin, Reply, Request, Snapshot};
use futures_util::FutureExt;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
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
    /// The same, for one renewal of a lease, which its client sent at this time. It waits for its turn first.
    Renewal(Duration, Instant),
}

impl Room {
    pub(super) fn for_renewal(self, sent_at: Instant) -> Room {
        match self {
            Room::Each(timeout) | Room::Urgent(timeout) => Room::Renewal(timeout, sent_at),
            _ => self,
        }
    }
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

    pub(super) fn ask(&self, request: Request) -> impl Future<Output = Result<Reply, Error>> {
        let request = match (request, self.caller.provided) {
            (Request::ChangeMembers(change), Some(standing)) => Request::ChangeMembersIf(standing, change),
            (request, _) => request,
        };
        self.ask_in(self.room, request)
    }

    /// It may ask before it is polled, so that an ordinary call's future has no room for the request.
    pub(super) fn ask_in(&self, room: Room, request: Request) -> impl Future<Output = Result<Reply, Error>> {
        let reply = match room {
            Room::Held => {
                self.handle.request_from(self.origin(), self.caller.credential.clone(), request).left_future()
            }
            Room::Each(timeout) | Room::Urgent(timeout) | Room::Renewal(timeout, _) => {
                Box::pin(self.ask_for_room(request, timeout, room)).right_future()
            }
        };
        reply.inspect(|reply| {
            if let Ok(Reply::Kv(response) | Reply::Promised(response, _)) = reply {
                self.seen.fetch_max(response.revision.0, Relaxed);
            }
        })
    }

    fn origin(&self) -> Origin {
        Origin { seen: Some(Revision(self.seen.load(Relaxed))), share: Some(self.account.clone()) }
    }

    async fn ask_for_room(&self, request: Request, timeout: Duration, room: Room) -> Result<Reply, Error> {
        loop {
            let (wanted, demand) = oneshot::channel();
            let (mut answer, mut demand) =
                (self.ask_apart(request.clone(), wanted, timeout, room), Some(demand));
            let answer = poll_fn(|context| {
                demand.take_if(|_| is_abandoned());
                Pin::new(&mut answer).poll(context)
            });
            if let Some((reply, _)) = answer.await.unwrap_or(Err(Error::TimedOut))? {
                return Ok(reply);
            }
            // One record may wake thousands of tails at once. Those that find no room read it again after the others.
            let room = self.account.wait_for_room(Resource::AnswerBytes);
            tokio::time::timeout(timeout, room).await.map_err(|_| Error::Overloaded)?;
        }
    }

    /// In a task of its own. The room is then held exactly as long as the node has the request, even if the caller is
    /// dropped, or is a stream that nobody reads. Yields `None` for a page that the source has no room for.
    /// Once it is no longer `wanted`, the node is told so, and the answer says what has become of the request.
    fn ask_apart(
        &self,
        request: Request,
        mut wanted: oneshot::Sender<()>,
        timeout: Duration,
        room: Room,
    ) -> oneshot::Receiver<Result<Option<(Reply, Claim)>, Error>> {
        let (handle, account, credential) =
            (self.handle.clone(), self.account.clone(), self.caller.credential.clone());
        let (origin, (caller, answer)) = (self.origin(), oneshot::channel());
        self.account.slicer.spawn(async move {
            let (bytes, is_urgent) = (request.weight(), !matches!(room, Room::Each(_)));
            let turn = match room {
                Room::Renewal(_, sent_at) => tokio::select! {
                    biased;
                    () = wanted.closed() => return,
                    turn = account.turn_to_renew(sent_at) => Some((turn, credential.clone())),
                },
                _ => None,
            };
            let is_tail = matches!(request, Request::ReadLog { wait: true, .. });
            let as_tail = async { (account.enter_as_tail().await, handle.turn_of_a_stream().await) };
            let (_room, inbox) = tokio::select! {
                biased;
                () = wanted.closed() => return,
                (place, inbox) = as_tail, if is_tail => ((place, None), Some(inbox)),
                Some(reserve) = account.enter_reserve(bytes), if is_urgent => ((Some(reserve), None), None),
                room = account.enter_node(bytes, timeout), if !is_tail => match room {
                    Some(room) => ((None, Some(room)), None),
                    None => return drop(caller.send(Err(Error::Overloaded))),
                },
            };
            let inbox = inbox.unwrap_or_else(|| handle.place_in_inbox());
            let mut asked = pin!(handle.request_with(inbox, origin, credential, request));
            let result = tokio::select! {
                result = &mut asked => result,
                () = wanted.closed() => abandoned(asked).await,
            };
            if let (Some((turn, credential)), Ok(Reply::Promised(_, freshness))) = (turn, &result)
                && let Some(wait) =
                    turn.finish(freshness, Monotonic.now().saturating_sub(freshness.since), Instant::now())
            {
                tell_of_wait(&handle, credential, wait);
            }
            // A stream may not come for its answer for as long as its earlier ones are unread.
            drop(caller.send(result.and_then(|reply| count_backup(reply, &account)).map(|reply| {
                let bytes = page_bytes(&reply);
                let fits = bytes == 0 || account.has_room(Resource::AnswerBytes, 0);
                fits.then(|| (reply, account.charge(Resource::AnswerBytes, bytes)))
            })));
        });
        answer
    }
}

/// Has the leader end leases later by `wait`, which is how long their holders wait here for a turn.
pub(super) fn tell_of_wait(handle: &Handle, credential: Credential, wait: Duration) {
    let notice = Request::Kv { command: Command::renewals_wait(wait), serializable: false };
    // Nobody needs the answer.
    drop(handle.request_from(Origin::default(), credential, notice));
}

/// Not before the node has answered, or callers who are going to be denied could use up the pool.
fn count_backup(reply: Reply, account: &Arc<Account>) -> Result<Reply, Error> {
    let Reply::Snapshot(snapshot) = reply else { return Ok(reply) };
    let claim = account.claim(Resource::Backups, 1).ok_or(Error::Overloaded)?;
    let chunks = Box::new(snapshot.chunks.inspect(move |_| {
        let _kept = &claim;
    }));
    Ok(Reply::Snapshot(Snapshot { chunks, ..snapshot }))
}

/// Zero for all but the answers to reads, so no other is ever made twice. Values count too, for old ones are not in the store.
fn page_bytes(reply: &Reply) -> usize {
    match reply {
        Reply::Records { records, .. } => records.iter().map(|(_, data)| ITEM_BYTES + data.len()).sum(),
        Reply::Kv(Response { outcome: Outcome::Range { kvs, .. }, .. }) => {
            kvs.iter().map(|kv| ITEM_BYTES + kv.key.len() + kv.value.len()).sum()
        }
        _ => 0,
    }
}
