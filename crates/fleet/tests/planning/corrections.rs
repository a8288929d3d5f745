//! Plans that follow a change of mind, a merge or an edit.

use super::{SMALL, founded, plan, plan_with};
use caulk_fleet::{Consent, Lock, Running, RunningMember};

#[test]
fn a_corrected_host_name_replaces_only_the_members_there() {
    let old = plan(&SMALL.replace("m[5-6]", "m[5,66]"), &Lock::default()).unwrap().lock;
    let new = plan(SMALL, &old).unwrap().lock;
    assert!(new.clusters.values().all(|cluster| cluster.members.len() == 5));
    for (name, member) in old.members().filter(|(_, member)| member.machine != "m66") {
        assert_eq!(new.clusters[name].on(&member.machine).unwrap().dir, member.dir);
    }
    let refusal = plan_with(SMALL, &old, &["cluster=c1"], Consent::default()).unwrap_err();
    assert!(refusal.cause.contains("plan without --only"), "{refusal}");
}

#[test]
fn a_corrected_retirement_waits_for_the_move_that_was_planned_first() {
    let text = SMALL.replace("c[1-6]", "c");
    let first = founded(&text);
    let [wrong, right] =
        [0, 1].map(|it| format!("{text}retire: {{{}: drain}}", first.clusters["c"].members[it].machine));
    let mut second = plan(&wrong, &first).unwrap();
    let refusal = plan(&right, &second.lock).unwrap_err();
    assert!(refusal.cause.contains("finish that move first"), "{refusal}");
    second.lock.clusters.get_mut("c").unwrap().finish_move(&second.moves[0].to);
    assert_eq!(plan(&right, &second.lock).unwrap().moves.len(), 1);
}

#[test]
fn a_merge_that_shares_a_port_is_refused_but_keeps_no_founded_cluster_down() {
    let base = founded(SMALL);
    let [mut ours, theirs] =
        ["audit", "orders"].map(|new| plan(&format!("{SMALL}  {new}:"), &base).unwrap().lock);
    ours.clusters.insert("orders".into(), theirs.clusters["orders"].clone());
    let text = ours.to_text();
    assert!(Lock::parse(&text).unwrap_err().contains("given to both audit and orders"));
    assert!(Lock::parse_for(&text, "orders").is_err());
    assert_eq!(Lock::parse_for(&text, "c1").unwrap().clusters["c1"], ours.clusters["c1"]);
}

#[test]
fn a_planned_cluster_makes_way_for_one_that_runs_on_its_ports() {
    let text = SMALL.replace("c[1-6]", "planned");
    let old = plan(&text, &Lock::default()).unwrap().lock;
    let members = old.members().map(|(_, it)| RunningMember {
        name: it.name.clone(),
        host: it.machine.clone(),
        tls: true,
        client_port: it.client_port,
        peer_port: it.peer_port,
        dir: "/data".into(),
        is_keeper: false,
    });
    let adopt =
        &[Running { name: "running".into(), id: 1, members: members.collect(), ..Running::default() }];
    let new =
        plan_with(&format!("{text}  running:"), &old, &[], Consent { adopt, ..Consent::default() }).unwrap();
    assert_eq!([new.adopted, new.placed], [["running"], ["planned"]]);
}

#[test]
fn a_serial_that_cannot_grow_is_refused() {
    let mut lock = founded(SMALL);
    for serial in [u64::MAX, u64::MAX - 1] {
        lock.serial = serial;
        assert!(plan(&format!("{SMALL}  new:"), &lock).unwrap_err().cause.contains("too high"));
    }
}

#[test]
fn a_cluster_gets_its_own_ports_again_so_drains_do_not_use_them_up() {
    let text = SMALL.replace("c[1-6]", "c").replace("100-199", "100-101");
    let mut lock = founded(&text);
    for machine in (1..=6).cycle().take(24) {
        let planned = plan(&format!("{text}retire: {{m{machine}: drain}}"), &lock).unwrap();
        lock = planned.lock.clone();
        planned.moves.iter().for_each(|it| lock.clusters.get_mut("c").unwrap().finish_move(&it.to));
        lock.succeed(&planned.lock);
        assert_eq!(lock.clusters["c"].on(&format!("m{machine}")), None);
    }
}
