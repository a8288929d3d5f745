//! A hold is granted only if the machine can be spared, and is not refused or kept for nothing.

use super::trial::{FILE, Load, Trial, WAIT};
use anyhow::{Context, Result, ensure};
use std::fs;

#[test]
fn whenever_a_hold_is_granted_every_cluster_does_without_that_machine() -> Result<()> {
    let trial = &Trial::found(&FILE.replace("cell-[1-2]", "cell"))?;
    let load = Load::start(trial)?;
    for seed in 0..3 {
        let (mut rng, mut refusals) = (fastrand::Rng::with_seed(seed), 0);
        let mut machines = Vec::from_iter((1..=6).map(|number| format!("m{number}")));
        rng.shuffle(&mut machines);
        // The first is stopped with a hold, or else dies just as the next is asked for.
        let mut down = vec![machines.remove(0)];
        if seed % 2 == 0 {
            trial.caulk(0, &format!("fleet hold {} --allow-slow {WAIT}", down[0]))?;
        }
        trial.order(&format!("power-off {}", down[0]))?;
        for machine in machines {
            let flag = if rng.u8(..4) == 0 { "" } else { "--allow-slow" };
            let (code, said) = trial.outcome(&format!("fleet hold {machine} --wait 0s {flag}"))?;
            if code == 0 {
                trial.order(&format!("power-off {machine}"))?;
                load.wait_for_writes().with_context(|| format!("seed {seed}, without {down:?}: {said}"))?;
                down.push(machine);
            }
            refusals += usize::from(code != 0);
            if rng.u8(..3) == 0 && !down.is_empty() {
                trial.order(&format!("power-on {}", down.remove(0)))?;
            }
        }
        ensure!(refusals > 0, "seed {seed} has held five machines of six");
        trial.order("power-on m[1-6]")?;
        trial.caulk(0, &format!("fleet release m[1-6] {WAIT}"))?;
    }
    load.finish()
}

#[test]
fn without_an_fsync_window_no_hold_makes_writes_slow() -> Result<()> {
    let file =
        FILE.replace("  cell", "#").replace("voters: 3", "voters: 3, keepers: 0").replace("200ms", "0");
    let trial = &Trial::found(&file)?;
    let (machine, _) = &trial.members()?["small"][0];
    trial.says(0, &format!("fleet hold {machine} {WAIT}"), "0 will have slow writes")?;
    trial.says(0, "fleet plan", "slows down at most 0")
}

/// As happens half way through a rotation of the racks' names.
#[test]
fn a_keeper_that_only_its_rack_keeps_from_counting_is_released() -> Result<()> {
    let trial = &Trial::found(&FILE.replace("  cell", "#"))?;
    let mut lock = trial.lock()?;
    for (kind, number) in [("members", 0), ("members", 1), ("keepers", 0)] {
        let machine = lock["clusters"]["small"][kind][number]["machine"].as_str().context(kind)?.to_owned();
        lock["machines"][&machine]["rack"] = "renamed".into();
        fs::write(trial.path("next.lock"), lock.to_string())?;
        fs::rename(trial.path("next.lock"), trial.path("fleet.lock"))?;
        trial.caulk(0, &format!("fleet hold {machine} --allow-slow {WAIT}"))?;
        trial.order(&format!("restart {machine}"))?;
        trial.says(0, &format!("fleet release {machine} {WAIT}"), "Released 1 member")?;
    }
    Ok(())
}

#[test]
fn an_empty_machine_is_not_used_until_its_hold_is_released() -> Result<()> {
    let trial = &Trial::found(&super::five_machines("cell"))?;
    let larger = super::five_machines("cell").replace("m5", "m[5-6]");
    trial.plan(&larger, "")?;
    trial.caulk(0, &format!("fleet hold m6 {WAIT}"))?;
    trial.comes_to_say(1, "fleet status", "minutes: m6")?;
    trial.plan(&(larger + "retire: {m5: drain}\n"), "off m5")?;
    trial.comes_to_say(1, "fleet apply --wait 0", "m6 is held")?;
    trial.caulk(0, &format!("fleet release m6 {WAIT}"))?;
    trial.caulk(0, &format!("fleet apply {WAIT}")).map(drop)
}

/// W1462.
#[test]
fn no_machine_is_held_while_a_certificate_cannot_work() -> Result<()> {
    let trial = &Trial::found(&FILE.replace("  cell", "#"))?;
    let (key, good) = (trial.path("tls/key.pem"), trial.path("good.pem"));
    let machine = &trial.members()?["small"][0].0;
    let hold = format!("fleet hold {machine} --allow-slow --cert tls/cert.pem --key good.pem");
    fs::rename(&key, &good)?;
    trial.says(1, &format!("{hold} --wait 0s"), "tls/cert.pem would fail a restart")?;
    trial.says(1, "fleet status --cert tls/cert.pem --key good.pem", "tls/cert.pem would fail a restart")?;
    // The same key, but not the same bytes.
    fs::write(&key, fs::read_to_string(&good)? + "\n")?;
    trial.says(0, &format!("{hold} {WAIT}"), "It is safe")
}
