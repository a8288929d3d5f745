//! A lock that is old, or made anew, or leaves a cluster behind, is held against the members.

use super::trial::{FILE, Trial, WAIT};
use anyhow::{Context, Result, ensure};
use std::fs;

const APPLY: &str = "fleet apply --found --timeout 30s --wait 60s";
const PLAN: &str = "fleet plan --write --timeout 30s";

fn one_cluster() -> String {
    FILE.replace("  cell-[1-2]: {}\n", "").replace("voters: 3", "voters: 3, keepers: 0")
}

fn a_machine(trial: &Trial) -> Result<String> {
    Ok(trial.members()?["small"].first().context("no member")?.0.clone())
}

#[test]
fn a_lock_from_before_the_founding_neither_changes_the_cluster_nor_founds_it_again() -> Result<()> {
    let (file, trial) = (one_cluster(), &Trial::start(&one_cluster())?);
    let old = fs::read(trial.path("fleet.lock"))?;
    trial.caulk(0, APPLY)?;

    // In another checkout, only the members know.
    fs::write(trial.path("other.lock"), &old)?;
    for edited in [file.replace("voters: 3", "voters: 5"), file.replace("small", "smal")] {
        fs::write(trial.path("fleet.yaml"), edited)?;
        trial.says(2, &format!("{PLAN} --lock other.lock"), "the members of small have data")?;
    }
    trial.caulk(0, &format!("fleet apply --timeout 30s {WAIT} --lock other.lock"))?;
    trial.says(0, &format!("{PLAN} --lock other.lock"), "kept running as before: small")?;

    // Without their disks they do not.
    trial.order("power-off m[1-6]")?;
    fs::rename(trial.path("machines"), trial.path("unmounted"))?;
    fs::write(trial.path("fleet.lock"), &old)?;
    trial.order("power-on m[1-6]")?;
    trial.says(2, PLAN, "founded since this lock was written")?;
    trial.says(3, APPLY, "founded since this lock was written")?;
    ensure!(fs::read(trial.path("fleet.lock"))? == old);
    Ok(())
}

#[test]
fn a_lock_with_other_directories_is_not_called_healthy_and_starts_no_blank_member() -> Result<()> {
    let trial = &Trial::start(&one_cluster())?;
    let misname = |copy| {
        let text = fs::read_to_string(trial.path("fleet.lock"))?;
        fs::write(trial.path(copy), text.replace("/small.1\"", "/small.0\""))
    };
    misname("unfounded.lock")?;
    trial.caulk(0, APPLY)?;
    misname("founded.lock")?;
    let machine = a_machine(trial)?;
    for lock in ["unfounded.lock", "founded.lock"] {
        let before = fs::read(trial.path(lock))?;
        trial.says(3, &format!("{APPLY} --lock {lock}"), "other directories")?;
        trial.says(3, &format!("fleet status --timeout 30s --lock {lock}"), "plan --adopt")?;
        let serve = format!("serve --fleet {lock} --cluster small --machine {machine}");
        trial.says(1, &serve, "small.1 has data of small")?;
        ensure!(fs::read(trial.path(lock))? == before);
    }
    trial
        .comes_to_say(
            3,
            &format!("fleet hold {machine} --allow-slow --lock founded.lock"),
            "other directories",
        )
        .map(drop)
}

#[test]
fn a_cluster_that_is_changed_before_its_founding_is_founded_as_changed() -> Result<()> {
    let trial = &Trial::start(&one_cluster())?;
    trial.plan(&one_cluster().replace("voters: 3", "voters: 5"), "place    1")?;
    trial.order("power-on m[1-6]")?;
    trial.caulk(0, APPLY)?;
    ensure!(trial.members()?["small"].len() == 5);
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")
}

#[test]
fn a_drain_is_not_done_while_a_cluster_that_the_file_lacks_is_on_the_machine() -> Result<()> {
    let file = one_cluster() + "  other: {voters: 3, keepers: 0}\n";
    let trial = &Trial::found(&file)?;
    let drained = format!("{file}retire: {{{}: drain}}\n", a_machine(trial)?);
    trial.plan(&drained.replace("  small", "#"), "kept running as before: small")?;
    trial.says(3, APPLY, "small: left on retired machines")?;
    trial.comes_to_say(1, "fleet status", "1 left on the retired")?;

    trial.plan(&drained, "(drain)")?;
    trial.caulk(0, APPLY)?;
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")
}
