//! From `etcdctl snapshot save`, or from a running etcd, to a new cluster.

use crate::etcdctl::{command, etcdctl, json};
use crate::tools::{PATIENCE, cluster, etcd, fail, post, succeed};
use caulk_lab::cluster::{Cluster, Options, poll, program};
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

pub const EVERYTHING: &str = "get --from-key !";

pub fn save(cluster: &Cluster) -> PathBuf {
    let file = cluster.dir().join("backup");
    succeed(&mut command(&cluster.endpoints()[..1], &format!("snapshot save {}", file.display())), "");
    file
}

pub fn restore(file: &Path, data_dir: &Path, flags: &str) -> Command {
    let mut command = program("caulk").unwrap();
    command.arg("restore").arg(file).arg("--data-dir").arg(data_dir).args(flags.split_whitespace());
    command
}

/// `flags` gives each member's, from its name.
pub fn restored(file: &Path, nodes: usize, flags: impl Fn(&str) -> String) -> Cluster {
    let args = ["--segment-bytes=64KiB", "--retain-bytes=512KiB"].map(String::from).into();
    let mut cluster = Cluster::new(&Options { nodes, args, ..Options::default() }).unwrap();
    for i in cluster.all() {
        let flags = format!("--run-dir {} {}", cluster[i].run_dir.display(), flags(&cluster[i].name));
        succeed(&mut restore(file, &cluster[i].data_dir, &flags), "");
    }
    cluster.start(&cluster.all()).unwrap();
    cluster.wait_for_leader().unwrap();
    cluster
}

/// Keys with several versions, one deleted, one on a lease, and a lease with none. Returns the first lease.
pub fn populate(cluster: &Cluster) -> String {
    let grant = || format!("{:x}", json(cluster, "lease grant 500")["ID"].as_i64().unwrap());
    let (lease, _) = (grant(), grant());
    for words in ["put a 1", "put a 2", "put gone 1", &format!("put --lease {lease} held 1"), "del gone"] {
        etcdctl(cluster, words);
    }
    lease
}

pub fn revision(answer: &Value) -> i64 {
    answer["header"]["revision"].as_i64().unwrap()
}

/// Returns the revision that the copy began at.
fn expect_same(source: &Cluster, copy: &Cluster, lease: &str) -> i64 {
    let (theirs, ours) = (json(source, EVERYTHING), json(copy, EVERYTHING));
    assert_eq!(ours["kvs"], theirs["kvs"]);
    // It is the time at which the copy first started, which was after the source did.
    let year_2025 = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(1_735_689_600);
    let at = |time: SystemTime| time.duration_since(year_2025).unwrap().as_micros() as i64 / 10;
    let made = source[0].data_dir.parent().unwrap().metadata().unwrap().modified().unwrap();
    assert!((at(made)..at(SystemTime::now())).contains(&revision(&ours)), "{ours}");
    assert_ne!(ours["header"]["cluster_id"], theirs["header"]["cluster_id"]);
    assert!(etcdctl(copy, "lease list").contains("found 2 leases"));
    assert!(etcdctl(copy, &format!("lease timetolive {lease}")).contains("granted with TTL(500s)"));

    // History begins with the backup, and the first change still knows what it replaced.
    let start = revision(&ours);
    fail(&mut command(&copy.endpoints(), &format!("get a --rev {}", start - 1)), "compacted");
    assert_eq!(revision(&json(copy, "put a 3")), start + 1);
    etcdctl(copy, &format!("lease revoke {lease}"));
    assert_eq!(etcdctl(copy, "get held"), "");
    start
}

#[test]
fn a_restored_cluster_has_the_keys_and_leases_and_lives_on() {
    let source = cluster();
    let lease = populate(&source);
    let members = "n1=http://h:1,n2=http://h:2,n3=http://h:3,n4=http://h:4,n5=http://h:5";
    let mut copy = restored(&save(&source), 5, |name| {
        format!("--name {name} --initial-cluster {members} --bump-revision 1000000 --mark-compacted")
    });
    let start = expect_same(&source, &copy, &lease);
    let logs = String::from_iter(copy.all().iter().map(|&i| std::fs::read_to_string(&copy[i].log).unwrap()));
    assert!(logs.contains("after the restored backup") && !logs.contains("too few voters"), "{logs}");

    // From the log on disk, since nothing is left in memory.
    let all = copy.all();
    copy.power_loss_then_resume(&all).unwrap();
    copy.start(&all).unwrap();
    copy.wait_for_leader().unwrap();
    assert_eq!(etcdctl(&copy, &format!("get a --rev {start}")), "a\n2\n");

    copy[0].power_loss().unwrap();
    copy[0].wipe().unwrap();
    copy.start(&[0]).unwrap();
    let first = copy[1].status().unwrap().first_index;
    let trimmed = poll(PATIENCE, || {
        (0..20).for_each(|_| _ = post(&copy[1].endpoint(), "kv/put", r#"{"key":"Yg=="}"#));
        (copy[1].status().unwrap().first_index > first).then_some(())
    });
    trimmed.expect("the log is never trimmed");
    copy.wait_until_whole().unwrap();
    assert_eq!(succeed(&mut command(&copy.endpoints()[..1], "get a --consistency s"), ""), "a\n3\n");
    copy.stop_and_inspect().unwrap();
}

#[test]
fn the_file_and_a_directory_are_enough() {
    for nodes in [1, 3] {
        let source = cluster();
        let lease = populate(&source);
        let mut copy = restored(&save(&source), nodes, |_| String::new());
        expect_same(&source, &copy, &lease);
        copy.stop_and_inspect().unwrap();
    }
}

#[test]
fn a_damaged_backup_and_a_directory_in_use_are_refused() {
    let mut source = cluster();
    populate(&source);
    let (file, target) = (save(&source), source.dir().join("restored"));
    fail(&mut restore(&file, &source[0].data_dir, ""), "in use");
    source[0].stop();
    let run_dir = format!("--run-dir {}", source[0].run_dir.display());
    fail(&mut restore(&file, &source[0].data_dir, &run_dir), "not empty");
    source[0].inspect().unwrap();

    // Each is in range alone, and their sum is not.
    fail(
        &mut restore(&file, &target, &format!("--bump-revision {}", (1_u64 << 58) - 1)),
        "nothing was changed",
    );
    assert!(!target.exists());

    let whole = std::fs::read(&file).unwrap();
    let mut flipped = whole.clone();
    flipped[40] ^= 1;
    for (bytes, words) in [(&flipped[..], "damaged"), (&whole[..512], "damaged"), (&[0; 544], "not a backup")]
    {
        std::fs::write(&file, bytes).unwrap();
        fail(&mut restore(&file, &target, ""), words);
        assert!(!target.exists());
    }
}

#[test]
fn an_import_keeps_etcds_revisions_versions_and_leases() {
    let source = etcd();
    // More than two pages.
    for batch in 0..21 {
        let puts: String = (0..100).map(|n| format!("put key-{batch}-{n} {n}\n")).collect();
        succeed(&mut command(&source.endpoints(), "txn"), &format!("\n{puts}\n\n"));
    }
    let lease = populate(&source);
    let file = source.dir().join("backup");
    let mut import = program("caulk").unwrap();
    import.arg("import").arg(&file).args(["--endpoints", &source[0].endpoint()]);
    assert!(succeed(&mut import, "").contains("2102 keys and 2 leases at revision 27.\n"));
    expect_same(&source, &restored(&file, 5, |name| format!("--name {name}")), &lease);
}

/// What `caulk-backup@.service` runs, with its own variables and those of the example, in a test's places.
fn backup_service(cluster: &Cluster, dir: &Path) -> Command {
    let unit = include_str!("../../../../deploy/caulk-backup@.service");
    let line = |start: &str| unit.lines().find_map(|line| line.strip_prefix(start)).unwrap();
    let mut service = program("caulk").unwrap();
    service.args(line("ExecStart=/usr/bin/caulk ").split(' '));
    service.env(line("Environment=").split_once('=').unwrap().0, dir);
    for (name, value) in [("CAULK_ENDPOINTS", &*cluster.endpoints().join(",")), ("CAULK_BACKUP_KEEP", "2")] {
        assert!(include_str!("../../../../deploy/backup.env").contains(&format!("\n{name}=")));
        service.env(name, value);
    }
    service
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

#[test]
fn the_timers_command_rotates_only_after_a_good_backup() {
    let mut source = cluster();
    let dir = source.dir().join("backups");
    let lease = populate(&source);
    succeed(&mut backup_service(&source, &dir), "");
    std::fs::write(dir.join("notes"), "not a backup").unwrap();
    source[0].stop();
    source.wait_for_leader().unwrap();
    for _ in 0..2 {
        etcdctl(&source, "put b 1");
        succeed(&mut backup_service(&source, &dir), "");
    }
    let kept = files(&dir);
    let ends = |file: &PathBuf, end| file.to_str().unwrap().ends_with(end);
    assert!(kept.len() == 3 && ends(&kept[0], "-r7.caulk") && ends(&kept[1], "-r8.caulk"), "{kept:?}");
    expect_same(&source, &restored(&kept[1], 1, |_| String::new()), &lease);

    source.crash(&source.all());
    fail(&mut backup_service(&source, &dir), "none was deleted");
    assert_eq!(files(&dir), kept);
    // An emptied cluster must not push out the backups that would bring it back.
    fail(&mut backup_service(&cluster(), &dir), "Was the cluster emptied");
    assert!(kept.iter().all(|file| file.exists()));
}

#[test]
fn another_cluster_with_a_higher_revision_pushes_out_no_backup() {
    let (source, other) = (cluster(), cluster());
    let dir = source.dir().join("backups");
    succeed(&mut backup_service(&source, &dir), "");
    let precious = files(&dir).remove(0);
    for _ in 0..3 {
        etcdctl(&other, "put b 1");
        succeed(&mut backup_service(&other, &dir), "");
    }
    assert!(precious.exists() && files(&dir).len() == 3, "{:?}", files(&dir));
}

#[test]
fn verify_passes_a_whole_backup_and_names_a_damaged_one() {
    let source = cluster();
    populate(&source);
    let (whole, damaged) = (save(&source), source.dir().join("damaged"));
    let mut verify = program("caulk").unwrap();
    let printed = succeed(verify.args(["backup", "verify"]).arg(&whole), "");
    assert!(printed.ends_with("whole, with 2 keys and 2 leases at revision 6\n"));

    let mut bytes = std::fs::read(&whole).unwrap();
    bytes[40] ^= 1;
    std::fs::write(&damaged, bytes).unwrap();
    fail(verify.arg(damaged), "damaged: the backup is damaged");
}
