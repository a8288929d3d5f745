//! Each guard, on made-up answers. Each test first shows that the step is taken without the one thing that it then changes.

use super::cases::{Step, Survey};
use super::evidence::check;
use super::spells::Spells;
use super::turns::Turns;
use super::{Round, metrics};
use crate::fleet::rolls::Rolls;
use crate::fleet::settings::ThisProgram;
use caulk_fleet::{Consent, FleetFile, Founding, Lock, Member, Selection, Stage};
use caulk_node::{
    ChangeStep, Contact, Damage, KeeperStatus, MemberKind, MemberStatus, State, Status, Tenure,
};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const FILE: &str = "racks: {a: 'a[01-99]', b: 'b[01-99]', c: 'c[01-99]'}
tls: {ca: a, cert: c, key: k}
heal: {after: 1m, machines: 1}
clusters:
  x: {}
  y: {}
  z[1-6]: {}
  small: {voters: 3, keepers: 0}
";
const LONG: u64 = 60_000;

struct World {
    lock: Lock,
    rolls: Rolls,
    spells: Spells,
    /// What each process says to the healer, by address.
    own: BTreeMap<String, Status>,
    standing_before: &'static str,
}

fn world() -> World {
    let (program, mut rolls, mut own) = (ThisProgram::default(), Rolls::default(), BTreeMap::new());
    let file = FleetFile::parse(FILE.as_bytes(), &program).unwrap();
    let plan = caulk_fleet::plan(&file, &Lock::default(), Selection::default(), Consent::default(), &program);
    let mut lock = plan.unwrap().lock;
    for (cluster, id) in lock.clusters.values_mut().zip(1..) {
        cluster.state = Founding::with_id(id);
        cluster.keepers.clone().iter().for_each(|it| cluster.finish_change(it));
    }
    for ((name, cluster), cluster_id) in lock.clusters.iter().zip(1..) {
        let contact = Some(Contact { answers: true, for_ms: LONG });
        let voter = |it| MemberStatus { address: lock.peer_url(it), contact, ..Default::default() };
        let keeper = |it| KeeperStatus { address: lock.peer_url(it), contact, ..Default::default() };
        let status = Status { cluster_id, state: State::Serving, ..Status::default() };
        own.extend(cluster.processes().map(|it| (lock.peer_url(it), status.clone())));
        let leader = Status {
            address: lock.peer_url(cluster.members.iter().find(|it| it.rank == 1).unwrap()),
            members: cluster.members.iter().map(voter).collect(),
            keepers: cluster.keepers.iter().map(keeper).collect(),
            standing: Some("1".into()),
            takes_writes: true,
            ..status
        };
        rolls.0.insert(name.clone(), leader.into());
    }
    World { lock, rolls, spells: Spells::default(), own, standing_before: "1" }
}

impl World {
    fn survey(&self) -> Survey<'_> {
        Survey::new(&self.lock, &self.rolls, &self.spells)
    }

    fn leader(&mut self, name: &str) -> &mut Status {
        &mut self.rolls.0.get_mut(name).unwrap().status
    }

    fn own(&mut self, member: &Member) -> &mut Status {
        self.own.get_mut(&self.lock.peer_url(member)).unwrap()
    }

    /// A voter whose machine has nothing else.
    fn voter(&self, name: &str, number: usize) -> Member {
        let is_alone =
            |it: &&Member| self.lock.members().filter(|(_, other)| other.machine == it.machine).count() == 1;
        self.lock.clusters[name].members.iter().filter(is_alone).nth(number).unwrap().clone()
    }

    /// What the leaders say of all on the machines whose names begin so.
    fn hear(&mut self, machines: &str, answers: bool, for_ms: u64) {
        for (name, member) in self.lock.members().filter(|(_, it)| it.machine.starts_with(machines)) {
            let (leader, address) =
                (&mut self.rolls.0.get_mut(name).unwrap().status, self.lock.peer_url(member));
            let members = leader.members.iter_mut().map(|it| (&it.address, &mut it.contact));
            let all = members.chain(leader.keepers.iter_mut().map(|it| (&it.address, &mut it.contact)));
            all.filter(|it| *it.0 == address).for_each(|it| *it.1 = Some(Contact { answers, for_ms }));
        }
    }

    fn kill(&mut self, member: &Member) {
        self.hear(&member.machine, false, LONG);
        self.own.remove(&self.lock.peer_url(member));
    }

    /// Makes the spare a learner that has verified the log.
    fn add_spare(&mut self, name: &str) -> Member {
        let spare = self.lock.clusters[name].spare_voter().unwrap().clone();
        let (address, contact) = (self.lock.peer_url(&spare), Some(Contact { answers: true, for_ms: 1 }));
        let record = MemberStatus {
            address,
            contact,
            kind: MemberKind::Learner,
            tenure: Tenure(7),
            ..Default::default()
        };
        self.leader(name).members.push(record.clone());
        (self.own(&spare).members, self.own(&spare).verified) = (vec![record], true);
        spare
    }

    fn next(&self, name: &str) -> Result<Option<Step>, String> {
        let survey = self.survey();
        let ready = |name| {
            let Some(case) = survey.case(name)? else { return Ok(None) };
            let own = |it| Some((it, self.own.get(&self.lock.peer_url(it))?));
            check(&survey, &case, &Vec::from_iter(self.lock.clusters[name].processes().filter_map(own)))
                .map(|()| Some(case))
        };
        let mut cases = BTreeMap::from_iter(self.lock.clusters.keys().map(|it| (it.as_str(), ready(it))));
        let turns = Turns::new(&survey, cases.values().flatten().flatten());
        let step =
            |case: Option<_>| case.map_or(Ok(None), |it| turns.step_for(&it, Some(self.standing_before)));
        cases.remove(name).unwrap().and_then(step).map_err(|it| it.words)
    }

    #[track_caller]
    fn waits(&self, name: &str, words: &str) {
        let next = self.next(name);
        assert!(next.as_ref().is_err_and(|it| it.contains(words)), "{next:?}");
    }
}

/// A voter of x has been silent for long, and the next `step` is due.
fn before(step: Step) -> (World, Member) {
    let mut world = world();
    let old = world.voter("x", 0);
    world.kill(&old);
    if step == Step::Remove {
        world.add_spare("x");
    }
    assert_eq!(world.next("x"), Ok(Some(step)));
    (world, old)
}

#[test]
fn only_a_leaders_long_silence_counts() {
    let (mut world, old) = before(Step::Begin);
    world.hear(&old.machine, true, LONG);
    assert_eq!(world.next("x"), Ok(None));
    world.hear(&old.machine, false, LONG - 1);
    world.waits("x", "not been silent for long");
    world.hear(&old.machine, false, LONG);
    world.leader("x").takes_writes = false;
    assert_eq!(world.next("x"), Ok(None));
}

#[test]
fn a_member_that_answers_the_healer_stays_unless_its_disk_has_failed() {
    let (mut world, old) = before(Step::Begin);
    world.own.insert(world.lock.peer_url(&old), Status::default());
    world.waits("x", "has a disk that works");
    world.own(&old).damage.push(Damage::Disk { error: "EIO".into() });
    assert_eq!(world.next("x"), Ok(Some(Step::Begin)));
}

#[test]
fn a_held_machine_and_a_dark_or_returning_rack_are_left_alone() {
    for step in [Step::Begin, Step::Remove] {
        let (mut world, old) = before(step);
        world.leader("x").held = vec![world.lock.peer_url(&old)];
        world.waits("x", "is held");
        for (answers, for_ms) in [(false, LONG), (true, LONG - 1)] {
            let (mut world, old) = before(step);
            world.hear(&old.machine[..1], answers, for_ms);
            world.hear(&old.machine, false, 2 * LONG);
            world.waits("x", "is dark, or has only just returned");
        }
    }
}

#[test]
fn the_old_member_stays_until_the_spare_has_verified_all_since_it_was_added() {
    let changes: [fn(&mut Status); 5] = [
        |it| it.verified = false,
        |it| it.lacking_bytes = 1,
        |it| it.scrub_overdue = true,
        |it| it.damage.push(Damage::Tail { after: 1 }),
        |it| it.members[0].tenure = Tenure(6),
    ];
    for change in changes {
        let (mut world, _) = before(Step::Remove);
        change(world.own(&world.lock.clusters["x"].spare_voter().unwrap().clone()));
        world.waits("x", "until the spare has verified");
    }
}

#[test]
fn the_old_member_stays_while_another_has_damage_or_does_not_say() {
    let (mut world, _) = before(Step::Remove);
    let other = world.voter("x", 1);
    world.own(&other).damage.push(Damage::Entries { first: 1, last: 1, bytes: 1 });
    world.waits("x", "has damage");
    world.own.remove(&world.lock.peer_url(&other));
    world.waits("x", "does not say");
}

#[test]
fn a_heal_goes_on_from_wherever_the_cluster_is() {
    let (mut world, old) = before(Step::Remove);
    world.hear(&old.machine, true, 1);
    assert_eq!(world.next("x"), Ok(Some(Step::Withdraw)));

    let (mut world, old) = before(Step::Remove);
    let spare = world.lock.clusters["x"].spare_voter().unwrap().clone();
    world.kill(&spare);
    assert_eq!(world.next("x"), Ok(Some(Step::Withdraw)));

    // A second death does not make it remove a second voter.
    let ((mut world, _), address) = (before(Step::Remove), world.lock.peer_url(&old));
    world.leader("x").members.retain(|it| it.address != address);
    world.kill(&world.voter("x", 1));
    assert_eq!(world.next("x"), Ok(Some(Step::Finish)));
}

#[test]
fn a_cluster_that_the_lock_does_not_describe_is_left_to_a_person() {
    let (mut world, _) = before(Step::Begin);
    world.leader("x").members.push(MemberStatus { kind: MemberKind::Learner, ..Default::default() });
    world.waits("x", "not those of this lock");
    let (mut world, _) = before(Step::Begin);
    world.leader("x").standing = None;
    world.waits("x", "too old");
    let (mut world, _) = before(Step::Begin);
    world.lock.clusters.get_mut("x").unwrap().spares.clear();
    world.waits("x", "no spare is left");
}

#[test]
fn no_rack_gets_a_majority() {
    for old in world().lock.clusters["small"].members.clone() {
        let mut world = world();
        world.kill(&old);
        let survey = world.survey();
        let (name, cluster) = world.lock.clusters.get_key_value("small").unwrap();
        match survey.case(name) {
            Ok(case) => assert_eq!(case.unwrap().spare.machine[..1], old.machine[..1]),
            Err(it) => {
                assert!(it.words.contains("would get a majority"), "{}", it.words);
                assert_ne!(cluster.spare_voter().unwrap().machine[..1], old.machine[..1]);
            }
        }
    }
}

#[test]
fn machines_take_turns_also_between_healers_that_see_different_things() {
    let two_deaths = || {
        let mut world = world();
        let mut dead = ["x", "y"].map(|name| (world.voter(name, 0), name));
        dead.iter().for_each(|(it, _)| world.kill(it));
        dead.sort_by_key(|(it, _)| it.machine.clone());
        (world, dead[0].1, dead[1].1)
    };
    let (mut world, first, second) = two_deaths();
    assert_eq!(world.next(first), Ok(Some(Step::Begin)));
    world.waits(second, "its turn");
    // A heal that has begun comes before one that has not.
    world.add_spare(second);
    world.waits(first, "its turn");
    assert_eq!(world.next(second), Ok(Some(Step::Remove)));
    world.standing_before = "0";
    assert_eq!(world.next(second), Ok(None));
    world.standing_before = "1";
    // A healer that was paused has begun one too many.
    world.add_spare(first);
    world.waits(first, "its turn");
    assert_eq!(world.next(second), Ok(Some(Step::Withdraw)));

    let (mut world, first, second) = two_deaths();
    world.add_spare(first);
    world.leader(second).takes_writes = false;
    assert_eq!(world.next(first), Ok(Some(Step::Remove)));
    world.add_spare(second);
    world.waits(first, "its turn");
}

#[test]
fn a_leader_is_moved_only_after_it_has_led_a_whole_cluster_for_long() {
    let mut world = world();
    let may_move = |world: &World| world.survey().may_change_leader("x");
    assert!(!may_move(&world));
    let other = world.lock.clusters["x"].members.iter().find(|it| it.rank != 1).unwrap().clone();
    world.leader("x").address = world.lock.peer_url(&other);
    assert!(may_move(&world));
    world.hear(&other.machine, true, LONG - 1);
    assert!(!may_move(&world));
}

/// W2140.
#[test]
fn a_learner_at_a_former_voters_address_shows_that_the_lock_is_old() {
    // The spare has replaced `former`. A later lock's spare has its ports, and is joining for another voter.
    let (mut world, former) = before(Step::Remove);
    let (address, other) = (world.lock.peer_url(&former), world.voter("x", 1));
    for member in &mut world.leader("x").members {
        member.kind = if member.address == address { MemberKind::Learner } else { MemberKind::Voter };
    }
    world.hear(&former.machine, false, LONG / 2);
    world.kill(&other);
    world.waits("x", "not those of this lock");
}

/// W2141.
#[test]
fn a_spare_that_dies_in_use_is_reported() {
    let ((mut world, old), name) = (before(Step::Remove), "x".to_owned());
    let (address, spare) =
        (world.lock.peer_url(&old), world.lock.clusters["x"].spare_voter().unwrap().clone());
    world.leader("x").members.retain(|it| it.address != address);
    assert!(!world.survey().has_one_overdue("x"));
    world.kill(&spare);
    let survey = world.survey();
    assert!(survey.has_one_overdue("x"));
    let page = metrics(&survey, &Round::default(), |it| *it == name);
    assert!(page.contains("\"voter\"} 0") && page.contains("\"keeper\"} 1"), "{page}");
}

/// W2141.
#[test]
fn a_healer_vouches_only_for_what_it_has_heard() {
    let mut world = world();
    let page = |world: &World| metrics(&world.survey(), &Round::default(), |_| true);
    let is_blind = |page: &str| page.contains("\ncaulk_heal_timestamp_seconds 0\n");
    assert!(page(&world).contains("cluster=\"x\""));
    world.rolls.0.remove("x");
    assert!(!page(&world).contains("cluster=\"x\"") && !is_blind(&page(&world)));
    world.rolls.0.clear();
    assert!(is_blind(&page(&world)));
}

#[test]
fn no_step_uses_a_spare_that_is_held_or_unfit() {
    let changes: [fn(&mut Status); 3] = [
        |it| it.disk_full = true,
        |it| it.damage.push(Damage::Disk { error: "EIO".into() }),
        |it| it.cluster_id = 99,
    ];
    for change in changes {
        let (mut world, _) = before(Step::Begin);
        change(world.own(&world.lock.clusters["x"].spare_voter().unwrap().clone()));
        world.waits("x", "has trouble with its disk");
    }
    // Another cluster's leader tells of the hold.
    let (mut world, _) = before(Step::Begin);
    let neighbour = world.voter("y", 0);
    world.leader("y").held = vec![world.lock.peer_url(&neighbour)];
    let spare = &mut world.lock.clusters.get_mut("x").unwrap().spares[0];
    (spare.machine, spare.peer_port) = (neighbour.machine, 1);
    world.waits("x", "is held");
}

#[test]
fn the_old_member_stays_while_another_is_catching_up() {
    let changes: [fn(&mut Status); 2] = [|it| it.state = State::Recovering, |it| it.lacking_bytes = 1];
    for change in changes {
        let (mut world, _) = before(Step::Remove);
        change(world.own(&world.voter("x", 1)));
        world.waits("x", "is catching up");
    }
}

#[test]
fn a_cluster_with_planned_moves_is_left_to_apply() {
    let (mut world, _) = before(Step::Begin);
    world.lock.clusters.get_mut("x").unwrap().keepers[0].keeper = Some(Stage::Leaving);
    world.waits("x", "left to `caulk fleet apply`");
}

#[test]
fn a_silent_keeper_waits_for_the_voters() {
    let mut world = world();
    let (keeper, voter) = (world.lock.clusters["x"].keepers[0].clone(), world.voter("x", 0));
    world.kill(&keeper);
    assert_eq!(world.next("x"), Ok(Some(Step::Begin)));
    world.hear(&voter.machine, false, 1);
    assert_eq!(world.next("x"), Ok(None));
}

#[test]
fn the_lead_is_not_moved_into_a_larger_rack() {
    let mut world = world();
    let members = world.lock.clusters["x"].members.clone();
    let planned = members.iter().position(|it| it.rank == 1).unwrap();
    // The planned leader is alone in its rack, so any other has a neighbour.
    let other = (planned + 1) % members.len();
    let members = &mut world.lock.clusters.get_mut("x").unwrap().members;
    (members[planned].rank, members[other].rank) = (members[other].rank, 1);
    assert!(!world.survey().may_change_leader("x"));
}

#[test]
fn a_heal_stops_at_a_change_that_somebody_else_has_made() {
    let (mut world, _) = before(Step::Remove);
    world.leader("x").change = Some(ChangeStep::Announce);
    world.waits("x", "a change of members is under way");

    let mut world = self::world();
    world.kill(&world.lock.clusters["x"].keepers[0].clone());
    world.leader("x").keepers[1].leaving = true;
    world.waits("x", "a change of members is under way");

    let (mut world, old) = before(Step::Remove);
    let gone = [old, world.voter("x", 1)].map(|it| world.lock.peer_url(&it));
    world.leader("x").members.retain(|it| !gone.contains(&it.address));
    world.waits("x", "not those of this lock");
}

#[test]
fn a_spare_that_answers_the_healer_is_not_taken_for_dead() {
    let (mut world, _) = before(Step::Remove);
    let spare = world.lock.clusters["x"].spare_voter().unwrap().clone();
    world.hear(&spare.machine, false, LONG);
    world.waits("x", "its leader does not hear it");
}

/// H2712.
#[test]
fn a_keeper_that_has_been_removed_is_replaced_though_it_runs_again() {
    let mut world = world();
    assert!(!world.survey().has_one_overdue("x"));
    world.leader("x").keepers.remove(0);
    assert_eq!(world.next("x"), Ok(Some(Step::Finish)));
    assert!(world.survey().has_one_overdue("x"));

    // A removed voter's process has the spare's ports.
    let spare = world.lock.clusters["x"].spare_keeper().unwrap().clone();
    world.own(&spare).data_dir = format!("{}0", spare.dir);
    world.waits("x", "restart its unit");
}

/// H3102.
#[test]
fn a_member_whose_disk_hangs_is_replaced_and_such_a_spare_is_not_used() {
    let (mut world, old) = before(Step::Begin);
    world.own.insert(world.lock.peer_url(&old), Status { disk_hangs: true, ..Status::default() });
    assert_eq!(world.next("x"), Ok(Some(Step::Begin)));
    world.own(&world.lock.clusters["x"].spare_voter().unwrap().clone()).disk_hangs = true;
    world.waits("x", "has trouble with its disk");
}

/// H3103.
#[test]
fn silence_adds_up_under_changing_leaders_until_one_hears_the_member() {
    let (mut world, old) = before(Step::Begin);
    let now = Cell::new(Instant::now());
    let lead_for_a_while = |world: &mut World, answers, for_ms| {
        world.rolls.0.values_mut().for_each(|it| it.status.term += 1);
        world.hear("", true, LONG / 3);
        world.hear(&old.machine, answers, for_ms);
        // Another round under the same leader adds nothing.
        (0..2).for_each(|_| world.spells.note(&world.rolls, &world.lock, now.get()));
        world.next("x") == Ok(Some(Step::Begin))
    };
    for heard in [(true, 1), (false, 1)] {
        assert!(
            !lead_for_a_while(&mut world, false, LONG / 3) && !lead_for_a_while(&mut world, false, LONG / 3)
        );
        assert!(!lead_for_a_while(&mut world, heard.0, heard.1));
    }
    assert_eq!([(); 3].map(|()| lead_for_a_while(&mut world, false, LONG / 3)), [false, false, true]);
    // The healer has been paused, and the member may have served meanwhile.
    now.set(now.get() + Duration::from_millis(LONG));
    assert!(!lead_for_a_while(&mut world, false, LONG / 3));
    // No leader has yet led for long.
    let other = world.lock.clusters["y"].members.iter().find(|it| it.rank != 1).unwrap().clone();
    world.leader("y").address = world.lock.peer_url(&other);
    assert!(!world.survey().may_change_leader("y"));
}

/// H3104.
#[test]
fn a_machine_that_is_alone_in_its_rack_is_healed() {
    let (mut world, old) = before(Step::Begin);
    world.lock.machines.get_mut(&old.machine).unwrap().rack = "d".into();
    assert_eq!(world.next("x"), Ok(Some(Step::Begin)));
    let neighbour = world.voter("y", 0);
    world.lock.machines.get_mut(&neighbour.machine).unwrap().rack = "d".into();
    world.kill(&neighbour);
    world.waits("x", "rack d is dark");
}

/// H2710.
#[test]
fn without_a_leader_a_heal_is_written_down_only_if_the_spare_has_a_log_or_both_are_given_up() {
    let (mut world, old) = before(Step::Remove);
    let (address, leader) = (world.lock.peer_url(&old), world.leader("x"));
    leader.members.retain(|it| it.address != address);
    leader.members.iter_mut().for_each(|it| it.kind = MemberKind::Voter);
    leader.takes_writes = false;
    let is_recorded = |world: &World, given_up: &[&str]| {
        let mut lock = world.lock.clone();
        let healed = world.rolls.record_in(&mut lock, |host| given_up.contains(&host));
        assert_eq!(healed.is_empty(), lock == world.lock);
        healed == ["x"] && lock.clusters["x"].on(&old.machine).is_none()
    };
    let spare = world.lock.clusters["x"].spare_voter().unwrap().machine.clone();
    assert!(!is_recorded(&world, &[&old.machine]) && !is_recorded(&world, &[&spare]));
    assert!(is_recorded(&world, &[&old.machine, &spare]));
    // L3114: nor does a command that only reads the lock believe more.
    assert!(world.rolls.enter_in(&mut world.lock.clone(), &[spare.clone()].into()).is_empty());
    assert_eq!(world.rolls.enter_in(&mut world.lock.clone(), &[spare, old.machine.clone()].into()), ["x"]);
    world.rolls.0.get_mut("x").unwrap().with_a_log = world.lock.clusters["x"].members.clone();
    assert!(!is_recorded(&world, &[]));
    world.rolls.0.get_mut("x").unwrap().with_a_log = world.lock.clusters["x"].spares.clone();
    assert!(is_recorded(&world, &[]));

    // A plan has meanwhile made the same move.
    let cluster = world.lock.clusters.get_mut("x").unwrap();
    cluster.members.push(Member { replaces: Some(old.machine.clone()), ..cluster.spares.remove(0) });
    assert!(is_recorded(&world, &[]));
}

/// H3113.
#[test]
fn a_keepers_removal_that_waits_for_a_dead_voter_does_not_hold_up_its_heal() {
    for step in [Step::Begin, Step::Remove] {
        let (mut world, _) = before(step);
        world.leader("x").keepers[0].leaving = true;
        assert_eq!(world.next("x"), Ok(Some(step)));
    }
}
