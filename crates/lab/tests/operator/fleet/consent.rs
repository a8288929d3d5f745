//! What a person is told, and must say, before a fleet loses a write or a spare.

use super::five_machines;
use super::trial::{FILE, TLS, Trial, WAIT, urls};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::Path;

#[test]
fn a_known_loss_is_accepted_only_for_one_cluster_by_its_name() -> Result<()> {
    let trial = &Trial::found(&five_machines("cell-[1-2]"))?;
    let at = format!("{TLS} --endpoints {}", urls(&trial.members()?["cell-2"]).join(","));
    for record in ["the-first", "the-rotten", "the-last"] {
        trial.caulk(0, &format!("log append {record} {at}"))?;
    }
    trial.order("power-off m[1-5]")?;
    rot(&trial.path("machines"), b"the-rotten")?;
    trial.order("power-on m[1-5]")?;
    let review = "fleet recover --timeout 30s --out plans.json";
    trial.comes_to_say(3, review, "1 would give up writes that clients may have been told of: cell-2")?;

    let accept = "fleet recover --timeout 30s --plan plans.json --accept-loss";
    for selector in ["", "--only cluster=cell-[1-2]", "--only machine=m1"] {
        trial.says(3, &format!("{accept} {selector}"), "add --only cluster=NAME")?;
    }
    fs::write(trial.path("none.json"), r#"{"plans": {}}"#)?;
    trial.says(
        3,
        &format!("{} --only cluster=cell-2", accept.replace("plans", "none")),
        "not in that file",
    )?;
    trial.says(0, &format!("{accept} --only cluster=cell-2"), "Recovered 1 cluster.")?;
    let records = trial.caulk(0, &format!("log read {at}"))?;
    ensure!(records.contains("the-first") && !records.contains("the-last"), "{records}");
    Ok(())
}

#[test]
fn no_plan_does_without_a_disk_that_nobody_has_declared_gone() -> Result<()> {
    let trial = &Trial::found(&five_machines("cell"))?;
    trial.order("power-off m[1-5]")?;
    ["m1", "m2", "m3"].iter().try_for_each(|it| fs::remove_dir_all(trial.path("machines").join(it)))?;
    trial.order("power-on m[1-5]")?;
    let review = trial.comes_to_say(3, "fleet recover --timeout 30s", "waiting for the disk of m[1-3].")?;
    ensure!(review.contains("0 clusters can be recovered"), "{review}");
    trial
        .comes_to_say(3, "fleet recover --timeout 30s --without m[1-3]", "1 cluster can be recovered")
        .map(drop)
}

#[test]
fn replace_says_that_a_machine_has_a_member_already() -> Result<()> {
    let trial = &Trial::found(&five_machines("cell"))?;
    let members = &trial.members()?["cell"];
    let (old, (host, _)) = (&members[0].0, members[1].1.rsplit_once(':').context("no port")?);
    let at = format!("{TLS} --endpoints {}", urls(members).join(","));
    let log = trial.path("replace.log");
    let mut replace = trial.command(&format!("replace {old} --peer-url {host}:30099 {at}"))?;
    let _run = crate::Running(replace.stdout(fs::File::create(&log)?).spawn()?);
    crate::wait_for_words(&log, "is on the same machine as the member at").map(drop)
}

#[test]
fn keeper_add_says_that_a_machine_has_a_member_already() -> Result<()> {
    let trial = &Trial::found(&five_machines("cell"))?;
    let members = &trial.members()?["cell"];
    let (host, _) = members[1].1.rsplit_once(':').context("no port")?;
    let (at, log) = (format!("{TLS} --endpoints {}", urls(members).join(",")), trial.path("add.log"));
    let mut add = trial.command(&format!("keeper add k1 --peer-urls {host}:30099 {at}"))?;
    let _run = crate::Running(add.stdout(fs::File::create(&log)?).spawn()?);
    crate::wait_for_words(&log, "is on the same machine as the member at").map(drop)
}

#[test]
fn planned_replacements_stand_for_a_majority_that_is_retired_as_dead() -> Result<()> {
    let file = FILE.replace("  cell", "#").replace("voters: 3", "voters: 3, keepers: 0");
    let trial = &Trial::found(&file)?;
    let at = || anyhow::Ok(format!("{TLS} --endpoints {}", urls(&trial.members()?["small"]).join(",")));
    let members = &trial.members()?["small"];
    trial.caulk(0, &format!("log append precious {}", at()?))?;
    trial.comes_to_say(0, &format!("log read {TLS} --endpoints {}", members[0].1), "precious")?;
    let [one, other] = [1, 2].map(|number| &members[number].0);
    trial.order(&format!("power-off {one},{other}"))?;
    trial.plan(&format!("{file}retire: {{{one}: dead, {other}: dead}}\n"), "2 members to move")?;
    trial.comes_to_say(3, "fleet recover --timeout 30s --out plans.json", "1 cluster can be recovered")?;
    let accept = "fleet recover --timeout 30s --plan plans.json --accept-loss";
    trial.says(3, accept, "may have newer voters")?;
    trial.says(0, &format!("{accept} --only cluster=small"), "Recovered 1 cluster.")?;
    trial.says(0, &format!("fleet apply {WAIT}"), "moved 2 members")?;
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;
    trial.says(0, &format!("log read {}", at()?), "precious")
}

/// Spoils every copy of `value` under `path`.
fn rot(path: &Path, value: &[u8]) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| rot(&entry?.path(), value));
    }
    let mut bytes = fs::read(path)?;
    while let Some(at) = bytes.windows(value.len()).position(|it| it == value) {
        bytes[at..at + value.len()].fill(b'?');
        fs::write(path, &bytes)?;
    }
    Ok(())
}
