//! Each way by which a user might get round a permission, tried on five real nodes.
//!
//! `ann` may read and write under `ann/`, only write under `drop/`, and nothing else. The key `secret` is root's.

use crate::tools::{PATIENCE, Token, connect, http, post_as, start};
use caulk_lab::cluster::{Cluster, Options};
use caulk_server::proto::etcdserverpb::{
    self as pb, auth_client::AuthClient, kv_client::KvClient, lease_client::LeaseClient,
    request_op::Request as Op, watch_client::WatchClient, watch_request::RequestUnion,
};
use caulk_server::proto::v3electionpb::{self, election_client::ElectionClient};
use caulk_server::proto::v3lockpb::{self, lock_client::LockClient};
use caulk_server::proto::{authpb, authpb::permission::Type, caulk as log, caulk::log_client::LogClient};
use futures_util::stream;
use std::fmt::Debug;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};

type Line = InterceptedService<Channel, Token>;

struct Site {
    cluster: Cluster,
    /// To a follower, so that writes are forwarded.
    endpoint: String,
    root: Line,
    ann: Line,
    anns_token: String,
}

impl Site {
    async fn new() -> Site {
        Site::on(Site::cluster()).await
    }

    fn cluster() -> Cluster {
        let args = vec!["--bcrypt-cost=4".into()];
        start(Cluster::new(&Options { args, ..Options::default() }).unwrap())
    }

    async fn on(cluster: Cluster) -> Site {
        let endpoint = cluster[cluster.all_but(&[cluster.wait_for_leader().unwrap()])[0]].endpoint();
        let channel = connect(endpoint.clone()).await;
        let mut auth = AuthClient::new(channel.clone());
        for name in ["root", "ann"].map(String::from) {
            let add =
                pb::AuthUserAddRequest { name: name.clone(), password: "pw".into(), ..Default::default() };
            auth.user_add(add).await.unwrap();
            auth.role_add(pb::AuthRoleAddRequest { name: name.clone() }).await.unwrap();
            auth.user_grant_role(pb::AuthUserGrantRoleRequest { user: name.clone(), role: name })
                .await
                .unwrap();
        }
        auth.auth_enable(pb::AuthEnableRequest {}).await.unwrap();
        let (roots_token, anns_token) = (log_in(&channel, "root").await, log_in(&channel, "ann").await);
        let [root, ann] = [&roots_token, &anns_token].map(|token| Token(Some(token.clone())).on(&channel));
        let site = Site { cluster, endpoint, root, ann, anns_token };
        site.allow_ann(Type::Readwrite, "ann/", "ann0").await;
        site.allow_ann(Type::Write, "drop/", "drop0").await;
        site.put_as_root(put("secret")).await;
        site
    }

    async fn allow_ann(&self, kind: Type, key: &'static str, end: &'static str) {
        let perm =
            Some(authpb::Permission { perm_type: kind.into(), key: key.into(), range_end: end.into() });
        let grant = pb::AuthRoleGrantPermissionRequest { name: "ann".into(), perm };
        AuthClient::new(self.root.clone()).role_grant_permission(grant).await.unwrap();
    }

    async fn revoke_anns_role(&self) {
        let revoke = pb::AuthUserRevokeRoleRequest { name: "ann".into(), role: "ann".into() };
        AuthClient::new(self.root.clone()).user_revoke_role(revoke).await.unwrap();
    }

    async fn put_as_root(&self, request: pb::PutRequest) {
        KvClient::new(self.root.clone()).put(request).await.unwrap();
    }

    fn post_as_ann(&self, path: &str, body: &str) -> u16 {
        post_as(Some(&self.anns_token), &self.endpoint, path, body).0
    }
}

async fn log_in(channel: &Channel, name: &str) -> String {
    let request = pb::AuthenticateRequest { name: name.into(), password: "pw".into() };
    AuthClient::new(channel.clone()).authenticate(request).await.unwrap().into_inner().token
}

#[track_caller]
fn denied<T: Debug>(result: Result<T, Status>) {
    let error = result.unwrap_err();
    assert_eq!((error.code(), error.message()), (Code::PermissionDenied, "etcdserver: permission denied"));
}

fn put(key: &'static str) -> pb::PutRequest {
    pb::PutRequest { key: key.into(), value: "value".into(), ..Default::default() }
}

fn get(key: &'static str) -> pb::RangeRequest {
    pb::RangeRequest { key: key.into(), ..Default::default() }
}

fn txn(op: Op) -> pb::TxnRequest {
    pb::TxnRequest { success: vec![pb::RequestOp { request: Some(op) }], ..Default::default() }
}

fn nested(inner: pb::TxnRequest) -> pb::TxnRequest {
    txn(Op::RequestTxn(txn(Op::RequestTxn(inner))))
}

/// Returns it with the answer to its creation.
async fn watch(
    line: &Line,
    key: &'static str,
    end: &'static str,
) -> (Streaming<pb::WatchResponse>, pb::WatchResponse) {
    let create = pb::WatchCreateRequest { key: key.into(), range_end: end.into(), ..Default::default() };
    let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    let mut news = WatchClient::new(line.clone()).watch(stream::iter([request])).await.unwrap().into_inner();
    let created = next(&mut news).await.unwrap();
    (news, created)
}

async fn next<T>(stream: &mut Streaming<T>) -> Result<T, Status> {
    tokio::time::timeout(PATIENCE, stream.message()).await.expect("the stream is silent").map(Option::unwrap)
}

#[tokio::test]
async fn not_by_nesting_a_transaction() {
    let site = Site::new().await;
    let mut kv = KvClient::new(site.ann.clone());
    let delete = pb::DeleteRangeRequest { key: "secret".into(), ..Default::default() };
    for op in [Op::RequestRange(get("secret")), Op::RequestPut(put("secret")), Op::RequestDeleteRange(delete)]
    {
        denied(kv.txn(nested(txn(op.clone()))).await);
        denied(kv.txn(nested(pb::TxnRequest { failure: txn(op).success, ..Default::default() })).await);
    }
    let compare = vec![pb::Compare { key: "secret".into(), ..Default::default() }];
    denied(kv.txn(nested(pb::TxnRequest { compare, ..Default::default() })).await);
    kv.txn(nested(txn(Op::RequestPut(put("ann/a"))))).await.unwrap();
}

#[tokio::test]
async fn not_by_asking_for_the_previous_value() {
    let site = Site::new().await;
    let mut kv = KvClient::new(site.ann.clone());
    kv.put(put("drop/a")).await.unwrap();
    let swap = pb::PutRequest { prev_kv: true, ..put("drop/a") };
    let take = pb::DeleteRangeRequest { key: "drop/".into(), range_end: "drop0".into(), prev_kv: true };
    denied(kv.put(swap.clone()).await);
    denied(kv.delete_range(take.clone()).await);
    for op in [Op::RequestPut(swap), Op::RequestDeleteRange(take)] {
        denied(kv.txn(txn(op.clone())).await);
        denied(kv.txn(nested(txn(op))).await);
    }
}

#[tokio::test]
async fn not_by_a_watch_that_was_open_before_the_role_was_revoked() {
    let site = Site::new().await;
    assert!(watch(&site.ann, "ann/", "\0").await.1.canceled);
    let (mut news, created) = watch(&site.ann, "ann/", "ann0").await;
    assert!(!created.canceled);
    site.put_as_root(put("ann/before")).await;
    assert_eq!(next(&mut news).await.unwrap().events.len(), 1);
    site.revoke_anns_role().await;
    site.put_as_root(put("ann/after")).await;
    let last = next(&mut news).await.unwrap();
    assert!(last.canceled && last.events.is_empty() && last.cancel_reason.ends_with("permission denied"));
    denied(next(&mut news).await);
}

/// W444. Clients resume the other watches only after this code.
#[tokio::test]
async fn a_stream_that_loses_one_of_its_watches_ends_as_unavailable() {
    let site = Site::new().await;
    site.allow_ann(Type::Read, "lent", "").await;
    let requests = ["ann/a", "lent"].map(|key| {
        let create = pb::WatchCreateRequest { key: key.into(), ..Default::default() };
        pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) }
    });
    let mut news =
        WatchClient::new(site.ann.clone()).watch(stream::iter(requests)).await.unwrap().into_inner();
    for _ in 0..2 {
        assert!(!next(&mut news).await.unwrap().canceled);
    }
    site.allow_ann(Type::Write, "lent", "").await;
    let last = next(&mut news).await.unwrap();
    assert_eq!((last.watch_id, last.canceled), (1, true));
    assert_eq!(next(&mut news).await.unwrap_err().code(), Code::Unavailable);
}

/// S447.
#[tokio::test]
async fn not_by_waiting_for_a_lock_with_only_the_right_to_read_left() {
    let site = Site::new().await;
    let lock = || v3lockpb::LockRequest { name: "ann/lock".into(), lease: 0 };
    LockClient::new(site.root.clone()).lock(lock()).await.unwrap();
    let mut locks = LockClient::new(site.ann.clone());
    let (mut queue, _) = watch(&site.root, "ann/lock/", "ann/lock0").await;
    let waiter = tokio::spawn(async move { locks.lock(lock()).await });
    next(&mut queue).await.unwrap();
    site.allow_ann(Type::Read, "ann/", "ann0").await;
    assert_eq!(next(&mut queue).await.unwrap().events[0].kv.as_ref().unwrap().version, 0);
    denied(waiter.await.unwrap());
}

#[tokio::test]
async fn not_by_a_token_or_watch_from_before_the_password_was_changed() {
    let site = Site::new().await;
    let (mut news, _) = watch(&site.ann, "ann/", "ann0").await;
    let change =
        pb::AuthUserChangePasswordRequest { name: "ann".into(), password: "pw".into(), ..Default::default() };
    AuthClient::new(site.root.clone()).user_change_password(change).await.unwrap();
    site.put_as_root(put("ann/after")).await;
    assert!(next(&mut news).await.unwrap().cancel_reason.ends_with("invalid auth token"));
    assert_eq!(next(&mut news).await.unwrap_err().code(), Code::Unauthenticated);
    assert_eq!(
        KvClient::new(site.ann.clone()).put(put("ann/a")).await.unwrap_err().code(),
        Code::Unauthenticated
    );
}

#[tokio::test]
async fn not_by_a_lease_that_holds_anothers_key() {
    let site = Site::new().await;
    let (mut leases, mut kv, id) = (LeaseClient::new(site.ann.clone()), KvClient::new(site.ann.clone()), 7);
    leases.lease_grant(pb::LeaseGrantRequest { id, ttl: 900 }).await.unwrap();
    let leased = |key| pb::PutRequest { lease: id, ..put(key) };
    kv.put(leased("ann/a")).await.unwrap();
    site.put_as_root(leased("secret")).await;

    denied(leases.lease_revoke(pb::LeaseRevokeRequest { id }).await);
    denied(leases.lease_time_to_live(pb::LeaseTimeToLiveRequest { id, keys: true }).await);
    denied(leases.lease_leases(pb::LeaseLeasesRequest {}).await);
    let renewals = leases.lease_keep_alive(stream::iter([pb::LeaseKeepAliveRequest { id }])).await;
    denied(next(&mut renewals.unwrap().into_inner()).await);
    denied(kv.put(leased("ann/b")).await);
    denied(kv.txn(nested(txn(Op::RequestPut(leased("ann/b"))))).await);

    site.put_as_root(put("secret")).await;
    leases.lease_revoke(pb::LeaseRevokeRequest { id }).await.unwrap();
}

#[tokio::test]
async fn not_by_a_lock_or_an_election() {
    let site = Site::new().await;
    let mut elections = ElectionClient::new(site.ann.clone());
    let lock = |name: &'static str| v3lockpb::LockRequest { name: name.into(), lease: 0 };
    let held = LockClient::new(site.root.clone()).lock(lock("roots")).await.unwrap().into_inner().key;
    let mut locks = LockClient::new(site.ann.clone());
    denied(locks.lock(lock("roots")).await);
    denied(locks.unlock(v3lockpb::UnlockRequest { key: held }).await);
    locks.lock(lock("ann/lock")).await.unwrap();

    let about = |name: &'static str| v3electionpb::LeaderRequest { name: name.into() };
    denied(elections.leader(about("roots")).await);
    denied(next(&mut elections.observe(about("roots")).await.unwrap().into_inner()).await);
    let mut observer = elections.observe(about("ann/lock")).await.unwrap().into_inner();
    next(&mut observer).await.unwrap();
    site.revoke_anns_role().await;
    denied(next(&mut observer).await);
}

#[tokio::test]
async fn not_by_the_log_service() {
    let site = Site::new().await;
    let (mut anns, mut roots) = (LogClient::new(site.ann.clone()), LogClient::new(site.root.clone()));
    let record = || log::AppendRequest { data: "record".into(), after: None };
    let receipt = roots.append(record()).await.unwrap().into_inner().receipt;
    denied(anns.append(record()).await);
    denied(anns.append(log::AppendRequest { after: receipt.clone(), ..record() }).await);
    denied(anns.read(log::ReadRequest::default()).await);
    denied(anns.check(log::CheckRequest { receipt: receipt.clone() }).await);
    denied(next(&mut anns.tail(log::TailRequest::default()).await.unwrap().into_inner()).await);

    site.allow_ann(Type::Write, "caulk:log", "").await;
    anns.append(log::AppendRequest { after: receipt.clone(), ..record() }).await.unwrap();
    denied(anns.read(log::ReadRequest::default()).await);

    // A reader gets the records, and nothing of the keys and passwords that lie between them in the log.
    site.allow_ann(Type::Read, "caulk:log", "").await;
    denied(anns.append(log::AppendRequest { after: receipt, ..record() }).await);
    let mut tail = anns.tail(log::TailRequest::default()).await.unwrap().into_inner();
    let records = next(&mut tail).await.unwrap().records;
    assert_eq!(records.iter().map(|record| &record.data[..]).collect::<Vec<_>>(), [b"record"; 2]);
    site.revoke_anns_role().await;
    let hidden = roots.append(record()).await.unwrap().into_inner().receipt.unwrap().index;
    // Empty pages from before the revocation may still be on their way.
    let mut page = next(&mut tail).await;
    while page.as_ref().is_ok_and(|page| page.records.is_empty() && page.next <= hidden) {
        page = next(&mut tail).await;
    }
    denied(page);
}

/// In base64, `c2VjcmV0` is "secret".
#[tokio::test]
async fn not_by_the_gateway_a_snapshot_or_any_other_call_for_the_administrator() {
    let site = Site::new().await;
    let paths = "kv/range kv/put kv/deleterange kv/compaction log/append log/read log/tail \
        maintenance/snapshot maintenance/hash maintenance/hashkv maintenance/defragment maintenance/alarm \
        maintenance/transfer-leadership maintenance/downgrade upgrade/finalize \
        cluster/member/add cluster/member/remove cluster/member/update cluster/member/promote";
    for path in paths.split_whitespace() {
        let body =
            if path.ends_with("alarm") { r#"{"action": "DEACTIVATE"}"# } else { r#"{"key": "c2VjcmV0"}"# };
        assert_eq!(site.post_as_ann(path, body), 403, "{path}");
        assert_eq!(post_as(Some("forged"), &site.endpoint, path, body).0, 401, "{path}");
        let (_, answer) = post_as(None, &site.endpoint, path, body);
        assert_eq!(answer["message"], "etcdserver: user name is empty", "{path}");
    }
    let recover =
        http().post(format!("{}/admin/recover", site.endpoint)).header("content-type", "application/json");
    assert_eq!(recover.send("{}").unwrap().status(), 403);
    for page in ["health", "readyz", "status"] {
        assert_eq!(http().get(format!("{}/{page}", site.endpoint)).call().unwrap().status(), 200, "{page}");
    }
}

/// The node is paused while the role is revoked, and finds the calls waiting when it wakes.
#[tokio::test]
async fn not_by_a_node_that_has_yet_to_hear_of_the_revocation() {
    let mut site = Site::new().await;
    let leader = site.cluster.wait_for_leader().unwrap();
    let late = *site
        .cluster
        .all_but(&[leader])
        .iter()
        .find(|&&i| site.cluster[i].endpoint() != site.endpoint)
        .unwrap();
    let channel = connect(site.cluster[late].endpoint()).await;
    let mut kv = KvClient::new(Token(Some(site.anns_token.clone())).on(&channel));
    kv.put(put("ann/a")).await.unwrap();
    site.cluster[late].pause();
    site.revoke_anns_role().await;
    let mut reader = kv.clone();
    let resume = async {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        site.cluster[late].resume();
    };
    let (written, read, ()) = tokio::join!(kv.put(put("ann/a")), reader.range(get("ann/a")), resume);
    denied(written);
    denied(read);
}

#[tokio::test]
async fn a_new_token_works_at_once_on_every_node_even_for_a_serializable_read_or_a_watch() {
    let site = Site::new().await;
    let channels = futures_util::future::join_all(site.cluster.endpoints().into_iter().map(connect)).await;
    for round in 0..100 {
        let line = Token(Some(log_in(&channels[round % 5], "ann").await)).on(&channels[round / 5 % 5]);
        if round % 2 == 0 {
            KvClient::new(line).range(pb::RangeRequest { serializable: true, ..get("ann/a") }).await.unwrap();
        } else {
            assert_eq!(watch(&line, "ann/a", "").await.1.cancel_reason, "");
        }
    }
}

#[tokio::test]
async fn not_by_streaming_a_range() {
    let site = Site::new().await;
    let mut kv = KvClient::new(site.ann.clone());
    let mut first_page = async |end: &'static str| {
        let request = pb::RangeRequest { range_end: end.into(), ..get("ann/") };
        next(&mut kv.range_stream(request).await?.into_inner()).await
    };
    first_page("ann0").await.unwrap();
    denied(first_page("\0").await);
}

/// Its log begins with a key, `early`, and 16 MB more. Authentication is still off.
async fn cluster_with_a_past() -> Cluster {
    let cluster = Site::cluster();
    let mut kv = KvClient::new(connect(cluster[0].endpoint()).await);
    kv.put(put("early")).await.unwrap();
    for _ in 0..16 {
        kv.put(pb::PutRequest { value: vec![0; 1 << 20].into(), ..put("filler") }).await.unwrap();
    }
    cluster
}

/// With no user, reads and watches `early` from the moment that the node listens, for three seconds.
async fn expect_nothing_for_a_stranger(endpoint: String) {
    let connect = || Channel::from_shared(endpoint.clone()).unwrap().connect_lazy();
    let read = async || {
        let range = pb::RangeRequest { serializable: true, ..get("early") };
        let kvs = KvClient::new(connect()).range(range).await.ok()?.into_inner().kvs;
        (!kvs.is_empty()).then_some("read")
    };
    let watch = async || {
        let create = pb::WatchCreateRequest { key: "early".into(), start_revision: 1, ..Default::default() };
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let mut news = WatchClient::new(connect()).watch(stream::iter([request])).await.ok()?.into_inner();
        while news.message().await.ok()?.filter(|news| !news.canceled)?.events.is_empty() {}
        Some("watched")
    };
    let thefts = async {
        tokio::select! {
            how = until_some(read) => how,
            how = until_some(watch) => how,
        }
    };
    if let Ok(how) = tokio::time::timeout(std::time::Duration::from_secs(3), thefts).await {
        panic!("a stranger has {how} a key");
    }
}

async fn until_some<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    loop {
        if let Some(result) = attempt().await {
            return result;
        }
    }
}

/// A node that restarts goes through its old states again, and in those authentication was still off.
#[tokio::test]
async fn not_by_a_node_that_is_replaying_its_log() {
    let mut site = Site::on(cluster_with_a_past().await).await;
    let all = site.cluster.all();
    site.cluster.crash(&all);
    site.cluster[0].start().unwrap();
    expect_nothing_for_a_stranger(site.cluster[0].endpoint()).await;
}

/// With no peer to tell it better, the node stays in a state in which authentication is off.
#[tokio::test]
async fn not_by_a_node_that_starts_after_a_long_absence() {
    let mut cluster = cluster_with_a_past().await;
    let (all, absent) = (cluster.all(), 4);
    // A node saves its commit index a little later.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    cluster[absent].stop();
    // Or authentication could not be turned on. The node never hears of this either.
    let leader = cluster[cluster.wait_for_leader().unwrap()].endpoint();
    let mut members = pb::cluster_client::ClusterClient::new(connect(leader).await);
    let listed = members.member_list(pb::MemberListRequest::default()).await.unwrap().into_inner().members;
    let id = listed.iter().find(|member| member.name == cluster[absent].name).unwrap().id;
    members.member_remove(pb::MemberRemoveRequest { id }).await.unwrap();
    let mut site = Site::on(cluster).await;
    site.cluster.crash(&all[..absent]);
    site.cluster[absent].start().unwrap();
    expect_nothing_for_a_stranger(site.cluster[absent].endpoint()).await;
}

#[tokio::test]
async fn not_by_a_blank_node_that_is_catching_up() {
    let mut site = Site::on(cluster_with_a_past().await).await;
    let all = site.cluster.all();
    site.cluster[0].power_loss().unwrap();
    site.cluster[0].wipe().unwrap();
    site.cluster[0].start().unwrap();
    expect_nothing_for_a_stranger(site.cluster[0].endpoint()).await;
    site.cluster.wait_until_serving(&all).unwrap();
}

#[tokio::test]
async fn not_by_an_empty_password_for_a_user_who_was_added_with_a_hash() {
    let site = Site::new().await;
    // A bcrypt hash of "abc", in base64.
    let hashed_password =
        "JDJhJDA2JElmNmJ2dW03REZqVW5FOXAydURlRHUwWUh6ckhNNnRmLmlxTjgueXguak5OMUlMRWY3aDBp".into();
    let add = pb::AuthUserAddRequest { name: "bob".into(), hashed_password, ..Default::default() };
    AuthClient::new(site.root.clone()).user_add(add).await.unwrap();
    let mut auth = AuthClient::new(connect(site.endpoint.clone()).await);
    let with =
        |password: &str| pb::AuthenticateRequest { name: "bob".into(), password: password.to_owned().into() };
    auth.authenticate(with("")).await.unwrap_err();
    auth.authenticate(with("abc")).await.unwrap();
}

/// With this many, the check is made by a job and not on the node's thread.
#[tokio::test]
async fn not_by_listing_very_many_leases() {
    let site = Site::new().await;
    let mut leases = LeaseClient::new(site.ann.clone());
    for id in 1..=300 {
        leases.lease_grant(pb::LeaseGrantRequest { id, ttl: 900 }).await.unwrap();
    }
    assert_eq!(leases.lease_leases(pb::LeaseLeasesRequest {}).await.unwrap().into_inner().leases.len(), 300);
    site.put_as_root(pb::PutRequest { lease: 300, ..put("secret") }).await;
    denied(leases.lease_leases(pb::LeaseLeasesRequest {}).await);
}
