//! What becomes of the data, the backups and new members across an upgrade.

use crate::keepsakes::Keepsakes;
use crate::step::{Step, expect_version, run, serve_with};
use anyhow::{Context, Result, ensure};
use caulk_lab::clients::Clients;
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};
use std::fs;
use std::time::Duration;

/// All members change their program in one blackout, so that none can get from a peer what it cannot read itself.
pub fn keep_all_that_was_stored(step: Step) -> Result<()> {
    let mut cluster = Cluster::found(&Options { program: serve_with(step.old)?, ..Options::default() })?;
    let keepsakes = Keepsakes::store(&cluster[0])?;
    let backup = back_up(step.old, &cluster, "old")?;

    for is_finalized in [false, true] {
        if is_finalized {
            finalize(step, &cluster)?;
        }
        let all = cluster.all();
        cluster.power_loss_then_resume(&all)?;
        for &member in &all {
            cluster[member].program = serve_with(step.new)?;
            run(step.new, &format!("inspect --data-dir {}", cluster[member].data_dir.display()), true, "")?;
        }
        cluster.start(&all)?;
        for member in all {
            poll(PROMISED_RECOVERY, || cluster[member].is_ready().then_some(()))
                .context("it is not ready")?;
            keepsakes.expect_state(&cluster[member])?;
            keepsakes.expect_history(&cluster[member])?;
        }
    }
    keepsakes.expect_state(&restore(step.new, &backup)?[0])
}

pub fn restore_backups_of_both_versions(step: Step) -> Result<()> {
    // It is founded at the newest version that all its members support.
    let mut cluster =
        Cluster::new(&Options { nodes: 3, program: serve_with(step.new)?, ..Options::default() })?;
    cluster[2].program = serve_with(step.old)?;
    cluster.start(&cluster.all())?;
    cluster.init()?;
    cluster[2].stop();
    cluster[2].program = serve_with(step.new)?;
    cluster.start(&[2])?;
    poll(PROMISED_RECOVERY, || cluster[2].is_ready().then_some(())).context("n3 is not ready")?;

    let before = back_up(step.new, &cluster, "before")?;
    finalize(step, &cluster)?;
    let after = back_up(step.new, &cluster, "after")?;

    run(step.old, &format!("backup verify {after}"), false, &step.refusal())?;
    for (name, file, version) in
        [(step.old, &before, step.from), (step.new, &before, step.from), (step.new, &after, step.to)]
    {
        expect_version(&restore(name, file)?, version)?;
    }
    Ok(())
}

pub fn add_an_old_member(step: Step) -> Result<()> {
    let mut cluster =
        Cluster::found(&Options { nodes: 3, program: serve_with(step.new)?, ..Options::default() })?;
    expect_version(&cluster, step.to)?;
    let added = cluster.add_machine()?;
    cluster.add_learner(cluster[added].peer_address)?;
    step.expect_refusal(&mut cluster[added])?;
    cluster[added].program = serve_with(step.new)?;
    cluster.catch_up_as_learner(added)?;
    expect_version(&cluster, step.to)
}

/// A keeper of each program joins a cluster of both, and they stand in for two voters.
pub fn add_keepers_half_way(step: Step) -> Result<()> {
    let (racks, program) = (&["a", "a", "b", "b", "c"], serve_with(step.old)?);
    let mut cluster = Cluster::found(&Options { racks, program, ..Options::default() })?;
    for member in [0, 1, 2] {
        cluster[member].stop();
        cluster[member].program = serve_with(step.new)?;
        cluster.start(&[member])?;
        poll(PROMISED_RECOVERY, || cluster[member].is_ready().then_some(())).context("it is not ready")?;
    }
    let keepers = [cluster.add_keeper_machine("c")?, cluster.add_keeper_machine("d")?];
    cluster[keepers[0]].program = serve_with(step.new)?;
    cluster.start(&keepers)?;
    cluster.add_keepers(&keepers)?;

    let mut clients = Clients::idle(&cluster, Duration::from_millis(50))?;
    clients.start();
    cluster.power_loss(&[0, 1])?;
    cluster.wait_for(&keepers, "kept entries", PROMISED_RECOVERY, |status| status.log_bytes > 0)?;
    clients.wait_for_write()?;
    cluster.start(&[0, 1])?;
    cluster.wait_until_whole()?;
    let violations = clients.finish(&cluster)?;
    ensure!(violations.is_empty(), "{violations:#?}");
    Ok(())
}

pub fn finalize(step: Step, cluster: &Cluster) -> Result<()> {
    let line = format!("finalize --endpoints {}", cluster.endpoints().join(","));
    run(step.new, &line, true, &format!("version {}", step.to))?;
    expect_version(cluster, step.to)
}

/// Returns the file.
fn back_up(name: &str, cluster: &Cluster, folder: &str) -> Result<String> {
    let (dir, endpoints) = (cluster.dir().join(folder), cluster.endpoints().join(","));
    run(name, &format!("backup take --dir {} --endpoints {endpoints}", dir.display()), true, "Saved")?;
    Ok(fs::read_dir(dir)?.next().context("no backup")??.path().display().to_string())
}

fn restore(name: &str, file: &str) -> Result<Cluster> {
    let mut copy = Cluster::new(&Options { nodes: 1, program: serve_with(name)?, ..Options::default() })?;
    let (data_dir, run_dir) = (copy[0].data_dir.display(), copy[0].run_dir.display());
    run(name, &format!("restore {file} --data-dir {data_dir} --run-dir {run_dir}"), true, "Restored")?;
    copy.start(&[0])?;
    copy.wait_for_leader()?;
    Ok(copy)
}
