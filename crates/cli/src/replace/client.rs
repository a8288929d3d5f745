//! Lists and changes the members over etcd's gRPC API.

use crate::grpc::{connect_to_any, may_pass};
use crate::session::Session;
use anyhow::Result;
use caulk_admin::replace::{Amendment, CallError, Listed, MemberCalls};
use caulk_server::dial::{Dialer, Login};
use caulk_server::proto::etcdserverpb::{self as pb, cluster_client::ClusterClient};
use caulk_server::{Url, is_change_error};
use std::time::Duration;
use tonic::{Response, Status};

/// Longer than a node's own timeout for a request, so that this ends only a call whose node has gone silent.
const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Client<F> {
    pub dialer: Dialer,
    pub login: Option<Login>,
    /// If it fails, the step is not taken. It may return the leader's standing, on which the step then depends.
    pub before_step: F,
}

impl<F: AsyncFn(Amendment<'_>) -> Result<Option<String>, String>> MemberCalls<Url> for Client<F> {
    type Connection = Session;

    async fn look_up(&self, host: String) -> Vec<std::net::IpAddr> {
        caulk_server::dial::look_up(host).await
    }

    async fn connect(&self, at: &Url) -> Result<Self::Connection> {
        connect_to_any(&self.dialer, &mut [at.clone()], self.login.clone()).await
    }

    async fn list(&self, over: &Self::Connection) -> Result<Vec<(Listed, Vec<Url>)>, CallError> {
        let list = answer(
            ClusterClient::new(over.clone()).member_list(pb::MemberListRequest { linearizable: true }),
        )
        .await?;
        let describe = |pb::Member { id, name, peer_ur_ls, client_ur_ls, is_learner }| {
            let endpoints = client_ur_ls.iter().flat_map(|url| url.parse()).collect();
            (Listed { id, name, address: peer_ur_ls.join(""), is_learner }, endpoints)
        };
        Ok(list.members.into_iter().map(describe).collect())
    }

    async fn amend(&self, over: &Self::Connection, change: Amendment<'_>) -> Result<(), CallError> {
        let standing = (self.before_step)(change).await.map_err(|words| CallError::Refused(words, None))?;
        let mut cluster = ClusterClient::new(over.clone().provided(standing.as_deref()));
        match change {
            Amendment::Add { address, promote } => {
                let add = pb::MemberAddRequest { peer_ur_ls: vec![address.into()], is_learner: !promote };
                answer(cluster.member_add(add)).await.map(drop)
            }
            Amendment::Promote(&Listed { id, .. }) => {
                answer(cluster.member_promote(pb::MemberPromoteRequest { id })).await.map(drop)
            }
            Amendment::Remove(&Listed { id, .. }) => {
                answer(cluster.member_remove(pb::MemberRemoveRequest { id })).await.map(drop)
            }
        }
    }
}

async fn answer<T>(call: impl Future<Output = Result<Response<T>, Status>>) -> Result<T, CallError> {
    let answer = tokio::time::timeout(TIMEOUT, call).await.map_err(|_| CallError::Unavailable)?;
    answer.map(Response::into_inner).map_err(meaning)
}

fn meaning(status: Status) -> CallError {
    if may_pass(&status) {
        return CallError::Unavailable;
    }
    let cause = CallError::EXPECTED.into_iter().find(|&cause| is_change_error(&status, cause));
    CallError::Refused(status.message().into(), cause)
}

#[test]
fn a_refusal_is_told_from_a_failure_that_may_pass() {
    assert!(matches!(
        meaning(Status::not_found("etcdserver: member not found")),
        CallError::Refused(_, Some(caulk_node::ChangeError::NotFound))
    ));
    assert!(matches!(meaning(Status::unavailable("etcdserver: no leader")), CallError::Unavailable));
}
