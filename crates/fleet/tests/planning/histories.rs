//! Random edits of a fleet file, with plans and half-done runs of `apply` in between.

use super::Toy;
use caulk_fleet::{Consent, FleetFile, Founding, Lock, Selection};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};

const SEEDS: u64 = 300;
const STEPS: usize = 60;
const MACHINES: u8 = 12;

/// What a fleet file says. Machines and clusters go by their numbers.
#[derive(Clone)]
struct Wishes {
    racks: BTreeMap<u8, u8>,
    retired: BTreeSet<u8>,
    clusters: BTreeMap<u8, &'static str>,
    ports: [u16; 2],
}

impl Wishes {
    fn edit(&mut self, rng: &mut Rng) {
        let shapes = ["{}", "{keepers: 0}", "{voters: 3}", "{voters: 3, keepers: 0}"];
        let (machine, cluster) = (rng.u8(..MACHINES), rng.u8(..5));
        match rng.u8(..12) {
            0 | 1 => _ = self.racks.insert(machine, rng.u8(..4)),
            2 => _ = self.racks.remove(&machine),
            3 => self.racks.retain(|machine, _| !self.retired.contains(machine)),
            4 | 5 => _ = self.retired.insert(machine),
            6 => self.retired = [machine].into(),
            7 => self.retired.clear(),
            8 | 9 => _ = self.clusters.insert(cluster, rng.choice(shapes).unwrap()),
            10 => _ = self.clusters.remove(&cluster),
            _ => self.ports = [rng.u16(100..104), rng.u16(108..130)],
        }
        self.retired.retain(|machine| self.racks.contains_key(machine));
    }

    fn text(&self) -> String {
        let mut racks = BTreeMap::<u8, Vec<String>>::new();
        self.racks
            .iter()
            .for_each(|(machine, rack)| racks.entry(*rack).or_default().push(format!("m{machine}")));
        let racks =
            String::from_iter(racks.iter().map(|(rack, machines)| format!("  r{rack}: {machines:?}\n")));
        let retired = String::from_iter(self.retired.iter().map(|machine| format!("  m{machine}: drain\n")));
        let clusters =
            String::from_iter(self.clusters.iter().map(|(name, shape)| format!("  c{name}: {shape}\n")));
        let [first, last] = self.ports;
        format!(
            "racks:\n{racks}retire:\n{retired}clusters:\n{clusters}machine: {{ports: {first}-{last}}}\n\
             settings: {{allow-plain-text: true}}"
        )
    }
}

#[derive(Default)]
struct History {
    lock: Lock,
    /// Each name's clusters that have been forgotten. The next is another cluster.
    forgotten: BTreeMap<String, usize>,
    /// Of each URL that there has ever been.
    owners: BTreeMap<String, (String, usize)>,
    moves: usize,
}

impl History {
    /// Returns false if the plan was refused.
    fn plan(&mut self, wishes: &Wishes, rng: &mut Rng) -> bool {
        let Ok(file) = FleetFile::parse(wishes.text().as_bytes(), &Toy) else { return false };
        let unlisted = self.lock.clusters.keys().filter(|name| file.settings_of(name).is_none());
        let forget = &Vec::from_iter(unlisted.filter(|_| rng.bool()).cloned());
        let selectors = [format!("cluster=c{}", rng.u8(..5)), format!("machine=m{}", rng.u8(..MACHINES))];
        let only = Vec::from_iter(selectors.get(rng.usize(..10)).map(|it| it.parse().unwrap()));
        let consent = Consent { forget, ..Consent::default() };
        let plan = match caulk_fleet::plan(&file, &self.lock, Selection(&only), consent, &Toy) {
            Ok(plan) => plan,
            Err(refusal) => {
                assert!(!refusal.cause.contains("unusable"), "only the last check caught this: {refusal}");
                return false;
            }
        };
        for (name, old) in self.lock.clusters.iter().filter(|(_, old)| old.state != Founding::Planned) {
            if let Some(new) = plan.lock.clusters.get(name) {
                assert_eq!(new.state, old.state, "{name} could be founded again");
                for before in &old.members {
                    let after = new.on(&before.machine).expect("only `apply` removes a member");
                    assert_eq!((&after.dir, after.peer_port), (&before.dir, before.peer_port));
                }
            } else {
                assert!(forget.contains(name), "{name} was dropped");
                *self.forgotten.entry(name.clone()).or_default() += 1;
            }
        }
        let mut planned = plan.lock.clusters.values().flat_map(|it| it.planned().chain(it.planned_keepers()));
        let is_left = planned.any(|member| plan.lock.machine_of(member).retired.is_some());
        assert_eq!(is_left, plan.notes.iter().any(|note| note.contains("Left on retired machines")));
        self.moves += plan.moves.len();
        self.write(&plan.lock);
        true
    }

    fn apply(&mut self, rng: &mut Rng) {
        let mut lock = self.lock.clone();
        for (cluster, before) in lock.clusters.values_mut().zip(self.lock.clusters.values()) {
            if before.is_founded() {
                before
                    .arriving()
                    .filter(|_| rng.u8(..4) > 0)
                    .for_each(|new| cluster.finish_move(&new.machine));
                before
                    .changing_keepers()
                    .filter(|_| rng.u8(..4) > 0)
                    .for_each(|it| cluster.finish_change(it));
            } else {
                cluster.state = rng
                    .choice([Founding::Planned, Founding::Begun, Founding::with_id(self.lock.serial)])
                    .unwrap();
            }
        }
        lock.succeed(&self.lock);
        self.write(&lock);
    }

    fn write(&mut self, lock: &Lock) {
        self.lock = Lock::parse(&lock.to_text()).unwrap();
        assert_eq!(self.lock, *lock);
        for (name, member) in lock.members() {
            let owner = (name.clone(), self.forgotten.get(name).copied().unwrap_or(0));
            for url in [lock.client_url(member), lock.peer_url(member)] {
                assert_eq!(
                    *self.owners.entry(url.clone()).or_insert(owner.clone()),
                    owner,
                    "{url} has passed on"
                );
            }
        }
    }
}

#[test]
fn after_any_edits_the_lock_is_readable_and_every_cluster_keeps_its_ports_and_its_data() {
    let (mut moves, mut forgotten) = (0, 0);
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let (rng, mut history) = (&mut Rng::with_seed(seed), History::default());
        let racks = (0..rng.u8(6..MACHINES)).map(|machine| (machine, machine % 3)).collect();
        let mut wishes =
            Wishes { racks, retired: [].into(), clusters: [(0, "{}")].into(), ports: [100, 120] };
        for _ in 0..STEPS {
            let mut edited = wishes.clone();
            (0..rng.u8(..3)).for_each(|_| edited.edit(rng));
            if history.plan(&edited, rng) {
                wishes = edited;
            }
            if rng.bool() {
                history.apply(rng);
            }
        }
        moves += history.moves;
        forgotten += history.forgotten.len();
    }
    assert!(moves > 1000 && forgotten > 100, "only {moves} moves and {forgotten} forgotten clusters");
}
