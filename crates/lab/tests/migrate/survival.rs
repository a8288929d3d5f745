//! That all which an old release stored is still there.

use crate::scene::{LEARNER, Scene, VOTERS, sign_in};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, Program, built, poll, program};
use caulk_node::Version;
use std::fs;

crate::stories!(a_cluster_is_migrated_whole_and_then_finalized, a_backup_restores);

fn a_cluster_is_migrated_whole_and_then_finalized(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "stopped")?;
    let everyone = scene.cluster.everyone();
    for &node in &everyone {
        scene.cluster[node].inspect()?;
    }
    scene.start_all("--migrate")?;
    scene.expect_whole(&VOTERS)?;
    scene.expect_version(&everyone, Version::THIRD)?;
    scene.cluster.wait_for_keepers(&scene.cluster.keepers())?;
    let status = scene.cluster[0].status()?;
    ensure!(status.revision_gaps.is_empty() && status.checkpoint_index > 0, "{status:?}");
    let has_caught_up =
        |learner: &caulk_node::Status| learner.learner && learner.last_index >= status.last_index;
    scene.cluster.wait_for(&[LEARNER], "the whole log", PROMISED_RECOVERY, has_caught_up)?;

    scene.run(&VOTERS, "finalize", true)?;
    scene.expect_version(&everyone, Version::FIFTH)?;
    scene.cluster.stop_and_inspect()?;
    scene.start_all("")?;
    scene.expect_whole(&VOTERS)
}

fn a_backup_restores(release: &str) -> Result<()> {
    let scene = Scene::unpack(release, "stopped")?;
    let file = fs::read_dir(scene.unpacked.join("backup"))?.next().context("no backup")??.path();
    let mut copy = Cluster::new(&Options { nodes: 1, ..Options::default() })?;
    let (data_dir, run_dir) = (copy[0].data_dir.display(), copy[0].run_dir.display());
    scene.run(
        &[0],
        &format!("restore {} --data-dir {data_dir} --run-dir {run_dir}", file.display()),
        true,
    )?;
    copy.start(&[0])?;
    poll(PROMISED_RECOVERY, || copy[0].is_ready().then_some(())).with_context(|| copy.describe())?;
    scene.expect_answers(&copy[0], &sign_in(&copy[0], "root")?, false)
}

#[test]
fn the_flag_does_nothing_to_a_cluster_of_release_0_3() -> Result<()> {
    let mut scene = Scene::unpack("0.3", "stopped")?;
    scene.start(&[0, 1, 2, 3], "--migrate")?;
    scene.expect_whole(&[0, 1, 2, 3])?;
    scene.start(&[4], "")?;
    scene.expect_whole(&VOTERS)?;
    scene.expect_version(&VOTERS, Version::THIRD)
}

/// Until it has joined, its messages say version 1.
#[test]
fn a_wiped_member_from_release_0_3_rejoins_members_of_this_one() -> Result<()> {
    let mut scene = Scene::unpack("0.3", "stopped")?;
    scene.cluster[4].power_loss()?;
    scene.cluster[4].wipe()?;
    scene.cluster[4].program = Program::CaulkAt(built("caulk-0.3")?);
    scene.start(&VOTERS, "")?;
    scene.expect_whole(&VOTERS)
}

/// The log still says which version it is at.
#[test]
fn a_directory_of_release_0_3_needs_neither_its_marker_nor_its_metadata() -> Result<()> {
    let mut scene = Scene::unpack("0.3", "stopped")?;
    scene.cluster[0].power_loss()?;
    for name in ["version-3", "meta-0", "meta-1", "meta-2", "meta-3"] {
        fs::remove_file(scene.cluster[0].data_dir.join(name))?;
    }
    scene.start(&[0], "")?;
    scene.expect_version(&[0], Version::THIRD)
}

#[test]
fn a_fleet_keeps_its_lock_and_can_be_given_the_flag() -> Result<()> {
    for release in ["0.2", "0.3"] {
        let dir = &Scene::unpack(release, "stopped")?;
        let fleet = |line: &str| {
            let output =
                program("caulk")?.arg("fleet").args(line.split(' ')).current_dir(&dir.unpacked).output()?;
            ensure!(output.status.success(), "fleet {line}: {}", String::from_utf8_lossy(&output.stderr));
            Ok(output.stdout)
        };
        let (endpoints, file) =
            (fs::read(dir.unpacked.join("endpoints.json"))?, dir.unpacked.join("fleet.yaml"));
        ensure!(fleet("render endpoints")? == endpoints, "the lock of {release} reads otherwise");
        fs::write(&file, fs::read_to_string(&file)?.replace("settings: {", "settings: {migrate: true, "))?;
        fleet("plan --write")?;
        ensure!(fleet("render endpoints")? == endpoints, "the plan has moved a member");
        ensure!(String::from_utf8(fleet("render kubernetes --image caulk")?)?.contains("migrate"));
    }
    Ok(())
}
