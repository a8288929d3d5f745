//! Users, roles and permissions, beside a real etcd's.
//!
//! This etcd is 3.5.1, which checks less than it should. Where caulk is stricter, the tests say so by name, and
//! etcd is spared the request so that the two stay in the same state.

use super::gateway::anonymise;
use super::requests::{Request, Requests};
use super::side::Side;
use crate::tools::{Token, cluster, etcd, post_as};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::{self as pb, request_op::Request as Op};
use std::collections::BTreeMap;
use tonic::Code;

/// Who calls, a path and a body on each line. Each side's token for a name is the last that it gave that user.
/// In base64, `YQ==` is "a", `Yg==` "b", `Yw==` "c" and `YS83` "a/7".
const SETUP: &str = r#"
    -      auth/user/add       {"name": "root", "password": "r"}
    -      auth/user/grant     {"user": "root", "role": "root"}
    -      auth/user/add       {"name": "ann", "password": "a"}
    -      auth/user/add       {"name": "bob", "password": "b"}
    -      auth/role/add       {"name": "ann"}
    -      auth/role/add       {"name": "bob"}
    -      auth/user/grant     {"user": "ann", "role": "ann"}
    -      auth/enable         {}
    -      auth/authenticate   {"name": "root", "password": "r"}
    -      auth/authenticate   {"name": "ann", "password": "a"}
    -      auth/authenticate   {"name": "bob", "password": "b"}
"#;

const BEFORE_SETUP: &str = r#"
    -      auth/status         {}
    -      auth/enable         {}
    -      auth/disable        {}
    -      auth/user/add       {"name": "root", "password": "old"}
    -      auth/enable         {}
    -      auth/user/delete    {"name": "root"}
    -      auth/user/list      {}
    -      auth/role/list      {}
"#;

const AFTER_SETUP: &str = r#"
    root   auth/enable         {}
    root   auth/status         {}
    -      auth/authenticate   {"name": "ann", "password": "wrong"}
    -      auth/authenticate   {"name": "nobody", "password": "a"}
    root   auth/user/add       {"name": "ann"}
    root   auth/user/add       {}
    root   auth/user/add       {"name": "cert", "options": {"no_password": true}}
    -      auth/authenticate   {"name": "cert"}
    root   auth/role/add       {"name": "ann"}
    root   auth/role/add       {}
    root   auth/role/get       {"role": "root"}
    root   auth/role/add       {"name": "root"}
    root   auth/role/delete    {"role": "root"}
    root   auth/role/delete    {"role": "nothing"}
    root   auth/user/delete    {"name": "root"}
    root   auth/user/delete    {"name": "nobody"}
    root   auth/user/revoke    {"name": "root", "role": "root"}
    root   auth/user/revoke    {"name": "bob", "role": "ann"}
    root   auth/user/grant     {"user": "ann", "role": "ann"}
    root   auth/user/grant     {"user": "ann", "role": "nothing"}
    root   auth/user/grant     {"user": "nobody", "role": "ann"}
    root   auth/user/changepw  {"name": "nobody", "password": "x"}
    root   auth/role/grant     {"name": "nothing", "perm": {"key": "YQ=="}}
    root   auth/role/grant     {"name": "ann", "perm": {"key": "Yw=="}}
    root   auth/role/grant     {"name": "ann", "perm": {"key": "YQ==", "range_end": "Yg==", "permType": "WRITE"}}
    root   auth/role/grant     {"name": "ann", "perm": {"key": "YQ==", "range_end": "Yg==", "permType": "READWRITE"}}
    root   auth/role/revoke    {"role": "ann", "key": "YQ=="}
    root   auth/role/get       {"role": "ann"}
    root   auth/user/get       {"name": "ann"}
    root   auth/user/get       {"name": "nobody"}
    root   auth/user/list      {}
    root   auth/role/list      {}
    root   auth/status         {}

    ann    auth/user/get       {"name": "ann"}
    ann    auth/user/get       {"name": "bob"}
    ann    auth/role/get       {"role": "ann"}
    ann    auth/role/get       {"role": "bob"}
    ann    auth/status         {}
    ann    auth/enable         {}
    ann    auth/disable        {}
    ann    auth/user/list      {}
    ann    auth/user/add       {"name": "eve", "password": "e"}
    ann    auth/user/delete    {"name": "bob"}
    ann    auth/user/changepw  {"name": "ann", "password": "x"}
    ann    auth/user/grant     {"user": "ann", "role": "root"}
    ann    auth/user/revoke    {"name": "ann", "role": "ann"}
    ann    auth/role/list      {}
    ann    auth/role/add       {"name": "eve"}
    ann    auth/role/delete    {"role": "bob"}
    ann    auth/role/grant     {"name": "ann", "perm": {"key": "Yg=="}}
    ann    auth/role/revoke    {"role": "ann", "key": "Yw=="}
    -      auth/disable        {}
    forged auth/disable        {}

    ann    kv/put              {"key": "YQ==", "value": "YQ=="}
    ann    kv/put              {"key": "Yw=="}
    ann    kv/range            {"key": "Yw=="}
    ann    kv/range            {"key": "YQ==", "range_end": "Yw=="}
    -      kv/range            {"key": "YQ=="}
    -      kv/put              {"key": "YQ=="}
    forged kv/range            {"key": "YQ=="}
    ann    watch               {"create_request": {"key": "YQ=="}}
    bob    watch               {"create_request": {"key": "YQ=="}}
    ann    lease/grant         {"ID": 7, "TTL": 900}
    ann    lock/lock           {"name": "YQ==", "lease": 7}
    bob    lock/lock           {"name": "YQ==", "lease": 7}
    bob    lock/unlock         {"key": "YS83"}
    bob    lease/revoke        {"ID": 7}
    ann    lock/unlock         {"key": "YS83"}
    ann    election/campaign   {"name": "YQ==", "lease": 7, "value": "YQ=="}
    ann    election/leader     {"name": "YQ=="}
    bob    election/campaign   {"name": "YQ==", "lease": 7}
    bob    election/leader     {"name": "YQ=="}
    bob    election/proclaim   {"leader": {"name": "YQ==", "key": "YS83", "rev": 5, "lease": 7}}
    bob    election/resign     {"leader": {"name": "YQ==", "key": "YS83", "rev": 5, "lease": 7}}
    ann    lease/revoke        {"ID": 7}
    root   kv/compaction       {"revision": 2}
    -      maintenance/alarm   {}

    root   auth/user/changepw  {"name": "ann", "password": "new"}
    ann    kv/range            {"key": "YQ=="}
    -      auth/authenticate   {"name": "ann", "password": "a"}
    -      auth/authenticate   {"name": "ann", "password": "new"}
    ann    kv/range            {"key": "YQ=="}
    root   auth/role/delete    {"role": "ann"}
    ann    kv/range            {"key": "YQ=="}
    root   auth/user/get       {"name": "ann"}
    root   auth/user/delete    {"name": "ann"}
    root   auth/user/add       {"name": "ann", "password": "new"}
    ann    kv/range            {"key": "YQ=="}
    root   auth/disable        {}
    -      kv/range            {"key": "YQ=="}
    -      auth/status         {}
    -      auth/enable         {}
    root   kv/range            {"key": "YQ=="}
"#;

/// One system's gateway, and the tokens that it has given.
struct Gateway {
    endpoint: String,
    tokens: BTreeMap<String, String>,
}

impl Gateway {
    fn new(endpoint: String) -> Gateway {
        // etcd waits for the log to reach the index after the dot.
        Gateway { endpoint, tokens: [("forged".into(), "AAAAAAAAAAAAAAAA.1".into())].into() }
    }

    /// Each line, with its answer.
    fn run(&mut self, script: &str) -> Vec<String> {
        script.lines().map(str::trim).filter(|line| !line.is_empty()).map(|line| self.call(line)).collect()
    }

    fn call(&mut self, line: &str) -> String {
        let (who, rest) = line.split_once(' ').unwrap();
        let (path, body) = rest.trim().split_once(' ').unwrap();
        let (status, mut answer) =
            post_as(self.tokens.get(who).map(String::as_str), &self.endpoint, path, body);
        if let Some(token) = answer["token"].as_str() {
            let request: serde_json::Value = serde_json::from_str(body).unwrap();
            self.tokens.insert(request["name"].as_str().unwrap().into(), token.into());
        }
        anonymise(&mut answer);
        // etcd's locks and elections pass on the text of an error, and lose its code.
        if path.starts_with("lock/") || path.starts_with("election/") {
            return format!("{line}\n    {}", answer.get("message").unwrap_or(&answer));
        }
        // 3.5.1 names a denied watch by the id that was asked for. Later releases say -1, as caulk does.
        answer.get_mut("result").and_then(|result| result.as_object_mut()?.remove("watch_id"));
        format!("{line}\n    {status} {answer}")
    }

    fn token(&self, who: &str) -> Token {
        Token(self.tokens.get(who).cloned())
    }
}

#[test]
fn every_call_of_the_auth_service_gets_the_same_answer() {
    let (cluster, etcd) = (cluster(), etcd());
    let leader = cluster[cluster.wait_for_leader().unwrap()].endpoint();
    let script = [BEFORE_SETUP, SETUP, AFTER_SETUP].concat();
    let [ours, theirs] = [leader, etcd[0].endpoint()].map(|endpoint| Gateway::new(endpoint).run(&script));
    let differences = ours.iter().zip(&theirs).filter(|(ours, theirs)| ours != theirs);
    let differences: Vec<_> =
        differences.map(|(ours, theirs)| format!("caulk: {ours}\n etcd: {theirs}")).collect();
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// Why etcd 3.5.1 might allow this to a user, or to anyone, when caulk does not.
fn known_laxity(request: &Request, is_user: bool) -> Option<&'static str> {
    let any_op = |txn: &pb::TxnRequest, test: fn(&Op) -> bool| {
        txn.success.iter().chain(&txn.failure).flat_map(|op| &op.request).any(test)
    };
    Some(match request {
        Request::Txn(txn) if any_op(txn, |op| matches!(op, Op::RequestTxn(_))) => "a nested transaction",
        Request::Txn(txn)
            if any_op(txn, |op| matches!(op, Op::RequestPut(put) if put.prev_kv || put.lease != 0)) =>
        {
            "prev_kv or a lease, on a put in a transaction"
        }
        Request::Txn(txn) if !is_user && *txn == pb::TxnRequest::default() => "an empty transaction",
        Request::Compact(_) => "a compaction",
        Request::KeepAlive(_) | Request::TimeToLive(_) | Request::Leases => "a lease with others' keys",
        Request::Grant(_) | Request::Revoke(_) if !is_user => "a lease, for someone who is no user",
        _ => return None,
    })
}

/// A range that ends before it begins holds no key. Whether etcd permits one is an accident of its interval tree,
/// so each is made a single key.
fn straighten(key: &Bytes, end: &mut Bytes) {
    if end != "\0" && *end <= key {
        end.clear();
    }
}

fn straighten_txn(txn: &mut pb::TxnRequest) {
    txn.compare.iter_mut().for_each(|compare| straighten(&compare.key, &mut compare.range_end));
    for op in txn.success.iter_mut().chain(&mut txn.failure).flat_map(|op| &mut op.request) {
        match op {
            Op::RequestRange(range) => straighten(&range.key, &mut range.range_end),
            Op::RequestDeleteRange(delete) => straighten(&delete.key, &mut delete.range_end),
            Op::RequestTxn(nested) => straighten_txn(nested),
            Op::RequestPut(_) => {}
        }
    }
}

fn next_request(requests: &mut Requests, step: usize) -> Request {
    let mut request = match step % 100 {
        0 => requests.compaction(),
        _ if step.is_multiple_of(3) => requests.change_of_permissions(&["ann", "bob"]),
        _ => requests.next(),
    };
    match &mut request {
        Request::Range(range) => straighten(&range.key, &mut range.range_end),
        Request::Delete(delete) => straighten(&delete.key, &mut delete.range_end),
        Request::Txn(txn) => straighten_txn(txn),
        _ => {}
    }
    request
}

/// Compares the answers to its creation, and returns what to count it as.
async fn compare_watch(ours: &mut Side, theirs: &mut Side, watch: pb::WatchCreateRequest) -> &'static str {
    let mut watch = pb::WatchCreateRequest { start_revision: 0, ..watch };
    straighten(&watch.key, &mut watch.range_end);
    let answer = async |side: &mut Side| {
        side.watch(std::slice::from_ref(&watch)).await.so_far().into_values().flatten().collect::<String>()
    };
    let our_answer = answer(ours).await;
    let denied = our_answer.contains("permission denied");
    if denied && watch.range_end == "\0" {
        return "a watch to the end of the keys, of which 3.5.1 checks only the first";
    }
    assert_eq!(our_answer, answer(theirs).await, "caulk (left) and etcd (right) differ on {watch:?}");
    if denied { "refused" } else { "allowed" }
}

/// `CAULK_TEST_SEED` chooses other requests.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_requests_are_allowed_and_refused_alike_while_permissions_change() {
    let mut requests =
        Requests::new(std::env::var("CAULK_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let (cluster, etcd) = (cluster(), etcd());
    let mut gateways = [cluster[0].endpoint(), etcd[0].endpoint()].map(Gateway::new);
    gateways.iter_mut().for_each(|gateway| drop(gateway.run(SETUP)));
    let (mut ours, mut theirs) =
        (Side::connect(cluster.endpoints()).await, Side::connect(etcd.endpoints()).await);
    let mut counts: BTreeMap<(String, &str), usize> = BTreeMap::new();
    for step in 0..6000 {
        let who = ["root", "ann", "bob", "root", "ann", "bob", "ann", "bob", "root", "ann", "-"][step % 11];
        [ours.token, theirs.token] = gateways.each_ref().map(|gateway| gateway.token(who));
        let request = next_request(&mut requests, step);
        let our_answer = ours.send(request.clone()).await;
        let denied = our_answer.as_ref().is_err_and(|(code, text)| {
            *code == Code::PermissionDenied || text == "etcdserver: user name is empty"
        });
        let laxity = known_laxity(&request, who != "-").filter(|_| denied && who != "root");
        if laxity.is_none() {
            let their_answer = theirs.send(request.clone()).await;
            assert_eq!(
                our_answer, their_answer,
                "caulk (left) and etcd (right) differ for {who} on {request:?}"
            );
        }
        if who != "root" {
            let kind = format!("{request:?}").split('(').next().unwrap().to_owned();
            *counts
                .entry((kind, laxity.unwrap_or(if denied { "refused" } else { "allowed" })))
                .or_default() += 1;
        }
        requests.revision = theirs.revision;
        if step % 10 == 0 && who != "-" {
            let verdict = compare_watch(&mut ours, &mut theirs, requests.watch()).await;
            *counts.entry(("Watch".into(), verdict)).or_default() += 1;
        }
    }
    println!("{counts:#?}");
    for kind in ["Range", "Put", "Delete", "Txn", "Revoke", "Watch"] {
        assert!(["allowed", "refused"].iter().all(|&how| counts.contains_key(&(kind.into(), how))), "{kind}");
    }
}
