//! One script through both JSON gateways. It also covers the Lock and Election services.

use crate::tools::{cluster, etcd, post};
use serde_json::Value;

/// A path and a body on each line. In base64, `YQ==` is "a", `Yg==` "b", `YS83` "a/7" and `Yi83` "b/7".
const SCRIPT: &str = r#"
    kv/put               {"key": "YQ==", "value": "Yg==", "unknown": [1, {}]}
    kv/put               {"key": "YQ==", "value": "/+8=", "prevKv": true, "lease": null}
    kv/put               {"value": "Yg=="}
    kv/put               {"key": "YQ==", "lease": "7"}
    kv/range             {"key": "AA==", "range_end": "AA==", "sort_order": "DESCEND", "sort_target": 3}
    kv/range             {"key": "YQ==", "revision": 2, "limit": "1"}
    kv/range             {"key": "YQ==", "revision": 99}
    kv/range             {"key": "Yg=="}
    kv/txn               {}
    kv/txn               {"success": [{}]}
    kv/txn               {"compare": [{"key": "YQ==", "target": "MOD", "mod_revision": "3"}], "success": [{"request_put": {"key": "Yg=="}}, {"request_txn": {"success": [{"request_range": {"key": "Yg=="}}]}}]}
    kv/deleterange       {"key": "Yg==", "prev_kv": true}
    kv/compaction        {"revision": 3}
    kv/compaction        {"revision": 3}
    watch                {"create_request": {"key": "YQ==", "filters": ["NOPUT"], "watch_id": 5}}
    watch                {"create_request": {"key": "Yg==", "range_end": "YQ=="}}
    lease/grant          {"ID": 7, "TTL": 900}
    lease/grant          {"ID": 7, "TTL": 900}
    lease/grant          {"ID": 8, "TTL": 1}
    kv/lease/revoke      {"ID": 8}
    lease/revoke         {"ID": 8}
    lease/keepalive      {"ID": "7"}
    lease/keepalive      {"ID": "8"}
    lease/timetolive     {"ID": 8}
    lease/leases         {}
    lock/lock            {"name": "YQ==", "lease": 7}
    lock/lock            {"name": "YQ==", "lease": 7}
    lock/unlock          {"key": "YS83"}
    election/leader      {"name": "Yg=="}
    election/campaign    {"name": "Yg==", "lease": 7, "value": "YQ=="}
    election/proclaim    {"leader": {"name": "Yg==", "key": "Yi83", "rev": 8, "lease": 7}, "value": "Yg=="}
    election/proclaim    {"leader": {"name": "Yg==", "key": "Yi83", "rev": 7, "lease": 7}}
    election/proclaim    {}
    election/leader      {"name": "Yg=="}
    election/observe     {"name": "Yg=="}
    election/resign      {"leader": {"name": "Yg==", "key": "Yi83", "rev": 7, "lease": 7}}
    election/resign      {"leader": {"name": "Yg==", "key": "Yi83", "rev": 8, "lease": 7}}
    auth/authenticate    {"name": "root", "password": "secret"}
    maintenance/alarm    {}
"#;

#[test]
fn the_gateways_give_the_same_json() {
    let cluster = cluster();
    let etcd = etcd();
    // Some headers show the answering node's own revision, which only the leader's is sure to match.
    let endpoint = cluster[cluster.wait_for_leader().unwrap()].endpoint();
    let mut differences = Vec::new();
    for (path, body) in SCRIPT.lines().filter_map(|line| line.trim().split_once(' ')) {
        let [ours, theirs] = [&endpoint, &etcd[0].endpoint()].map(|endpoint| {
            let (status, mut answer) = post(endpoint, path, body);
            anonymise(&mut answer);
            format!("{status} {answer}")
        });
        if ours != theirs {
            differences.push(format!("{path} {}\n caulk: {ours}\n  etcd: {theirs}", body.trim()));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// These must be there, as strings, but their values are each cluster's own.
pub fn anonymise(answer: &mut Value) {
    for (name, value) in answer.as_object_mut().into_iter().flatten() {
        if ["cluster_id", "member_id", "raft_term", "token"].contains(&name.as_str()) && value.is_string() {
            *value = "some".into();
        }
        anonymise(value);
    }
}
