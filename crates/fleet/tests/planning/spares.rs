//! Spares, and what a lock makes of a heal that it has missed.

use super::{LARGE, SMALL, founded, plan, tally};
use caulk_fleet::{Lock, Member, Roll, Stage};

const HEAL: &str = "heal: {after: 1800, machines: 2}\n";

fn file() -> String {
    format!(
        "racks:\n  a: m[1-4]\n  b: m[5-8]\n  c: m[9-14]\ntls: {{ca: a, cert: c, key: k}}\nclusters:\n  c:\n{HEAL}"
    )
}

/// What the cluster says once `old` has been replaced by the spare of its kind.
fn roll_without(lock: &Lock, old: &Member) -> Roll {
    let cluster = &lock.clusters["c"];
    let spare = if old.keeper.is_some() { cluster.spare_keeper() } else { cluster.spare_voter() };
    let (keepers, voters): (Vec<_>, Vec<_>) =
        cluster.everyone().filter(|it| *it != old).chain(spare).partition(|it| it.keeper.is_some());
    let [keepers, voters] = [keepers, voters].map(|all| all.iter().map(|it| lock.peer_url(it)).collect());
    Roll { voters, learners: Vec::new(), keepers }
}

#[test]
fn each_cluster_gets_spares_that_can_replace_anybody_and_nothing_else_changes() {
    let (old, text) = (founded(LARGE), format!("{LARGE}{HEAL}"));
    let Ok(caulk_fleet::Plan { lock, notes, spares_changed, .. }) = plan(&text, &old) else {
        panic!("refused")
    };
    assert!(notes.is_empty() && spares_changed.len() == 1200, "{notes:?}");
    for (name, cluster) in &lock.clusters {
        assert!(cluster.everyone().eq(old.clusters[name].everyone()) && cluster.spare_keeper().is_some());
        assert!(cluster.planned().all(|it| lock.may_replace(cluster, it, cluster.spare_voter().unwrap())));
    }
    let [fewest, most] = tally(lock.clusters.values().flat_map(|it| &it.spares).map(|it| &it.machine));
    assert!(most - fewest <= 2, "{fewest} to {most}");
    assert_eq!(plan(&text, &lock).unwrap().lock, lock);
    assert!(plan(LARGE, &lock).unwrap().lock.clusters.values().all(|it| it.spares.is_empty()));
}

#[test]
fn a_lock_without_healing_has_no_field_that_an_older_program_would_refuse() {
    let text = founded(SMALL).to_text();
    assert!(!text.contains("heal") && !text.contains("spares"), "{text}");
}

/// That release's `fleet plan --write` made it.
#[test]
fn a_lock_of_0_3_is_read_and_written_as_it_was() {
    let text = include_str!("../../../fixtures/locks/0.3.lock");
    assert_eq!(Lock::parse(text).unwrap().to_text(), text);
}

#[test]
fn a_plan_says_where_spares_fall_short() {
    let notes = |text: String| plan(&format!("{text}{HEAL}"), &Lock::default()).unwrap().notes.join(" ");
    assert!(notes(SMALL.replace("m[5-6]", "m5")).contains("no room for a spare voter"));
    assert!(notes(SMALL.replace("c[1-6]:", "c: {voters: 3}")).contains("only the voters of its own rack"));
    for bad in ["{after: 4}", "{machines: 0}", "{machines: some}", "{soon: 1}"] {
        assert_eq!(
            plan(&format!("{SMALL}heal: {bad}"), &Lock::default()).unwrap_err().line,
            Some(10),
            "{bad}"
        );
    }
}

#[test]
fn a_spare_founds_nothing_and_awaits_no_backup() {
    let mut lock = plan(&file(), &Lock::default()).unwrap().lock;
    lock.clusters.get_mut("c").unwrap().restored =
        Some(caulk_fleet::Restored { serial: 1, backup: "f".into() });
    let cluster = &lock.clusters["c"];
    let (own, spare) = (lock.flags("c", cluster.spare_voter().unwrap()), cluster.spare_voter().unwrap());
    assert!(own["initial-cluster-state"] == "existing" && !own.contains_key("await-backup"));
    assert!(!lock.flags("c", &cluster.members[0])["initial-cluster"].contains(&lock.peer_url(spare)));
}

#[test]
fn a_plan_makes_the_same_move_for_a_death_as_a_healer() {
    let old = founded(&file());
    let before = &old.clusters["c"];
    for dead in before.everyone() {
        let lock = plan(&format!("{}retire: {{{}: dead}}", file(), dead.machine), &old).unwrap().lock;
        let cluster = &lock.clusters["c"];
        let mut new =
            cluster.arriving().chain(cluster.keepers.iter().filter(|it| it.keeper == Some(Stage::Planned)));
        let spare = if dead.keeper.is_some() { before.spare_keeper() } else { before.spare_voter() }.unwrap();
        assert_eq!(
            new.next().map(|it| (lock.peer_url(it), &it.dir)),
            Some((old.peer_url(spare), &spare.dir))
        );
        assert_eq!(cluster.spares.len(), 2);
    }
}

#[test]
fn a_heal_is_recorded_once_it_has_ended_and_the_next_plan_gives_a_new_spare() {
    let old = founded(&file());
    for dead in old.clusters["c"].everyone() {
        let (mut lock, mut roll) = (old.clone(), roll_without(&old, dead));
        assert!(lock.record_heals("c", &roll) && !lock.record_heals("c", &roll));
        let cluster = &lock.clusters["c"];
        assert!(cluster.everyone().count() == 7 && cluster.processes().all(|it| it != dead));
        let next = plan(&file(), &lock).unwrap();
        assert!(next.moves.is_empty() && next.keepers_changed.is_empty() && next.spares_changed == ["c"]);
        if dead.keeper.is_none() {
            roll.learners.extend(roll.voters.pop());
            assert!(!old.clone().record_heals("c", &roll));
        }
    }
}

#[test]
fn a_heal_outranks_a_plan_that_has_missed_it() {
    let old = founded(&file());
    let [healed, other] = [0, 1].map(|at| &old.clusters["c"].members[at]);
    let (roll, spare) = (roll_without(&old, healed), old.clusters["c"].spare_voter().unwrap());
    for (retired, how) in [(other, "dead"), (healed, "drain")] {
        let text = format!("{}retire: {{{}: {how}}}", file(), retired.machine);
        let mut lock = plan(&text, &old).unwrap().lock;
        assert!(lock.record_heals("c", &roll) && lock.check().is_ok());
        let members = &lock.clusters["c"].members;
        assert!(members.len() == 5 && members.iter().all(|it| roll.voters.contains(&lock.peer_url(it))));
        let moves = plan(&text, &lock).unwrap().moves;
        assert_eq!(moves.len(), usize::from(retired == other));
        assert!(moves.iter().all(|it| it.from == other.machine && it.to != spare.machine));
    }
}

#[test]
fn the_spare_keeper_is_power_safe_too_once_machines_are_marked() {
    let text = format!("{LARGE}{HEAL}");
    let marked = format!("{text}power-safe: m[001-010,035-044,069-078,102-111]\n");
    for old in [Lock::default(), founded(&text)] {
        let lock = plan(&marked, &old).unwrap().lock;
        for (name, cluster) in &lock.clusters {
            let mut keepers = cluster.planned_keepers().chain([cluster.spare_keeper().unwrap()]);
            assert!(keepers.all(|it| lock.flags(name, it).contains_key("power-safe-disk")), "{cluster:?}");
            assert!(!lock.flags(name, cluster.spare_voter().unwrap()).contains_key("power-safe-disk"));
        }
        assert_eq!(plan(&marked, &lock).unwrap().lock, lock);
    }
}

/// H3105.
#[test]
fn one_plan_replaces_a_spare_that_has_died_after_the_old_voters_removal() {
    let old = founded(&file());
    let (gone, spare) = (&old.clusters["c"].members[0], old.clusters["c"].spare_voter().unwrap());
    let (mut lock, mut roll) = (old.clone(), roll_without(&old, gone));
    roll.learners.extend(roll.voters.pop());
    lock.record_failed_heal("c", &roll, |host| host != spare.machine);
    assert_eq!(lock, old);
    lock.record_failed_heal("c", &roll, |host| host == spare.machine);
    let text = format!("{}retire: {{{}: dead, {}: dead}}", file(), gone.machine, spare.machine);
    let cluster = &plan(&text, &lock).unwrap().lock.clusters["c"];
    let [new] = Vec::from_iter(cluster.arriving())[..] else { panic!("{cluster:?}") };
    assert!(cluster.predecessors(new).map(|it| &it.dir).eq([&spare.dir, &gone.dir]));
}
