//! A cluster that speaks etcd's API, for work that takes minutes and must outlast the restart of a member.

use crate::grpc::connect_for_bulk;
use crate::session::Session;
use anyhow::{Context, Result, anyhow, bail};
use caulk_node::kv::{Keys, LeaseId, Revision};
use caulk_server::dial::DialArgs;
use caulk_server::proto::etcdserverpb::{
    self as pb, auth_client::AuthClient, kv_client::KvClient, lease_client::LeaseClient,
    watch_client::WatchClient,
};
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tonic::{Code, Response, Status, Streaming};

/// Calls that may be under way at once, for work that needs one call for each lease.
pub const CONCURRENCY: usize = 256;
/// How long a cluster may be unavailable before we give up, once every endpoint has been tried.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// Longer than an election, since a copy must be verified again after each move.
const PATIENCE_WITH_A_MEMBER: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const MOST_LISTINGS: usize = 16;

/// What a cluster says of a lease.
#[derive(Clone, Copy)]
pub struct Life {
    /// In seconds. Zero if it has ended.
    pub granted_ttl: i64,
    /// It cannot run out before this. A renewal or a new leader only gives it longer.
    pub lasts_until: Instant,
}

#[derive(Clone)]
pub struct Remote {
    place: Arc<Mutex<Place>>,
    dials: Arc<AtomicU64>,
}

/// The first of the endpoints that takes connections is the one in use.
struct Place {
    dial: DialArgs,
    session: Session,
    moves: u64,
}

impl Remote {
    pub async fn connect(dial: &DialArgs) -> Result<Remote> {
        let (mut dial, dials) = (dial.clone(), Arc::default());
        let roll = crate::pin::RollCall::of(&dial).await?;
        // etcd's proxy names no cluster.
        if !roll.is_nameless() {
            roll.pin(&mut dial, &[])?;
        }
        let (session, endpoints) = (connect_for_bulk(&dial, Arc::clone(&dials)).await?, dial.endpoints.len());
        let remote = Remote { place: Arc::new(Mutex::new(Place { dial, session, moves: 0 })), dials };
        for _ in 1..endpoints {
            let moves = remote.place.lock().moves;
            let read = tokio::time::timeout(PATIENCE, remote.kv().range(least_read())).await;
            if read.is_ok_and(|read| !read.is_err_and(|error| error.code() == Code::Unavailable)) {
                break;
            }
            remote.move_on(moves).await;
        }
        Ok(remote)
    }

    /// Leaves a member that takes connections but cannot serve, as when it is cut off from its peers. Of the many calls that
    /// find that out, only the first moves: each says how many `moves` there had been when it began.
    async fn move_on(&self, moves: u64) {
        let mut dial = {
            let mut place = self.place.lock();
            if place.moves != moves || place.dial.endpoints.len() == 1 {
                return;
            }
            place.moves += 1;
            place.dial.clone()
        };
        dial.endpoints.rotate_left(1);
        if let Ok(session) = connect_for_bulk(&dial, Arc::clone(&self.dials)).await {
            let mut place = self.place.lock();
            *place = Place { dial, session, moves: place.moves + 1 };
            // Some call may have noted the connection since the dial, and have gone to the old member.
            self.dials.fetch_add(1, Relaxed);
        }
    }

    /// Only for calls that do no harm if they are carried out twice.
    pub async fn retry<T>(&self, call: impl AsyncFn() -> Result<Response<T>, Status>) -> Result<T, Status> {
        let began = Instant::now();
        let (mut here_since, mut untried) = (began, self.place.lock().dial.endpoints.len() - 1);
        loop {
            let late = |_| Err(Status::deadline_exceeded(format!("no answer within {PATIENCE:?}")));
            let moves = self.place.lock().moves;
            match tokio::time::timeout(PATIENCE, call()).await.unwrap_or_else(late) {
                Err(error) if is_passing(&error) && (began.elapsed() < PATIENCE || untried > 0) => {
                    pause().await
                }
                result => return result.map(Response::into_inner),
            }
            if here_since.elapsed() >= PATIENCE_WITH_A_MEMBER {
                self.move_on(moves).await;
                (here_since, untried) = (Instant::now(), untried.saturating_sub(1));
            }
        }
    }

    fn session(&self) -> Session {
        self.place.lock().session.clone()
    }

    /// A number that changes before any answer comes over a new connection.
    pub fn connection(&self) -> u64 {
        self.dials.load(Relaxed)
    }

    pub fn kv(&self) -> KvClient<Session> {
        KvClient::new(self.session()).max_decoding_message_size(usize::MAX)
    }

    pub fn auth(&self) -> AuthClient<Session> {
        AuthClient::new(self.session()).max_decoding_message_size(usize::MAX)
    }

    pub fn leases(&self) -> LeaseClient<Session> {
        LeaseClient::new(self.session()).max_decoding_message_size(usize::MAX)
    }

    pub async fn range(&self, request: pb::RangeRequest) -> Result<pb::RangeResponse, Status> {
        self.retry(async || self.kv().range(request.clone()).await).await
    }

    pub async fn revision(&self) -> Result<Revision> {
        Ok(Revision(self.current_header().await?.revision))
    }

    /// Of a linearizable read, so the member that answers has also applied every earlier grant of a lease.
    async fn current_header(&self) -> Result<pb::ResponseHeader> {
        self.range(least_read()).await.map_err(explain)?.header.context("an answer has no header")
    }

    /// At revision zero, the current count.
    pub async fn key_count(&self, Revision(revision): Revision) -> Result<u64> {
        let Keys { key, end: range_end } = every_key();
        let request = pb::RangeRequest { key, range_end, revision, count_only: true, ..Default::default() };
        Ok(self.range(request).await.map_err(explain)?.count.try_into()?)
    }

    pub async fn lease_ids(&self) -> Result<Vec<LeaseId>> {
        let list = async || {
            self.retry(async || self.leases().lease_leases(pb::LeaseLeasesRequest {}).await)
                .await
                .map_err(explain)
        };
        list_from_a_current_member(async || Ok(self.current_header().await?.member_id), list).await
    }

    /// In any order.
    pub fn lives(
        &self,
        leases: impl IntoIterator<Item = LeaseId>,
    ) -> impl Stream<Item = Result<(LeaseId, Life)>> {
        let ask = async |lease: LeaseId| {
            let (request, asked) = (pb::LeaseTimeToLiveRequest { id: lease.0, keys: false }, Instant::now());
            let answer = self
                .retry(async || self.leases().lease_time_to_live(request).await)
                .await
                .map_err(explain)?;
            // What is left may have been rounded up.
            let left = Duration::from_secs((answer.ttl.clamp(1, u32::MAX.into()) - 1).unsigned_abs());
            Ok((lease, Life { granted_ttl: answer.granted_ttl, lasts_until: asked + left }))
        };
        stream::iter(leases).map(ask).buffer_unordered(CONCURRENCY)
    }

    /// Of every key.
    pub async fn watch(&self, from: Revision) -> Result<Streaming<pb::WatchResponse>> {
        let Keys { key, end: range_end } = every_key();
        let create = pb::WatchCreateRequest { key, range_end, start_revision: from.0, ..Default::default() };
        let request =
            pb::WatchRequest { request_union: Some(pb::watch_request::RequestUnion::CreateRequest(create)) };
        let watch = async || {
            let mut client = WatchClient::new(self.session()).max_decoding_message_size(usize::MAX);
            client.watch(stream::iter([request.clone()]).chain(stream::pending())).await
        };
        self.retry(watch).await.map_err(explain)
    }
}

/// etcd lists leases from the member's own state, which may be behind unless that member has just answered a linearizable
/// `read`. A proxy may give the two calls to different members. The number of reads grows, in case it takes them in turn.
async fn list_from_a_current_member(
    read: impl AsyncFn() -> Result<u64>,
    list: impl AsyncFn() -> Result<pb::LeaseLeasesResponse>,
) -> Result<Vec<LeaseId>> {
    let mut current = BTreeSet::new();
    for reads in 1..=MOST_LISTINGS {
        for _ in 0..reads {
            current.insert(read().await?);
        }
        let listed = list().await?;
        if listed.header.is_some_and(|header| current.contains(&header.member_id)) {
            return Ok(listed.leases.iter().map(|lease| LeaseId(lease.id)).collect());
        }
    }
    bail!(
        "the member that lists the leases answers no read, and so may be behind. Give a member's own endpoint"
    )
}

/// etcd takes no empty key, and no key comes before a single zero byte.
pub fn every_key() -> Keys {
    Keys { key: vec![0].into(), end: vec![0].into() }
}

fn least_read() -> pb::RangeRequest {
    pb::RangeRequest { key: vec![0].into(), count_only: true, ..Default::default() }
}

pub async fn pause() {
    tokio::time::sleep(RETRY_PAUSE).await;
}

/// A broken connection has no code of its own, but it is the only kind of error that has a cause. A token that
/// has ended is replaced at the next try. etcd reports some of its own timeouts with no code.
pub fn is_passing(error: &Status) -> bool {
    [Code::Unavailable, Code::Unauthenticated, Code::DeadlineExceeded].contains(&error.code())
        || error.message() == "context deadline exceeded"
        || std::error::Error::source(error).is_some()
}

pub fn explain(error: Status) -> anyhow::Error {
    anyhow!("{}", error.message())
}

pub fn revision_of(header: Option<pb::ResponseHeader>) -> Result<Revision> {
    Ok(Revision(header.context("an answer has no header")?.revision))
}

#[tokio::test]
async fn leases_are_not_taken_from_a_lagging_member_behind_a_proxy() {
    // The proxy takes two members in turn. Each has the lease once it has answered a read.
    let (calls, has_caught_up) = (std::cell::Cell::new(0), [(); 2].map(|()| std::cell::Cell::new(false)));
    let next = || calls.replace(calls.get() + 1) % 2;
    let read = async || {
        let member = next();
        has_caught_up[member].set(true);
        Ok(member as u64)
    };
    let list = async || {
        let member = next();
        let header = Some(pb::ResponseHeader { member_id: member as u64, ..Default::default() });
        let leases = Vec::from_iter(has_caught_up[member].get().then_some(pb::LeaseStatus { id: 7 }));
        Ok(pb::LeaseLeasesResponse { header, leases })
    };
    assert_eq!(list_from_a_current_member(read, list).await.unwrap(), [LeaseId(7)]);
}
