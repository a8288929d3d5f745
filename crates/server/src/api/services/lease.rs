//! The Lease service.

use super::{Answer, Backend, Piece, errors, mismatch};
use crate::admission::Resource;
use crate::proto::etcdserverpb as pb;
use caulk_node::Error;
use caulk_node::kv::{Command, LeaseId, Outcome};
use futures_util::FutureExt;
use futures_util::stream::{BoxStream, Stream, StreamExt};
use std::sync::Arc;

/// Clients renew all their leases on one stream. One at a time, thousands would not be renewed in time. While
/// commits age, each takes W, and etcd's client sends it again twice a second meanwhile.
const RENEWALS_AT_ONCE: usize = 4096;
/// What one takes up from its request until its turn to be answered.
const RENEWAL_BYTES: usize = 2 << 10;

pub async fn grant(backend: Arc<Backend>, request: pb::LeaseGrantRequest) -> Answer<pb::LeaseGrantResponse> {
    let response =
        backend.run(Command::Grant { lease: LeaseId(request.id), ttl_seconds: request.ttl }).await?;
    let Outcome::Granted { lease, ttl_seconds } = response.outcome else { return Err(mismatch()) };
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
    let backend = Arc::new(backend.urgently());
    let start = move |request: Answer<_>| {
        let claim = backend.account.claim(Resource::RequestBytes, RENEWAL_BYTES);
        let request = if claim.is_some() { request } else { Err(errors::status(Error::Overloaded)) };
        renew(backend.clone(), request).map(|response| (response, claim))
    };
    requests.map(start).buffered(RENEWALS_AT_ONCE).map(|(response, _)| Ok((response?, Piece::Whole)))
}

async fn renew(
    backend: Arc<Backend>,
    request: Answer<pb::LeaseKeepAliveRequest>,
) -> Answer<pb::LeaseKeepAliveResponse> {
    let id = request?.id;
    let response = backend.run(Command::Renew(LeaseId(id))).await?;
    let Outcome::Renewed { ttl_seconds } = response.outcome else { return Err(mismatch()) };
    Ok(pb::LeaseKeepAliveResponse { header: backend.header(response.revision), id, ttl: ttl_seconds })
}

pub async fn time_to_live(
    backend: Arc<Backend>,
    pb::LeaseTimeToLiveRequest { id, keys }: pb::LeaseTimeToLiveRequest,
) -> Answer<pb::LeaseTimeToLiveResponse> {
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
