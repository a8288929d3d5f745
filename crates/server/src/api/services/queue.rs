//! What locks and elections are made of: a queue of leased keys under one prefix, oldest first.
//!
//! The keys are named as etcd's client library names them (`name/lease-in-hex`), so that those who use the
//! services and those who run the recipe themselves, as etcdctl does, wait in the same queue.
//!
//! A place belongs to a lease, and not to a call. A client that gives up on a call may call again, here or on another
//! node, before the first has been cleaned up after. So that clean-up, whenever it arrives, must spare a place that is at
//! the front, which may be a lock that is held, and one that a later call has taken over.

use super::watch::receive;
use super::{Answer, Backend, errors, mismatch};
use crate::WatchReceiver;
use crate::admission::{Claim, Resource};
use crate::handle::{abandoned, is_abandoned};
use bytes::Bytes;
use caulk_node::Error;
use caulk_node::kv::{
    Change, Command, Compare, Delete, Event, KeyValue, Keys, LeaseId, Op, Operand, Outcome, Put, Range,
    Relation, Response, Revision, SortOrder, SortTarget, Txn, Watch, WatchNews,
};
use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tonic::{Code, Status};

/// For a client that brings no lease.
const DEFAULT_TTL_SECONDS: i64 = 60;

/// What a call keeps apart from its name and value, and how many copies of the name: its own, a key, and the two ends of a range.
const CALL_BYTES: usize = 2 << 10;
const NAME_COPIES: usize = 4;

/// A member that has no state yet ends watches at once. Clients resume those elsewhere, but do not repeat a Lock.
const NEW_MEMBER_WATCHES_WITHIN: Duration = Duration::from_secs(10);
const WATCH_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub struct Queue {
    backend: Arc<Backend>,
    name: Bytes,
    /// A call that is given up goes on for a while, after the claim on its request has ended.
    _claim: Claim,
}

/// One client's key, with the revision that created it. A key that was deleted and made again is another place.
pub struct Place {
    pub key: Bytes,
    pub created: Revision,
    pub lease: LeaseId,
}

type Caller = oneshot::Sender<Answer<(Place, Revision)>>;

impl Queue {
    pub fn new(backend: &Arc<Backend>, name: Bytes) -> Answer<Queue> {
        let _claim = backend.claim_copy(CALL_BYTES + NAME_COPIES * name.len())?;
        // Or it would keep all of its request alive.
        Ok(Queue { backend: backend.clone(), name: Bytes::copy_from_slice(&name), _claim })
    }

    /// Joins the queue, and returns at its front with the revision at which that was seen.
    ///
    /// The waiting is a task of its own, so that a client that gives up is taken out of the queue.
    pub async fn reach_front(self, lease: LeaseId, value: Option<Bytes>) -> Answer<(Place, Revision)> {
        let (mut caller, answer) = oneshot::channel();
        let claim = self.backend.claim_copy(value.as_ref().map_or(0, Bytes::len))?;
        let (account, value) = (self.backend.account.clone(), value.as_deref().map(Bytes::copy_from_slice));
        account.slicer.spawn(async move {
            let _claim = claim;
            let result = self.join_and_wait(lease, value, &mut caller).await;
            drop(caller.send(result));
        });
        answer.await.unwrap_or_else(|_| Err(errors::stopped()))
    }

    async fn join_and_wait(
        &self,
        lease: LeaseId,
        value: Option<Bytes>,
        caller: &mut Caller,
    ) -> Answer<(Place, Revision)> {
        // A clean stop waits for as long as this is held.
        let mut stopping = self.backend.handle.0.stopping.subscribe();
        if *stopping.borrow() {
            return Err(errors::stopped());
        }
        // Only now can it be refused without a trace.
        drop(self.backend.begin_lasting(false)?);
        // A write that the node still holds is then dropped. If it has been sent, its key may have to be withdrawn.
        let mut joining = pin!(self.join(lease, value));
        let (place, written) = tokio::select! {
            biased;
            () = caller.closed() => abandoned(joining).await,
            joined = &mut joining => joined,
        }?;
        let result = tokio::select! {
            result = self.wait(&place) => result,
            () = caller.closed() => Err(cancelled()),
            _ = stopping.changed() => Err(errors::stopped()),
        };
        let failure = match result {
            Ok(revision) => return Ok((place, revision)),
            Err(failure) => failure,
        };
        let withdrawn = self.withdraw(&place, written).await;
        // It reached the front just as the node began to stop or gave up watching, and nobody else can tell its client so.
        if matches!(withdrawn, Ok(false))
            && (*stopping.borrow() || failure.code() == Code::Unavailable)
            && let Ok((None, revision)) = self.ahead_of(&place).await
        {
            return Ok((place, revision));
        }
        Err(match withdrawn {
            Ok(true) => errors::after_a_write(failure),
            Err(_) if failure.code() == Code::DataLoss => failure,
            // The key stays until its lease ends, and any other error would deny that.
            Ok(false) | Err(_) => errors::status(Error::TimedOut),
        })
    }

    /// Also returns the revision at which the key was last written. A lease that has a place already keeps it. If that is
    /// still waiting it is written again, which takes it over from the earlier call.
    async fn join(&self, mut lease: LeaseId, value: Option<Bytes>) -> Answer<(Place, Revision)> {
        if lease == LeaseId(0) {
            let granted =
                self.backend.run(Command::Grant { lease, ttl_seconds: DEFAULT_TTL_SECONDS }).await?;
            let Outcome::Granted { lease: chosen, .. } = granted.outcome else { return Err(mismatch()) };
            lease = chosen;
        }
        let sign = if lease.0 < 0 { "-" } else { "" };
        let suffix = format!("/{sign}{:x}", lease.0.unsigned_abs());
        let key = Bytes::from([&self.name, suffix.as_bytes()].concat());
        while !is_abandoned() {
            let vacancy = Place { key: key.clone(), created: Revision(0), lease };
            let own = Op::Range(Range { keys: one(&key), ..Range::default() });
            let put = vacancy.put(value.clone().unwrap_or_default());
            let (joined, response) = vacancy.guarded(&self.backend, put, vec![own]).await?;
            if joined {
                return Ok((Place { created: response.revision, ..vacancy }, response.revision));
            }
            let existing = first_kv(response)?.ok_or_else(mismatch)?;
            let place = Place { created: existing.create_revision, ..vacancy };
            let is_first = self.front().await?.0.is_some_and(|front| front.key == key);
            let value = value.clone().unwrap_or_else(|| existing.value.clone());
            if is_first && value == existing.value {
                return Ok((place, existing.mod_revision));
            }
            // A call that has been given up may be the earlier one, and only have been slower.
            if !is_abandoned()
                && let (true, response) = place.guarded(&self.backend, place.put(value), Vec::new()).await?
            {
                return Ok((place, response.revision));
            }
        }
        Err(cancelled())
    }

    /// Deletes the key, unless it is at the front or has been written since `written`. That must be one transaction. Nobody
    /// ever gets ahead of a place, so one that still has somebody ahead has never been told that it is first.
    ///
    /// Returns whether the call leaves nothing behind. It may have failed because its user has lost the right to do this.
    async fn withdraw(&self, place: &Place, written: Revision) -> Answer<bool> {
        let (keys, operand) = (self.oldest().keys, Operand::Create(Revision(place.created.0 - 1)));
        let is_first = Compare { keys, relation: Relation::Greater, operand };
        let unless_first =
            Txn { compares: vec![is_first], success: Vec::new(), failure: vec![place.delete()] };
        let is_ours =
            Compare { keys: one(&place.key), relation: Relation::Equal, operand: Operand::Mod(written) };
        let txn = Txn { compares: vec![is_ours], success: vec![Op::Txn(unless_first)], failure: Vec::new() };
        let response = self.backend.as_node().urgently().run(Command::Op(Op::Txn(txn))).await?;
        let Outcome::Txn { responses, .. } = response.outcome else { return Err(mismatch()) };
        Ok(!matches!(responses[..], [Response { outcome: Outcome::Txn { succeeded: true, .. }, .. }]))
    }

    /// Each waiter watches only the one before it, so that a release wakes one client.
    async fn wait(&self, place: &Place) -> Answer<Revision> {
        let (began, mut lasting) = (Instant::now(), None);
        loop {
            let (ahead, revision) = self.ahead_of(place).await?;
            let Some(ahead) = ahead else { return Ok(revision) };
            if lasting.is_none() {
                lasting = Some(self.backend.begin_lasting(false)?);
            }
            let _claim = self
                .backend
                .account
                .claim(Resource::WatchBytes, ahead.key.len())
                .ok_or_else(|| errors::status(Error::Overloaded))?;
            let key = Bytes::copy_from_slice(&ahead.key);
            // It shares its memory with a value, which may be replaced while this waits.
            drop(ahead);
            // Only a watch tells if the caller has lost its right to the place, so reading alone would not do.
            if let Err(error) = self.await_deletion(&key, place, revision).await {
                let may_pass =
                    error.code() == Code::Unavailable && !*self.backend.handle.0.is_removed.borrow();
                if !may_pass || began.elapsed() >= NEW_MEMBER_WATCHES_WITHIN {
                    return Err(error);
                }
                Box::pin(tokio::time::sleep(WATCH_AGAIN_AFTER)).await;
            }
        }
    }

    async fn await_deletion(&self, key: &Bytes, place: &Place, after: Revision) -> Answer<()> {
        let mut changes = Changes::after(&self.backend, one(key), Some(place), after).await?;
        while changes.next().await?.is_some_and(|event| !event.deleted) {}
        Ok(())
    }

    async fn ahead_of(&self, place: &Place) -> Answer<(Option<KeyValue>, Revision)> {
        let ahead = Range {
            sort_order: SortOrder::Descend,
            max_create_revision: Revision(place.created.0 - 1),
            ..self.oldest()
        };
        let (present, response) = place.guarded(&self.backend, Op::Range(ahead), Vec::new()).await?;
        if !present {
            return Err(Status::unknown("mutex: session is expired"));
        }
        let revision = response.revision;
        Ok((first_kv(response)?, revision))
    }

    pub async fn front(&self) -> Answer<(Option<KeyValue>, Revision)> {
        let response = self.backend.run(Command::Op(Op::Range(self.oldest()))).await?;
        let revision = response.revision;
        Ok((first_kv(response)?, revision))
    }

    pub async fn changes_after(&self, revision: Revision) -> Answer<Changes> {
        Changes::after(&self.backend, self.oldest().keys, None, revision).await
    }

    fn oldest(&self) -> Range {
        let [key, end] = [b"/", b"0"].map(|last| [&self.name, &last[..]].concat().into());
        Range {
            keys: Keys { key, end },
            limit: 1,
            sort_order: SortOrder::Ascend,
            sort_target: SortTarget::Create,
            ..Range::default()
        }
    }
}

impl Place {
    pub async fn proclaim(&self, backend: &Backend, value: Bytes) -> Answer<Revision> {
        // With no revision, the guard would pass for a key that does not exist.
        if self.created != Revision(0)
            && let (true, response) = self.guarded(backend, self.put(value), Vec::new()).await?
        {
            return Ok(response.revision);
        }
        Err(Status::unknown("election: not leader"))
    }

    pub async fn leave(&self, backend: &Backend) -> Answer<Revision> {
        Ok(self.guarded(backend, self.delete(), Vec::new()).await?.1.revision)
    }

    fn delete(&self) -> Op {
        Op::Delete(Delete { keys: one(&self.key), prev_kv: false })
    }

    /// A key without a lease would hold up the queue for ever. So if the client names none, the key keeps its own.
    fn put(&self, value: Bytes) -> Op {
        let (lease, ignore_lease) = (self.lease, self.lease == LeaseId(0));
        Op::Put(Put { key: self.key.clone(), value, lease, ignore_lease, ..Put::default() })
    }

    /// Runs `op` if the key has not been deleted since this place was taken, and says whether it ran.
    async fn guarded(&self, backend: &Backend, op: Op, failure: Vec<Op>) -> Answer<(bool, Response)> {
        let (relation, operand) = (Relation::Equal, Operand::Create(self.created));
        let compares = vec![Compare { keys: one(&self.key), relation, operand }];
        let response =
            backend.run(Command::Op(Op::Txn(Txn { compares, success: vec![op], failure }))).await?;
        Ok((matches!(response.outcome, Outcome::Txn { succeeded: true, .. }), response))
    }
}

/// The events of one watch, one at a time.
pub struct Changes {
    receiver: WatchReceiver,
    events: VecDeque<Arc<Change>>,
    _claim: Claim,
}

impl Changes {
    /// They end if the caller could no longer give up its `place`.
    async fn after(
        backend: &Backend,
        keys: Keys,
        place: Option<&Place>,
        revision: Revision,
    ) -> Answer<Changes> {
        let (sender, receiver) = backend.watch_stream();
        let writes = place.map(|place| place.key.clone());
        let watch = Watch { keys, start: Revision(revision.0 + 1), writes, ..Watch::default() };
        let (request, _claim) =
            backend.create_watch(watch).await?.ok_or_else(|| errors::status(Error::Overloaded))?;
        sender.send(request).await;
        Ok(Changes { receiver, events: VecDeque::new(), _claim })
    }

    /// `None` if a compaction has overtaken the watch, so that the caller must look again.
    pub async fn next(&mut self) -> Answer<Option<Event>> {
        while self.events.is_empty() {
            match receive(&mut self.receiver).await?.news {
                WatchNews::Events { events, .. } => self.events = events.into(),
                WatchNews::Created(_) | WatchNews::Progress(_) => {}
                WatchNews::Compacted { .. } | WatchNews::Canceled(_) => return Ok(None),
                WatchNews::Denied(_, why) => return Err(errors::auth(why)),
                WatchNews::Refused { reason } => return Err(Status::resource_exhausted(reason)),
            }
        }
        Ok(self.events.pop_front().map(|change| change.to_event()))
    }
}

fn cancelled() -> Status {
    Status::cancelled("context canceled")
}

pub fn one(key: &Bytes) -> Keys {
    Keys { key: key.clone(), end: Bytes::new() }
}

/// From a range, or from a transaction of one range.
fn first_kv(response: Response) -> Answer<Option<KeyValue>> {
    match response.outcome {
        Outcome::Range { kvs, .. } => Ok(kvs.into_iter().next()),
        Outcome::Txn { mut responses, .. } => first_kv(responses.pop().ok_or_else(mismatch)?),
        _ => Err(mismatch()),
    }
}
