//! Running the load as a user, on a cluster that has authentication on.

use crate::grpc::{Endpoint, Pool};
use anyhow::{Context, Result};
use caulk_server::dial::Login;
use caulk_server::proto::{authpb, etcdserverpb as pb};
use http::HeaderValue;
use std::time::Duration;
use tokio::runtime::Handle;

const TIMEOUT: Duration = Duration::from_secs(10);

/// The same endpoints, with `user`'s token on every call but a compaction, which needs the root role and so is
/// made as `compactor`.
pub async fn log_in(endpoints: &[Endpoint], user: &Login, compactor: &Login) -> Result<Vec<Endpoint>> {
    let pool = pool(endpoints).await;
    let token = async |Login { name, password }: &Login| {
        let request = pb::AuthenticateRequest { name: name.clone(), password: password.clone().into() };
        let response = pool.call(&request).await;
        anyhow::Ok(HeaderValue::try_from(response.with_context(|| format!("authenticating {name}"))?.token)?)
    };
    let tokens = [token(user).await?, token(compactor).await?];
    Ok(endpoints.iter().map(|endpoint| endpoint.with_tokens(tokens.clone())).collect())
}

/// Turns authentication on in a new cluster, and logs in as a user who may use only the load's keys. Root would
/// flatter the result, since its permissions are never looked up.
pub async fn require_user(endpoints: &[Endpoint]) -> Result<Vec<Endpoint>> {
    let pool = pool(endpoints).await;
    let [root, user] = ["root", "bench"].map(|name| Login { name: name.into(), password: "bench".into() });
    for Login { name, password } in [root.clone(), user.clone()] {
        let add =
            pb::AuthUserAddRequest { name: name.clone(), password: password.into(), ..Default::default() };
        pool.call(&add).await?;
        pool.call(&pb::AuthRoleAddRequest { name: name.clone() }).await?;
        let grant = pb::AuthUserGrantRoleRequest { user: name.clone(), role: name };
        pool.call(&grant).await?;
    }
    let perm_type = authpb::permission::Type::Readwrite.into();
    let perm = Some(authpb::Permission { perm_type, key: "/bench/".into(), range_end: "/bench0".into() });
    let grant = pb::AuthRoleGrantPermissionRequest { name: user.name.clone(), perm };
    pool.call(&grant).await?;
    pool.call(&pb::AuthEnableRequest {}).await?;
    log_in(endpoints, &user, &root).await
}

async fn pool(endpoints: &[Endpoint]) -> Pool {
    let pool = Pool::new(endpoints.iter().cloned(), TIMEOUT, &Handle::current());
    pool.settle().await;
    pool
}
