//! The Lock and Election services. Whoever is at the front of a [`Queue`] holds the lock, or leads.

use super::kv::key_value;
use super::queue::{Changes, Place, Queue, one};
use super::{Answer, Port};
use crate::proto::{v3electionpb as pb, v3lockpb};
use bytes::Bytes;
use caulk_node::kv::{Command, Delete, KeyValue, LeaseId, Op, Revision};
use futures_util::stream::{self, Stream};
use std::sync::Arc;
use tonic::Status;

pub async fn lock(port: Arc<Port>, request: v3lockpb::LockRequest) -> Answer<v3lockpb::LockResponse> {
    let (place, revision) = Queue::new(&port, request.name).reach_front(LeaseId(request.lease), None).await?;
    Ok(v3lockpb::LockResponse { header: port.header(revision), key: place.key })
}

pub async fn unlock(port: Arc<Port>, request: v3lockpb::UnlockRequest) -> Answer<v3lockpb::UnlockResponse> {
    let delete = Delete { keys: one(&request.key), prev_kv: false };
    let response = port.run(Command::Op(Op::Delete(delete))).await?;
    Ok(v3lockpb::UnlockResponse { header: port.header(response.revision) })
}

pub async fn campaign(port: Arc<Port>, request: pb::CampaignRequest) -> Answer<pb::CampaignResponse> {
    let pb::CampaignRequest { name, lease, value } = request;
    let (place, revision) = Queue::new(&port, name.clone()).reach_front(LeaseId(lease), Some(value)).await?;
    let leader = pb::LeaderKey { name, key: place.key, rev: place.created.0, lease: place.lease.0 };
    Ok(pb::CampaignResponse { header: port.header(revision), leader: Some(leader) })
}

pub async fn proclaim(port: Arc<Port>, request: pb::ProclaimRequest) -> Answer<pb::ProclaimResponse> {
    let revision = place(request.leader)?.proclaim(&port, request.value).await?;
    Ok(pb::ProclaimResponse { header: port.header(revision) })
}

pub async fn resign(port: Arc<Port>, request: pb::ResignRequest) -> Answer<pb::ResignResponse> {
    let revision = place(request.leader)?.leave(&port).await?;
    Ok(pb::ResignResponse { header: port.header(revision) })
}

pub async fn leader(port: Arc<Port>, request: pb::LeaderRequest) -> Answer<pb::LeaderResponse> {
    let (front, revision) = Queue::new(&port, request.name).front().await?;
    let front = front.ok_or_else(|| Status::unknown("election: no leader"))?;
    Ok(announce(&port, front, revision))
}

pub fn observe(
    port: Arc<Port>,
    request: pb::LeaderRequest,
) -> impl Stream<Item = Answer<pb::LeaderResponse>> {
    let observer = Observer { queue: Queue::new(&port, request.name), port, leader: None, changes: None };
    stream::unfold(observer, |mut observer| async { Some((observer.next().await, observer)) })
}

struct Observer {
    port: Arc<Port>,
    queue: Queue,
    /// The key at the front.
    leader: Option<Bytes>,
    /// `None` when the front has to be looked up afresh.
    changes: Option<Changes>,
}

impl Observer {
    async fn next(&mut self) -> Answer<pb::LeaderResponse> {
        loop {
            let Some(changes) = &mut self.changes else {
                let (front, revision) = self.queue.front().await?;
                self.changes = Some(self.queue.changes_after(revision).await);
                self.leader = front.as_ref().map(|front| front.key.clone());
                match front {
                    Some(front) => return Ok(announce(&self.port, front, revision)),
                    None => continue,
                }
            };
            match changes.next().await? {
                Some(event) if self.leader.as_ref().is_some_and(|leader| *leader != event.kv.key) => {}
                Some(event) if !event.deleted => {
                    self.leader = Some(event.kv.key.clone());
                    return Ok(announce(&self.port, event.kv.clone(), event.kv.mod_revision));
                }
                _ => self.changes = None,
            }
        }
    }
}

fn announce(port: &Port, leader: KeyValue, revision: Revision) -> pb::LeaderResponse {
    pb::LeaderResponse { header: port.header(revision), kv: Some(key_value(leader)) }
}

fn place(leader: Option<pb::LeaderKey>) -> Answer<Place> {
    let leader = leader.ok_or_else(|| Status::unknown(r#""leader" field must be provided"#))?;
    Ok(Place { key: leader.key, created: Revision(leader.rev), lease: LeaseId(leader.lease) })
}
