//! The Lock and Election services. Whoever is at the front of a [`Queue`] holds the lock, or leads.

use super::kv::key_value;
use super::queue::{Changes, Place, Queue, one};
use super::{Answer, Backend};
use crate::proto::{v3electionpb as pb, v3lockpb};
use caulk_node::kv::{Command, Delete, KeyValue, LeaseId, Op, Revision};
use futures_util::stream::{self, Stream, TryStreamExt};
use sha2::{Digest, Sha256};
use std::sync::Arc;
use tonic::Status;

pub async fn lock(backend: Arc<Backend>, request: v3lockpb::LockRequest) -> Answer<v3lockpb::LockResponse> {
    let (place, revision) =
        Queue::new(&backend, request.name)?.reach_front(LeaseId(request.lease), None).await?;
    Ok(v3lockpb::LockResponse { header: backend.header(revision), key: place.key })
}

pub async fn unlock(
    backend: Arc<Backend>,
    request: v3lockpb::UnlockRequest,
) -> Answer<v3lockpb::UnlockResponse> {
    let delete = Delete { keys: one(&request.key), prev_kv: false };
    let response = backend.run(Command::Op(Op::Delete(delete))).await?;
    Ok(v3lockpb::UnlockResponse { header: backend.header(response.revision) })
}

pub async fn campaign(backend: Arc<Backend>, request: pb::CampaignRequest) -> Answer<pb::CampaignResponse> {
    let pb::CampaignRequest { name, lease, value } = request;
    let (place, revision) =
        Queue::new(&backend, name.clone())?.reach_front(LeaseId(lease), Some(value)).await?;
    let leader = pb::LeaderKey { name, key: place.key, rev: place.created.0, lease: place.lease.0 };
    Ok(pb::CampaignResponse { header: backend.header(revision), leader: Some(leader) })
}

pub async fn proclaim(backend: Arc<Backend>, request: pb::ProclaimRequest) -> Answer<pb::ProclaimResponse> {
    let revision = place(request.leader)?.proclaim(&backend, request.value).await?;
    Ok(pb::ProclaimResponse { header: backend.header(revision) })
}

pub async fn resign(backend: Arc<Backend>, request: pb::ResignRequest) -> Answer<pb::ResignResponse> {
    let revision = place(request.leader)?.leave(&backend).await?;
    Ok(pb::ResignResponse { header: backend.header(revision) })
}

pub async fn leader(backend: Arc<Backend>, request: pb::LeaderRequest) -> Answer<pb::LeaderResponse> {
    let (front, revision) = Queue::new(&backend, request.name)?.front().await?;
    let front = front.ok_or_else(|| Status::unknown("election: no leader"))?;
    Ok(announce(&backend, front, revision))
}

pub fn observe(
    backend: Arc<Backend>,
    request: pb::LeaderRequest,
) -> impl Stream<Item = Answer<pb::LeaderResponse>> {
    let announcements = Queue::new(&backend, request.name).map(|queue| {
        let observer = Observer { queue, backend, leader: None, changes: None };
        stream::unfold(observer, |mut observer| async { Some((observer.next().await, observer)) })
    });
    stream::iter([announcements]).try_flatten()
}

struct Observer {
    backend: Arc<Backend>,
    queue: Queue,
    /// The key at the front.
    leader: Option<Fingerprint>,
    /// `None` when the front has to be looked up afresh.
    changes: Option<Changes>,
}

/// Stands for a key. That may be as long as a request, and thousands of observers each have one.
struct Fingerprint(usize, [u8; 32]);

impl Fingerprint {
    fn of(key: &[u8]) -> Fingerprint {
        Fingerprint(key.len(), Sha256::digest(key).into())
    }

    fn is_of(&self, key: &[u8]) -> bool {
        self.0 == key.len() && self.1 == Fingerprint::of(key).1
    }
}

impl Observer {
    async fn next(&mut self) -> Answer<pb::LeaderResponse> {
        loop {
            let Some(changes) = &mut self.changes else {
                let (front, revision) = self.queue.front().await?;
                self.changes = Some(self.queue.changes_after(revision).await?);
                self.leader = front.as_ref().map(|front| Fingerprint::of(&front.key));
                match front {
                    Some(front) => return Ok(announce(&self.backend, front, revision)),
                    None => continue,
                }
            };
            match changes.next().await? {
                Some(event) if self.leader.as_ref().is_some_and(|leader| !leader.is_of(&event.kv.key)) => {}
                Some(event) if !event.deleted => {
                    self.leader = Some(Fingerprint::of(&event.kv.key));
                    return Ok(announce(&self.backend, event.kv.clone(), event.kv.mod_revision));
                }
                _ => self.changes = None,
            }
        }
    }
}

fn announce(backend: &Backend, leader: KeyValue, revision: Revision) -> pb::LeaderResponse {
    pb::LeaderResponse { header: backend.header(revision), kv: Some(key_value(leader)) }
}

fn place(leader: Option<pb::LeaderKey>) -> Answer<Place> {
    let leader = leader.ok_or_else(|| Status::unknown(r#""leader" field must be provided"#))?;
    Ok(Place { key: leader.key, created: Revision(leader.rev), lease: LeaseId(leader.lease) })
}
