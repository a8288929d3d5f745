//! A small fleet through its life: planned, founded, cut off, moved, restarted and rendered.

mod authorities;
mod backups;
mod broken_moves;
mod consent;
mod healing;
mod heals_half_done;
mod holds;
mod keepers;
mod kubernetes;
mod restores;
mod spared;
mod trial;
mod upheavals;
mod wrong_locks;

use crate::{Running, outcome};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, built, poll, program};
use serde_json::Value;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};
use trial::{FILE, Load, TLS, Trial, WAIT, urls};

/// Five machines, so that each has a member of each cluster.
fn five_machines(clusters: &str) -> String {
    FILE.replace("m[5-6]", "m5").replace("cell-[1-2]", clusters).replace("  small", "#")
}

/// The exit code and the output of each.
fn at_once<const N: usize>(trial: &Trial, lines: [&str; N]) -> Result<Vec<(i32, String)>> {
    let join = |run: thread::ScopedJoinHandle<_>| run.join().expect("it does not panic");
    thread::scope(|scope| {
        lines.map(|line| scope.spawn(|| trial.outcome(line))).into_iter().map(join).collect()
    })
}

#[test]
fn a_fleet_loses_nothing_through_outages_moves_and_a_rolling_restart() -> Result<()> {
    let next = built("caulk-next").context("run this through `cargo xtask test`")?;
    let first = five_machines("cell-[1-3]").replace("r2: m[3-4]", "r4: m3.example\n  r2: m4");
    let trial = &Trial::found(&first)?;
    let (mut load, apply) =
        (Load::start(trial)?, || trial.caulk(0, &format!("fleet apply {WAIT}")).map(drop));

    trial.order("power-off rack=r1")?;
    let screen = trial.comes_to_say(1, "fleet status", "0 stopped, 3 with slow writes")?;
    ensure!(screen.contains("Rack r1 is dark") && screen.contains("Whoever runs the rack"), "{screen}");
    trial.caulk(1, "fleet status --html fleet.html")?;
    let page = std::fs::read_to_string(trial.path("fleet.html"))?;
    let tiles = ["Rack r1 is dark", "<b>m2</b>all 3 silent", "<b>m3</b>3 serve"];
    ensure!(tiles.iter().all(|tile| page.contains(tile)), "{page}");
    let one = trial.comes_to_say(1, "fleet status --only cluster=cell-1", "0 more may fail")?;
    ensure!(one.contains("\nm1 ") && one.lines().all(|line| !line.starts_with('?')), "{one}");
    trial.order("power-on rack=r1 --except m2")?;
    trial.comes_to_say(1, "fleet status", "Nothing answers on m2:")?;
    trial.caulk(0, &format!("fleet release m1 {WAIT}"))?;
    load.wait_for_writes()?;

    let second = first.replace("m[1-2]", "m[1-2,6]") + "retire: {m2: dead}\n";
    trial.plan(&second, "3  off m2 (dead)")?;
    load.undisturbed_by("m2", apply)?;

    // It turns out that m3 shares the power of r1.
    trial.plan(
        &second.replace("r4: m3.example\n  r2: m4", "r2: m[4,7]").replace("1-2,6", "1-3,6"),
        "3  from 3-1-1 to 2-2-1",
    )?;
    load.undisturbed_by("m2", apply)?;

    load.undisturbed_by("m2", || trial.says(0, &format!("fleet apply --finalize {WAIT}"), "Finalized 0"))?;
    for machine in trial.caulk(0, "fleet render machines")?.lines() {
        load.undisturbed_by(machine, || {
            trial.says(0, &format!("fleet hold {machine} {WAIT}"), "0 will have slow writes")?;
            trial.order(&format!("restart {machine} --program {}", next.display()))?;
            trial.says(0, &format!("fleet release {machine} {WAIT}"), "Released")
        })?;
    }
    load.undisturbed_by("m2", || {
        let mut finalize = program("caulk-next")?;
        finalize.args(format!("fleet apply --finalize {WAIT}").split(' ')).current_dir(trial.path("."));
        let (succeeded, printed) = outcome(finalize)?;
        ensure!(succeeded && printed.contains("Finalized 3 clusters"), "{printed}");
        Ok(())
    })?;
    for name in trial.members()?.keys() {
        let status = trial.json(&format!("fleet status --only cluster={name} {WAIT}"))?;
        ensure!(
            status.to_string().contains(&format!(r#""cluster_version":{}"#, caulk_node::Version::MADE_UP)),
            "{status}"
        );
    }
    let status = trial.json(&format!("fleet status --by machine {WAIT}"))?;
    let machines = status["machines"].as_object().context("no table")?;
    ensure!(status["taking_writes"] == 3 && !machines.contains_key("m2"), "{status}");
    // Each cluster has two voters in r1 and two in r2, so its leader belongs on the one machine of r3.
    ensure!(machines["m5"]["leaders"] == 3, "{status}");

    trial.order("power-off m[1-7]")?;
    trial.says(3, "fleet status", "No member answers")?;
    trial.order("power-on m[1-7]")?;
    load.wait_for_writes()?;
    load.finish()
}

#[test]
fn status_names_the_clusters_that_the_next_rack_outage_stops() -> Result<()> {
    let trial = &Trial::found(&five_machines("cell-1"))?;
    let is_silent_on_racks = || {
        let screen = trial.caulk(0, &format!("fleet status {WAIT}"))?;
        ensure!(!screen.contains("An outage of rack"), "{screen}");
        Ok(())
    };
    is_silent_on_racks()?;
    trial.order("power-off m1")?;
    trial.comes_to_say(1, "fleet status", "An outage of rack r2 would now stop 1 cluster: cell-1")?;
    trial.order("power-off rack=r2")?;
    trial.comes_to_say(3, "fleet status", "0 of 1 cluster take writes")?;
    trial.order("power-on m[1-4]")?;
    is_silent_on_racks()
}

#[test]
fn after_a_blackout_a_machine_is_given_up_only_by_a_plan_that_a_person_has_accepted() -> Result<()> {
    let trial = &Trial::found(&five_machines("cell-[1-3]"))?;
    let load = Load::start(trial)?;
    trial.caulk(0, &format!("fleet status {WAIT}"))?;
    trial.order("power-off m[1-5]")?;
    trial.order("power-on m[1-4]")?;
    trial.comes_to_say(3, "fleet status", "caulk fleet recover --without")?;
    trial.comes_to_say(3, "fleet recover", "waiting for m5.")?;
    trial.says(2, "fleet recover --without m5 --out fleet.lock", "did not write it")?;
    trial.comes_to_say(3, "fleet recover --without m5 --out plan.json --json", "\"left\":[]")?;

    let mut review: Value = serde_json::from_slice(&fs::read(trial.path("plan.json"))?)?;
    let plans = review["plans"].as_object().context("no plans")?;
    let name = plans.keys().next().context("no plan")?.clone();
    review["plans"][&name]["given_up"] = serde_json::json!({"first": 1, "last": 2});
    fs::write(trial.path("other.json"), review.to_string())?;
    trial.says(3, "fleet recover --plan other.json --accept-loss", "add --only cluster=NAME")?;
    let all = "fleet recover --plan other.json --accept-loss --only cluster=cell-[1-3]";
    trial.says(3, all, "add --only cluster=NAME")?;
    let named = format!("fleet recover --plan other.json --accept-loss --only cluster={name}");
    trial.comes_to_say(3, &named, "its evidence has changed")?;
    trial.comes_to_say(0, &named.replace("other", "plan"), "Recovered 1 cluster.")?;

    trial.order("power-on m5")?;
    load.wait_for_writes()?;
    load.finish()
}

#[test]
fn two_operators_found_once_and_never_both_take_the_last_spare() -> Result<()> {
    let trial = &Trial::start(&five_machines("cell-[1-2]"))?;
    trial.says(1, "fleet apply --timeout 30s", "add --found")?;
    fs::copy(trial.path("fleet.lock"), trial.path("other.lock"))?;
    let [one, other] =
        ["fleet", "other"].map(|it| format!("fleet apply --found --timeout 30s {WAIT} --lock {it}.lock"));
    let outcomes = at_once(trial, [&one, &other])?;
    ensure!(outcomes.iter().all(|(code, _)| *code == 0), "{outcomes:?}");
    let ids = |name| {
        let lock: Value = serde_json::from_slice(&fs::read(trial.path(name))?)?;
        anyhow::Ok(["cell-1", "cell-2"].map(|it| lock["clusters"][it]["state"]["founded"].clone()))
    };
    ensure!(ids("fleet.lock")? == ids("other.lock")? && ids("fleet.lock")?.iter().all(Value::is_string));

    for _ in 0..10 {
        trial.caulk(0, &format!("fleet release m[1-5] {WAIT}"))?;
        let outcomes = at_once(
            trial,
            ["fleet hold m1 --wait 0s", "fleet hold m3 --wait 0s", "fleet hold m5 --wait 0s"],
        )?;
        ensure!(outcomes.iter().filter(|(code, _)| *code != 1).count() <= 1, "{outcomes:?}");
    }
    trial.caulk(0, &format!("fleet release m[1-5] {WAIT}"))?;
    // More often than a member has ids for holds.
    (0..4).try_for_each(|_| trial.says(0, &format!("fleet hold m1 {WAIT}"), "safe to stop m1"))?;
    trial.comes_to_say(0, "fleet status", "for up to 30 minutes: m1.")?;
    trial.says(1, "fleet hold m2 --wait 0s", "Do not stop m2")?;
    trial.says(0, &format!("fleet hold m2 --allow-slow {WAIT}"), "2 will have slow writes")?;
    trial.comes_to_say(1, "fleet hold m3 --allow-slow --wait 0s", "writes would stop; m")?;

    // A refusal leaves the earlier hold in place, and so does a release that comes too soon.
    trial.says(1, "fleet hold m1 --wait 0s", "Refused")?;
    trial.order("power-off m1")?;
    trial.comes_to_say(1, "fleet release m1 --wait 0s", "m1 does not answer")?;
    trial.caulk(0, &format!("fleet release m2 {WAIT}"))?;
    trial.comes_to_say(1, "fleet hold m2 --wait 0s", "m1 is held")?;
    trial.order("power-on m1")?;

    trial.plan(&(FILE.replace("  small", "#") + "retire: {m5: drain}\n"), "2  off m5 (drain)")?;
    trial.comes_to_say(1, "fleet apply --wait 0s", "cell-[1-2]: no member can be spared: m1 is held")?;
    trial.caulk(0, &format!("fleet release m1 {WAIT}"))?;
    trial.caulk(0, &format!("fleet hold m2 --for 2s {WAIT}"))?;
    trial.says(0, &format!("fleet apply {WAIT}"), "moved 2 members")
}

#[test]
fn a_founding_waits_for_a_member_that_starts_late() -> Result<()> {
    let trial = &Trial::start(&five_machines("cell"))?;
    trial.order("power-off m1")?;
    trial.comes_to_say(1, "fleet apply --found --wait 0s", "waiting for m1")?;
    thread::scope(|scope| {
        let apply =
            scope.spawn(|| trial.says(0, &format!("fleet apply --found {WAIT}"), "Founded 1 cluster"));
        thread::sleep(Duration::from_secs(3));
        trial.order("power-on m1")?;
        apply.join().expect("it does not panic")
    })
}

#[test]
fn a_member_that_has_not_started_holds_up_no_other_cluster() -> Result<()> {
    let trial = &Trial::start(&FILE.replace("cell-[1-2]: {}", "other: {voters: 3}"))?;
    let members = trial.members()?;
    let is_apart = |it: &&(String, String)| members["other"].iter().all(|other| other.0 != it.0);
    trial.order(&format!(
        "power-off {}",
        members["small"].iter().find(is_apart).context("all are shared")?.0
    ))?;
    let _apply = crate::Running(trial.command("fleet apply --found --wait 1h")?.spawn()?);
    let is_founded = || trial.lock().ok()?["clusters"]["other"]["state"].get("founded").map(drop);
    poll(PROMISED_RECOVERY * 2, is_founded).context("the other is not founded")
}

#[test]
fn apply_can_be_killed_at_any_point_and_run_again() -> Result<()> {
    let trial = &Trial::start(FILE)?;
    let line = &format!("fleet apply --found --timeout 30s {WAIT}");
    let apply = || {
        for step in 0..20 {
            let _run = Running(trial.command(line)?.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
            thread::sleep(Duration::from_millis(10 + step * step));
        }
        let outcomes = at_once(trial, [line, line])?;
        ensure!(outcomes.iter().all(|(code, _)| *code == 0), "{outcomes:?}");
        trial.says(0, &format!("fleet status {WAIT}"), "3 of 3 clusters take writes. All is well.")
    };
    fs::copy(trial.path("fleet.lock"), trial.path("old.lock"))?;
    apply()?;
    let endpoints =
        || anyhow::Ok(format!("{TLS} --endpoints {}", urls(&trial.members()?["small"]).join(",")));
    trial.caulk(0, &format!("log append precious {}", endpoints()?))?;

    trial.plan(&(FILE.replace("m[1-2]", "m[1-2,7-8]") + "retire:\n  m[1-2]: drain\n"), "off m1 (drain)")?;
    trial.order("power-on m[7-8]")?;
    apply()?;
    ensure!(trial.caulk(0, "fleet render machines")? == "m7\nm8\nm3\nm4\nm5\nm6\n");
    trial.says(0, &format!("log read {}", endpoints()?), "precious")?;
    let said = trial.comes_to_say(3, "fleet apply --lock old.lock", "Is it the newest?")?;
    ensure!(!said.contains("commit it"), "{said}");
    trial.says(78, "serve --fleet fleet.lock --cluster cell-1 --machine m2", "no member of cell-1 on m2")
}

#[test]
fn a_fleet_is_adopted_as_it_runs_and_is_never_founded_twice() -> Result<()> {
    let trial = &Trial::found(FILE)?;
    let read = |name| anyhow::Ok(serde_json::from_slice::<Value>(&fs::read(trial.path(name))?)?);
    let lock = read("fleet.lock")?;
    fs::write(trial.path("other.yaml"), trial.by_address(FILE)?)?;
    fs::write(trial.path("listing"), format!("small {}\n", urls(&trial.members()?["small"]).join(",")))?;
    let adopt = format!("fleet plan --file other.yaml --lock other.lock --adopt listing --write {TLS}");
    trial.comes_to_say(0, &adopt, "adopt    1  small")?;
    let essence = |lock: &Value| {
        let cluster = &lock["clusters"]["small"];
        let mut dirs = [0, 1, 2].map(|member| cluster["members"][member]["dir"].to_string());
        dirs.sort();
        (cluster["state"].clone(), dirs)
    };
    ensure!(essence(&read("other.lock")?) == essence(&lock));

    trial.order("power-off m[1-6]")?;
    fs::remove_dir_all(trial.path("machines"))?;
    trial.order("power-on m[1-6]")?;
    trial.says(3, "fleet apply --found --timeout 30s", "Founded 0 clusters")?;
    trial.says(3, "fleet status --timeout 30s", "3 founded, and yet blank")
}

#[test]
fn render_touches_only_its_own_files() -> Result<()> {
    let (trial, render) = (Trial::without_members()?, "fleet render systemd --machine m1 --out units");
    let unit = |cluster: &str| trial.path(format!("units/caulk-member@{cluster}.service"));
    trial.plan(&five_machines("c[1-3]"), "place    3")?;
    trial.says(0, render, "3 units wanted by caulk.target: 3 to start")?;
    let edited = fs::read_to_string(unit("c3"))? + "Nice=5\n";
    fs::write(unit("c3"), &edited)?;
    trial.says(2, render, "was edited, or not written by this command")?;
    trial.plan(&five_machines("c1"), "drop     2")?;
    trial.says(0, render, "1 unit wanted by caulk.target: 0 to start, 1 removed")?;
    ensure!(unit("c1").exists() && !unit("c2").exists() && fs::read_to_string(unit("c3"))? == edited);
    Ok(())
}
