//! What else can happen while a heal is half done, or before the lock has caught up with it.

use super::spared::{Fleet, PATIENCE, file};
use super::trial::{Load, WAIT};
use crate::{run, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{poll, program};
use std::fs;

const CLUSTER: &str = "c: {keepers: 0}";

/// A voter has died, and the spare is a learner that has verified the log. Returns their machines.
fn begin_a_heal(fleet: &Fleet) -> Result<(&str, &str)> {
    let (dead, spare) = (fleet.victim("c", "")?, fleet.machines("c", "spares")[0]);
    fleet.trial.order(&format!("power-off {dead}"))?;
    // One round never removes a voter.
    let has_begun = || {
        fleet.trial.outcome("fleet heal --wait 0s").ok()?;
        fleet.statuses("c").find(|it| it.name == spare && it.learner && it.verified)
    };
    poll(PATIENCE, has_begun).context("the spare verifies nothing")?;
    Ok((dead, spare))
}

/// L3100.
#[test]
fn the_old_voter_stays_if_every_other_copy_is_damaged_after_the_spares_reading() -> Result<()> {
    let fleet = &Fleet::found(CLUSTER)?;
    let (trial, load, before) = (&fleet.trial, Load::start(&fleet.trial)?, fleet.roll("c")?);
    let precious = String::from_utf8(load.write("c")?)?;
    let written = poll(PATIENCE, || fleet.leader("c")).context("no leader")?.last_index;
    let have_all = || fleet.statuses("c").filter(|it| it.last_index >= written).count() == before.0[0].len();
    poll(PATIENCE, || have_all().then_some(())).context("a voter is behind")?;
    let (dead, _) = begin_a_heal(fleet)?;

    let copies = fleet.list("c", "members").iter().chain(fleet.list("c", "spares"));
    // Any that finds its damage before the last copy is gone repairs it, and so is harmed again.
    let harm_all = || {
        let mut are_gone = true;
        for dir in copies.clone().filter(|it| it["machine"] != dead).filter_map(|it| it["dir"].as_str()) {
            are_gone &=
                run(program("caulk-lab").ok()?.args(["harm", "--value", &precious, "--data-dir", dir]))
                    .is_err();
        }
        are_gone.then_some(())
    };
    poll(PATIENCE, harm_all).context("a copy is left")?;
    let _healer = fleet.start("fleet heal --watch 20ms")?;
    let log = wait_for_words(&trial.path("heal.log"), "taking no writes")?;
    ensure!(!log.contains("removed the voter"), "{log}");
    trial.order(&format!("power-on {dead}"))?;
    fleet.comes_to("c", &before)?;
    load.finish()
}

/// H3106 and W2718.
#[test]
fn a_machine_is_held_and_released_while_the_spare_is_a_learner() -> Result<()> {
    let fleet = &Fleet::found(CLUSTER)?;
    let (trial, (dead, spare)) = (&fleet.trial, begin_a_heal(fleet)?);
    let voters = fleet.machines("c", "members");
    let others = Vec::from_iter(voters.into_iter().filter(|it| *it != dead));
    trial.comes_to_say(1, "fleet status", "An outage of rack")?;
    trial.comes_to_say(1, &format!("fleet hold {} --wait 0s", others[0]), "needs --allow-slow")?;
    trial.comes_to_say(1, &format!("fleet hold {spare} --allow-slow --wait 0s"), "being healed")?;
    trial.says(0, &format!("fleet hold {} --allow-slow {WAIT}", others[0]), "safe to stop")?;
    trial.comes_to_say(
        1,
        &format!("fleet hold {} --allow-slow --wait 0s", others[1]),
        "writes would stop",
    )?;
    trial.says(0, &format!("fleet release {} {WAIT}", others[0]), "Released 1 member")
}

/// H3105.
#[test]
fn a_spare_that_dies_between_the_removal_and_its_promotion_is_replaced_by_one_plan() -> Result<()> {
    let fleet = &Fleet::found(CLUSTER)?;
    let (trial, load, (dead, spare)) = (&fleet.trial, Load::start(&fleet.trial)?, begin_a_heal(fleet)?);
    trial.order(&format!("power-off {spare}"))?;
    fleet.remove_by_hand("c", dead)?;
    let text = format!("{}retire: {{{dead}: dead, {spare}: dead}}\n", file(CLUSTER));
    fs::write(trial.path("fleet.yaml"), text)?;
    trial.comes_to_say(0, "fleet plan --write", "1 member to move")?;
    trial.says(0, &format!("fleet apply {WAIT}"), "moved 1 member")?;
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;
    load.finish()
}

/// W3108.
#[test]
fn a_unit_is_to_be_restarted_on_a_new_directory_only_if_its_cluster_does_without_it() -> Result<()> {
    let Fleet { trial, mut lock } = Fleet::found(CLUSTER)?;
    for (kind, is_unused) in [("spares", true), ("members", false)] {
        let process = &mut lock["clusters"]["c"][kind][0];
        let machine = process["machine"].as_str().context("no machine")?.to_owned();
        process["dir"] = format!("{}0", process["dir"].as_str().context("no directory")?).into();
        fs::write(trial.path("later.lock"), lock.to_string())?;
        let render = format!("fleet render systemd --machine {machine} --out {machine} --timeout 30s");
        let advises_a_restart = || {
            trial.caulk(0, &render).ok()?;
            Some(
                trial
                    .caulk(0, &format!("{render} --lock later.lock"))
                    .ok()?
                    .contains("systemctl restart caulk-member@c"),
            )
        };
        poll(PATIENCE, || advises_a_restart().filter(|&it| it == is_unused)).context(kind)?;
    }
    Ok(())
}
