//! From a real etcd that is in use to caulk, and back.

use crate::backups::{EVERYTHING, populate, restored};
use crate::etcdctl::{command, etcdctl, json};
use crate::tools::{PATIENCE, Running, cluster, etcd, fail, installed_folder, post, start_etcd, succeed};
use caulk_lab::cluster::{Cluster, poll, program};
use rustix::process::Signal;
use serde_json::Value;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

fn follow(source: &Cluster) -> Running {
    follow_with(source, std::process::Stdio::inherit())
}

fn follow_with(source: &Cluster, errors: impl Into<std::process::Stdio>) -> Running {
    let mut import = program("caulk").unwrap();
    import
        .stderr(errors)
        .args(["import", "--follow", "--endpoints", &source[0].endpoint()])
        .arg(source.dir().join("backup"));
    let import = Running::new(&mut import);
    expect(&import, "Following etcd");
    import
}

#[track_caller]
fn expect(import: &Running, words: &str) {
    let [line] = import.lines();
    assert!(line.starts_with(words), "{line}");
}

fn finish(import: &Running, source: &Cluster) -> Cluster {
    import.signal(Signal::USR1);
    expect(import, "Wrote");
    let copy = restored(&source.dir().join("backup"), 1, |_| String::new());
    assert_eq!(json(&copy, EVERYTHING)["kvs"], json(source, EVERYTHING)["kvs"]);
    copy
}

fn grant(cluster: &Cluster, id: u64, ttl: u64) {
    assert_eq!(post(&cluster[0].endpoint(), "lease/grant", &format!(r#"{{"ID":{id},"TTL":{ttl}}}"#)).0, 200);
}

#[test]
fn a_move_under_load_keeps_every_key_revision_and_lease() {
    let mut drill = program("caulk-lab").unwrap();
    drill.args("move-from-etcd --keys 20000 --leases 1000 --rate 500 --etcd".split(' '));
    assert!(succeed(drill.arg(installed_folder().join("etcd")), "").contains("are equal"));
}

#[test]
fn following_outlasts_a_restart_of_etcd_and_sees_what_no_watch_shows() {
    let mut source = etcd();
    populate(&source);
    grant(&source, 1, 500);
    grant(&source, 2, 500);
    grant(&source, 4, 500);
    let import = follow(&source);

    source[0].crash();
    source.start(&[0]).unwrap();
    for words in ["put b 1", "del a", "lease revoke 1", "lease revoke 2", "lease revoke 4"] {
        etcdctl(&source, words);
    }
    grant(&source, 2, 700);
    grant(&source, 3, 900);
    grant(&source, 4, 800);
    etcdctl(&source, "put --lease 4 c 1");

    let copy = finish(&import, &source);
    for (lease, words) in [(1, "already expired"), (2, "TTL(700s)"), (3, "TTL(900s)"), (4, "TTL(800s)")] {
        assert!(etcdctl(&copy, &format!("lease timetolive {lease}")).contains(words), "lease {lease}");
    }
}

#[test]
fn following_outlasts_a_compaction_of_what_it_had_yet_to_copy() {
    let mut source = etcd();
    populate(&source);
    let import = follow(&source);
    import.signal(Signal::STOP);
    source[0].crash();
    source.start(&[0]).unwrap();
    etcdctl(&source, "del a");
    etcdctl(&source, &format!("compact {}", crate::backups::revision(&json(&source, "put b 1"))));
    import.signal(Signal::CONT);
    finish(&import, &source);
}

/// Its watch would go on once the new history had reached the same revision.
#[test]
fn following_fails_if_the_revision_of_etcd_falls() {
    let mut source = etcd();
    populate(&source);
    let mut import = follow(&source);
    source[0].crash();
    std::fs::remove_dir_all(&source[0].data_dir).unwrap();
    source.start(&[0]).unwrap();
    assert!(!import.exit().success());
}

/// The new history has the old one's revision, count of keys and lease, and its watch has nothing to tell.
#[test]
fn following_notices_that_etcd_has_used_its_revisions_again() {
    for (value, ttl) in [("other", 500), ("same", 700)] {
        let mut source = etcd();
        grant(&source, 1, 500);
        etcdctl(&source, "put --lease 1 a same");
        let import = follow(&source);
        import.signal(Signal::STOP);
        source[0].crash();
        std::fs::remove_dir_all(&source[0].data_dir).unwrap();
        start_etcd(&mut source);
        grant(&source, 1, ttl);
        etcdctl(&source, &format!("put --lease 1 a {value}"));
        import.signal(Signal::CONT);
        let copy = finish(&import, &source);
        assert!(etcdctl(&copy, "lease timetolive 1").contains(&format!("TTL({ttl}s)")));
    }
}

/// When it starts, etcd 3.5.1 does not load a lease with the highest id.
#[test]
fn an_import_fails_if_etcd_has_lost_a_lease_and_kept_its_keys() {
    let mut source = etcd();
    grant(&source, i64::MAX as u64, 500);
    etcdctl(&source, &format!("put --lease {:x} left-behind 1", i64::MAX));
    // After a crash it might replay the put without the lease, and so lose the key too.
    source[0].stop();
    start_etcd(&mut source);
    let mut import = program("caulk").unwrap();
    import.args(["import", "--endpoints", &source[0].endpoint()]).arg(source.dir().join("backup"));
    fail(&mut import, "left-behind");
    etcdctl(&source, "put left-behind 1");
    succeed(&mut import, "");
}

/// Leases go on ending in etcd after the last copy, and its watchers see that.
#[test]
fn a_revision_that_etcd_uses_after_the_import_is_compacted_in_caulk() {
    let source = etcd();
    let lease = populate(&source);
    let copy = finish(&follow(&source), &source);
    let seen = crate::backups::revision(&json(&source, &format!("lease revoke {lease}")));
    (0..3).for_each(|_| drop(etcdctl(&copy, "put b 1")));
    fail(&mut command(&copy.endpoints(), &format!("get b --rev {}", seen + 1)), "compacted");
}

/// An etcd whose file takes long enough to write for a test to come in between.
fn large_etcd() -> Cluster {
    let source = etcd();
    for n in 0..30 {
        succeed(&mut command(&source.endpoints(), &format!("put large-{n}")), &"v".repeat(1 << 20));
    }
    source
}

/// Whether an import of [`large_etcd`] is writing the keys, and so has its last look at etcd before it.
fn is_writing(source: &Cluster) -> bool {
    source.dir().join("backup.part").metadata().is_ok_and(|part| part.len() < 30 << 20)
}

/// Orders the end, and pauses the import for `change` whenever it is found writing. Returns what it says next.
fn finish_despite(import: &Running, source: &Cluster, mut change: impl FnMut()) -> String {
    import.signal(Signal::USR1);
    let began = std::time::Instant::now();
    loop {
        if let Some(line) = import.line_by_now() {
            return line;
        }
        assert!(began.elapsed() < PATIENCE, "nothing is written");
        if is_writing(source) {
            import.signal(Signal::STOP);
            change();
            import.signal(Signal::CONT);
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

/// etcd never gives these leases more than a second, so each revocation looks like an expiry.
#[test]
fn an_import_leaves_out_every_lease_that_ends_while_it_writes() {
    let source = large_etcd();
    let (import, endpoint) = (follow(&source), source[0].endpoint());
    (1..=20).for_each(|lease| grant(&source, lease, 2));
    let (mut next, mut left, mut writing) = (1, 20, None);
    let line = finish_despite(&import, &source, || {
        // Once in each writing of the file.
        let part = source.dir().join("backup.part").metadata().map(|part| part.ino()).ok();
        if std::mem::replace(&mut writing, part) != part {
            post(&endpoint, "lease/revoke", &format!(r#"{{"ID":{next}}}"#));
            left -= u64::from(is_writing(&source));
            next += 1;
        }
    });
    assert!(line.starts_with("Wrote"), "{line}");
    let kept = caulk_server::backup::load(&source.dir().join("backup")).unwrap().store.lease_count();
    assert!(kept <= left && line.contains(&format!("and {kept} lease")), "{left} were left: {line}");
}

/// Its time is so short that it might have run out meanwhile.
#[test]
fn an_import_does_not_leave_out_the_keys_of_a_lease_that_etcd_loses_while_it_writes() {
    let mut source = large_etcd();
    let errors = source.dir().join("errors");
    let mut import = follow_with(&source, std::fs::File::create(&errors).unwrap());
    grant(&source, i64::MAX as u64, 2);
    post(&source[0].endpoint(), "kv/put", &format!(r#"{{"key":"bG9zdA==","lease":"{}"}}"#, i64::MAX));
    import.signal(Signal::USR1);
    let (file, began) = (source.dir().join("backup"), std::time::Instant::now());
    while !is_writing(&source) && !file.exists() && began.elapsed() < PATIENCE {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    import.signal(Signal::STOP);
    source[0].stop();
    start_etcd(&mut source);
    std::thread::sleep(std::time::Duration::from_secs(1));
    import.signal(Signal::CONT);
    if !import.exit().success() {
        let printed = std::fs::read_to_string(errors).unwrap();
        assert!(printed.contains("whose leases it has lost") && printed.contains(r#""lost""#), "{printed}");
    } else if etcdctl(&source, "get lost").contains("lost") {
        assert_eq!(caulk_server::backup::load(&file).unwrap().store.key_count(), 31);
    }
}

#[test]
fn an_import_does_not_finish_while_the_users_are_changed() {
    let source = large_etcd();
    etcdctl(&source, "role add leaving");
    let (import, mut is_in_time) = (follow(&source), None);
    let line = finish_despite(&import, &source, || {
        is_in_time.get_or_insert_with(|| {
            etcdctl(&source, "role delete leaving");
            is_writing(&source)
        });
    });
    assert!(line.contains("still being written to") || is_in_time != Some(true), "{line}");
}

#[test]
fn an_import_leaves_out_a_renewed_lease_that_is_revoked_while_it_writes() {
    let source = large_etcd();
    let on_lease = r#"{"key":"YWNjZXNz","lease":1}"#;
    let _renewing = std::iter::repeat_with(|| {
        post(&source[0].endpoint(), "lease/grant", r#"{"ID":1,"TTL":3}"#);
        let renewing = Running::new(&mut command(&source.endpoints(), "lease keep-alive 1"));
        (post(&source[0].endpoint(), "kv/put", on_lease).0 == 200).then_some(renewing)
    })
    .take(10)
    .find_map(|renewing| renewing)
    .expect("the lease never lasts");
    let import = follow(&source);
    // By now the lease would have run out, but for its renewals.
    std::thread::sleep(std::time::Duration::from_secs(3));

    let (file, part) = (source.dir().join("backup"), source.dir().join("backup.part"));
    import.signal(Signal::USR1);
    let began = std::time::Instant::now();
    while !part.exists() && !file.exists() {
        assert!(began.elapsed() < PATIENCE, "nothing is written");
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    import.signal(Signal::STOP);
    post(&source[0].endpoint(), "lease/revoke", r#"{"ID":1}"#);
    let is_in_time = is_writing(&source);
    import.signal(Signal::CONT);
    let [line] = import.lines();
    let has_noticed = line.contains("30 keys and 0 leases") || line.contains("still being written to");
    assert!(has_noticed || !is_in_time, "{line}");
}

#[test]
fn an_import_does_not_finish_while_etcd_is_written_to() {
    let source = etcd();
    // So that to write and check the file takes far longer than a put.
    (1..2000).for_each(|lease| grant(&source, lease, 500));
    let (import, endpoint, stop) = (follow(&source), source[0].endpoint(), AtomicBool::new(false));
    let [verdict] = std::thread::scope(|scope| {
        scope.spawn(|| {
            let put = || post(&endpoint, "kv/put", r#"{"key":"Yg=="}"#);
            let began = std::time::Instant::now();
            while !stop.load(Relaxed) && began.elapsed() < PATIENCE {
                put();
            }
        });
        poll(PATIENCE, || (!etcdctl(&source, "get b").is_empty()).then_some(())).unwrap();
        import.signal(Signal::USR1);
        let verdict = import.lines();
        stop.store(true, Relaxed);
        verdict
    });
    assert!(verdict.contains("still being written to") && !source.dir().join("backup").exists(), "{verdict}");
    expect(&import, "Following etcd");
    finish(&import, &source);
}

fn export(source: &Cluster, target: &Cluster) -> Command {
    let mut export = program("caulk").unwrap();
    export.args(["export", "--endpoints", &source.endpoints().join(","), "--to", &target[0].endpoint()]);
    export
}

fn key_count(cluster: &Cluster) -> u64 {
    let (_, answer) =
        post(&cluster[0].endpoint(), "kv/range", r#"{"key":"AA==","range_end":"AA==","count_only":true}"#);
    answer["count"].as_str().map_or(0, |count| count.parse().unwrap())
}

/// One field of each key, in the order that `words` ask for.
fn column(cluster: &Cluster, words: &str, field: &str) -> Vec<Value> {
    json(cluster, words)["kvs"].as_array().unwrap().iter().map(|kv| kv[field].clone()).collect()
}

#[test]
fn an_export_keeps_keys_leases_and_the_order_of_a_locks_queue() {
    let (source, target) = (cluster(), etcd());
    let lease = populate(&source);
    for batch in 0..5 {
        let puts: String = (0..100).map(|n| format!("put key-{batch}-{n} {n}\n")).collect();
        succeed(&mut command(&source.endpoints(), "txn"), &format!("\n{puts}\n\n"));
    }
    // As `etcdctl lock` would leave them, in another order than that of the keys.
    for id in [3, 1, 2] {
        grant(&source, id, 600);
        etcdctl(&source, &format!("put --lease {id} lock/{id} waiting"));
    }
    grant(&target, 1, 100);

    let printed = succeed(&mut export(&source, &target), "");
    assert!(printed.contains("Exported and verified 505 keys and 5 leases at revision 14."), "{printed}");
    // The five leases have yet to run out in the source.
    assert!(printed.contains("--bump-revision 20 --mark-compacted"), "{printed}");
    for field in ["key", "value", "lease"] {
        assert_eq!(column(&target, EVERYTHING, field), column(&source, EVERYTHING, field));
    }
    assert!(etcdctl(&target, &format!("lease timetolive {lease}")).contains("TTL(500s)"));
    assert!(etcdctl(&target, "lease timetolive 1").contains("TTL(600s)"));
    let queue = "get --prefix lock/ --sort-by CREATE";
    assert_eq!(column(&target, queue, "lease"), [3, 1, 2]);
    assert!(column(&target, queue, "create_revision").is_sorted_by(|a, b| a.as_i64() < b.as_i64()));

    fail(&mut export(&source, &target), "already has 505 keys");
    (0..21).for_each(|_| drop(etcdctl(&target, "put bump 1")));
    succeed(command(&target.endpoints(), "del --from-key").arg(""), "");
    assert!(succeed(&mut export(&source, &target), "").contains("no client will see the revision fall"));
}

#[test]
fn an_export_keeps_the_order_of_a_queue_however_its_keys_are_named() {
    let (source, target) = (cluster(), etcd());
    // The lease in decimal, as npm's `etcd3` writes it, and the two directories of the Go client's `RWMutex`.
    for (id, key) in [(0x12, "queue/18"), (0x13, "queue/write/5"), (0x10, "queue/16"), (0x11, "queue/read/7")]
    {
        grant(&source, id, 600);
        etcdctl(&source, &format!("put --lease {id:x} {key} waiting"));
    }
    succeed(&mut export(&source, &target), "");
    let queue = "get --prefix queue/ --sort-by CREATE";
    assert_eq!(column(&target, queue, "lease"), [0x12, 0x13, 0x10, 0x11]);
    assert!(column(&target, queue, "create_revision").is_sorted_by(|a, b| a.as_i64() < b.as_i64()));
}

#[test]
fn an_export_fails_if_a_lease_is_revoked_meanwhile() {
    let (source, target) = (cluster(), etcd());
    grant(&source, 1, 86400);
    etcdctl(&source, "put --lease 1 access granted");
    // Those who wait for a lock are written one by one, which leaves time to come in between.
    grant(&source, 2, 600);
    for batch in 0..30 {
        let puts: String = (0..100).map(|n| format!("put --lease=2 lock-{batch}-{n}/2 waiting\n")).collect();
        succeed(&mut command(&source.endpoints(), "txn"), &format!("\n{puts}\n\n"));
    }
    let exported = || key_count(&target);
    let export = export(&source, &target).stderr(std::process::Stdio::piped()).spawn().unwrap();
    let signal =
        |signal| rustix::process::kill_process(rustix::process::Pid::from_child(&export), signal).unwrap();
    poll(PATIENCE, || (exported() > 0).then_some(())).expect("nothing is exported");
    signal(Signal::STOP);
    let is_in_time = exported() < 3001;
    etcdctl(&source, "lease revoke 1");
    signal(Signal::CONT);
    let output = export.wait_with_output().unwrap();
    let has_failed =
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("was written to");
    assert!(has_failed || !is_in_time, "{output:?}");
}

#[test]
fn an_export_fails_if_etcd_loses_a_lease_while_it_waits_for_the_cluster() {
    let (mut source, target) = (cluster(), etcd());
    grant(&source, 1, 600);
    // These are written one by one, which leaves time to come in between.
    for batch in 0..3 {
        let puts: String = (0..100).map(|n| format!("put --lease=1 lock-{batch}-{n} waiting\n")).collect();
        succeed(&mut command(&source.endpoints(), "txn"), &format!("\n{puts}\n\n"));
    }
    let export = export(&source, &target).stderr(std::process::Stdio::piped()).spawn().unwrap();
    poll(PATIENCE, || (key_count(&target) > 0).then_some(())).expect("nothing is exported");
    source.all().into_iter().for_each(|node| source[node].pause());
    let is_in_time = key_count(&target) < 300;
    poll(PATIENCE, || (key_count(&target) == 300).then_some(())).expect("the export is stuck");
    // If it is still verifying after this, it fails for that reason.
    std::thread::sleep(std::time::Duration::from_millis(300));
    etcdctl(&target, "lease revoke 1");
    source.all().into_iter().for_each(|node| source[node].resume());
    let output = export.wait_with_output().unwrap();
    let has_failed =
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("is incomplete");
    assert!(has_failed || !is_in_time, "{output:?}");
}
