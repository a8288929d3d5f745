//! A fleet whose clusters have keepers.

use super::trial::{Load, TLS, Trial, WAIT, urls};
use anyhow::{Context, Result, ensure};

/// Each cluster has a voter in three of the racks, and its keepers in the other two.
const FILE: &str = "\
racks: {r1: m1, r2: m2, r3: m3, r4: m4, r5: m5}
machine: {ports: 30000-30099}
tls: {ca: /etc/caulk/ca.pem, cert: /etc/caulk/machine.pem, key: /etc/caulk/machine.key}
settings: {segment-bytes: 1MB, quota-backend-bytes: 512MB, fsync-window: 200ms}
clusters:
  small: {voters: 3}
";

/// The machine of the cluster's first of its `members` or `keepers`.
fn first_of(trial: &Trial, kind: &str) -> Result<String> {
    Ok(trial.lock()?["clusters"]["small"][kind][0]["machine"].as_str().context("it has none")?.into())
}

#[test]
fn keepers_let_one_of_three_voters_be_held_and_move_off_a_retired_machine() -> Result<()> {
    let trial = &Trial::found(FILE)?;
    let (load, voter, keeper) =
        (Load::start(trial)?, first_of(trial, "members")?, first_of(trial, "keepers")?);
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;
    ensure!(trial.json("fleet render endpoints")?["small"].as_array().map(Vec::len) == Some(3));
    let render = format!("fleet render systemd --machine {keeper} --out units --json");
    trial.says(0, &render, "caulk-keeper@small.service")?;

    trial.says(0, &format!("fleet hold {voter} {WAIT}"), "0 will have slow writes")?;
    let status = format!("status --json {TLS} --endpoints {}", urls(&trial.members()?["small"]).join(","));
    trial.comes_to_say(0, &status, r#""held":["https://"#)?;
    trial.comes_to_say(1, &format!("fleet hold {keeper} --wait 0s"), "writes would be slow")?;
    trial.caulk(0, &format!("fleet release {voter} {WAIT}"))?;
    trial.says(0, &format!("fleet hold {keeper} {WAIT}"), "0 will have slow writes")?;
    trial.comes_to_say(
        1,
        &format!("fleet hold {voter} --wait 0s"),
        &format!("the keeper on {keeper} is held"),
    )?;
    trial.order(&format!("power-off {keeper}"))?;
    trial.comes_to_say(1, &format!("fleet release {keeper} --wait 0s"), "does not count")?;
    trial.comes_to_say(1, "fleet status", "is dark")?;
    let causes = trial.comes_to_say(1, "fleet status --json", "rack_dark")?;
    ensure!(!causes.contains(&format!("keeper remove {keeper}")), "{causes}");

    let larger = FILE.replace("m5}", "m5, r6: m6, r7: m7}");
    trial.plan(&format!("{larger}retire: {{{keeper}: dead, {voter}: drain}}\n"), "with other keepers")?;
    trial.says(0, &format!("fleet apply {WAIT}"), "Added or removed 2 keepers")?;
    trial.says(0, &format!("fleet status {WAIT}"), "Keepers keep writes quick")?;
    ensure!(trial.caulk(0, "fleet render machines")?.lines().all(|it| it != keeper && it != voter));
    load.wait_for_writes()?;
    load.finish()
}

#[test]
fn no_plan_does_without_keepers_that_nobody_has_declared_gone() -> Result<()> {
    let trial = &Trial::found(FILE)?;
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;
    let voters = Vec::from_iter(trial.members()?["small"].iter().map(|(machine, _)| machine.clone()));
    let keepers =
        Vec::from_iter((1..=5).map(|i| format!("m{i}")).filter(|it| !voters.contains(it))).join(",");
    trial.order("power-off m[1-5]")?;
    trial.order(&format!("power-on {}", voters.join(",")))?;
    trial.comes_to_say(3, "fleet recover --timeout 30s", "name it with --without")?;
    let review = "fleet recover --timeout 30s --out plans.json";
    trial.comes_to_say(3, &format!("{review} --without {keepers}"), "1 would give up no known write")?;
    trial.says(0, "fleet recover --timeout 30s --plan plans.json --accept-loss", "Recovered 1 cluster.")?;
    trial.order(&format!("power-on {keepers}"))?;
    trial.comes_to_say(0, &format!("fleet status {WAIT}"), "All is well").map(drop)
}

#[test]
fn keepers_on_power_safe_machines_get_the_flag_and_status_says_what_that_spares() -> Result<()> {
    let trial = &Trial::found(FILE)?;
    let status = &format!("fleet status {WAIT}");
    trial.says(0, status, "keepers that are not power-safe were standing in")?;

    let spared = "A blackout needs a person only if a machine stays away, or disks lose writes.";
    trial.plan(&format!("{FILE}power-safe: m[1-5]\n"), spared)?;
    trial.comes_to_say(1, "fleet status", "run with another power-safe-disk than the lock's")?;
    for keeper in trial.lock()?["clusters"]["small"]["keepers"].as_array().context("it has none")? {
        trial.order(&format!("restart {}", keeper["machine"].as_str().context("it has no machine")?))?;
    }
    trial.comes_to_say(0, status, spared)?;
    let own = format!("status {TLS} --endpoints {}", urls(&trial.members()?["small"]).join(","));
    trial.comes_to_say(0, &own, &format!("One rack's outage needs no person. {spared}")).map(drop)
}
