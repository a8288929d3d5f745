//! A client that requires a leader is told within etcd's time that there is none, so that it can go elsewhere.

use crate::tools::{PATIENCE, http, start};
use caulk_lab::cluster::{Cluster, Node, Options};
use std::time::Duration;

const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);

fn put(node: &Node) -> String {
    let call =
        http().post(format!("{}/v3/kv/put", node.endpoint())).header("Grpc-Metadata-hasleader", "true");
    call.send(r#"{"key":"YQ=="}"#).unwrap().body_mut().read_to_string().unwrap()
}

/// etcd's own tests give it three election timeouts; it needs at most two.
fn is_refused_once_alone(survivor: impl Fn(usize) -> usize) {
    let mut cluster = start(Cluster::new(&Options { nodes: 3, ..Options::default() }).unwrap());
    // A node that has been held up gives its peers five timeouts. That must not delay the refusal.
    let all = cluster.all();
    all.iter().for_each(|&i| cluster[i].pause());
    std::thread::sleep(ELECTION_TIMEOUT * 3 / 4);
    all.iter().for_each(|&i| cluster[i].resume());
    let survivor = survivor(cluster.wait_for_leader().unwrap());
    std::thread::sleep(ELECTION_TIMEOUT / 2);
    assert!(put(&cluster[survivor]).contains("revision"));

    cluster.all_but(&[survivor]).into_iter().for_each(|i| cluster[i].pause());
    std::thread::sleep(2 * ELECTION_TIMEOUT);
    let answer = put(&cluster[survivor]);
    assert!(answer.contains("etcdserver: no leader"), "{answer}");
}

#[test]
fn on_a_leader_that_has_lost_its_followers() {
    is_refused_once_alone(|leader| leader);
}

#[test]
fn on_a_follower_whose_leader_is_silent() {
    is_refused_once_alone(|leader| (leader + 1) % 3);
}

/// It has not caught up since it started, so its permissions could be of any age.
#[test]
fn a_node_that_starts_alone_fails_the_probes_for_the_serializable_reads_that_it_refuses() {
    let mut cluster = start(Cluster::new(&Options { nodes: 3, ..Options::default() }).unwrap());
    cluster.wait_until_whole().unwrap();
    cluster.crash(&cluster.all());
    cluster.start(&[0]).unwrap();
    cluster.wait_for(&[0], "its state", PATIENCE, |status| status.loaded).unwrap();
    let url = |path| format!("{}/{path}", cluster[0].endpoint());
    let read = http().post(url("v3/kv/range")).send(r#"{"key":"YQ==","serializable":true}"#).unwrap();
    assert_eq!(read.status(), 503);
    for (probe, status) in
        [("health?serializable=true", 503), ("readyz/serializable_read", 503), ("livez", 200)]
    {
        assert_eq!(http().get(url(probe)).call().unwrap().status(), status, "{probe}");
    }
}
