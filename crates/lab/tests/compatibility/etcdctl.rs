//! Every etcdctl command that a control plane's operators use.

use crate::tools::{PATIENCE, Running, cluster, fail, installed, succeed};
use caulk_lab::cluster::{Cluster, poll};
use serde_json::Value;
use std::process::Command;

pub fn command(endpoints: &[String], words: &str) -> Command {
    let mut command = installed("etcdctl");
    command.args(["--command-timeout=30s", "--dial-timeout=30s", "--endpoints", &endpoints.join(",")]);
    command.args(words.split(' '));
    command
}

#[track_caller]
pub fn etcdctl(cluster: &Cluster, words: &str) -> String {
    succeed(&mut command(&cluster.endpoints(), words), "")
}

#[track_caller]
pub fn json(cluster: &Cluster, words: &str) -> Value {
    serde_json::from_str(&etcdctl(cluster, &format!("-w json {words}"))).unwrap()
}

fn background(cluster: &Cluster, words: &str) -> Running {
    Running::new(&mut command(&cluster.endpoints(), words))
}

fn wait_for_keys(cluster: &Cluster, prefix: &str, count: u64) {
    let counted = || json(cluster, &format!("get --prefix {prefix}"))["count"].as_u64().unwrap_or(0);
    poll(PATIENCE, || (counted() == count).then_some(())).expect("the keys never came to that number");
}

#[test]
fn put_get_del_txn_and_compact() {
    let cluster = cluster();
    for (endpoint, key) in cluster.endpoints().into_iter().zip(["a", "b", "c", "d", "e"]) {
        assert_eq!(succeed(&mut command(&[endpoint], &format!("put k/{key} {key}")), ""), "OK\n");
    }
    assert_eq!(etcdctl(&cluster, "put k/a new --prev-kv"), "OK\nk/a\na\n");
    assert_eq!(etcdctl(&cluster, "get k/a --rev 2"), "k/a\na\n");
    assert_eq!(
        etcdctl(&cluster, "get k/ --prefix --order DESCEND --sort-by MODIFY --limit 2"),
        "k/a\nnew\nk/e\ne\n"
    );
    assert_eq!(etcdctl(&cluster, "del k/d --from-key"), "2\n");

    let txn = || {
        succeed(
            &mut command(&cluster.endpoints(), "txn"),
            "value(\"k/b\") = \"b\"\n\nput k/b x\n\nget k/b\n\n",
        )
    };
    assert_eq!(txn(), "SUCCESS\n\nOK\n");
    assert_eq!(txn(), "FAILURE\n\nk/b\nx\n");

    assert_eq!(etcdctl(&cluster, "compact 7"), "compacted revision 7\n");
    assert_eq!(etcdctl(&cluster, "get k/e --rev 7"), "k/e\ne\n");
    fail(&mut command(&cluster.endpoints(), "get k/a --rev 6"), "required revision has been compacted");
    fail(&mut command(&cluster.endpoints(), "get k/a --rev 99"), "required revision is a future revision");
}

#[test]
fn a_watch_replays_history_and_goes_on_when_the_leader_is_killed() {
    let mut cluster = cluster();
    etcdctl(&cluster, "put w/1 old");
    let watch = background(&cluster, "watch w/ --prefix --rev 1 --prev-kv");
    assert_eq!(watch.lines(), ["PUT", "w/1", "old"]);

    let leader = cluster.wait_for_leader().unwrap();
    cluster.crash(&[leader]);
    let successor = cluster.wait_for_leader().unwrap();
    succeed(&mut command(&[cluster[successor].endpoint()], "del w/1"), "");
    assert_eq!(watch.lines(), ["DELETE", "w/1", "old", "w/1", ""]);
}

#[test]
fn a_lease_is_kept_alive_listed_and_revoked_and_another_expires() {
    let cluster = cluster();
    let grant = |ttl| etcdctl(&cluster, &format!("lease grant {ttl}")).split(' ').nth(1).unwrap().to_owned();
    let lease = grant(600);
    etcdctl(&cluster, &format!("put held v --lease {lease}"));
    let renewed = etcdctl(&cluster, &format!("lease keep-alive --once {lease}"));
    assert_eq!(renewed, format!("lease {lease} keepalived with TTL(600)\n"));
    assert!(etcdctl(&cluster, &format!("lease timetolive --keys {lease}")).contains("attached keys([held])"));
    assert_eq!(etcdctl(&cluster, "lease list"), format!("found 1 leases\n{lease}\n"));
    etcdctl(&cluster, &format!("lease revoke {lease}"));
    assert_eq!(etcdctl(&cluster, "get held"), "");
    fail(&mut command(&cluster.endpoints(), &format!("lease revoke {lease}")), "requested lease not found");

    etcdctl(&cluster, &format!("put brief v --lease {}", grant(5)));
    wait_for_keys(&cluster, "brief", 0);
}

#[test]
fn lock_and_elect_admit_one_at_a_time() {
    let cluster = cluster();
    for (words, name) in [("lock mutex", "mutex/"), ("elect office proposal", "office/")] {
        let first = background(&cluster, words);
        let [first_key] = first.lines();
        let second = background(&cluster, words);
        wait_for_keys(&cluster, name, 2);
        assert!(second.is_silent());
        first.interrupt();
        let [second_key] = second.lines();
        assert!(second_key.starts_with(name) && second_key != first_key);
    }
}

#[test]
fn members_endpoints_alarms_and_a_move_of_the_leader() {
    let cluster = cluster();
    etcdctl(&cluster, "put a b");
    let everywhere = |words| {
        let answers = json(&cluster, words).as_array().unwrap().clone();
        assert_eq!(answers.len(), 5);
        answers
    };
    assert!(everywhere("endpoint health").iter().all(|answer| answer["health"] == true));
    let hashes = everywhere("endpoint hashkv --rev 2");
    assert!(hashes.iter().all(|answer| answer["HashKV"]["hash"] == hashes[0]["HashKV"]["hash"]));
    assert_eq!(etcdctl(&cluster, "alarm list"), "");
    etcdctl(&cluster, "defrag");

    let members = json(&cluster, "member list")["members"].clone();
    for i in cluster.all() {
        assert_eq!(members[i]["name"], cluster[i].name);
        assert_eq!(members[i]["clientURLs"][0], cluster[i].endpoint());
    }
    let leader = cluster.wait_for_leader().unwrap();
    for answer in everywhere("endpoint status") {
        assert_eq!(answer["Status"]["leader"], members[leader]["ID"]);
        assert!(answer["Status"]["version"].as_str().unwrap().starts_with("3.6."));
    }

    let successor = (leader + 1) % 5;
    let id = members[successor]["ID"].as_u64().unwrap();
    etcdctl(&cluster, &format!("move-leader {id:x}"));
    assert_eq!(cluster.wait_for_leader().unwrap(), successor);
    etcdctl(&cluster, &format!("member remove {id:x}"));
    assert_ne!(cluster.wait_for_leader().unwrap(), successor);
}

/// Its verdicts on speed belong to the benchmarks. Here it has to run to its end without an error.
#[test]
fn check_perf() {
    let cluster = cluster();
    let (_, printed) = crate::tools::run(&mut command(&cluster.endpoints(), "check perf --load s"), "");
    assert!(printed.contains("Stddev") && !printed.contains("too many errors"), "{printed}");
}
