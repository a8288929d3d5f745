//! Dead machines are replaced with nobody awake, and nothing else is.

use super::spared::{AFTER_MS, Fleet, PATIENCE, file};
use super::trial::{Load, Trial, WAIT};
use crate::{Running, run, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{poll, program};
use caulk_lab::proxy::Link;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::thread::sleep;
use std::time::{Duration, Instant};

#[test]
fn a_lock_that_has_dropped_a_spare_does_not_stop_it_once_a_heal_has_taken_it() -> Result<()> {
    let fleet = &Fleet::found("c: {}")?;
    let (trial, before) = (&fleet.trial, fleet.roll("c")?);
    let (voter, spares) = (fleet.victim("c", "")?, fleet.machines("c", "spares"));
    let render = |machine: &str| format!("fleet render systemd --machine {machine} --out {machine}");
    spares.iter().try_for_each(|it| trial.caulk(0, &render(it)).map(drop))?;
    fs::write(trial.path("next.yaml"), file("c: {}").replace("heal:", "#"))?;
    fs::copy(trial.path("fleet.lock"), trial.path("next.lock"))?;
    trial.comes_to_say(0, "fleet plan --file next.yaml --lock next.lock --write", "other spares")?;

    let _healer = fleet.start("fleet heal --watch 500ms")?;
    trial.order(&format!("power-off {voter}"))?;
    fleet.comes_to("c", &before.with(0, voter, spares[0]))?;
    let hand_out = |machine| format!("{} --lock next.lock --timeout 30s", render(machine));
    trial.says(3, &hand_out(spares[0]), "Leave caulk-member@c.service running")?;
    ensure!(trial.path(spares[0]).join("caulk-member@c.service").exists());
    trial.says(0, &hand_out(spares[1]), "systemctl stop")
}

#[test]
fn a_dead_voter_and_keeper_are_replaced_and_the_next_rack_outage_stops_nothing() -> Result<()> {
    let fleet = &Fleet::found("c: {}")?;
    let (trial, load, before) = (&fleet.trial, Load::start(&fleet.trial)?, fleet.roll("c")?);
    let (voter, keeper, spares) =
        (fleet.victim("c", "")?, fleet.machines("c", "keepers")[0], fleet.machines("c", "spares"));
    let healer = fleet.start("fleet heal --watch 500ms --metrics heal.prom")?;
    trial.order(&format!("power-off {voter},{keeper}"))?;
    let healed = before.with(0, voter, spares[0]).with(2, keeper, spares[1]);
    fleet.comes_to("c", &healed)?;
    poll(PATIENCE, || fleet.leader("c").filter(|it| it.keepers.iter().all(|it| it.is_ready())))
        .context("a keeper does not count")?;
    wait_for_words(
        &trial.path("heal.prom"),
        "role=\"voter\"} 0\ncaulk_heal_spares{cluster=\"c\",role=\"keeper\"} 0",
    )?;
    drop(healer);
    ensure!(
        trial.lock()? == fleet.lock && fs::read_dir(fleet.dir_of("c", voter))?.count() > 0,
        "a file was touched"
    );

    // Every command works on the lock that has missed this, and the old members' return undoes nothing.
    let screen = trial.comes_to_say(1, "fleet status", "1 healed, which the lock does not say")?;
    ensure!(screen.contains("no spare") && !screen.contains("other members"), "{screen}");
    trial.order(&format!("power-on {voter},{keeper}"))?;
    trial.says(0, &format!("fleet hold {} {WAIT}", spares[0]), "Of 1 cluster")?;
    trial.caulk(0, &format!("fleet release {} {WAIT}", spares[0]))?;
    trial.says(0, &format!("fleet apply --lock old.lock {WAIT}"), "Found 1 cluster healed")?;
    trial.order(&format!("power-off {voter},{keeper}"))?;
    ensure!(fleet.roll("c")? == healed);

    let mut racks = healed.0[0].iter().map(|it| fleet.of(it, "rack"));
    let rack = racks
        .find(|&it| it != fleet.of(voter, "rack") && it != fleet.of(spares[0], "rack"))
        .context("no rack")?;
    trial.order(&format!("power-off rack={rack}"))?;
    load.wait_for_writes()?;
    trial.order(&format!("power-on rack={rack}"))?;

    let second = healed.0[0].iter().find(|it| fleet.of(it, "rack") == rack).context("no voter")?;
    trial.order(&format!("power-off {second}"))?;
    trial.comes_to_say(3, "fleet heal --wait 0s", &format!("no spare is left for {second}"))?;
    trial
        .plan(&(file("c: {}") + &format!("retire: {{{voter}: dead, {keeper}: dead}}\n")), "heal     1  c")?;
    trial.says(0, "fleet heal --wait 120s", "Took 3 steps")?;
    let spare =
        trial.lock()?["clusters"]["c"]["spares"][0]["machine"].as_str().context("no spare")?.to_owned();
    trial.plan(
        &(file("c: {}") + &format!("retire: {{{voter}: dead, {keeper}: dead, {second}: dead}}\n")),
        "Wrote",
    )?;
    // The lead may be moving just now. A plan that has thus missed the heal makes the same move.
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    ensure!(
        trial.members()?["c"].iter().map(|it| &it.0).collect::<BTreeSet<_>>()
            == healed.clone().with(0, second, &spare).0[0].iter().collect()
    );
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;
    load.finish()
}

#[test]
fn a_heal_that_is_not_yet_due_is_not_called_done() -> Result<()> {
    let trial = Trial::found(&file("c: {keepers: 0}").replace(&format!("{AFTER_MS}ms"), "1h"))?;
    let fleet = &Fleet { lock: trial.lock()?, trial };
    let (trial, dead) = (&fleet.trial, fleet.victim("c", "")?);
    trial.order(&format!("power-off {dead}"))?;
    trial.comes_to_say(1, "fleet heal --wait 0s", &format!("{dead} has not been silent for long"))?;
    trial.order(&format!("power-on {dead}"))?;
    trial.says(0, &format!("fleet heal {WAIT}"), "Took 0 steps")
}

#[test]
fn a_process_on_another_directory_is_not_taken_for_the_spare() -> Result<()> {
    let Fleet { trial, mut lock } = Fleet::found("c: {keepers: 0}")?;
    let has_a_spare = |screen: &String| screen.contains("All is well") && !screen.contains("no spare");
    poll(PATIENCE, || trial.outcome("fleet status").ok().map(|it| it.1).filter(has_a_spare))
        .context("no spare")?;
    let dir = &mut lock["clusters"]["c"]["spares"][0]["dir"];
    *dir = format!("{}0", dir.as_str().context("no directory")?).into();
    fs::write(trial.path("later.lock"), lock.to_string())?;
    trial.comes_to_say(0, "fleet status --lock later.lock", "1 with no spare").map(drop)
}

#[test]
fn healers_and_a_person_that_are_killed_paused_and_cut_off_make_one_move_for_each_death() -> Result<()> {
    let fleet = &Fleet::found("c[1-2]: {keepers: 0}")?;
    let (trial, load) = (&fleet.trial, Load::start(&fleet.trial)?);
    let dead = [fleet.victim("c1", "c2")?, fleet.victim("c2", "c1")?];
    let mut cases = Vec::new();
    for (name, old) in ["c1", "c2"].into_iter().zip(dead) {
        cases.push((name, old, fleet.roll(name)?.with(0, old, fleet.machines(name, "spares")[0])));
    }
    trial.order(&format!("power-off {}", dead.join(",")))?;
    let (locks, file) = (["a.lock", "b.lock", "c.lock"], file("c[1-2]: {keepers: 0}"));
    let proxies = locks.iter().map(|it| fleet.proxied(it)).collect::<Result<Vec<_>>>()?;
    fs::write(trial.path("person.yaml"), format!("{file}retire: {{{}: dead}}\n", dead[1]))?;
    trial.says(0, "fleet plan --write --file person.yaml --lock old.lock", "1 member to move")?;
    fleet.wait_for_word("c1", dead[0], false)?;

    let mut lines =
        Vec::from(locks.map(|it| format!("fleet heal --watch 100ms --timeout 500ms --lock {it}")));
    lines.push(format!("fleet apply --lock old.lock {WAIT}"));
    let mut runs = lines.iter().map(|it| fleet.start(it)).collect::<Result<Vec<_>>>()?;
    let (began, signal) =
        (Instant::now(), |run: &Running, signal| kill_process(Pid::from_child(&run.0), signal));
    let is_healed = || -> Result<bool> {
        let mut are_all = true;
        for (name, old, healed) in &cases {
            let roll = fleet.roll(name)?;
            let everyone = &roll.0[0] | &roll.0[1];
            let strays = &(&everyone ^ &healed.0[0])
                - &[old.to_string(), fleet.machines(name, "spares")[0].into()].into();
            ensure!(strays.is_empty() && everyone.len() >= 5, "{name} has {roll:?}");
            are_all &= roll == *healed;
        }
        Ok(are_all)
    };
    while !is_healed()? && began.elapsed() < Duration::from_secs(15) {
        let which = fastrand::usize(..runs.len());
        let link = [Link::Open, Link::Open, Link::Cut, Link::Stalled][fastrand::usize(..4)];
        match fastrand::u8(..5) {
            0 => runs[which] = fleet.start(&lines[which])?,
            1 => signal(&runs[which], Signal::STOP)?,
            2 => signal(&runs[which], Signal::CONT)?,
            3 => proxies.get(which).into_iter().flatten().try_for_each(|(.., it)| it.set(Link::Open))?,
            _ => proxies
                .get(which)
                .into_iter()
                .flatten()
                .filter(|_| fastrand::bool())
                .try_for_each(|(.., it)| it.set(link))?,
        }
        sleep(Duration::from_millis(fastrand::u64(..60)));
    }
    // Whatever was held up arrives now.
    proxies.iter().flatten().try_for_each(|(.., it)| it.set(Link::Open))?;
    runs.iter().try_for_each(|it| signal(it, Signal::CONT))?;
    cases.iter().try_for_each(|(name, _, healed)| fleet.comes_to(name, healed))?;
    trial.caulk(0, &lines[3])?;
    trial.says(0, &format!("fleet heal {WAIT}"), "Took 0 steps")?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    ensure!(is_healed()?);
    load.finish()
}

#[test]
fn nothing_is_moved_for_a_partition_a_dark_rack_or_a_hold_nor_by_a_healer_that_was_paused() -> Result<()> {
    let fleet = &Fleet::found("c: {}")?;
    let (trial, load, before) = (&fleet.trial, Load::start(&fleet.trial)?, fleet.roll("c")?);
    let (machine, proxies) = (fleet.victim("c", "")?, fleet.proxied("cut.lock")?);
    proxies.iter().filter(|it| it.1 == machine).try_for_each(|(.., it)| it.set(Link::Stalled))?;
    let healer = fleet.start("fleet heal --watch 200ms --timeout 200ms --lock cut.lock")?;
    sleep(Duration::from_millis(AFTER_MS * 3 / 2));
    ensure!(fs::read_to_string(trial.path("heal.log"))?.lines().all(|it| it.contains("no writes")));

    let rack = fleet.of(machine, "rack");
    trial.order(&format!("power-off rack={rack}"))?;
    fleet.wait_for_word("c", machine, false)?;
    trial.says(1, "fleet heal --wait 1s", &format!("rack {rack} is dark"))?;
    // One machine is slow to boot.
    trial.order(&format!("power-on rack={rack} --except {machine}"))?;
    sleep(Duration::from_millis(AFTER_MS / 5));
    drop(healer);
    trial.caulk(0, &format!("fleet hold {machine} --allow-slow {WAIT}"))?;
    let neighbour =
        before.0[0].iter().find(|it| *it != machine && fleet.of(it, "rack") == rack).context("none")?;
    fleet.wait_for_word("c", neighbour, true)?;
    trial.says(1, "fleet heal --wait 1s", &format!("{machine} is held"))?;
    trial.order(&format!("power-on {machine}"))?;
    trial.caulk(0, &format!("fleet release {machine} {WAIT}"))?;

    // This healer has the leader's word, and hangs in asking the machine itself until that is back.
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    trial.order(&format!("power-off {machine}"))?;
    fleet.wait_for_word("c", machine, false)?;
    fleet.wait_for_word("c", neighbour, true)?;
    let trap = TcpListener::bind((fleet.of(machine, "loopback"), 0))?;
    let port = trap.local_addr()?.port();
    fleet.detoured("slow.lock", |_, on, address| Ok(if on == machine { port } else { address.port() }))?;
    let _healer = fleet.start("fleet heal --wait 0s --timeout 120s --lock slow.lock")?;
    trap.set_nonblocking(true)?;
    let question = poll(PATIENCE, || trap.accept().ok()).context("the machine was never asked")?;
    trial.order(&format!("power-on {machine}"))?;
    trial.caulk(0, &format!("fleet status {WAIT}"))?;
    drop((trap, question));
    wait_for_words(&trial.path("heal.log"), "no longer as it was")?;

    let log = fs::read_to_string(trial.path("heal.log"))?;
    ensure!(fleet.roll("c")? == before && !log.contains("the spare"), "{log}");
    load.finish()
}

#[test]
fn a_machine_waits_for_its_turn_while_another_healer_is_at_work() -> Result<()> {
    let fleet = &Fleet::found("c[1-2]: {keepers: 0}")?;
    let (trial, load, untouched) = (&fleet.trial, Load::start(&fleet.trial)?, fleet.roll("c2")?);
    let (first, second) = (fleet.victim("c1", "c2")?, fleet.victim("c2", "c1")?);
    let [spare, other_spare] = ["c1", "c2"].map(|it| fleet.machines(it, "spares")[0]);
    let (healed, proxies) = (fleet.roll("c1")?.with(0, first, spare), fleet.proxied("cut.lock")?);
    let leader = poll(PATIENCE, || fleet.leader("c1")).context("no leader")?.name;
    let unseen = healed.0[0].iter().find(|it| **it != leader && *it != spare).context("no voter")?;
    proxies.iter().filter(|it| it.1 == *unseen).try_for_each(|(.., it)| it.set(Link::Cut))?;
    let _healer = fleet.start("fleet heal --watch 200ms --lock cut.lock --only cluster=c1")?;
    trial.order(&format!("power-off {first}"))?;
    wait_for_words(&trial.path("heal.log"), &format!("{unseen} does not say whether it has damage"))?;

    trial.order(&format!("power-off {second}"))?;
    let _other = fleet.start("fleet heal --watch 200ms --only cluster=c2")?;
    wait_for_words(&trial.path("heal.log"), &format!("{second} waits for its turn"))?;
    ensure!(fleet.roll("c2")? == untouched && fleet.roll("c1")?.0[0].contains(first));
    proxies.iter().try_for_each(|(.., it)| it.set(Link::Open))?;
    fleet.comes_to("c1", &healed)?;
    fleet.comes_to("c2", &untouched.with(0, second, other_spare))?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    load.finish()
}

#[test]
fn the_member_with_the_last_copy_stays_and_repairs_the_rest() -> Result<()> {
    let fleet = &Fleet::found("c: {keepers: 0}")?;
    let (trial, load, before) = (&fleet.trial, Load::start(&fleet.trial)?, fleet.roll("c")?);
    let (absent, members) = (fleet.victim("c", "")?, trial.members()?.remove("c").context("no cluster")?);
    let precious = String::from_utf8(load.write("c")?)?;
    let written = poll(PATIENCE, || fleet.leader("c")).context("no leader")?.last_index;
    let have_all = || fleet.statuses("c").filter(|it| it.last_index >= written).count() == members.len();
    poll(PATIENCE, || have_all().then_some(())).context("a voter is behind")?;
    trial.order(&format!("power-off {absent}"))?;
    fleet.wait_for_word("c", absent, false)?;

    // Nobody has read these bytes when the healer begins.
    for (machine, _) in members.iter().filter(|it| it.0 != absent) {
        let harm = ["harm", "--value", &precious, "--data-dir", fleet.dir_of("c", machine)];
        run(program("caulk-lab")?.args(harm))?;
    }
    let healer = fleet.start("fleet heal --watch 20ms")?;
    let log = wait_for_words(&trial.path("heal.log"), "taking no writes")?;
    ensure!(!log.contains("removed the voter"), "{log}");
    trial.order(&format!("power-on {absent}"))?;
    fleet.comes_to("c", &before)?;
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;

    // The spare serves again, for a disk that fails under a process that goes on answering.
    let dir = fleet.dir_of("c", absent);
    fs::rename(dir, format!("{dir}.failed"))?;
    let block = || fs::write(dir, "").inspect_err(|_| _ = fs::remove_dir_all(dir)).ok();
    poll(PATIENCE, block).context("the directory keeps coming back")?;
    fleet.comes_to("c", &before.with(0, absent, fleet.machines("c", "spares")[0]))?;
    drop(healer);
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    load.finish()
}

#[test]
fn one_of_three_voters_is_healed_and_a_spare_stands_in_for_nobody_after_a_blackout() -> Result<()> {
    let file = file("c: {voters: 3, keepers: 0}").replace("r3: m[11-15]", "r3: m[11-15]\n  r4: m16");
    let trial = Trial::found(&file)?;
    let fleet = &Fleet { lock: trial.lock()?, trial };
    let (trial, voters, before) = (&fleet.trial, fleet.machines("c", "members"), fleet.roll("c")?);
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;
    trial.order("power-off m[01-16]")?;
    trial.order(&format!("power-on m[01-16] --except {},{}", voters[0], voters[1]))?;
    trial.says(1, "fleet heal --wait 6s", "taking no writes")?;
    let review = format!("fleet recover --without {},{} --json", voters[0], voters[1]);
    let (spare, plans) = (fleet.machines("c", "spares")[0], trial.outcome(&review)?.1);
    ensure!(
        !plans.contains(spare) && !plans.contains(&format!("{}:", fleet.of(spare, "loopback"))),
        "{plans}"
    );

    // The machine that dies has members of other clusters too.
    let neighbours = file.replace("c: {voters", "d[1-2]: {keepers: 0}\n  c: {voters");
    trial.plan(&neighbours, "place    2")?;
    trial.order("power-on m[01-16]")?;
    trial.caulk(0, &format!("fleet apply --found --timeout 30s {WAIT}"))?;
    let (load, dead) = (Load::start(trial)?, voters.iter().find(|it| **it != "m16").context("no voter")?);
    trial.order(&format!("power-off {dead}"))?;
    let _healer = fleet.start("fleet heal --watch 500ms")?;
    fleet.comes_to("c", &before.with(0, dead, spare))?;
    // Elections have left the lead anywhere.
    let is_led_as_planned =
        |screen: &String| screen.contains("healed, which") && !screen.contains("led by another");
    poll(PATIENCE, || trial.outcome("fleet status").ok().map(|it| it.1).filter(is_led_as_planned))
        .context("leaders")?;
    trial.caulk(0, &format!("fleet apply {WAIT}"))?;
    load.finish()
}

/// H2142.
#[test]
fn apply_records_a_heal_though_the_leader_is_briefly_out_of_reach() -> Result<()> {
    let fleet = &Fleet::found("c: {keepers: 0}")?;
    let (trial, dead, proxies) = (&fleet.trial, fleet.victim("c", "")?, fleet.proxied("cut.lock")?);
    let healed = fleet.roll("c")?.with(0, dead, fleet.machines("c", "spares")[0]);
    trial.order(&format!("power-off {dead}"))?;
    let healer = fleet.start("fleet heal --watch 200ms")?;
    fleet.comes_to("c", &healed)?;
    drop(healer);
    let leader = poll(PATIENCE, || fleet.leader("c")).context("no leader")?;
    let have_all = || fleet.statuses("c").all(|it| it.last_index >= leader.last_index);
    poll(PATIENCE, || have_all().then_some(())).context("a voter is behind")?;
    proxies.iter().filter(|it| it.1 == leader.name).try_for_each(|(.., it)| it.set(Link::Cut))?;
    let _apply = fleet.start("fleet apply --lock cut.lock")?;
    sleep(Duration::from_secs(1));
    proxies.iter().try_for_each(|(.., it)| it.set(Link::Open))?;
    wait_for_words(&trial.path("heal.log"), "Found 1 cluster healed").map(drop)
}

#[test]
fn the_first_machine_of_each_rack_gets_a_healer() -> Result<()> {
    let trial = Trial::without_members()?;
    let render =
        |machine| trial.caulk(0, &format!("fleet render systemd --machine {machine} --out {machine} --json"));
    trial.plan(&file("c: {}"), "place    1")?;
    ensure!(render("m06")?.contains("caulk-heal.service") && !render("m07")?.contains("heal"));
    ensure!(fs::read_to_string(trial.path("m06/caulk.target"))?.contains("Wants=caulk-heal.service"));
    trial.plan(&file("c: {}").replace("heal:", "#"), "Wrote")?;
    ensure!(render("m06")?.contains("caulk-heal.service") && !trial.path("m06/caulk-heal.service").exists());
    trial.says(2, "fleet heal", "asks for no healing")
}
