//! `caulk fleet restore`, and the shipping of backups.

use super::trial::{Trial, WAIT};
use crate::{Running, post, run};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, Program, poll};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

const FILE: &str = "\
racks: {r1: 'm[1-2]', r2: 'm[3-4]', r3: 'm[5-6]'}
machine: {ports: 30000-30099}
settings: {segment-bytes: 1MB, quota-backend-bytes: 512MB, fsync-window: 200ms}
clusters:
  a: {voters: 3}
  b: {voters: 3, keepers: 0}
";

/// It fails while `off_site` has a file named `down`.
fn shipping_to(off_site: &Path) -> String {
    let to = off_site.display();
    let copy = format!(r#"install -D "$1" "{to}/$2.new" && mv "{to}/$2.new" "{to}/$2""#);
    let ship = format!(r#"test -d "$TRIAL_DIR" && ! test -e {to}/down && {copy}"#);
    format!("{FILE}backups: {{to: /mnt/backups, changes: 1s, ship-every: 1s, ship: '{ship}'}}\n")
}

fn url(trial: &Trial, cluster: &str) -> Result<String> {
    Ok(trial.members()?[cluster][0].1.replace("https", "http"))
}

/// Digits are base64 too.
fn put(url: &str, key: u32) -> Result<()> {
    let body = json!({"key": format!("{key:08}"), "value": format!("{key:04000}")}).to_string();
    poll(PROMISED_RECOVERY, || post(url, "/v3/kv/put", &body).ok()).map(drop).context("it takes no write")
}

fn keys(trial: &Trial, cluster: &str) -> Result<Vec<u32>> {
    let url = url(trial, cluster)?;
    let all = poll(PROMISED_RECOVERY, || {
        post(&url, "/v3/kv/range", r#"{"key": "AA==", "range_end": "AA=="}"#).ok()
    });
    let all: Value = serde_json::from_str(&all.context("it cannot be read")?)?;
    let mut keys = Vec::new();
    for pair in all["kvs"].as_array().into_iter().flatten() {
        let key = pair["key"].as_str().context("no key")?.parse()?;
        ensure!(pair["value"] == format!("{key:04000}"));
        keys.push(key);
    }
    Ok(keys)
}

fn service(trial: &Trial) -> Result<Running> {
    Ok(Running(trial.command("fleet backup --metrics backup.prom")?.stdout(Stdio::null()).spawn()?))
}

fn shipped_until(trial: &Trial, cluster: &str) -> Option<SystemTime> {
    let series = format!("caulk_backup_shipped_timestamp_seconds{{cluster=\"{cluster}\"}} ");
    let page = fs::read_to_string(trial.path("backup.prom")).ok()?;
    Some(
        UNIX_EPOCH + Duration::from_secs(page.lines().find_map(|it| it.strip_prefix(&series)?.parse().ok())?),
    )
}

/// Returns a time before which all is shipped.
fn wait_until_shipped(trial: &Trial, cluster: &str) -> Result<SystemTime> {
    let now = SystemTime::now();
    poll(PROMISED_RECOVERY, || shipped_until(trial, cluster).filter(|&at| at >= now))
        .context("nothing is shipped")
}

/// A site that has nothing but the fleet file and what was shipped.
fn new_site(file: &str, off_site: &Path) -> Result<Trial> {
    let trial = Trial::without_members()?;
    run(Command::new("cp").arg("-r").arg(off_site).arg(trial.path("backups")))?;
    trial.started(file)
}

/// Kills it later and later, and then lets it finish.
fn persist(trial: &Trial, line: &str) -> Result<String> {
    for step in 0..12 {
        let _run = Running(trial.command(line)?.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        thread::sleep(Duration::from_millis(2 + 2 * step * step));
    }
    trial.caulk(0, line)
}

#[test]
fn a_lost_site_comes_back_from_what_was_shipped_and_its_return_harms_nothing() -> Result<()> {
    let off_site = tempfile::tempdir()?;
    let file = &shipping_to(off_site.path());
    let (old, is_lost) = (&Trial::found(file)?, AtomicBool::new(false));
    let old_service = service(old)?;
    // For each cluster, when each key was acknowledged.
    let (acknowledged, promised) = thread::scope(|scope| {
        let load = scope.spawn(|| {
            let (urls, mut times) = ([url(old, "a")?, url(old, "b")?], [Vec::new(), Vec::new()]);
            while !is_lost.load(Relaxed) {
                for (url, times) in urls.iter().zip(&mut times) {
                    put(url, times.len() as u32)?;
                    times.push(SystemTime::now());
                }
                thread::sleep(Duration::from_millis(50));
            }
            anyhow::Ok(times)
        });
        let promised =
            ["a", "b"].map(|it| wait_until_shipped(old, it).and_then(|_| wait_until_shipped(old, it)));
        drop(old_service);
        is_lost.store(true, Relaxed);
        (load.join().expect("it does not panic"), promised)
    });
    old.order("power-off m[1-6]")?;

    let new = &new_site(file, off_site.path())?;
    let restored: Value = serde_json::from_str(&persist(new, "fleet restore --accept-loss --json")?)?;
    old.order("power-on m[1-6]")?;
    let _old_service = service(old)?;
    persist(new, &format!("fleet apply {WAIT}"))?;
    let mut expected = BTreeMap::new();
    for ((name, times), promised) in ["a", "b"].into_iter().zip(acknowledged?).zip(promised) {
        let (said, keys) = (&restored["clusters"][name], keys(new, name)?);
        let moment = humantime::parse_rfc3339(said["moment"].as_str().context("no moment")?)?;
        let due = times.iter().filter(|&&at| at < moment).count();
        ensure!(moment >= promised? && due > 0 && keys.len() >= due && said["keys"] == keys.len(), "{said}");
        ensure!(keys.iter().copied().eq(0..keys.len() as u32), "{keys:?}");
        ensure!(new.lock()?["clusters"][name]["state"] != old.lock()?["clusters"][name]["state"]);
        expected.insert(name, keys);
    }
    new.comes_to_say(1, "fleet status", "2 with no backup")?;
    ensure!(fs::read_dir(new.path("backups/_restoring"))?.count() == 0);

    // Both sites ship to the same place, and the old one has the last word.
    let new_service = service(new)?;
    put(&url(new, "a")?, 7001)?;
    wait_until_shipped(new, "a")?;
    drop(new_service);
    put(&url(old, "a")?, 7002)?;
    wait_until_shipped(old, "a")?;
    expected.get_mut("a").context("no a")?.push(7001);
    ensure!(keys(new, "a")? == expected["a"]);
    fs::write(off_site.path().join("down"), "")?;
    new.order("power-off m[1-6]")?;
    old.says(1, "fleet backup --once", "`ship` failed for a/backup-")?;
    let third = new_site(file, off_site.path())?;
    // Each has a write that the other lacks, and nothing but a lock could say which is meant.
    let line = "fleet restore --accept-loss --only cluster=a";
    let serial = new.lock()?["clusters"]["a"]["restored"]["serial"].clone();
    third.says(3, line, &format!("Add --serial {serial} for"))?;
    third.says(0, &format!("{line} --serial {serial}"), "backups/a@")?;
    third.caulk(0, &format!("fleet apply --only cluster=a {WAIT}"))?;
    ensure!(keys(&third, "a")? == expected["a"]);
    Ok(())
}

#[test]
fn a_cluster_is_restored_to_a_moment_beside_its_old_directories_and_only_with_consent() -> Result<()> {
    // Placement goes by the machines' names, which other.yaml changes. With one machine in a rack, it comes out the same.
    let racks = FILE.replace("[1-2]", "[1-1]").replace("[3-4]", "[2-2]").replace("[5-6]", "[3-3]");
    let file = format!("{racks}backups: {{to: /mnt/backups}}\n");
    let trial = &Trial::found(&file)?;
    let (before, old_url) = (trial.lock()?, url(trial, "b")?);
    put(&old_url, 1)?;
    trial.comes_to_say(0, "fleet backup --once --only cluster=b", "Backed up 1")?;
    thread::sleep(Duration::from_secs(1));
    let moment = humantime::format_rfc3339_millis(SystemTime::now());
    put(&old_url, 2)?;
    trial.comes_to_say(0, "fleet backup --once --only cluster=b", "Backed up 1")?;

    trial.says(3, "fleet restore --accept-loss", "a, b: members answer")?;
    fs::write(trial.path("other.yaml"), trial.by_address(&file.replace("'m[", "' m["))?.replace("' ", "'"))?;
    let without_a_lock = "fleet restore --accept-loss --file other.yaml --lock other.lock";
    trial.says(3, without_a_lock, "a, b: members answer")?;
    trial.order("power-off m[1-3]")?;
    trial.says(3, "fleet restore --accept-loss", "has no backup for that moment")?;
    trial.says(2, "fleet restore --at 2", "a revision is one cluster's")?;
    trial.says(2, "fleet restore --only cluster=c", "no cluster c")?;
    trial.says(3, "fleet restore --only cluster=b --at 2", "b: 1 key as of")?;
    let preview = trial.caulk(3, "fleet restore --only cluster=b")?;
    ensure!(preview.contains("b: 2 keys as of") && preview.contains("stay off"), "{preview}");
    ensure!(
        trial.lock()? == before
            && !trial.path("other.lock").exists()
            && !trial.path("backups/_restoring").exists()
    );

    let old_files = || {
        let dirs = (0..3).filter_map(|it| before["clusters"]["b"]["members"][it]["dir"].as_str());
        let files = dirs.flat_map(fs::read_dir).flatten().flatten();
        BTreeMap::from_iter(files.map(|it| (it.path(), fs::read(it.path()).ok())))
    };
    let (untouched, line) =
        (old_files(), format!("fleet restore --only cluster=b --accept-loss --at {moment}"));
    trial.says(0, &line, "stay off")?;
    let ordered = trial.lock()?;
    trial.says(0, &line, "b: 1 key as of")?;
    ensure!(trial.lock()? == ordered && ordered["clusters"]["a"] == before["clusters"]["a"]);
    trial.order("power-on m[1-3]")?;
    trial.comes_to_say(3, "fleet status", "being restored")?;
    let endpoints =
        trial.members()?["b"].iter().map(|it| it.1.replace("https", "http")).collect::<Vec<_>>().join(",");
    trial.says(1, &format!("init --endpoints {endpoints}"), "awaits a backup")?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    ensure!(keys(trial, "b")? == [1] && url(trial, "b")? != old_url);
    ensure!(!untouched.is_empty() && old_files() == untouched);
    trial.says(3, &line, "b: members answer")?;

    // Its new token is found again if the lock is lost.
    fs::write(trial.path("listing"), format!("b {endpoints}\n"))?;
    trial.comes_to_say(
        0,
        "fleet plan --file other.yaml --lock other.lock --adopt listing --write",
        "adopt    1  b",
    )?;
    let adopted: Value = serde_json::from_slice(&fs::read(trial.path("other.lock"))?)?;
    ensure!(adopted["clusters"]["b"]["restored"]["serial"] == ordered["serial"]);
    Ok(())
}

/// W1802.
#[test]
fn a_lock_from_before_a_restore_neither_hides_the_restored_cluster_nor_gives_its_ports_away() -> Result<()> {
    let trial = &Trial::found(&format!("{}backups: {{to: /mnt/backups}}\n", FILE.replace("  a:", "#")))?;
    trial.comes_to_say(0, "fleet backup --once", "Backed up 1")?;
    fs::copy(trial.path("fleet.lock"), trial.path("old.lock"))?;
    trial.order("power-off m[1-6]")?;
    trial.caulk(0, "fleet restore --accept-loss")?;
    trial.order("power-on m[1-6]")?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;

    let again = "fleet restore --accept-loss --lock old.lock";
    trial.says(3, again, "b: members answer")?;
    trial.comes_to_say(0, "fleet backup --once", "Backed up 1")?;
    trial.says(3, again, "b: members answer")?;
    trial.order("power-off m[1-6]")?;
    fs::copy(trial.path("fleet.lock"), trial.path("newest.lock"))?;
    trial.says(0, "fleet restore --accept-loss --lock newest.lock", "backups/b@")?;
    trial.says(3, again, "the lock is old, or that restore was given up")?;
    let serial = &trial.lock()?["clusters"]["b"]["restored"]["serial"];
    // A copy that lacks the restored cluster's folder does not pass for all that there is, by either record.
    let (folder, members) = (trial.path(format!("backups/b@{serial}")), trial.path("backups/_members"));
    fs::rename(&folder, trial.path("folder"))?;
    trial.says(3, again, "is missing or empty")?;
    fs::rename(&members, trial.path("members"))?;
    trial.says(3, "fleet restore --accept-loss", "is missing or empty")?;
    fs::rename(trial.path("folder"), folder)?;
    fs::rename(trial.path("members"), members)?;
    trial.says(0, &format!("{again} --serial {serial}"), "backups/b@")?;
    let endpoints = trial.caulk(0, "fleet render prometheus --lock old.lock")?;
    for (_, url) in &trial.members()?["b"] {
        ensure!(!endpoints.contains(url.trim_start_matches("https://")), "{url} is in {endpoints}");
    }
    Ok(())
}

#[test]
fn neither_a_new_backup_machine_nor_a_damaged_file_costs_the_copy_a_write() -> Result<()> {
    let off_site = tempfile::tempdir()?;
    let file = &shipping_to(off_site.path()).replace("  a:", "#");
    let (old, mut written) = (&Trial::found(file)?, 0..);
    let mut write_and_ship = |times: usize| {
        let _service = service(old)?;
        for key in written.by_ref().take(times) {
            put(&url(old, "b")?, key)?;
            wait_until_shipped(old, "b")?;
        }
        anyhow::Ok(())
    };
    let backups = || {
        let paths = fs::read_dir(old.path("backups/b")).into_iter().flatten().flatten().map(|it| it.path());
        Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "caulk")))
    };
    write_and_ship(4)?;
    fs::rename(old.path("backups"), old.path("former"))?;
    write_and_ship(2)?;
    let cut = backups().pop().context("no backup")?;
    let whole = fs::read(&cut)?;
    fs::write(&cut, &whole[..whole.len() / 2])?;
    let mending = service(old)?;
    poll(PROMISED_RECOVERY, || (backups().len() > 1).then_some(())).context("no new backup is taken")?;
    drop(mending);
    write_and_ship(1)?;
    old.order("power-off m[1-6]")?;

    ensure!(fs::read(off_site.path().join(cut.strip_prefix(old.path("backups"))?))? == whole);
    let new = new_site(file, off_site.path())?;
    new.says(0, "fleet restore --accept-loss", "b: 7 keys")?;
    new.says(3, "fleet restore --at 3", "b: 2 keys")
}

#[test]
fn members_that_cannot_be_asked_are_not_taken_for_gone() -> Result<()> {
    let file = format!("{}backups: {{to: /mnt/backups}}\n", super::trial::FILE.replace("  cell", "#"));
    let (trial, stranger) = (&Trial::found(&file)?, Trial::start(&file)?);
    trial.comes_to_say(0, "fleet backup --once", "Backed up 1")?;
    let [cert, key] = ["cert", "key"].map(|it| stranger.path(format!("tls/{it}.pem")));
    let (before, line) = (trial.lock()?, "fleet restore --accept-loss --timeout 30s");
    trial.says(3, &format!("{line} --cert {} --key {}", cert.display(), key.display()), "may still run")?;

    // As the kernel does for a member that is paused.
    trial.order("power-off m[1-6]")?;
    let (machine, url) = &trial.members()?["small"][0];
    let _paused = std::net::TcpListener::bind(url.trim_start_matches("https://"))?;
    trial.says(3, "fleet restore --accept-loss", "may still run")?;
    ensure!(trial.lock()? == before);
    fs::write(trial.path("fleet.yaml"), format!("{file}retire:\n  {machine}: dead\n"))?;
    trial.says(0, "fleet restore --accept-loss", "2 old members, for this reason: Connection refused")
}

#[test]
fn without_a_lock_the_members_are_looked_for_where_their_backups_say_and_no_hold_comes_back() -> Result<()> {
    let off_site = tempfile::tempdir()?;
    let file = &shipping_to(off_site.path()).replace("  a:", "#").replace("changes: 1s, ", "");
    let old = &Trial::found(file)?;
    old.caulk(0, &format!("fleet hold {} --allow-slow --for 30m {WAIT}", old.members()?["b"][0].0))?;
    old.comes_to_say(0, "fleet backup --once", "Backed up 1")?;
    let new = &new_site(file, off_site.path())?;
    new.says(3, "fleet restore --accept-loss --timeout 30s", "b: members answer")?;
    old.order("power-off m[1-6]")?;
    new.caulk(0, "fleet restore --accept-loss")?;
    new.caulk(0, &format!("fleet apply {WAIT}"))?;
    let url = url(new, "b")?;
    let leases =
        poll(PROMISED_RECOVERY, || post(&url, "/v3/lease/leases", "{}").ok()).context("no answer")?;
    ensure!(leases.contains("header") && !leases.contains("ID"), "{leases}");
    Ok(())
}

#[test]
fn a_restore_that_has_lost_a_machine_says_how_to_go_on() -> Result<()> {
    let file = format!("{}backups: {{to: /mnt/backups}}\n", FILE.replace("  a:", "#"));
    let trial = &Trial::found(&file)?;
    put(&url(trial, "b")?, 1)?;
    trial.comes_to_say(0, "fleet backup --once", "Backed up 1")?;
    trial.order("power-off m[1-6]")?;
    trial.caulk(0, "fleet restore --accept-loss")?;
    // As `apply` leaves it before it sends the first piece.
    let mut lock = trial.lock()?;
    lock["clusters"]["b"]["state"] = "begun".into();
    fs::write(trial.path("fleet.lock"), lock.to_string())?;
    let dead = trial.members()?["b"][0].0.clone();
    fs::write(trial.path("fleet.yaml"), format!("{file}retire:\n  {dead}: dead\n"))?;
    trial.says(2, "fleet plan --write", "run `caulk fleet restore` again")?;
    trial.says(1, "fleet apply --wait 0s", "run `caulk fleet restore` again")?;
    trial.caulk(0, "fleet restore --accept-loss")?;
    trial.order("power-on m[1-6]")?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    ensure!(keys(trial, "b")? == [1]);
    Ok(())
}

#[test]
fn a_fleet_begins_with_etcds_snapshots() -> Result<()> {
    let trial = &Trial::start(&format!("{}backups: {{to: /mnt/backups}}\n", FILE.replace("  a:", "#")))?;
    let tools =
        PathBuf::from(std::env::var_os("CAULK_TEST_PYTHON").context("run this through `cargo xtask test`")?);
    let mut etcd = Cluster::new(&Options {
        nodes: 1,
        program: Program::Etcd(tools.join("etcd")),
        ..Options::default()
    })?;
    etcd.start(&[0])?;
    put(&etcd[0].endpoint(), 1)?;
    let line = "fleet restore --from-etcd . --accept-loss";
    trial.says(3, line, "cannot use ./b.db")?;
    let mut save = Command::new(tools.join("etcdctl"));
    run(save.args(["--endpoints", &etcd[0].endpoint(), "snapshot", "save"]).arg(trial.path("b.db")))?;
    trial.says(0, line, "b: 1 key as of its snapshot")?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    ensure!(keys(trial, "b")? == [1]);

    trial.comes_to_say(0, "fleet backup --once", "Backed up 1")?;
    trial.order("power-off m[1-6]")?;
    trial.says(3, line, "has backups from its time on caulk")?;
    fs::rename(trial.path("backups"), trial.path("unmounted"))?;
    trial.says(3, line, "cannot read")
}

/// W1740.
#[test]
fn a_cluster_that_is_restored_by_hand_is_adopted_with_the_keepers_that_wait_for_it() -> Result<()> {
    let trial = &Trial::found(&format!("{}backups: {{to: /mnt/backups}}\n", FILE.replace("  b:", "#")))?;
    trial.comes_to_say(0, "fleet backup --once", "Backed up 1")?;
    trial.order("power-off m[1-6]")?;
    fs::remove_dir_all(trial.path("machines"))?;
    let backup = fs::read_dir(trial.path("backups/a"))?.next().context("no backup")??.path();
    let before = trial.lock()?["clusters"]["a"].clone();
    for member in 0..3 {
        let dir = before["members"][member]["dir"].as_str().context("no directory")?;
        trial.caulk(0, &format!("restore {} --data-dir {dir}", backup.display()))?;
    }
    trial.order("power-on m[1-6]")?;
    fs::write(
        trial.path("listing"),
        format!("a {}\n", super::urls(&trial.members()?["a"]).join(",").replace("https", "http")),
    )?;
    trial.comes_to_say(0, "fleet plan --adopt listing --write", "adopt    1  a")?;
    trial.says(0, &format!("fleet apply {WAIT}"), "Added or removed 2 keepers")?;
    ensure!(trial.lock()?["clusters"]["a"]["keepers"] == before["keepers"]);
    Ok(())
}
