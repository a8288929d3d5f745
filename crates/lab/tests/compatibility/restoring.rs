//! What the members of a restored cluster settle among themselves, at its first start.

use crate::backups::{populate, restore, restored, revision, save};
use crate::etcdctl::{command, etcdctl, json};
use crate::tools::{PATIENCE, Running, cluster, fail, succeed};
use caulk_lab::cluster::{Cluster, Node, Options};
use caulk_node::State;
use std::process::Command;

fn without_initial_cluster(node: &Node) -> Command {
    let usual = node.command().unwrap();
    let mut words: Vec<_> = usual.get_args().collect();
    let at = words.iter().position(|&word| word == "--initial-cluster").unwrap();
    words.drain(at..at + 2);
    let mut command = Command::new(usual.get_program());
    command.args(words);
    command
}

/// As etcd's guide to a recovery does it.
#[test]
fn members_that_were_named_to_restore_need_not_be_named_again() {
    let source = cluster();
    let (file, copy) = (save(&source), Cluster::new(&Options { nodes: 3, ..Options::default() }).unwrap());
    let members = Vec::from_iter(copy[0].peers.iter().map(|(name, at)| format!("{name}=http://{at}")));
    for node in copy.all().into_iter().map(|i| &copy[i]) {
        let flags = format!("--name {} --initial-cluster {}", node.name, members.join(","));
        succeed(&mut restore(&file, &node.data_dir, &flags), "");
        node.inspect().unwrap();
    }
    let start = |i| Running::new(&mut without_initial_cluster(&copy[i]));
    let status = |i: usize| caulk_lab::cluster::status_at(&copy[i].endpoint());
    // The second time they have only their logs to go by.
    for value in ["first", "second"] {
        let _running = [0, 1, 2].map(start);
        let is_led = |i| status(i).is_ok_and(|status| status.leader.is_some() && status.loaded);
        caulk_lab::cluster::poll(PATIENCE, || (0..3).all(is_led).then_some(())).expect("no leader");
        assert!((0..3).all(|i| status(i).unwrap().members.len() == 3));
        succeed(&mut command(&copy.endpoints()[..1], &format!("put a {value}")), "");
        assert_eq!(succeed(&mut command(&copy.endpoints()[2..], "get a"), ""), format!("a\n{value}\n"));
    }

    let stray = Cluster::new(&Options { nodes: 1, ..Options::default() }).unwrap();
    succeed(&mut restore(&file, &stray[0].data_dir, &format!("--initial-cluster {}", members.join(","))), "");
    fail(&mut stray[0].command().unwrap(), "names other members");
}

#[test]
fn nothing_follows_from_the_file_and_the_flags_and_no_revision_is_used_twice() {
    let source = cluster();
    populate(&source);
    let file = save(&source);
    let mut copy = restored(&file, 3, |_| String::new());
    let (before, seen) = (copy[0].status().unwrap(), revision(&json(&copy, "put a 3")));

    copy.crash(&copy.all());
    for i in copy.all() {
        copy[i].wipe().unwrap();
        succeed(
            &mut restore(&file, &copy[i].data_dir, &format!("--run-dir {}", copy[i].run_dir.display())),
            "",
        );
    }
    copy.start(&copy.all()).unwrap();
    copy.wait_until_serving(&copy.all()).unwrap();
    copy.wait_for_leader().unwrap();
    let after = copy[0].status().unwrap();
    assert!(before.cluster_id != after.cluster_id && before.directory != after.directory);
    assert!(revision(&json(&copy, "get a")) > seen + 1);
    fail(&mut command(&copy.endpoints(), &format!("get a --rev {}", seen + 1)), "compacted");
}

#[test]
fn a_bump_beyond_the_clock_is_obeyed() {
    let copy = restored(&save(&cluster()), 1, |_| format!("--bump-revision {}", 1_i64 << 52));
    assert!(revision(&json(&copy, "get a")) > 1 << 52);
}

#[test]
fn a_member_that_is_restored_a_second_time_does_not_pass_for_the_first() {
    let source = cluster();
    let file = save(&source);
    let mut copy = restored(&file, 3, |_| String::new());
    copy.wait_until_serving(&copy.all()).unwrap();
    etcdctl(&copy, "put a 1");
    copy[0].power_loss().unwrap();
    copy[0].wipe().unwrap();
    succeed(&mut restore(&file, &copy[0].data_dir, &format!("--run-dir {}", copy[0].run_dir.display())), "");
    copy.start(&[0]).unwrap();
    let is_told = |status: &caulk_node::Status| {
        status.state == State::Waiting && status.detail.contains("began without this directory")
    };
    copy.wait_for(&[0], "a refusal", PATIENCE, is_told).unwrap();

    // As it advises.
    copy[0].crash();
    copy[0].wipe().unwrap();
    copy.start(&[0]).unwrap();
    copy.wait_until_serving(&[0]).unwrap();
    assert_eq!(succeed(&mut command(&copy.endpoints()[..1], "get a"), ""), "a\n1\n");
}

#[test]
fn no_cluster_is_restored_beside_one_that_still_calls() {
    let mut old = cluster();
    let file = save(&old);
    old[0].power_loss().unwrap();
    old[0].wipe().unwrap();
    succeed(&mut restore(&file, &old[0].data_dir, ""), "");
    let _alone = Running::new(&mut without_initial_cluster(&old[0]));
    let endpoint = old[0].endpoint();
    let settled = |is_settled: fn(&caulk_node::Status) -> bool| {
        caulk_lab::cluster::poll(PATIENCE, || {
            caulk_lab::cluster::status_at(&endpoint).ok().filter(is_settled)
        })
    };
    let status = settled(|it| it.takes_writes || it.detail.contains("a running cluster calls")).unwrap();
    assert!(!status.takes_writes);

    old.crash(&old.all_but(&[0]));
    settled(|it| it.takes_writes).expect("it does not go on once the old cluster has stopped");
}
