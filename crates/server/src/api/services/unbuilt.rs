//! What etcd has and caulk has not. None of it pretends to succeed.

use super::{Answer, Backend};
use std::sync::Arc;
use tonic::Status;

pub async fn membership(backend: Arc<Backend>, (): ()) -> Answer<()> {
    backend.require_administrator().await?;
    Err(Status::unimplemented(
        "caulk: the members are fixed; to replace one, start a blank node under its name",
    ))
}

pub async fn downgrade(backend: Arc<Backend>, (): ()) -> Answer<()> {
    backend.require_administrator_if_enabled().await?;
    Err(Status::unimplemented("caulk: there is no older version of etcd to downgrade to"))
}
