//! Migrations of clusters that were not stopped in good order, and faults during one.

use crate::scene::{LEARNER, Scene, VOTERS};
use anyhow::{Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, empty};
use caulk_lab::disk::damage::{Files, Harm};
use caulk_lab::disk::{Faults, Remains};
use caulk_node::{LossCause, State, Status, Version, Versions};
use caulk_storage::OldDirectory;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

crate::stories!(
    every_machine_was_rebooted,
    three_disks_had_dropped_their_last_writes,
    three_disks_had_dropped_their_last_writes_in_a_blackout,
    three_voters_were_running_alone,
    calling_the_only_witnesses_gone_loses_nothing,
    the_only_intact_copy_is_on_a_damaged_voter,
    power_fails_when_one_has_only_its_marker_and_two_have_opened,
    three_disks_forget_the_migration_at_any_moment,
);

const RACK: [usize; 3] = [0, 1, 2];
/// Less than `--fsync-window`, as the cluster is promised.
const FORGET: Duration = Duration::from_millis(1500);

fn reboot(scene: &Scene, nodes: &[usize]) -> Result<()> {
    nodes.iter().try_for_each(|&node| empty(&scene.cluster[node].run_dir))
}

fn migrate(mut scene: Scene) -> Result<()> {
    scene.start_all("--migrate")?;
    scene.expect_whole(&VOTERS)
}

/// For when three voters have lost power before any leader wrote at version 3. A keeper of version 2 has no gate, and can vouch
/// for nothing once it has been restarted. So with keepers a possible loss is reported, as release 0.2 does, and no write is given up.
fn expect_whole_after_an_outage(scene: &Scene) -> Result<()> {
    let is_doubt = |status: &Status| {
        status.loss.as_ref().is_some_and(|loss| !loss.certain && loss.cause == LossCause::KeepersRestarted)
    };
    scene
        .cluster
        .wait_for(&VOTERS, "a verdict", PROMISED_RECOVERY, |it| it.leader.is_some() || is_doubt(it))?;
    if is_doubt(&scene.cluster[0].status()?) {
        ensure!(!scene.cluster.keepers().is_empty());
        let secret = |node: usize| scene.cluster[node].run_dir.join("admin-secret");
        for node in scene.cluster.everyone() {
            let mut file = File::options().create_new(true).write(true).mode(0o600).open(secret(node))?;
            file.write_all(&[b's'; 64])?;
        }
        scene.run(
            &VOTERS,
            &format!("recover --accept-loss --admin-secret-file {}", secret(0).display()),
            true,
        )?;
        return scene.expect_recovered(&VOTERS);
    }
    scene.expect_whole(&VOTERS)
}

fn migrate_after_an_outage(mut scene: Scene) -> Result<()> {
    scene.start_all("--migrate")?;
    expect_whole_after_an_outage(&scene)
}

fn every_machine_was_rebooted(release: &str) -> Result<()> {
    let scene = Scene::unpack(release, "stopped")?;
    reboot(&scene, &scene.cluster.everyone())?;
    migrate(scene)
}

fn three_disks_had_dropped_their_last_writes(release: &str) -> Result<()> {
    migrate_after_an_outage(Scene::unpack(release, "dropped")?)
}

fn three_disks_had_dropped_their_last_writes_in_a_blackout(release: &str) -> Result<()> {
    let scene = Scene::unpack(release, "dropped")?;
    reboot(&scene, &scene.cluster.everyone())?;
    migrate_after_an_outage(scene)
}

/// n4 and n5 are proven, and lack the last writes.
fn three_voters_were_running_alone(release: &str) -> Result<()> {
    let scene = Scene::unpack(release, "trio")?;
    reboot(&scene, &[0, 1])?;
    migrate(scene)
}

/// The flag only opens the directories. The recovery still waits for those who may have the only copies.
fn calling_the_only_witnesses_gone_loses_nothing(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "dropped")?;
    scene.start(&[RACK.into(), scene.cluster.keepers()].concat(), "--migrate --migrate-without=n4,n5")?;
    let waits = |status: &Status| {
        !status.migrating && status.state == State::Waiting && status.waiting_for.contains(&"n4".into())
    };
    scene.cluster.wait_for(&RACK, "a recovery that waits for n4", PROMISED_RECOVERY, waits)?;
    ensure!(scene.cluster.leader().is_none());
    scene.start(&[3, 4, LEARNER], "--migrate")?;
    expect_whole_after_an_outage(&scene)
}

fn the_only_intact_copy_is_on_a_damaged_voter(release: &str) -> Result<()> {
    let scene = Scene::unpack(release, "stopped")?;
    for node in scene.cluster.all() {
        let (node, value) = (&scene.cluster[node], if node == 4 { "record-2" } else { "record-1" });
        let spots = node.locate(Files::Segments, value.as_bytes())?;
        ensure!(!spots.is_empty());
        spots.iter().try_for_each(|spot| node.harm(&Harm::Flip(0), spot))?;
    }
    migrate(scene)
}

fn power_fails_when_one_has_only_its_marker_and_two_have_opened(release: &str) -> Result<()> {
    let mut scene = Scene::unpack(release, "stopped")?;
    OldDirectory::migrate(&*caulk_server::open_data_dir(&scene.cluster[2].data_dir)?, Versions::SUPPORTED)?;
    scene.start(&[0, 1], "--migrate --migrate-without=n3,n4,n5")?;
    scene.expect_version(&[0, 1], Version::THIRD)?;
    scene.cluster.power_loss(&scene.cluster.everyone())?;
    // Those that have migrated need the flag no longer.
    scene.start(&RACK, "")?;
    scene.start(&[[3, 4, LEARNER].into(), scene.cluster.keepers()].concat(), "--migrate")?;
    expect_whole_after_an_outage(&scene)
}

/// The moments reach from the wait, over the markers and the fresh starts, to the first leader's entries.
fn three_disks_forget_the_migration_at_any_moment(release: &str) -> Result<()> {
    let moments = [
        (0, Remains::Nothing),
        (30, Remains::Patchwork),
        (250, Remains::Prefix),
        (600, Remains::Nothing),
        (1400, Remains::Garbled),
    ];
    for (after_ms, remains) in moments {
        let mut scene = Scene::unpack(release, "stopped")?;
        let (everyone, faults) =
            (scene.cluster.everyone(), Faults { dropped_syncs: 1.0, ..Faults::default() });
        RACK.iter().try_for_each(|&node| scene.cluster[node].steer(faults))?;
        scene.start_all("--migrate")?;
        let is_marked = || VOTERS.iter().any(|&node| scene.cluster[node].data_dir.join("version-3").exists());
        ensure!(caulk_lab::cluster::poll(PROMISED_RECOVERY, || is_marked().then_some(())).is_some());
        std::thread::sleep(Duration::from_millis(after_ms));
        everyone.iter().for_each(|&node| scene.cluster[node].pause());
        scene.cluster.forgetful_power_loss(&RACK, FORGET, remains)?;
        scene.cluster.crash(&everyone);
        migrate_after_an_outage(scene)?;
    }
    Ok(())
}
