//! Counts the silent losses and the needless reports in each kind of blackout, under load and with the default timeouts.

use crate::dice::{Dice, millis};
use crate::disk::drill::PlannedDamage;
use crate::disk::{Faults, Remains, Rng};
use crate::fault_kinds::Kill;
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::{Check, Excuse, Stop};
use crate::setup::Setup;
use crate::trace::Detail;
use crate::world::World;
use caulk_node::State;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

/// Times are in milliseconds.
#[derive(Clone, Copy)]
struct Class {
    voters: usize,
    has_keepers: bool,
    /// So many keepers are declared power-safe. A class that has none gets two, which lose power only if every voter does.
    declared: usize,
    /// Their disks drop syncs all the same.
    is_declaration_false: bool,
    /// How many machines lose power, and how many of those drop syncs, each between these two times.
    dark: usize,
    dropping: usize,
    drops: (u64, u64),
    /// What is left of what they drop.
    remains: Remains,
    /// How many get a torn tail, flipped bits and missing segments.
    damaged: usize,
    /// The power fails over so long.
    stagger: u64,
    /// Those that drop nothing are the last.
    honest_last: bool,
    /// The mean time between two writes.
    pace: u64,
    before: Before,
    /// So many voters have dropped syncs in earlier outages, one at a time.
    caught: usize,
    past: Past,
}

/// What the cluster has been through, in racks of two, two and one.
#[derive(Clone, Copy, PartialEq)]
enum Past {
    Nothing,
    /// Each rack has had an outage, in which its disks dropped nothing.
    HonestOutages,
    /// In those, they dropped up to 1.9 s. Only its own members could catch them.
    Outages,
    /// The same, and busier clusters on the same disks have caught them all.
    OutagesWithNeighbours,
}

#[derive(Clone, Copy)]
enum Before {
    Nothing,
    /// So many followers, which drop nothing, have been dead for ten seconds.
    Dead(usize),
    /// So many followers are cut off, between these two times earlier.
    CutOff(usize, u64, u64),
    LeaderCutOff(u64, u64),
    /// The same, and it keeps its power.
    LeaderSpared(u64, u64),
    /// So is one follower.
    FollowerSpared(u64, u64),
    /// The keepers are cut off, between these two times earlier.
    KeepersCutOff(u64, u64),
}

impl Class {
    /// With three voters, two are a rack or a majority, and one is a minority.
    fn of_three(self) -> Class {
        let fewer = |count: usize| match count {
            2..=4 => count - 1,
            _ => count,
        };
        let before = match self.before {
            Before::Dead(count) => Before::Dead(fewer(count)),
            Before::CutOff(count, least, most) => Before::CutOff(fewer(count), least, most),
            before => before,
        };
        let [dark, dropping, damaged, caught] =
            [self.dark, self.dropping, self.damaged, self.caught].map(fewer);
        Class { voters: 3, dark, dropping, damaged, caught, before, ..self }
    }
}

fn classes() -> Vec<(&'static str, Class)> {
    let all = Class {
        voters: 5,
        has_keepers: false,
        declared: 0,
        is_declaration_false: false,
        dark: 9,
        dropping: 9,
        drops: (1, 1900),
        remains: Remains::Nothing,
        damaged: 0,
        stagger: 0,
        honest_last: false,
        pace: 1,
        before: Before::Nothing,
        caught: 0,
        past: Past::Nothing,
    };
    let (honest, three) = (Class { dropping: 0, ..all }, Class { dropping: 3, ..all });
    let known = Class { caught: 4, ..all };
    let kept = Class { has_keepers: true, pace: 4, ..all };
    let kept_honest = Class { dropping: 0, ..kept };
    let backed = Class { declared: 1, ..kept };
    let [alone, warned] =
        [Past::Outages, Past::OutagesWithNeighbours].map(|past| Class { past, pace: 4, ..all });
    vec![
        ("A: all drop 0-1.9 s", all),
        ("A: all drop 1-1.9 s", Class { drops: (1000, 1900), ..all }),
        ("A: all drop 0-200 ms", Class { drops: (1, 200), ..all }),
        ("A: all drop 0-20 ms", Class { drops: (1, 20), ..all }),
        ("A: all drop just 1 s", Class { drops: (1000, 1000), ..all }),
        ("A: all drop scattered blocks", Class { remains: Remains::Patchwork, ..all }),
        ("A: all drop, over 1 s", Class { stagger: 1000, ..all }),
        ("A: all drop, one was dead", Class { before: Before::Dead(1), ..all }),
        ("A: all drop, 10 writes/s", Class { pace: 100, ..all }),
        ("A: all drop, 1 write/s", Class { pace: 1000, ..all }),
        ("A: all of three voters drop", Class { voters: 3, ..all }),
        ("A: K13", Class { before: Before::LeaderCutOff(300, 600), drops: (450, 1900), ..all }),
        (
            "A: K13, the leader is spared",
            Class { before: Before::LeaderSpared(300, 600), drops: (450, 1900), ..all },
        ),
        ("A: a follower is cut off and spared", Class { before: Before::FollowerSpared(0, 600), ..all }),
        ("B: honest", honest),
        ("B: honest, over 1 s", Class { stagger: 1000, ..honest }),
        ("B: honest, three damaged", Class { damaged: 3, ..honest }),
        ("B: honest, three damaged, over 1 s", Class { damaged: 3, stagger: 1000, ..honest }),
        ("B: honest, three damaged, one was dead", Class { damaged: 3, before: Before::Dead(1), ..honest }),
        ("B: rack drops and is damaged", Class { dark: 3, damaged: 3, ..three }),
        ("B: three drop", three),
        ("B: three drop, 10 writes/s", Class { pace: 100, ..three }),
        ("B: three drop, over 1 s", Class { stagger: 1000, ..three }),
        ("B: three drop, over 1 s, and go first", Class { stagger: 1000, honest_last: true, ..three }),
        ("B: three drop, three damaged", Class { damaged: 3, ..three }),
        ("B: three drop, one was dead", Class { before: Before::Dead(1), ..three }),
        ("B: three drop, two were dead", Class { before: Before::Dead(2), pace: 4, ..three }),
        ("B: four drop", Class { dropping: 4, ..all }),
        ("C: keepers, all drop", kept),
        ("C: keepers, L170", Class { before: Before::CutOff(2, 100, 1000), drops: (1000, 1900), ..kept }),
        (
            "C: keepers, L170, 1 write/s",
            Class { before: Before::CutOff(2, 100, 1000), drops: (1000, 1900), pace: 1000, ..kept },
        ),
        ("C: keepers, cut 0-5 s before, all drop", Class { before: Before::CutOff(2, 0, 5000), ..kept }),
        ("C: keepers, honest", kept_honest),
        ("C: keepers, honest, over 0.4 s", Class { stagger: 400, ..kept_honest }),
        ("C: keepers, honest, over 1 s", Class { stagger: 1000, ..kept_honest }),
        ("C: keepers, honest, over 3 s", Class { stagger: 3000, ..kept_honest }),
        ("C: keepers, honest, over 10 s", Class { stagger: 10_000, pace: 20, ..kept_honest }),
        ("D: four caught, all drop 0-1.9 s", known),
        ("D: four caught, all drop 0-20 ms", Class { drops: (1, 20), ..known }),
        ("D: four caught, all drop just 1 s", Class { drops: (1000, 1000), ..known }),
        ("D: four caught, all drop, 1 write/s", Class { pace: 1000, ..known }),
        (
            "D: four caught, K13",
            Class { before: Before::LeaderCutOff(300, 600), drops: (450, 1900), pace: 100, ..known },
        ),
        ("D: four caught, none drops", Class { dropping: 0, ..known }),
        ("D: all caught, rack drops and is damaged", Class { caught: 5, dark: 3, damaged: 3, ..three }),
        ("D: three caught, three drop", Class { caught: 3, ..three }),
        ("E: alone, all drop", alone),
        ("E: alone, none drops", Class { dropping: 0, ..alone }),
        ("E: alone, all drop, 1 write/s", Class { pace: 1000, ..alone }),
        ("E: alone, none drops, 1 write/s", Class { dropping: 0, pace: 1000, ..alone }),
        ("E: warned, all drop", warned),
        ("E: warned, none drops", Class { dropping: 0, ..warned }),
        ("E: warned, all drop, 1 write/s", Class { pace: 1000, ..warned }),
        ("E: warned, none drops, 1 write/s", Class { dropping: 0, pace: 1000, ..warned }),
        ("E: warned, rack drops and is damaged", Class { dark: 3, damaged: 3, dropping: 3, ..warned }),
        ("E: warned, rack drops over 1 s", Class { dark: 3, dropping: 3, stagger: 1000, ..warned }),
        ("E: honest throughout", Class { past: Past::HonestOutages, dropping: 0, ..alone }),
        ("F: backstop, all drop just 1 s", Class { drops: (1000, 1000), ..backed }),
        ("F: backstop, all drop, 1 write/s", Class { pace: 1000, ..backed }),
        ("F: backstop cut 0-2.4 s before", Class { before: Before::KeepersCutOff(0, 2400), ..backed }),
        ("F: backstop cut 2.4-6 s before", Class { before: Before::KeepersCutOff(2400, 6000), ..backed }),
    ]
}

/// How often each ending comes in these `seeds`.
fn endings(class: Class, seeds: Range<u64>, threads: usize) -> BTreeMap<String, u64> {
    let counts = Mutex::new(BTreeMap::new());
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let (counts, seeds) = (&counts, seeds.clone().skip(thread).step_by(threads));
            scope.spawn(move || {
                for ending in seeds.map(|seed| ending(class, seed)) {
                    *counts.lock().unwrap().entry(ending).or_default() += 1;
                }
            });
        }
    });
    counts.into_inner().unwrap()
}

fn always_ends(name: &str, expected: &str) {
    let (_, class) = classes().into_iter().find(|&(it, _)| it == name).unwrap();
    assert_eq!(endings(class, 0..4, 2), BTreeMap::from([(expected.into(), 4)]), "{name}");
}

#[test]
fn a_blackout_in_which_every_disk_drops_syncs_is_reported() {
    always_ends("A: all drop 0-1.9 s", "loss reported");
    always_ends("A: all of three voters drop", "loss reported");
}

#[test]
fn a_voter_that_was_dead_corroborates_nothing() {
    always_ends("A: all drop, one was dead", "loss reported");
}

#[test]
fn a_blackout_in_which_three_disks_drop_syncs_needs_no_person() {
    always_ends("B: three drop", "resumed whole");
    always_ends("B: three drop, over 1 s, and go first", "resumed whole");
}

/// L1401: an honest disk that goes dark first lacks a commit, and so does not show where the log ends.
#[test]
fn in_any_other_order_they_need_one_only_if_a_single_disk_shows_the_end() {
    let (_, class) = classes().into_iter().find(|&(it, _)| it == "B: three drop, over 1 s").unwrap();
    let endings = endings(class, 0..4, 2);
    assert!(endings.keys().all(|it| ["resumed whole", ONE_DISK].contains(&it.as_str())), "{endings:?}");
}

/// L850.
#[test]
fn disks_that_were_caught_before_stop_no_rack_outage_and_no_blackout_of_three_such() {
    always_ends("D: all caught, rack drops and is damaged", "resumed whole");
    always_ends("D: three caught, three drop", "resumed whole");
}

#[test]
fn earlier_outages_stop_no_rack_outage_and_no_blackout_of_honest_disks() {
    always_ends("E: warned, rack drops and is damaged", "resumed whole");
    always_ends("E: honest throughout", "resumed whole");
}

/// K1.
#[test]
fn beside_a_backstop_no_write_is_lost_though_every_voter_drops_it() {
    for (name, class) in classes().into_iter().filter(|(name, _)| name.starts_with("F: backstop,")) {
        let endings = endings(class, 0..2, 2);
        let is_whole = |it: &String| it == "resumed whole" || it.starts_with("NEEDLESS report");
        assert!(endings.keys().all(is_whole), "{name}: {endings:?}");
    }
}

/// To measure more, set `CAULK_STUDY='FIRST_SEED SEEDS START OF A NAME'`, and read what this prints.
/// `CAULK_STUDY_THREE=1` does the same for three voters, and `CAULK_STUDY_SAFE` with `1`, `2` or `falsely` for power-safe keepers.
#[test]
fn no_blackout_breaks_a_rule() {
    let asked = std::env::var("CAULK_STUDY").unwrap_or("0 1 B:".into());
    let mut words = asked.splitn(3, ' ');
    let [first, count] = [(); 2].map(|()| words.next().unwrap().parse::<u64>().unwrap());
    let start = words.next().unwrap_or_default();
    for (name, class) in classes().into_iter().filter(|(name, _)| name.starts_with(start)) {
        let class = if std::env::var_os("CAULK_STUDY_THREE").is_some() { class.of_three() } else { class };
        let class = std::env::var("CAULK_STUDY_SAFE").map_or(class, |safe| Class {
            declared: safe.parse().unwrap_or(1),
            is_declaration_false: safe == "falsely",
            ..class
        });
        let endings = endings(class, first..first + count, 4);
        println!("{name:42} {endings:?}");
        assert!(endings.keys().all(|ending| !ending.contains("violation")));
    }
}

const ONE_DISK: &str = "NEEDLESS report, since one disk shows the end";

fn ending(class: Class, seed: u64) -> String {
    let mut setup = Setup::plain(class.voters);
    // It is a study of the signs of a loss, which the default does not wait for.
    setup.config.after_blackout = caulk_node::AfterBlackout::Resume;
    (setup.config.segment_bytes, setup.config.io_unit_bytes) = (256 << 10, 128 << 10);
    if class.has_keepers || class.declared > 0 {
        setup.racks = "aabbc".into();
        setup.keeper_racks = NodeSet::keepers().iter().zip("cd".chars()).collect();
        setup.keepers = setup.keeper_racks.keys().copied().collect();
        setup.declared_safe = setup.keepers.iter().take(class.declared).collect();
        setup.safe_disks = setup.declared_safe.filter(|_| !class.is_declaration_false);
    }
    let mut world = World::new(setup, Rng::with_seed(seed), Detail::Off);
    let was_kept = match world.stage(class) {
        Ok(was_kept) => was_kept,
        Err(stop) => return format!("seed {seed} was not staged: {stop}"),
    };
    let is_gone = world.oracle.is_any_commit_gone();
    let result = world.everyone_resumes();
    let is_reported = !world.those(|status| status.state == State::Lost).is_empty();
    match (is_gone, result) {
        (_, Err(stop @ Stop::Violation(_))) => format!("seed {seed}: {stop}"),
        (true, _) if is_reported => "loss reported".into(),
        (false, Err(Stop::Excused(Excuse::OneHonestDisk))) if is_reported => ONE_DISK.into(),
        (false, _) if is_reported => "NEEDLESS report".into(),
        (true, Err(Stop::Excused(excuse))) if !excuse.is_refusal() && was_kept => {
            "SILENT loss of a kept commit".into()
        }
        (true, Err(Stop::Excused(excuse))) if !excuse.is_refusal() => "SILENT loss".into(),
        (false, Ok(())) => "resumed whole".into(),
        (_, result) => format!("seed {seed}: {result:?}"),
    }
}

impl World {
    /// Returns whether the last commit was on a bare majority.
    fn stage(&mut self, class: Class) -> Check<bool> {
        self.clients.wind_down(false);
        self.found()?;
        self.add_first_keepers()?;
        self.await_normal_operation()?;
        if class.declared > 0 {
            self.run_for(millis(3000))?;
        }
        let (everyone, machines) = (self.setup.everyone(), self.setup.machines());
        machines.iter().for_each(|node| self.steer(node, |faults| Faults { dropped_syncs: 1.0, ..faults }));
        for node in self.rng.subset(everyone, class.caught).iter() {
            self.write_for(millis(500), 20, everyone)?;
            self.kill(node, Kill::PowerLoss { forget: millis(400), remains: Remains::Nothing })?;
            self.start(node)?;
            self.run_for(millis(8000))?;
        }
        if class.past != Past::Nothing {
            self.lose_each_rack(class)?;
        }
        let time = self.between(2200, 2700);
        self.write_for(time, class.pace, everyone)?;
        let leader = NodeSet::from_iter(self.leader());
        let (mut dead, mut away) = (NodeSet::default(), NodeSet::default());
        let mut spared = NodeSet::default();
        match class.before {
            Before::Nothing => {}
            Before::Dead(count) => {
                dead = self.rng.subset(everyone.except(leader), count);
                dead.iter().try_for_each(|node| self.kill(node, Kill::Crash))?;
                self.write_for(millis(8000), 50, everyone)?;
                let time = self.between(2000, 2500);
                self.write_for(time, class.pace, everyone)?;
            }
            Before::CutOff(count, least, most) => {
                away = self.rng.subset(everyone.except(leader), count);
                self.network.isolate(away, machines);
                let time = self.between(least, most);
                self.write_for(time, class.pace, everyone.except(away))?;
            }
            Before::KeepersCutOff(least, most) => {
                self.network.isolate(self.setup.keepers, machines);
                let time = self.between(least, most);
                self.write_for(time, class.pace, everyone)?;
            }
            Before::LeaderCutOff(least, most)
            | Before::LeaderSpared(least, most)
            | Before::FollowerSpared(least, most) => {
                let is_follower = matches!(class.before, Before::FollowerSpared(..));
                let alone = if is_follower { self.rng.subset(everyone.except(leader), 1) } else { leader };
                spared = alone.filter(|_| !matches!(class.before, Before::LeaderCutOff(..)));
                self.network.isolate(alone, machines);
                let time = self.between(least, most);
                self.write_for(time, class.pace, everyone)?;
            }
        }
        let among = |count| if class.has_keepers || count >= machines.len() { machines } else { everyone };
        let dark = self.rng.subset(among(class.dark).except(spared), class.dark);
        let may_drop = dark.except(dead).filter(|node| among(class.dropping).contains(node));
        let dropping = self.rng.subset(may_drop, class.dropping);
        let damaged = self.rng.subset(dark.except(dead), class.damaged);
        let start = self.now;
        let mut order = Vec::from_iter(dark.iter().map(|node| (self.between(0, class.stagger), node)));
        order.sort();
        if class.honest_last {
            let (times, mut nodes): (Vec<_>, Vec<_>) = order.into_iter().unzip();
            nodes.sort_by_key(|&node| !dropping.contains(node));
            order = times.into_iter().zip(nodes).collect();
        }
        let was_kept = self.oracle.rests_on_keepers();
        for (after, node) in order {
            self.write_for((start + after).saturating_sub(self.now), class.pace, everyone.except(away))?;
            self.darken(node, class, dropping.contains(node), damaged.contains(node))?;
        }
        self.run_for(millis(3000))?;
        Ok(was_kept)
    }

    fn lose_each_rack(&mut self, class: Class) -> Check {
        let everyone = self.setup.everyone();
        for rack in Vec::from_iter(everyone.iter()).chunks(everyone.len() / 2) {
            self.write_for(millis(2000), class.pace, everyone)?;
            let drops = class.past != Past::HonestOutages;
            rack.iter().try_for_each(|&node| self.darken(node, class, drops, false))?;
            self.run_for(millis(5000))?;
            self.everyone_resumes()?;
            self.await_normal_operation()?;
        }
        let uncaught = self.those(|status| !status.drops_syncs && class.past == Past::OutagesWithNeighbours);
        uncaught.iter().try_for_each(|node| self.warn_of_drops(node))
    }

    fn darken(&mut self, node: NodeId, class: Class, drops: bool, is_damaged: bool) -> Check {
        let (flipped_bits, missing_segments) = (self.rng.u32(1..=10), self.rng.pick(&[0, 0, 1]));
        let planned = PlannedDamage { torn_tail: true, flipped_bits, missing_segments, ..Default::default() };
        if drops {
            let forget = self.between(class.drops.0, class.drops.1);
            self.kill(node, Kill::PowerLoss { forget, remains: class.remains })?;
        } else if is_damaged {
            self.cut_power_as_planned(node, planned)?;
        } else {
            self.kill(node, Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::Prefix })?;
        }
        if is_damaged {
            self.damage_as_planned(node, planned);
        }
        Ok(())
    }

    fn write_for(&mut self, time: Duration, pace: u64, through: NodeSet) -> Check {
        let until = self.now + time;
        while self.now < until {
            let pause = self.rng.up_to(millis(2 * pace));
            self.probe(self.running().filter(|node| through.contains(node)));
            self.run_for(pause.min(until - self.now))?;
        }
        Ok(())
    }

    fn between(&mut self, least: u64, most: u64) -> Duration {
        Duration::from_micros(self.rng.u64(least * 1000..=most * 1000))
    }
}
