//! The Lease service.

use super::{Answer, Port, mismatch};
use crate::proto::etcdserverpb as pb;
use caulk_node::kv::{Command, LeaseId, Outcome};
use futures_util::stream::{BoxStream, Stream, StreamExt};
use std::sync::Arc;

/// Clients renew all their leases on one stream. One at a time, thousands would not be renewed in time.
const RENEWALS_AT_ONCE: usize = 256;

pub async fn grant(port: Arc<Port>, request: pb::LeaseGrantRequest) -> Answer<pb::LeaseGrantResponse> {
    let response = port.run(Command::Grant { lease: LeaseId(request.id), ttl_seconds: request.ttl }).await?;
    let Outcome::Granted { lease, ttl_seconds } = response.outcome else { return Err(mismatch()) };
    let header = port.header(response.revision);
    Ok(pb::LeaseGrantResponse { header, id: lease.0, ttl: ttl_seconds, error: String::new() })
}

pub async fn revoke(port: Arc<Port>, request: pb::LeaseRevokeRequest) -> Answer<pb::LeaseRevokeResponse> {
    let response = port.run(Command::Revoke(LeaseId(request.id))).await?;
    Ok(pb::LeaseRevokeResponse { header: port.header(response.revision) })
}

pub fn keep_alive(
    port: Arc<Port>,
    requests: BoxStream<'static, Answer<pb::LeaseKeepAliveRequest>>,
) -> impl Stream<Item = Answer<pb::LeaseKeepAliveResponse>> {
    requests.map(move |request| renew(port.clone(), request)).buffered(RENEWALS_AT_ONCE)
}

async fn renew(
    port: Arc<Port>,
    request: Answer<pb::LeaseKeepAliveRequest>,
) -> Answer<pb::LeaseKeepAliveResponse> {
    let id = request?.id;
    let response = port.run(Command::Renew(LeaseId(id))).await?;
    let Outcome::Renewed { ttl_seconds } = response.outcome else { return Err(mismatch()) };
    Ok(pb::LeaseKeepAliveResponse { header: port.header(response.revision), id, ttl: ttl_seconds })
}

pub async fn time_to_live(
    port: Arc<Port>,
    pb::LeaseTimeToLiveRequest { id, keys }: pb::LeaseTimeToLiveRequest,
) -> Answer<pb::LeaseTimeToLiveResponse> {
    let response = port.run(Command::TimeToLive { lease: LeaseId(id), keys }).await?;
    let Outcome::TimeToLive { ttl_seconds, granted_seconds, keys } = response.outcome else {
        return Err(mismatch());
    };
    let header = port.header(response.revision);
    Ok(pb::LeaseTimeToLiveResponse { header, id, ttl: ttl_seconds, granted_ttl: granted_seconds, keys })
}

pub async fn list(port: Arc<Port>, _: pb::LeaseLeasesRequest) -> Answer<pb::LeaseLeasesResponse> {
    let response = port.run(Command::Leases).await?;
    let Outcome::Leases(leases) = response.outcome else { return Err(mismatch()) };
    let leases = leases.into_iter().map(|lease| pb::LeaseStatus { id: lease.0 }).collect();
    Ok(pb::LeaseLeasesResponse { header: port.header(response.revision), leases })
}
