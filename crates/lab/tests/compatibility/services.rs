//! What takes several clients at once, or messages too large for the comparison with etcd.

use crate::tools::{PATIENCE, cluster, connect, http, start};
use caulk_lab::cluster::{Cluster, Link, Options};
use caulk_server::proto::etcdserverpb::{
    self as pb, kv_client::KvClient, lease_client::LeaseClient, watch_client::WatchClient,
    watch_request::RequestUnion,
};
use caulk_server::proto::health::{HealthCheckRequest, health_check_response, health_client::HealthClient};
use caulk_server::proto::v3electionpb::{self, election_client::ElectionClient};
use caulk_server::proto::v3lockpb::{LockRequest, UnlockRequest, lock_client::LockClient};
use futures_util::{future, stream};
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

async fn grant(node: &Channel) -> i64 {
    let request = pb::LeaseGrantRequest { ttl: 600, id: 0 };
    LeaseClient::new(node.clone()).lease_grant(request).await.unwrap().into_inner().id
}

async fn put(node: &Channel, key: &str, value: Vec<u8>) {
    let request = pb::PutRequest { key: key.to_owned().into(), value: value.into(), ..Default::default() };
    KvClient::new(node.clone()).put(request).await.unwrap();
}

async fn range(node: &Channel, key: &'static str, end: &'static str) -> pb::RangeResponse {
    let request = pb::RangeRequest { key: key.into(), range_end: end.into(), ..Default::default() };
    KvClient::new(node.clone()).range(request).await.unwrap().into_inner()
}

async fn wait_for_queue(node: &Channel, length: i64) {
    let reached = async {
        while range(node, "q/", "q0").await.count != length {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, reached).await.expect("the queue never came to that length");
}

#[tokio::test]
async fn a_lock_keeps_clients_of_five_nodes_from_losing_an_update() {
    let cluster = cluster();
    let clients = cluster.endpoints().into_iter().map(|endpoint| async {
        let node = connect(endpoint).await;
        let (mut locks, lease) = (LockClient::new(node.clone()), grant(&node).await);
        for _ in 0..20 {
            let key = locks.lock(LockRequest { name: "q".into(), lease }).await.unwrap().into_inner().key;
            let tally = range(&node, "tally", "").await.kvs.first().map_or(0, |kv| kv.value[0]);
            put(&node, "tally", vec![tally + 1]).await;
            locks.unlock(UnlockRequest { key }).await.unwrap();
        }
        node
    });
    let nodes = future::join_all(clients).await;
    assert_eq!(range(&nodes[0], "tally", "").await.kvs[0].value[..], [100]);
}

#[tokio::test]
async fn a_candidate_that_gave_up_or_lost_its_lease_never_leads() {
    let cluster = cluster();
    let node = connect(cluster[1].endpoint()).await;
    let mut elections = ElectionClient::new(node.clone());
    let mut observed = elections.observe(v3electionpb::LeaderRequest { name: "q".into() }).await.unwrap();
    let mut next_leader = async || observed.get_mut().message().await.unwrap().unwrap().kv.unwrap().value;

    let mut candidates = Vec::new();
    for (place, value) in (1..).zip(["first", "gives up", "loses its lease", "last"]) {
        let (mut elections, lease) = (elections.clone(), grant(&node).await);
        let request = v3electionpb::CampaignRequest { name: "q".into(), lease, value: value.into() };
        candidates.push((lease, tokio::spawn(async move { elections.campaign(request).await })));
        wait_for_queue(&node, place).await;
    }
    let [(_, first), (_, gives_up), (lease, loses), (_, last)] = candidates.try_into().unwrap();
    let leader = first.await.unwrap().unwrap().into_inner().leader;
    assert_eq!(next_leader().await, "first");

    gives_up.abort();
    LeaseClient::new(node.clone()).lease_revoke(pb::LeaseRevokeRequest { id: lease }).await.unwrap();
    wait_for_queue(&node, 2).await;
    assert!(!last.is_finished());
    elections.resign(v3electionpb::ResignRequest { leader }).await.unwrap();
    assert_eq!(next_leader().await, "last");
    last.await.unwrap().unwrap();
    assert_eq!(loses.await.unwrap().unwrap_err().message(), "mutex: session is expired");
}

#[tokio::test]
async fn a_large_revision_comes_in_fragments_only_to_a_watch_that_asked() {
    let cluster = cluster();
    let node = connect(cluster[2].endpoint()).await;
    for key in ["big/1", "big/2", "big/3"] {
        put(&node, key, vec![7; 1 << 20]).await;
    }
    let (key, range_end) = (bytes::Bytes::from("big/"), bytes::Bytes::from("big0"));
    let delete = pb::DeleteRangeRequest { key: key.clone(), range_end: range_end.clone(), prev_kv: false };
    KvClient::new(node.clone()).delete_range(delete).await.unwrap();

    let watch =
        pb::WatchCreateRequest { key, range_end, start_revision: 5, prev_kv: true, ..Default::default() };
    for (fragment, expected) in [(false, &[(3, false)][..]), (true, &[(1, true), (1, true), (1, false)])] {
        let create = RequestUnion::CreateRequest(pb::WatchCreateRequest { fragment, ..watch.clone() });
        let requests = stream::iter([pb::WatchRequest { request_union: Some(create) }]);
        let mut responses = WatchClient::new(node.clone()).watch(requests).await.unwrap().into_inner();
        assert!(responses.message().await.unwrap().unwrap().created);
        for &shape in expected {
            let response = responses.message().await.unwrap().unwrap();
            assert_eq!((response.events.len(), response.fragment), shape);
        }
    }
}

/// Kubernetes serves consistent reads from its cache on the strength of this.
#[tokio::test]
async fn progress_never_overtakes_the_events_of_a_client_that_stopped_reading() {
    const PUTS: i64 = 300;
    let cluster = cluster();
    let (writer, watcher) = (connect(cluster[0].endpoint()).await, connect(cluster[0].endpoint()).await);
    let (requests, mut queue) = tokio::sync::mpsc::unbounded_channel();
    let send = |request| requests.send(pb::WatchRequest { request_union: Some(request) }).unwrap();
    send(RequestUnion::CreateRequest(pb::WatchCreateRequest { key: "k".into(), ..Default::default() }));
    let queue = stream::poll_fn(move |context| queue.poll_recv(context));
    let mut responses = WatchClient::new(watcher).watch(queue).await.unwrap().into_inner();
    let mut next = async || timeout(PATIENCE, responses.message()).await.unwrap().unwrap().unwrap();
    assert!(next().await.created);

    // Far more than the stream's windows hold. The writer must not notice.
    for _ in 0..PUTS {
        put(&writer, "k", vec![7; 100_000]).await;
    }
    send(RequestUnion::ProgressRequest(pb::WatchProgressRequest {}));
    let mut revisions = Vec::new();
    let progress = loop {
        let response = next().await;
        if response.events.is_empty() {
            break response;
        }
        revisions.extend(response.events.into_iter().map(|event| event.kv.unwrap().mod_revision));
    };
    assert_eq!(revisions, Vec::from_iter(2..PUTS + 2));
    assert_eq!((progress.watch_id, progress.header.unwrap().revision), (-1, PUTS + 1));
}

#[tokio::test]
async fn a_response_too_large_to_forward_is_read_locally_or_refused_with_the_reason() {
    const KEYS: usize = 40;
    let mut cluster = start(Cluster::new(&Options { links: true, ..Options::default() }).unwrap());
    let leader = cluster.wait_for_leader().unwrap();
    let (follower, wiped) = (connect(cluster[(leader + 1) % 5].endpoint()).await, (leader + 2) % 5);
    for key in 0..KEYS {
        put(&follower, &format!("large/{key}"), vec![7; 1 << 20]).await;
    }
    let mut client = KvClient::new(follower.clone()).max_decoding_message_size(usize::MAX);
    let (key, range_end) = ("large/".into(), "large0".into());
    let all = pb::RangeRequest { key, range_end, ..Default::default() };
    assert_eq!(client.range(all.clone()).await.unwrap().into_inner().kvs.len(), KEYS);

    // This one has no state for as long as the test lasts.
    cluster.power_loss(&[wiped]).unwrap();
    cluster[wiped].wipe().unwrap();
    cluster.set_border(&[wiped], Link::Slow { bytes_per_second: 100_000 });
    cluster.start(&[wiped]).unwrap();
    cluster.wait_for(&[wiped], "a leader", PATIENCE, |status| status.leader.is_some()).unwrap();
    let refusal =
        KvClient::new(connect(cluster[wiped].endpoint()).await).range(all.clone()).await.unwrap_err();
    assert!(refusal.message().contains("too large to pass from the leader"), "{refusal}");
    assert_eq!(refusal.code(), tonic::Code::Unavailable);

    let deletion =
        pb::DeleteRangeRequest { key: all.key.clone(), range_end: all.range_end.clone(), prev_kv: true };
    let refusal = client.delete_range(deletion).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::ResourceExhausted);
    assert!(refusal.message().contains("had no effect: its answer would be too large"), "{refusal}");
    assert_eq!(client.range(all).await.unwrap().into_inner().kvs.len(), KEYS);
}

#[tokio::test]
async fn a_node_that_serves_passes_every_probe_and_counts_its_calls() {
    let cluster = cluster();
    let node = connect(cluster[3].endpoint()).await;
    put(&node, "a", Vec::new()).await;
    let health = HealthClient::new(node).check(HealthCheckRequest::default()).await.unwrap().into_inner();
    assert_eq!(health.status(), health_check_response::ServingStatus::Serving);
    for (path, expected) in [
        ("health", r#""health":"true""#),
        ("livez", "ok"),
        ("readyz?verbose", "[+]linearizable_read ok"),
        ("version", r#""etcdcluster":"3.6.0""#),
        ("metrics", "\netcd_server_has_leader 1\n"),
        (
            "metrics",
            r#"{grpc_code="OK",grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"} 1"#,
        ),
    ] {
        let mut response = http().get(format!("{}/{path}", cluster[3].endpoint())).call().unwrap();
        let page = response.body_mut().read_to_string().unwrap();
        assert!(response.status() == 200 && page.contains(expected), "/{path}: {page}");
    }
}
