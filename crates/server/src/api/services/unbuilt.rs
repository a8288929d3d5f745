//! What etcd has and caulk has not. None of it pretends to succeed.

use super::{Answer, Backend};
use std::sync::Arc;
use tonic::Status;

pub async fn downgrade(backend: Arc<Backend>, (): ()) -> Answer<()> {
    backend.require_administrator_if_enabled().await?;
    Err(Status::unimplemented("caulk: there is no older version of etcd to downgrade to"))
}
