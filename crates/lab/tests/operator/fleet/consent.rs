//! What a person is told, and must say, before a fleet loses a write or a spare.

use super::five_machines;
use super::trial::{FILE, TLS, Trial, WAIT, urls};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, poll};
use caulk_node::{Plan, RecoverError, RecoverReply, RecoverStep};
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
    recover_with_replacements(FILE, |_, _| Ok(()))
}

/// H813.
#[test]
fn replacements_that_an_unfinished_recovery_has_halted_still_count() -> Result<()> {
    recover_with_replacements(&FILE.replace("tls:", "#"), |urls, dead| {
        let take = |step: &RecoverStep| {
            let ask = |url| {
                let request = ureq::post(format!("{url}/admin/recover")).content_type("application/json");
                let body = request.send(serde_json::to_string(step)?)?.into_body().into_reader();
                Ok(serde_json::from_reader::<_, Result<RecoverReply, RecoverError>>(body)??)
            };
            urls.iter().map(ask).collect::<Result<Vec<_>>>()
        };
        let plan = poll(PROMISED_RECOVERY, || {
            let mut replies = take(&RecoverStep::Ask).ok()?;
            replies[1..].iter_mut().zip(dead).for_each(|(reply, name)| reply.own.name.clone_from(name));
            Plan::new(&replies, 1).ok()
        });
        take(&plan.context("no plan")?.fence()).map(drop)
    })
}

/// `meddle` gets the URLs of the survivor and then of the replacements, and the names of the dead.
fn recover_with_replacements(
    file: &str,
    meddle: impl Fn(&[String], [&String; 2]) -> Result<()>,
) -> Result<()> {
    let (scheme, tls) = if file.contains("tls:") { ("https", TLS) } else { ("http", "") };
    let urls = |members: &[_]| Vec::from_iter(urls(members).iter().map(|it| it.replace("https", scheme)));
    let file = file.replace("  cell", "#").replace("voters: 3", "voters: 3, keepers: 0");
    let trial = &Trial::found(&file)?;
    let at = || anyhow::Ok(format!("{tls} --endpoints {}", urls(&trial.members()?["small"]).join(",")));
    let members = &trial.members()?["small"];
    trial.caulk(0, &format!("log append precious {}", at()?))?;
    trial.comes_to_say(0, &format!("log read {tls} --endpoints {}", urls(members)[0]), "precious")?;
    let [one, other] = [1, 2].map(|number| &members[number].0);
    trial.order(&format!("power-off {one},{other}"))?;
    trial.plan(&format!("{file}retire: {{{one}: dead, {other}: dead}}\n"), "2 members to move")?;
    let review = || {
        trial.comes_to_say(3, "fleet recover --timeout 30s --out plans.json", "1 cluster can be recovered")
    };
    review()?;
    let newcomers = trial.members()?["small"].clone().into_iter().filter(|it| !members.contains(it));
    meddle(&urls(&[vec![members[0].clone()], newcomers.collect()].concat()), [one, other])?;
    review()?;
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
