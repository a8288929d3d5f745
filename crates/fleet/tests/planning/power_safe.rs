//! Machines whose disks keep every sync get the keepers.

use super::*;

const THREE_RACKS: &str = "racks: {r1: 'm[01-10].example', r2: 'm[11-20].example', r3: 'm[21-30].example'}\n\
                           settings: {allow-plain-text: true}\nclusters: {'c[01-60]': , 't[1-6]': {voters: 3}}\n";
const TWO_IN_EACH: &str = "power-safe: ['m[01-02]', m11.example, M12, 'm[21-22]']";

/// How many keepers have the flag, and how many do not.
fn declared(lock: &Lock) -> [usize; 2] {
    let keepers =
        || lock.clusters.iter().flat_map(|(name, it)| it.planned_keepers().map(move |it| (name, it)));
    let is_declared = |(name, member)| lock.flags(name, member).contains_key("power-safe-disk");
    assert!(lock.members().all(|(name, it)| {
        is_declared((name, it)) == (it.keeper.is_some() && lock.machine_of(it).power_safe)
    }));
    [true, false].map(|flag| keepers().filter(|&(name, it)| is_declared((name, it)) == flag).count())
}

#[test]
fn two_in_each_rack_take_every_keeper() {
    let text = format!("{THREE_RACKS}{TWO_IN_EACH}");
    let lock = founded(&text);
    assert_eq!(declared(&lock), [132, 0]);
    assert_eq!(slowing_racks(&lock).sum::<usize>(), 6, "one rack for each cluster of three");
    let again = plan(&text, &lock).unwrap();
    assert!(again.lock == lock && again.notes.is_empty(), "{:?}", again.notes);
}

#[test]
fn no_keeper_goes_into_a_rack_whose_loss_needs_it_for_the_sake_of_its_disk() {
    let plan = plan(&format!("{THREE_RACKS}power-safe: m[01-04]"), &Lock::default()).unwrap();
    assert_eq!(slowing_racks(&plan.lock).sum::<usize>(), 6);
    assert!(declared(&plan.lock).iter().all(|&count| count > 0));
    assert!(plan.notes.iter().any(|note| note.contains("not power-safe for c")), "{:?}", plan.notes);
}

#[test]
fn marking_machines_later_moves_keepers_and_no_voter() {
    let (old, text) = (founded(THREE_RACKS), format!("{THREE_RACKS}power-safe: m[01-03],m[11-13],m[21-23]"));
    assert!(!old.to_text().contains("power_safe"), "older programs must still read it");
    let marked = plan(&text, &old).unwrap();
    assert!(marked.moves.is_empty() && marked.notes[0].starts_with("Restart the keepers on m"));
    assert_eq!(declared(&marked.lock), [132, 0]);
    assert_eq!(slowing_racks(&marked.lock).sum::<usize>(), 6);
    assert_eq!(plan(&text, &marked.lock).unwrap().lock, marked.lock);

    let unmarked = plan(THREE_RACKS, &founded(&text)).unwrap();
    assert!(unmarked.keepers_changed.is_empty() && unmarked.notes[0].starts_with("Restart the keepers on m"));
    assert_eq!(declared(&unmarked.lock), [0, 132]);
}

#[test]
fn only_machines_can_be_declared_and_only_by_name() {
    for (line, expected) in [
        ("power-safe: m31", "line 4: m31 is in no rack"),
        ("power-safe: true", "line 4: `power-safe` takes the names of machines"),
        ("power-safe: m[2-1]", "runs backwards"),
    ] {
        let refusal = plan(&format!("{THREE_RACKS}{line}"), &Lock::default()).unwrap_err().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
    let as_a_setting = THREE_RACKS.replace("allow-plain-text", "power-safe-disk");
    assert!(plan(&as_a_setting, &Lock::default()).unwrap_err().cause.contains("under `power-safe`"));
    for none in ["power-safe:", "power-safe: []"] {
        assert_eq!(founded(&format!("{THREE_RACKS}{none}")), founded(THREE_RACKS));
    }
}
