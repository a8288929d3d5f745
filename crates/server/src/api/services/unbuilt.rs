//! What etcd has and caulk has not. None of it pretends to succeed.

use super::{Answer, Backend, errors};
use crate::proto::etcdserverpb as pb;
use std::sync::Arc;
use tonic::{Code, Status};

pub async fn membership(_: Arc<Backend>, (): ()) -> Answer<()> {
    Err(Status::unimplemented(
        "caulk: the members are fixed; to replace one, start a blank node under its name",
    ))
}

pub async fn downgrade(_: Arc<Backend>, (): ()) -> Answer<()> {
    Err(Status::unimplemented("caulk: there is no older version of etcd to downgrade to"))
}

pub async fn auth_enable(_: Arc<Backend>, (): ()) -> Answer<()> {
    Err(Status::unimplemented("caulk: there are no users or roles; use client certificates"))
}

/// Clients that were given a password carry on without one when they see this very error.
pub async fn authenticate(_: Arc<Backend>, (): ()) -> Answer<()> {
    Err(errors::etcd(Code::FailedPrecondition, "authentication is not enabled"))
}

pub async fn auth_status(backend: Arc<Backend>, (): ()) -> Answer<pb::AuthStatusResponse> {
    Ok(pb::AuthStatusResponse { header: backend.local_header().await, enabled: false, auth_revision: 1 })
}
