//! The Lease service.

use super::backlog::{Backlog, Renewal};
use super::{Answer, Backend, Piece, errors, mismatch};
use crate::admission::{Account, Claim, Resource};
use crate::host::Monotonic;
use crate::proto::etcdserverpb as pb;
use caulk_node::kv::{Command, LeaseId, Margin, Outcome, Response};
use caulk_node::{Clock, Error, Freshness, Reply, Request};
use futures_util::FutureExt;
use futures_util::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tonic::Code;

/// Clients renew all their leases on one stream. One at a time, thousands would not be renewed in time. While
/// commits age, each takes W, and etcd's client sends it again twice a second meanwhile.
const RENEWALS_AT_ONCE: usize = 4096;
/// While renewals wait for their turns, a stream has only so many under way. The others take far less memory in its backlog.
const RENEWALS_IN_A_CROWD: usize = 16;
/// After so many, a stream lets them take their turns, to see whether any are left.
const BEGUN_AT_A_TIME: usize = 64;
/// What one takes up from its request until its turn to be answered.
const RENEWAL_BYTES: usize = 2 << 10;
/// How long an answer waits for the one before it. Its lease runs down meanwhile, and the client counts from the reply.
const LONGEST_TURN: Duration = Duration::from_millis(50);
/// A stream that has had nothing to answer for this long is between two of its client's rounds.
const LULL: Duration = Duration::from_millis(100);

const PAUSE_WHEN_FULL: Duration = Duration::from_millis(100);

/// The answer to a grant or renewal. One that says that the lease has ended never goes stale.
type Promise = (Response, Option<Freshness>);

async fn promise(backend: &Backend, command: Command) -> Answer<Promise> {
    promise_in(backend.request(Request::Kv { command, serializable: false }).await?)
}

/// A refusal would end the stream, and all its leases with it. So a renewal that finds the cluster full tries again.
async fn renew(backend: &Backend, lease: LeaseId, margin: Margin, sent_at: Instant) -> Answer<Promise> {
    loop {
        let request = Request::Kv { command: Command::Renew(lease, margin), serializable: false };
        match backend.ask_in(backend.room.for_renewal(sent_at), request).await {
            Err(Error::Overloaded) => tokio::time::sleep(PAUSE_WHEN_FULL).await,
            reply => return promise_in(reply.map_err(errors::status)?),
        }
    }
}

fn promise_in(reply: Reply) -> Answer<Promise> {
    match reply {
        Reply::Promised(response, freshness) => Ok((response, Some(freshness))),
        Reply::Kv(response) => Ok((response, None)),
        _ => Err(mismatch()),
    }
}

/// The last step before the client is answered. The node may have synced since it judged the answer, or been paused. The
/// connection writes the answer in this same turn, and a fifth of the grace is left for the rest of that.
async fn freshen(backend: &Backend, lease: LeaseId, mut answer: Promise) -> Answer<Response> {
    while let Some(margin) = answer.1.and_then(|it| it.margin_if_stale(Monotonic.now() + it.grace / 5)) {
        answer = renew(backend, lease, margin, Instant::now()).await?;
    }
    Ok(answer.0)
}

pub async fn grant(backend: Arc<Backend>, request: pb::LeaseGrantRequest) -> Answer<pb::LeaseGrantResponse> {
    let answer =
        promise(&backend, Command::Grant { lease: LeaseId(request.id), ttl_seconds: request.ttl }).await?;
    let Outcome::Granted { lease, ttl_seconds } = answer.0.outcome else { return Err(mismatch()) };
    // It has been granted, which any other error would deny.
    let response = freshen(&backend, lease, answer).await.ok();
    let response = response.filter(|it| it.outcome != Outcome::Renewed { ttl_seconds: 0 });
    let response = response.ok_or_else(|| errors::status(Error::TimedOut))?;
    let header = backend.header(response.revision);
    Ok(pb::LeaseGrantResponse { header, id: lease.0, ttl: ttl_seconds, error: String::new() })
}

pub async fn revoke(
    backend: Arc<Backend>,
    request: pb::LeaseRevokeRequest,
) -> Answer<pb::LeaseRevokeResponse> {
    let response = backend.run(Command::Revoke(LeaseId(request.id))).await?;
    Ok(pb::LeaseRevokeResponse { header: backend.header(response.revision) })
}

pub fn keep_alive(
    backend: Arc<Backend>,
    requests: BoxStream<'static, Answer<pb::LeaseKeepAliveRequest>>,
) -> impl Stream<Item = Answer<(pb::LeaseKeepAliveResponse, Piece)>> {
    let (account, backend) = (backend.account.clone(), Arc::new(backend.urgently()));
    // `start` holds it, and so does each renewal until it is answered.
    let holders = Arc::downgrade(&backend);
    let backlog = Backlog::new(requests.map_ok(|request| request.id).boxed(), backend.account.clone());
    let backlog = Arc::new(Mutex::new(backlog));
    let start = move |(Renewal { lease, count, sent_at }, claim): (Renewal, _)| {
        let backend = backend.clone();
        async move {
            let id = lease?;
            let answer = renew(&backend, LeaseId(id), Margin::NONE, sent_at).await?;
            Ok((backend, id, count, answer, claim))
        }
    };
    let finish = |renewed: Answer<(Arc<Backend>, _, usize, _, _)>| async move {
        let (backend, id, count, answer, _claim) = renewed?;
        let response = freshen(&backend, LeaseId(id), answer).await?;
        let Outcome::Renewed { ttl_seconds: ttl } = response.outcome else { return Err(mismatch()) };
        let response = pb::LeaseKeepAliveResponse { header: backend.header(response.revision), id, ttl };
        Ok(stream::repeat(Ok((response, Piece::Whole))).take(count))
    };
    let may_begin = Arc::new(AtomicUsize::new(0));
    let renewals = as_room_allows(backlog.clone(), account, holders.clone(), may_begin.clone());
    let renewals = renewals.map(start);
    let mut answers =
        Box::pin(in_turn(renewals).map(finish).buffer_unordered(RENEWALS_AT_ONCE).try_flatten());
    let mut answered_at = None::<Instant>;
    let answers = stream::poll_fn(move |context| {
        // After an answer the stream is polled again at once, unless its client has no room for that.
        if let Some(at) = answered_at {
            backlog.lock().note_held_up(at.elapsed());
        }
        // Answers go first. If more renewals began for each that is sent, those would pile up here and go stale.
        let mut answer = answers.poll_next_unpin(context);
        let mut is_cut_short = answer.is_pending();
        if is_cut_short && tokio::task::coop::has_budget_remaining() {
            may_begin.store(BEGUN_AT_A_TIME, Relaxed);
            answer = answers.poll_next_unpin(context);
            is_cut_short = may_begin.swap(0, Relaxed) == 0;
        }
        if is_cut_short {
            context.waker().wake_by_ref();
        } else {
            backlog.lock().read(context);
        }
        answered_at = answer.is_ready().then(Instant::now);
        answer
    });
    denial_last(answers, move || holders.strong_count() > 1)
}

/// The renewals that may begin, each with its memory. One of the `holders` is the stream, and the others are its renewals.
///
/// The stream is polled again when one of those is answered. So it can wait for room, unless it has none.
fn as_room_allows(
    backlog: Arc<Mutex<Backlog>>,
    account: Arc<Account>,
    holders: Weak<Backend>,
    may_begin: Arc<AtomicUsize>,
) -> impl Stream<Item = (Renewal, Claim)> {
    stream::poll_fn(move |context| {
        let under_way = holders.strong_count().saturating_sub(1);
        let mut pools = [Resource::RequestBytes, Resource::ReserveBytes].into_iter();
        let pool = match under_way {
            0 => Some(Resource::RequestBytes),
            1..RENEWALS_IN_A_CROWD => pools.find(|&pool| account.has_room(pool, RENEWAL_BYTES)),
            _ if account.must_renewals_wait() => None,
            // The requests that wait in these pools cannot be refused without ending their streams.
            _ => pools.find(|&pool| account.has_ample_room(pool, RENEWAL_BYTES)),
        };
        let Some(pool) = pool.filter(|_| may_begin.load(Relaxed) > 0) else { return Poll::Pending };
        let renewal = ready!(backlog.lock().poll_next(context));
        may_begin.fetch_sub(1, Relaxed);
        Poll::Ready(renewal.map(|renewal| (renewal, account.charge(pool, RENEWAL_BYTES))))
    })
}

/// A denial is about one lease, but can be told only by ending the stream. The client then sends the same renewals on a new one,
/// so those behind the denied one would never be answered. So it waits for the end of the requests, or a [`LULL`].
fn denial_last<T>(
    answers: impl Stream<Item = Answer<T>> + Unpin,
    is_busy: impl Fn() -> bool,
) -> impl Stream<Item = Answer<T>> {
    stream::unfold((answers.fuse(), is_busy, None), |(mut answers, is_busy, mut denial)| async move {
        loop {
            let next = match denial {
                None => Ok(answers.next().await),
                Some(_) => tokio::time::timeout(LULL, answers.next()).await,
            };
            match next {
                Ok(Some(Err(error))) if error.code() == Code::PermissionDenied => denial = Some(error),
                Ok(Some(answer)) => return Some((answer, (answers, is_busy, denial))),
                Err(_) if is_busy() => {}
                Ok(None) | Err(_) => return Some((Err(denial?), (answers, is_busy, None))),
            }
        }
    })
}

/// Answers come in the order of their requests, as from etcd, unless that would make one stale. An error ends the
/// stream, and promises nothing, so it waits for as long as it takes.
fn in_turn<T>(
    renewals: impl Stream<Item = impl Future<Output = Answer<T>>>,
) -> impl Stream<Item = Answer<T>> {
    let mut last = oneshot::channel::<()>().1;
    let queue = move |renewal| {
        let (unanswered, next) = oneshot::channel();
        let earlier = std::mem::replace(&mut last, next);
        FutureExt::then(renewal, |answer: Answer<T>| async move {
            match answer {
                Ok(_) => drop(tokio::time::timeout(LONGEST_TURN, earlier).await),
                Err(_) => drop(earlier.await),
            }
            drop(unanswered);
            answer
        })
    };
    renewals.map(queue).buffer_unordered(RENEWALS_AT_ONCE)
}

pub async fn time_to_live(
    backend: Arc<Backend>,
    pb::LeaseTimeToLiveRequest { id, keys }: pb::LeaseTimeToLiveRequest,
) -> Answer<pb::LeaseTimeToLiveResponse> {
    // A healer reads holds by this. Any user may ask as much.
    let backend = if !keys && backend.shows_only_the_administrators_certificate() {
        Arc::new(backend.as_node())
    } else {
        backend
    };
    let response = backend.run(Command::TimeToLive { lease: LeaseId(id), keys }).await?;
    let Outcome::TimeToLive { ttl_seconds, granted_seconds, keys } = response.outcome else {
        return Err(mismatch());
    };
    let header = backend.header(response.revision);
    Ok(pb::LeaseTimeToLiveResponse { header, id, ttl: ttl_seconds, granted_ttl: granted_seconds, keys })
}

pub async fn list(backend: Arc<Backend>, _: pb::LeaseLeasesRequest) -> Answer<pb::LeaseLeasesResponse> {
    let response = backend.run(Command::Leases).await?;
    let Outcome::Leases(leases) = response.outcome else { return Err(mismatch()) };
    let leases = leases.into_iter().map(|lease| pb::LeaseStatus { id: lease.0 }).collect();
    Ok(pb::LeaseLeasesResponse { header: backend.header(response.revision), leases })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn three_renewals() -> ([oneshot::Sender<Answer<u8>>; 3], impl Stream<Item = Option<u8>> + Unpin) {
        let [(a, first), (b, second), (c, third)] = [(); 3].map(|()| oneshot::channel());
        let renewals = [first, second, third].map(|renewal| renewal.map(Result::unwrap));
        ([a, b, c], Box::pin(in_turn(futures_util::stream::iter(renewals)).map(Result::ok)))
    }

    #[tokio::test]
    async fn an_answer_does_not_go_stale_behind_a_slow_one() {
        let ([_slow, second, _third], mut answers) = three_renewals();
        second.send(Ok(2)).unwrap();
        assert_eq!(tokio::time::timeout(Duration::from_secs(10), answers.next()).await, Ok(Some(Some(2))));
    }

    /// No timer fires, since nothing yields to the runtime.
    #[tokio::test]
    async fn other_answers_keep_their_order() {
        let ([first, second, third], mut answers) = three_renewals();
        for (renewal, answer) in [(third, Err(mismatch())), (second, Ok(2)), (first, Ok(1))] {
            assert_eq!(answers.next().now_or_never(), None);
            renewal.send(answer).unwrap();
        }
        assert_eq!(answers.collect().now_or_never(), Some(vec![Some(1), Some(2), None]));
    }
}
