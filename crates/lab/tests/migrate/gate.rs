//! When an old directory may be changed, and that nothing is until then.

use crate::scene::{LEARNER, Scene, VOTERS};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, Program, built, empty, poll};
use caulk_lab::disk::Rng;
use caulk_node::Version;
use caulk_storage::Unsupported;
use std::fs;
use std::time::Duration;

crate::stories!(
    without_the_flag_a_member_changes_nothing_and_names_both_ways_on,
    nothing_changes_until_the_last_voter_has_the_flag,
    a_voter_can_be_called_gone_and_may_return_all_the_same,
    a_directory_without_metadata_is_not_taken_for_a_new_one,
    a_wiped_voter_needs_the_flag_too,
    a_member_that_was_left_behind_hears_from_release_0_3_when_to_migrate,
);

/// Many rounds of questions, and longer than a node takes to write its hints and its keepsake.
const A_WHILE: Duration = Duration::from_secs(2);

fn expect_exit(scene: &mut Scene, node: usize) -> Result<()> {
    scene.start(&[node], "")?;
    let node = &mut scene.cluster[node];
    let status = poll(PROMISED_RECOVERY, || node.exited()).context("it runs")?;
    node.crash();
    let said = fs::read_to_string(&node.log)?;
    ensure!(status.code() == Some(1) && said.contains(Unsupported::WAYS_ON), "{status}:\n{said}");
    Ok(())
}

fn without_the_flag_a_member_changes_nothing_and_names_both_ways_on(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "stopped")?;
    scene.cluster[1].wipe()?;
    scene.cluster[2].ruin_metadata(&mut Rng::new())?;
    let everyone = scene.cluster.everyone();
    let before = scene.contents(&everyone)?;
    for &node in &everyone {
        scene.cluster[node].program = Program::Caulk;
        expect_exit(&mut scene, node)?;
    }
    scene.expect_unchanged(&everyone, &before)
}

fn nothing_changes_until_the_last_voter_has_the_flag(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "stopped")?;
    let everyone = scene.cluster.everyone();
    let before = scene.contents(&everyone)?;
    // Its flags list n0, and lack n5.
    scene.start(&[0], "--migrate")?;
    scene.expect_wait(&[0], &["n2", "n3", "n4", "n5"])?;
    ensure!(scene.cluster[0].stop().is_some_and(|status| status.success()), "it does not stop cleanly");

    let others = Vec::from_iter(everyone.iter().copied().filter(|&node| node != 4));
    scene.start(&others, "--migrate")?;
    scene.expect_wait(&others, &["n5"])?;
    let report = scene.run(&VOTERS, "status", false)?;
    ensure!(
        report.contains("yet to be migrated, and waits for n5") && report.contains("--migrate-without"),
        "{report}"
    );
    scene.run(&others[..4], "init", false)?;
    std::thread::sleep(A_WHILE);
    ensure!(!scene.cluster[0].is_ready());
    scene.expect_unchanged(&everyone, &before)?;

    scene.start(&[4], "--migrate")?;
    scene.expect_whole(&VOTERS)?;
    scene.expect_version(&everyone, Version::THIRD)
}

fn a_voter_can_be_called_gone_and_may_return_all_the_same(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "stopped")?;
    scene.start(&[0, 1, 2], "--migrate --migrate-without=n5")?;
    scene.expect_wait(&[0, 1, 2], &["n4"])?;
    scene.start(&[3], "--migrate")?;
    scene.expect_whole(&[0, 1, 2, 3])?;

    expect_exit(&mut scene, 4)?;
    scene.start(&[4, LEARNER], "--migrate")?;
    scene.expect_version(&[4, LEARNER], Version::THIRD)?;
    scene.expect_whole(&VOTERS)
}

/// Nothing says its version for sure, and damage alone must not end a process.
fn a_directory_without_metadata_is_not_taken_for_a_new_one(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "stopped")?;
    scene.cluster[0].ruin_metadata(&mut Rng::new())?;
    (0..4).try_for_each(|copy| fs::remove_file(scene.cluster[1].data_dir.join(format!("meta-{copy}"))))?;
    [0, 1].into_iter().try_for_each(|node| empty(&scene.cluster[node].run_dir))?;
    let before = scene.contents(&VOTERS)?;
    scene.start(&[0, 1], "")?;
    scene.start(&[2, 3, 4], "--migrate")?;
    scene.expect_wait(&[2, 3, 4], &["n1", "n2"])?;
    let says_so = |status: &caulk_node::Status| status.migrating && status.detail.contains("caulk finalize");
    scene.cluster.wait_for(&[0, 1], "both ways on", PROMISED_RECOVERY, says_so)?;
    std::thread::sleep(A_WHILE);
    scene.expect_unchanged(&VOTERS, &before)?;

    scene.cluster.crash(&[0, 1]);
    scene.start(&[[0, 1].into(), scene.cluster.keepers()].concat(), "--migrate")?;
    scene.expect_whole(&VOTERS)
}

/// n1 has lost its memo too, and its flags do not list n5.
fn a_wiped_voter_needs_the_flag_too(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "stopped")?;
    [0, 1].into_iter().try_for_each(|node| scene.cluster[node].wipe())?;
    empty(&scene.cluster[0].run_dir)?;
    let before = scene.contents(&[1, 2, 3, 4])?;
    scene.start(&[0], "")?;
    scene.start(&[1, 2, 3, 4], "--migrate")?;
    scene.cluster.wait_for(&[1, 2, 3, 4], "that n1 lacks the flag", PROMISED_RECOVERY, |status| {
        status.waiting_for == ["n1"] && status.detail.contains("without --migrate")
    })?;
    scene.expect_unchanged(&[1, 2, 3, 4], &before)?;

    scene.cluster.crash(&[0]);
    scene.start(&[[0].into(), scene.cluster.keepers()].concat(), "--migrate")?;
    scene.expect_whole(&VOTERS)
}

/// That release cannot be asked whether it has the flag. While it runs at the old version, the member must wait.
fn a_member_that_was_left_behind_hears_from_release_0_3_when_to_migrate(release: &str) -> Result<()> {
    let (mut scene, four) = (Scene::unpack(release, "stopped")?, [0, 1, 2, 3]);
    let run_on = |scene: &mut Scene, program: Program, flags| {
        four.iter().for_each(|&node| _ = scene.cluster[node].stop());
        four.iter().for_each(|&node| scene.cluster[node].program = program.clone());
        scene.start(&four, flags)?;
        scene.expect_whole(&four)
    };
    let last_release = Program::CaulkAt(built("caulk-0.3")?);
    run_on(&mut scene, last_release.clone(), "")?;
    scene.cluster[LEARNER].wipe()?;
    empty(&scene.cluster[LEARNER].run_dir)?;
    scene.start(&[4, LEARNER], "--migrate")?;
    scene.expect_wait(&[4], &["n1", "n2", "n3", "n4"])?;
    let stays_out = |status: &caulk_node::Status| status.detail.contains(Unsupported::WAYS_ON);
    scene.cluster.wait_for(&[LEARNER], "both ways on", PROMISED_RECOVERY, stays_out)?;
    std::thread::sleep(A_WHILE);
    ensure!(
        scene.cluster[4].status()?.migrating
            && scene.cluster[0].status()?.cluster_version < Some(Version::THIRD)
    );
    scene.cluster.crash(&[4]);

    run_on(&mut scene, Program::Lab, "--migrate --migrate-without=n5")?;
    run_on(&mut scene, last_release, "")?;
    scene.start(&[4], "--migrate")?;
    scene.expect_whole(&VOTERS)
}
