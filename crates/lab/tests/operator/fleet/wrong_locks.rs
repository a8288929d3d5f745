//! A lock that is old, or made anew, or leaves a cluster behind, is held against the members.

use super::trial::{FILE, TLS, Trial, WAIT, urls};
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

#[test]
fn a_lock_that_is_lost_and_made_anew_founds_nothing_twice() -> Result<()> {
    let trial = &Trial::start(&one_cluster())?;
    let first = fs::read(trial.path("fleet.lock"))?;
    trial.caulk(0, APPLY)?;
    trial.order("power-off m[1-6]")?;
    fs::rename(trial.path("machines"), trial.path("unmounted"))?;
    fs::remove_file(trial.path("fleet.lock"))?;
    trial.caulk(0, PLAN)?;
    // That plan is the first one again, but for the trial's addresses.
    fs::write(trial.path("fleet.lock"), first)?;
    trial.order("power-on m[1-6]")?;
    trial.says(3, APPLY, "under one that was lost")
}

#[test]
fn an_adoption_keeps_the_settings_and_the_former_ports() -> Result<()> {
    let trial = &Trial::found(&one_cluster())?;
    let (file, former) = (trial.by_address(&one_cluster())?, urls(&trial.members()?["small"]));
    trial.plan(&format!("{}retire: {{{}: drain}}\n", one_cluster(), a_machine(trial)?), "(drain)")?;
    trial.caulk(0, APPLY)?;
    fs::write(trial.path("listing"), format!("small {}\n", urls(&trial.members()?["small"]).join(",")))?;
    fs::copy(trial.path(".fleet.lock.founded"), trial.path(".lost.lock.founded"))?;
    let adopt = &format!("{PLAN} --file other.yaml --lock lost.lock --adopt listing {TLS}");

    fs::write(trial.path("other.yaml"), file.clone() + "  new-[1-3]: {}\n")?;
    trial.comes_to_say(0, adopt, "adopt    1")?;
    let mut endpoints = trial.json("fleet render endpoints --lock lost.lock")?;
    endpoints["small"].take();
    ensure!(
        former.iter().all(|url| !endpoints.to_string().contains(url)),
        "{former:?} are among {endpoints}"
    );

    fs::write(trial.path("other.yaml"), file.replace("quota-backend-bytes: 512MB", "retain-bytes: 64MB"))?;
    let said = trial.comes_to_say(1, adopt, "quota-backend-bytes is 512000000")?;
    ensure!(said.contains("retain-bytes is"), "{said}");
    Ok(())
}

/// W811.
#[test]
fn a_lock_that_needs_no_change_gets_its_second_record() -> Result<()> {
    let trial = &Trial::found(&one_cluster())?;
    let path = &trial.path(".fleet.lock.founded");
    let record = fs::read(path)?;
    for command in [PLAN, APPLY] {
        fs::remove_file(path)?;
        trial.caulk(0, command)?;
        ensure!(fs::read(path).context(command)? == record);
    }
    Ok(())
}

/// W812.
#[test]
fn an_older_lock_gives_no_port_of_a_founded_cluster_away() -> Result<()> {
    let trial = &Trial::found(&one_cluster())?;
    let with = |name| format!("{}  {name}: {{voters: 3, keepers: 0}}\n", one_cluster());
    let old = fs::read(trial.path("fleet.lock"))?;
    trial.plan(&with("orders"), "place    1")?;
    trial.order("power-on m[1-6]")?;
    trial.comes_to_say(0, APPLY, "Founded")?;
    let taken = urls(&trial.members()?["orders"]);
    trial.order("power-off m[1-6]")?;
    fs::write(trial.path("fleet.lock"), old)?;
    trial.plan(&with("search"), "place    1")?;
    let given = urls(&trial.members()?["search"]);
    ensure!(given.iter().all(|url| !taken.contains(url)), "{given:?} are among {taken:?}");
    Ok(())
}

/// W930 and W932.
#[test]
fn a_lock_that_lacks_a_founded_cluster_neither_uses_its_ports_nor_holds_its_machines() -> Result<()> {
    let trial = &Trial::found(&one_cluster())?;
    let with = |name| format!("{}  {name}: {{voters: 3, keepers: 0}}\n", one_cluster());
    let base = fs::read(trial.path("fleet.lock"))?;
    trial.order("power-off m[1-6]")?;
    trial.plan(&with("search"), "place    1")?;
    let theirs = fs::read(trial.path("fleet.lock"))?;
    fs::write(trial.path("fleet.lock"), &base)?;
    trial.plan(&with("orders"), "place    1")?;
    trial.order("power-on m[1-6]")?;
    trial.comes_to_say(0, APPLY, "Founded")?;
    let (machine, _) = &trial.members()?["orders"][0];
    fs::write(trial.path("fleet.lock"), base)?;
    trial.says(3, &format!("fleet hold {machine}"), "orders: founded there, but not in this lock")?;
    trial.order("power-off m[1-6]")?;
    fs::write(trial.path("fleet.lock"), theirs)?;
    fs::write(trial.path("fleet.yaml"), with("search"))?;
    trial.says(2, "fleet plan --write", "at which clients know orders")?;
    trial.says(3, "fleet apply --found", "at which clients know orders")
}
