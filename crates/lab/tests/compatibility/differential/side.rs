//! One of the two systems, with its answers stripped of what may differ: ids, terms, clocks and batching.

use super::requests::Request;
use crate::tools::{Token, connect};
use caulk_server::proto::etcdserverpb::{
    self as pb, auth_client::AuthClient, kv_client::KvClient, lease_client::LeaseClient,
    watch_client::WatchClient, watch_request::RequestUnion,
};
use futures_util::stream;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::task::JoinHandle;
use tonic::transport::Channel;
use tonic::{Code, Status};

pub struct Side {
    /// Each request goes to the next node.
    nodes: Vec<Channel>,
    /// In the latest answer.
    pub revision: i64,
    /// Sent with every call.
    pub token: Token,
}

impl Side {
    pub async fn connect(endpoints: Vec<String>) -> Side {
        Side {
            nodes: futures_util::future::join_all(endpoints.into_iter().map(connect)).await,
            revision: 1,
            token: Token::default(),
        }
    }

    pub async fn send(&mut self, request: Request) -> Result<String, (Code, String)> {
        self.nodes.rotate_left(1);
        self.call(request).await.map_err(|error| (error.code(), error.message().to_owned()))
    }

    async fn call(&mut self, request: Request) -> Result<String, Status> {
        let mut kv = KvClient::new(self.token.on(&self.nodes[0]));
        let mut lease = LeaseClient::new(self.token.on(&self.nodes[0]));
        let mut auth = AuthClient::new(self.token.on(&self.nodes[0]));
        macro_rules! shown {
            ($response:expr) => {{
                let mut response = $response;
                self.revision = response.header.take().expect("every response has a header").revision;
                format!("at {}: {response:?}", self.revision)
            }};
        }
        Ok(match request {
            Request::Range(request) => shown!(kv.range(request).await?.into_inner()),
            Request::Put(request) => shown!(kv.put(request).await?.into_inner()),
            Request::Delete(request) => shown!(kv.delete_range(request).await?.into_inner()),
            Request::Txn(request) => shown!(kv.txn(request).await?.into_inner()),
            Request::Compact(request) => shown!(kv.compact(request).await?.into_inner()),
            Request::Grant(request) => shown!(lease.lease_grant(request).await?.into_inner()),
            Request::Revoke(request) => shown!(lease.lease_revoke(request).await?.into_inner()),
            Request::GrantPermission(request) => {
                shown!(auth.role_grant_permission(request).await?.into_inner())
            }
            Request::RevokePermission(request) => {
                shown!(auth.role_revoke_permission(request).await?.into_inner())
            }
            Request::GrantRole(request) => shown!(auth.user_grant_role(request).await?.into_inner()),
            Request::RevokeRole(request) => shown!(auth.user_revoke_role(request).await?.into_inner()),
            Request::KeepAlive(request) => {
                let mut responses = lease.lease_keep_alive(stream::iter([request])).await?.into_inner();
                shown!(responses.message().await?.expect("every renewal is answered"))
            }
            Request::TimeToLive(request) => {
                let mut response = lease.lease_time_to_live(request).await?.into_inner();
                response.keys.sort();
                response.ttl = response.ttl.min(1);
                shown!(response)
            }
            Request::Leases => {
                let mut response = lease.lease_leases(pb::LeaseLeasesRequest {}).await?.into_inner();
                response.leases.sort_by_key(|lease| lease.id);
                shown!(response)
            }
        })
    }

    /// Opens a stream, and returns once each of these watches has been created or refused.
    pub async fn watch(&mut self, watches: &[pb::WatchCreateRequest]) -> News {
        self.watch_confirmed_at(watches, |_, told| told).await
    }

    /// etcd confirms every watch with the store's revision. caulk must confirm one of the past with the revision before its start.
    pub async fn watch_as_caulk_must(&mut self, watches: &[pb::WatchCreateRequest]) -> News {
        self.watch_confirmed_at(
            watches,
            |start, told| if start == 0 { told } else { (start - 1).clamp(1, told) },
        )
        .await
    }

    async fn watch_confirmed_at(
        &mut self,
        watches: &[pb::WatchCreateRequest],
        revision: fn(i64, i64) -> i64,
    ) -> News {
        // "From now on" means this node's now, so let it catch up first.
        self.nodes.rotate_left(1);
        let read =
            self.call(Request::Range(pb::RangeRequest { key: "k".into(), ..Default::default() })).await;
        assert!(!read.is_err_and(|error| error.code() != Code::PermissionDenied));
        let create = |watch| pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(watch)) };
        let requests: Vec<_> = watches.iter().cloned().map(create).collect();
        let mut client = WatchClient::new(self.token.on(&self.nodes[0]));
        let mut responses = client.watch(stream::iter(requests)).await.unwrap().into_inner();
        let heard = Arc::new(Mutex::new(Heard::new()));
        let mut answered = 0;
        while answered < watches.len() {
            let mut response = responses.message().await.unwrap().unwrap();
            if response.created {
                let header = response.header.as_mut().unwrap();
                header.revision = revision(watches[answered].start_revision, header.revision);
                answered += 1;
            }
            note(&mut heard.lock(), response);
        }
        let later = heard.clone();
        let listener = tokio::spawn(async move {
            while let Some(response) = responses.message().await.unwrap() {
                note(&mut later.lock(), response);
            }
        });
        News { heard, listener }
    }
}

/// By watch.
type Heard = BTreeMap<i64, Vec<String>>;

fn note(heard: &mut Heard, response: pb::WatchResponse) {
    let pb::WatchResponse { created, canceled, compact_revision, cancel_reason, .. } = &response;
    let items = heard.entry(response.watch_id).or_default();
    if *created {
        items.push(format!("created at {}", response.header.unwrap().revision));
    }
    if *canceled {
        items.push(format!("canceled, compacted at {compact_revision}: {cancel_reason}"));
    }
    items.extend(response.events.iter().map(|event| format!("{event:?}")));
}

/// What a stream has brought. Dropping it closes the stream.
pub struct News {
    heard: Arc<Mutex<Heard>>,
    listener: JoinHandle<()>,
}

impl News {
    pub fn so_far(&self) -> Heard {
        self.heard.lock().clone()
    }

    /// Returns how many items were compared.
    pub fn assert_equal(&self, other: &News, context: &str) -> usize {
        let (ours, theirs) = (self.so_far(), other.so_far());
        assert!(ours.keys().eq(theirs.keys()), "{:?} and {:?} in {context}", ours.keys(), theirs.keys());
        for ((watch, ours), theirs) in ours.iter().zip(theirs.values()) {
            for i in 0..ours.len().max(theirs.len()) {
                assert_eq!(ours.get(i), theirs.get(i), "item {i} of watch {watch} in {context}");
            }
        }
        ours.values().map(Vec::len).sum()
    }
}

impl Drop for News {
    fn drop(&mut self) {
        self.listener.abort();
    }
}
