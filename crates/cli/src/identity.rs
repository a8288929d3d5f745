//! Asks a node which cluster it is of.

use anyhow::{Result, anyhow};
use caulk_server::Url;
use caulk_server::dial::{Dialer, WrongCluster};
use caulk_server::proto::etcdserverpb::{
    Member, MemberListRequest, StatusRequest, cluster_client::ClusterClient,
    maintenance_client::MaintenanceClient,
};
use hyper_util::rt::TokioIo;
use std::collections::BTreeSet;
use std::io::{Write, stderr};
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::timeout;
use tonic::transport::{Channel, Endpoint};

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(10);

/// What a node says of itself.
pub struct Identity {
    /// Zero if it knows of none.
    pub cluster: u64,
    pub members: Vec<Member>,
}

/// It needs no leader and no password, and works on an etcd too.
pub async fn identify(dialer: &Dialer, url: &Url) -> Result<Identity> {
    Dialer::look_up(url).await?;
    let ask = async {
        let channel = connect_unchecked(dialer, url).await?;
        let mut client = ClusterClient::new(channel.clone());
        if let Ok(list) = client.member_list(MemberListRequest { linearizable: false }).await {
            let list = list.into_inner();
            let header = match list.header.filter(|header| header.cluster_id != 0) {
                Some(header) => Some(header),
                // etcd's proxy lists itself, with no header, but passes this call on.
                None => MaintenanceClient::new(channel)
                    .status(StatusRequest {})
                    .await
                    .ok()
                    .and_then(|it| it.into_inner().header),
            };
            return Ok(Identity { cluster: header.unwrap_or_default().cluster_id, members: list.members });
        }
        // A keeper refuses every call, and so may a node that is overloaded.
        let status = dialer.clone().pinned_to(None).status(url, PATIENCE).await;
        Ok(Identity { cluster: status.map_or(0, |status| status.cluster_id), members: Vec::new() })
    };
    timeout(PATIENCE, ask).await.map_err(|_| anyhow!("no answer within {PATIENCE:?}"))?
}

/// Fails unless `url` is of the cluster that `dialer` is pinned to, if any.
pub async fn check(dialer: &Dialer, url: &Url) -> Result<()> {
    let Some(meant) = dialer.cluster() else { return Ok(()) };
    let found = identify(dialer, url).await?.cluster;
    Ok(WrongCluster::check(meant, found).inspect_err(|wrong| warn_once(url, wrong))?)
}

pub fn warn_once(url: &Url, wrong: &WrongCluster) {
    static SAID: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    let words = format!("warning: {url} is not used: {wrong}");
    if wrong.found != 0 && SAID.lock().is_ok_and(|mut said| said.insert(words.clone())) {
        _ = writeln!(stderr(), "{words}");
    }
}

async fn connect_unchecked(dialer: &Dialer, url: &Url) -> Result<Channel> {
    let mut stream = Some(TokioIo::new(dialer.connect_within(url, CONNECT_TIMEOUT).await?));
    let once =
        tower::service_fn(move |_| std::future::ready(stream.take().ok_or("the connection has ended")));
    Ok(endpoint(url)?.connect_with_connector(once).await?)
}

/// The dialer does the TLS, so tonic is told of none.
pub fn endpoint(url: &Url) -> Result<Endpoint> {
    Ok(Endpoint::try_from(format!("http://{}", url.authority()))?)
}
