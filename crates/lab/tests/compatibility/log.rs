//! The log service, from the shell.

use crate::tools::{PATIENCE, Running, cluster, fail, run, start, succeed};
use caulk_lab::cluster::{Cluster, Options, poll, program};
use std::process::Command;

fn log(cluster: &Cluster, node: usize, words: &str) -> Command {
    let mut command = program("caulk").unwrap();
    command.arg("log").args(words.split(' ')).args(["--endpoints", &cluster[node].endpoint()]);
    command
}

#[test]
fn records_come_back_in_order_with_their_receipts_from_any_node() {
    let cluster = cluster();
    let tail = Running::new(&mut log(&cluster, 0, "tail --from 0"));
    let receipts = succeed(&mut log(&cluster, 1, "append"), "one\ntwo\n");
    let receipts = receipts.clone() + &succeed(&mut log(&cluster, 2, "append three"), "");
    let receipts: Vec<_> = receipts.lines().collect();
    let lines: Vec<_> =
        receipts.iter().zip(["one", "two", "three"]).map(|(r, text)| format!("{r} {text}")).collect();

    assert_eq!(tail.lines::<3>()[..], lines);
    assert_eq!(succeed(&mut log(&cluster, 3, "read"), ""), lines.join("\n") + "\n");
    let (second, _) = receipts[1].split_once(':').unwrap();
    assert_eq!(succeed(&mut log(&cluster, 4, &format!("read --from {second} --limit 1 --raw")), ""), "two");
}

#[test]
fn a_receipt_from_another_history_is_contradicted_and_blocks_an_append() {
    let cluster = cluster();
    let receipt = succeed(&mut log(&cluster, 0, "append one"), "").trim().to_owned();
    assert_eq!(succeed(&mut log(&cluster, 1, &format!("check {receipt}")), ""), "in history\n");
    succeed(&mut log(&cluster, 2, &format!("append two --after {receipt}")), "");

    let (index, hash) = receipt.split_once(':').unwrap();
    for forged in [format!("{index}:{}", "0".repeat(32)), format!("1000000:{hash}")] {
        fail(&mut log(&cluster, 3, &format!("check {forged}")), "contradicted");
        fail(&mut log(&cluster, 4, &format!("append three --after {forged}")), "contradicted");
    }
    assert_eq!(succeed(&mut log(&cluster, 0, "read --raw"), ""), "onetwo");
}

#[test]
fn records_age_out_and_reading_below_the_rest_says_so() {
    let args = ["--retain-bytes=1MB", "--segment-bytes=256KB"].map(String::from).to_vec();
    let cluster = start(Cluster::new(&Options { args, ..Options::default() }).unwrap());
    let receipt = succeed(&mut log(&cluster, 0, "append old"), "").trim().to_owned();
    let trimmed = || {
        succeed(&mut log(&cluster, 0, "append"), &format!("{}\n", "x".repeat(100_000)).repeat(5));
        (run(&mut log(&cluster, 0, &format!("check {receipt}")), "").1 == "trimmed\n").then_some(())
    };
    poll(PATIENCE, trimmed).expect("the record was never trimmed");
    fail(&mut log(&cluster, 0, "read --from 1"), "have been trimmed");
    assert!(succeed(&mut log(&cluster, 0, "read --limit 1 --raw"), "").starts_with("xxx"));
}

#[test]
fn a_tail_moves_to_another_node_without_a_gap_or_a_repeat() {
    let mut cluster = cluster();
    let leader = cluster.wait_for_leader().unwrap();
    let doomed = (leader + 1) % 5;
    let words = format!("tail --endpoints {}", cluster[doomed].endpoint());
    let tail = Running::new(&mut log(&cluster, leader, &words));
    for record in ["before", "after"] {
        let receipt = succeed(&mut log(&cluster, leader, &format!("append {record}")), "");
        assert_eq!(tail.lines(), [format!("{} {record}", receipt.trim())]);
        cluster.crash(&[doomed]);
    }
}

/// With the leader's nonce and the checksums' seed, a client could store a value that passes for an entry.
#[test]
fn no_receipt_or_lease_id_is_a_quick_hash_of_what_the_log_keeps_secret() {
    let cluster = start(Cluster::new(&Options { nodes: 1, ..Options::default() }).unwrap());
    let lease = crate::etcdctl::json(&cluster, "lease grant 500")["ID"].as_u64().unwrap();
    let receipt = succeed(&mut log(&cluster, 0, "append landmark"), "");
    let (index, shown) = receipt.trim().split_once(':').unwrap();
    let shown = u128::from_str_radix(shown, 16).unwrap().to_be_bytes();

    let files = cluster[0].data_dir.read_dir().unwrap().map(|file| file.unwrap().path());
    let first = files.filter(|file| file.file_name().unwrap().to_str().unwrap().starts_with("log-")).min();
    let bytes = std::fs::read(first.unwrap()).unwrap();
    let end = memchr::memmem::find(&bytes, b"landmark").unwrap();
    // The format has the layout of a header.
    let header = &bytes[end - end % 4096..];
    assert_eq!(header[40..48], index.parse::<u64>().unwrap().to_le_bytes());
    let nonce = u64::from_le_bytes(header[32..40].try_into().unwrap());
    let with_nonce = |offset: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&offset.to_le_bytes(), nonce) >> 1;
    let lease_gives_it_away = (0..end as u64).any(|offset| with_nonce(offset) == lease);
    assert_eq!((lease_gives_it_away, header[4..20] == shown), (false, false));
}

#[test]
fn a_restored_cluster_contradicts_the_old_ones_receipts_even_after_a_trim_and_a_restart() {
    let source = cluster();
    let file = crate::backups::save(&source);
    let old = succeed(&mut log(&source, 0, "append lost"), "").trim().to_owned();
    let mut copy = crate::backups::restored(&file, 1, |_| "--bump-revision 1000000000".into());
    let own = succeed(&mut log(&copy, 0, "append own"), "").trim().to_owned();
    let trimmed = || {
        succeed(&mut log(&copy, 0, "append"), &format!("{}\n", "x".repeat(20_000)).repeat(10));
        (run(&mut log(&copy, 0, &format!("check {own}")), "").1 == "trimmed\n").then_some(())
    };
    poll(PATIENCE, trimmed).expect("the record was never trimmed");
    copy[0].crash();
    copy.start(&[0]).unwrap();
    copy.wait_for_leader().unwrap();
    fail(&mut log(&copy, 0, &format!("check {old}")), "contradicted");
    fail(&mut log(&copy, 0, &format!("append next --after {old}")), "contradicted");
}

/// As after a forced recovery, the same indexes hold other entries.
#[test]
fn a_tail_that_comes_to_another_history_fails_and_skips_nothing() {
    use std::io::BufRead;
    let one = || start(Cluster::new(&Options { nodes: 1, ..Options::default() }).unwrap());
    let (mut old, mut new) = (one(), one());
    let receipt = succeed(&mut log(&old, 0, "append old"), "");
    let receipts = succeed(&mut log(&new, 0, "append"), &"new\n".repeat(20));
    let mut tail = log(&old, 0, "tail");
    let mut tail = tail.stdout(std::process::Stdio::piped()).spawn().unwrap();
    let mut lines = std::io::BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    let first = lines.next();
    old[0].crash();
    new[0].crash();
    new[0].client_address = old[0].client_address;
    new.start(&[0]).and_then(|()| new.wait_for_leader()).unwrap();
    let second = lines.next();
    if second.is_some() {
        tail.kill().unwrap();
    }
    assert!(!tail.wait().unwrap().success());
    assert_eq!((first, second), (Some(format!("{} old", receipt.trim())), None));

    fail(&mut log(&new, 0, &format!("read --after {}", receipt.trim())), "contradicted");
    let beyond = format!("1000000:{}", "0".repeat(32));
    fail(&mut log(&new, 0, &format!("read --after {beyond}")), "contradicted");
    let last_but_one = receipts.lines().nth(18).unwrap();
    assert_eq!(succeed(&mut log(&new, 0, &format!("read --raw --after {last_but_one}")), ""), "new");
}

/// H1145.
#[test]
fn commands_pass_over_a_first_endpoint_that_is_cut_off_from_its_peers() {
    let cluster = start(Cluster::new(&Options { nodes: 3, links: true, ..Options::default() }).unwrap());
    let receipt = succeed(&mut log(&cluster, 0, "append first"), "");
    cluster.cut_off(&[0]);
    cluster.wait_for(&[0], "no leader", PATIENCE, |status| status.leader.is_none()).unwrap();
    let endpoints = [0, 1, 2].map(|node| cluster[node].endpoint()).join(",");
    let caulk = |words: &str| {
        succeed(program("caulk").unwrap().args(words.split(' ')).args(["--endpoints", &endpoints]), "")
    };
    let folder = tempfile::tempdir().unwrap();
    // Each waits for a request's timeout there.
    std::thread::scope(|all| {
        all.spawn(|| caulk("log append second"));
        all.spawn(|| assert!(caulk("log read").contains("first")));
        all.spawn(|| caulk(&format!("log check {}", receipt.trim())));
        all.spawn(|| caulk("finalize"));
        all.spawn(|| caulk(&format!("import {}/copy", folder.path().display())));
        all.spawn(|| fail(&mut log(&cluster, 0, "append third"), "was not appended"));
    });
    cluster.heal();
    assert_eq!(caulk("log read --raw"), "firstsecond");
}
