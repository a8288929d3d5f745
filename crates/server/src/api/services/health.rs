//! gRPC's health service. A node is worth calling while it knows a leader, even if it must forward.

use super::{Answer, Backend};
use crate::proto::health::health_check_response::ServingStatus;
use crate::proto::health::{HealthCheckRequest, HealthCheckResponse};
use futures_util::stream::{self, Stream};
use std::sync::Arc;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub async fn check(backend: Arc<Backend>, request: HealthCheckRequest) -> Answer<HealthCheckResponse> {
    match condition(&backend, &request) {
        ServingStatus::ServiceUnknown => Err(tonic::Status::not_found("unknown service")),
        status => Ok(HealthCheckResponse { status: status.into() }),
    }
}

pub fn watch(
    backend: Arc<Backend>,
    request: HealthCheckRequest,
) -> impl Stream<Item = Answer<HealthCheckResponse>> {
    stream::unfold((backend, request, ServingStatus::Unknown), |(backend, request, told)| async move {
        loop {
            let status = condition(&backend, &request);
            if status != told {
                return Some((Ok(HealthCheckResponse { status: status.into() }), (backend, request, status)));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    })
}

fn condition(backend: &Backend, request: &HealthCheckRequest) -> ServingStatus {
    match (request.service.is_empty(), backend.handle.header_info().has_leader) {
        (false, _) => ServingStatus::ServiceUnknown,
        (true, true) => ServingStatus::Serving,
        (true, false) => ServingStatus::NotServing,
    }
}
