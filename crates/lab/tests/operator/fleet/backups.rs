//! `caulk fleet backup`, by a timer and as a service.

use super::trial::{FILE, Trial, WAIT};
use crate::{Running, post, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, poll};
use serde_json::Value;
use std::fs;
use std::time::UNIX_EPOCH;

#[test]
fn every_cluster_is_backed_up_by_one_shard_and_old_backups_expire() -> Result<()> {
    let file = FILE.replace("cell-[1-2]: {}", "other: {voters: 3, keepers: 0}")
        + "backups: {to: /mnt/backups, keep: 7d}\n";
    let trial = &Trial::found(&file)?;
    let files = |cluster: &str| anyhow::Ok(fs::read_dir(trial.path("backups").join(cluster))?.count());
    trial.comes_to_say(1, "fleet status", "2 with no backup in the last 2h")?;
    for shard in ["1/2", "2/2"] {
        trial.comes_to_say(
            0,
            &format!("fleet backup --once --shard {shard} --metrics {}.prom", &shard[..1]),
            "Backed up",
        )?;
    }
    let metrics = fs::read_to_string(trial.path("1.prom"))? + &fs::read_to_string(trial.path("2.prom"))?;
    ensure!(
        metrics.matches("caulk_backup_timestamp_seconds{").count() == 2 && !metrics.contains("} 0\n"),
        "{metrics}"
    );
    trial.says(0, &format!("fleet status {WAIT}"), "Each cluster has a backup")?;
    trial.says(2, "fleet backup --once --shard 3/2", "expected a share")?;

    trial.plan(&file.replace("keep: 7d", "full: 1s, keep: 2s"), "Wrote")?;
    let log = trial.path("backup.log");
    let service =
        Running(trial.command("fleet backup --only cluster=small")?.stdout(fs::File::create(&log)?).spawn()?);
    wait_for_words(&log, "Deleted")?;
    drop(service);
    let kept = files("small")?;
    trial.order("power-off m[1-6]")?;
    trial.says(1, "fleet backup --once", "other, small: taking no writes")?;
    ensure!(kept >= 2 && files("small")? == kept && files("other")? >= 1);
    Ok(())
}

#[test]
fn the_changes_are_followed_from_one_set_of_members_to_the_next() -> Result<()> {
    let file = FILE.replace("  cell", "#").replace("voters: 3", "voters: 3, keepers: 0").replace("tls:", "#")
        + "backups: {to: /mnt/backups, changes: 1s}\n";
    let trial = &Trial::found(&file)?;
    let log = trial.path("backup.log");
    let _service = Running(
        trial.command("fleet backup --metrics backup.prom")?.stdout(fs::File::create(&log)?).spawn()?,
    );
    wait_for_words(&log, "small: Following cluster")?;
    trial.comes_to_say(0, "backup extract --dir backups/small --at latest empty", "0 keys")?;

    let retired = trial.members()?["small"]
        .iter()
        .map(|(machine, _)| format!("  {machine}: drain\n"))
        .collect::<String>();
    trial.plan(&format!("{file}retire:\n{retired}"), "3 members to move")?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    let url = &trial.members()?["small"][0].1.replace("https", "http");
    let write = || {
        post(url, "/v3/kv/put", r#"{"key": "YQ=="}"#)
            .and_then(|_| post(url, "/v3/kv/deleterange", r#"{"key": "YQ=="}"#))
    };
    poll(PROMISED_RECOVERY, || write().ok()).context("it takes no write")?;
    let written_at = UNIX_EPOCH.elapsed()?.as_secs();
    trial.comes_to_say(0, "backup extract --dir backups/small --at 2 moment", "1 key")?;

    let gauge = |name: &str| {
        let (page, series) =
            (fs::read_to_string(trial.path("backup.prom")).ok()?, format!("{name}{{cluster=\"small\"}} "));
        page.lines().find_map(|line| line.strip_prefix(&series)?.parse::<u64>().ok())
    };
    poll(PROMISED_RECOVERY, || {
        gauge("caulk_backup_changes_timestamp_seconds").filter(|&at| at >= written_at)
    })
    .context("the metrics do not say that the write is saved")?;
    ensure!(gauge("caulk_backup_changes_interval_seconds") == Some(1));
    Ok(())
}

#[test]
fn a_port_that_has_passed_to_another_cluster_is_not_followed() -> Result<()> {
    let file = FILE.replace("voters: 3", "voters: 3, keepers: 0").replace("tls:", "#");
    let file = file.replace("cell-[1-2]: {}", "other: {voters: 3, keepers: 0}");
    let trial = &Trial::found(&(file + "backups: {to: /mnt/backups, changes: 1s}\n"))?;
    let mut lock: Value = serde_json::from_str(&fs::read_to_string(trial.path("fleet.lock"))?)?;
    let other = lock["clusters"].as_object_mut().and_then(|all| all.remove("other")).context("no other")?;
    let small = &mut lock["clusters"]["small"];
    let is_free = |it: &&Value| (0..3).all(|own| small["members"][own]["machine"] != it["machine"]);
    let stranger = (0..3).map(|it| &other["members"][it]).find(is_free).context("no machine is free")?;
    small["members"].as_array_mut().context("no members")?.insert(0, stranger.clone());
    small["members"][0]["peer_port"] = 30099.into();
    let id = small["state"]["founded"].as_str().context("no id")?.to_owned();
    fs::write(trial.path("stale.lock"), lock.to_string())?;

    let log = trial.path("backup.log");
    let _service =
        Running(trial.command("fleet backup --lock stale.lock")?.stdout(fs::File::create(&log)?).spawn()?);
    wait_for_words(&log, "Saved and verified")?;
    trial.comes_to_say(0, "backup list --dir backups/small", "Any moment")?;
    trial.says(0, "backup extract --dir backups/small --at latest moment", &format!("It is cluster {id} "))
}

#[test]
fn under_json_the_followers_keep_off_the_standard_output() -> Result<()> {
    let trial = &Trial::found(&(FILE.replace("  cell", "#") + "backups: {to: /mnt/backups, changes: 1s}\n"))?;
    let [out, log] = ["out", "log"].map(|name| trial.path(name));
    let mut service = trial.command("fleet backup --json")?;
    let _service = Running(service.stdout(fs::File::create(&out)?).stderr(fs::File::create(&log)?).spawn()?);
    wait_for_words(&log, "Saved and verified")?;
    fs::read_to_string(out)?.lines().try_for_each(|line| Ok(serde_json::from_str::<Value>(line).map(drop)?))
}

#[test]
fn the_metrics_are_written_while_a_round_lasts() -> Result<()> {
    let trial =
        &Trial::found(&(FILE.replace("  cell", "#") + "backups: {to: /mnt/backups, full: 10s, keep: 1m}\n"))?;
    let (machine, url) = &trial.members()?["small"][0];
    trial.order(&format!("power-off {machine}"))?;
    let _silent = std::net::TcpListener::bind(url.trim_start_matches("https://"))?;
    let _service = Running(trial.command("fleet backup --timeout 10m --metrics backup.prom")?.spawn()?);
    wait_for_words(&trial.path("backup.prom"), "caulk_backup_timestamp_seconds").map(drop)
}

/// W1460.
#[test]
fn a_fleet_that_is_planned_anew_founds_no_cluster_beside_its_backups() -> Result<()> {
    let file = FILE.replace("  cell", "#") + "backups: {to: /mnt/backups}\n";
    let (old, new) = (Trial::found(&file)?, Trial::start(&file)?);
    old.comes_to_say(0, "fleet backup --once", "Backed up")?;
    fs::rename(old.path("backups"), new.path("backups"))?;
    drop(old);

    let (status, found) =
        (new.caulk(3, "fleet status")?, format!("fleet apply --found --timeout 30s {WAIT}"));
    ensure!(status.contains("You: restore") && !status.contains("--found"), "{status}");
    new.says(3, &found, "small has backups of it")?;
    new.says(1, "fleet render kubernetes --found", "small has backups of it")?;
    fs::rename(new.path("backups/small"), new.path("backups/former"))?;
    // A folder that cannot be seen is not an empty one.
    fs::rename(new.path("backups"), new.path("unmounted"))?;
    new.says(3, &found, "it may have backups")?;
    new.says(1, "fleet render kubernetes --found", "it may have backups")?;
    fs::rename(new.path("unmounted"), new.path("backups"))?;
    std::os::unix::fs::symlink("unmounted/small", new.path("backups/small"))?;
    new.says(3, &found, "it may have backups")?;
    fs::remove_file(new.path("backups/small"))?;
    new.says(0, &found, "Founded 1 cluster")
}
