//! `caulk fleet backup`, by a timer and as a service.

use super::trial::{FILE, Trial, WAIT};
use crate::{Running, wait_for_words};
use anyhow::{Result, ensure};
use std::fs;

#[test]
fn every_cluster_is_backed_up_by_one_shard_and_old_backups_expire() -> Result<()> {
    let file = FILE.replace("cell-[1-2]: {}", "other: {voters: 3, keepers: 0}")
        + "backups: {to: /mnt/backups, keep: 7d}\n";
    let trial = &Trial::found(&file)?;
    let files = |cluster: &str| anyhow::Ok(fs::read_dir(trial.path("backups").join(cluster))?.count());
    fs::create_dir(trial.path("backups"))?;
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
