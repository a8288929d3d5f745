//! What a plan promises, on fleets of the size that it is made for.

mod corrections;
mod histories;
mod misreadings;
mod power_safe;
mod spares;

use caulk_fleet::{
    Cluster, Consent, FleetFile, Founding, Lock, Member, Plan, Profile, Reason, Refusal, Selection, Server,
    Settings, Stage,
};
use std::collections::{BTreeMap, BTreeSet};

const LARGE: &str = "\
racks:
  r1: m[001-034].example
  r2: m[035-068].example
  r3: m[069-101].example
  r4: m[102-134].example
tls: {ca: ca.pem, cert: machine.pem, key: machine.key}
clusters:
  cell-[0001-1200]: {}
";

const SMALL: &str = "\
racks:
  a: m[1-2]
  b: m[3-4]
  c: m[5-6]
machine: {disk: 100, memory: 100, ports: 100-199}
tls: {ca: ca.pem, cert: machine.pem, key: machine.key}
settings: {retain-bytes: 1}
clusters:
  c[1-6]:
";

/// Each member needs one byte of memory, and as much disk as it retains.
struct Toy;

impl Server for Toy {
    fn size(&self, text: &str) -> Result<u64, String> {
        text.parse().map_err(|_| "expected a size".into())
    }

    fn seconds(&self, text: &str) -> Result<u64, String> {
        text.parse().map_err(|_| "expected a time".into())
    }

    fn takes_text(&self, setting: &str) -> bool {
        setting.ends_with("-token")
    }

    fn profile(&self, settings: &Settings) -> Result<Profile, String> {
        let disk = settings.get("retain-bytes").map_or(Ok(1), |it| self.size(it));
        let window = settings.get("fsync-window").cloned().unwrap_or_default();
        let gains_by_keepers = window != "0";
        let agreed = [("fsync-window".into(), window)].into();
        Ok(Profile {
            disk: disk.map_err(|_| "--retain-bytes is wrong")?,
            memory: 1,
            gains_by_keepers,
            agreed,
        })
    }
}

fn plan_with(text: &str, old: &Lock, only: &[&str], consent: Consent) -> Result<Plan, Refusal> {
    let only = Vec::from_iter(only.iter().map(|selector| selector.parse().unwrap()));
    let plan =
        caulk_fleet::plan(&FleetFile::parse(text.as_bytes(), &Toy)?, old, Selection(&only), consent, &Toy)?;
    check(&plan.lock);
    Ok(plan)
}

fn plan(text: &str, old: &Lock) -> Result<Plan, Refusal> {
    plan_with(text, old, &[], Consent::default())
}

fn founded(text: &str) -> Lock {
    let mut lock = plan(text, &Lock::default()).unwrap().lock;
    lock.clusters.values_mut().zip(1..).for_each(|(cluster, id)| cluster.state = Founding::with_id(id));
    for cluster in lock.clusters.values_mut() {
        cluster.keepers.clone().iter().for_each(|keeper| cluster.finish_change(keeper));
    }
    lock
}

/// The racks whose loss would slow each cluster's writes.
fn slowing_racks(lock: &Lock) -> impl Iterator<Item = usize> {
    lock.clusters.values().map(|cluster| {
        let slows = |rack: &&String| {
            let is_outside = |member: &&Member| lock.machine_of(member).rack != **rack;
            let (up, keepers) =
                (cluster.planned().filter(is_outside), cluster.planned_keepers().filter(is_outside));
            !caulk_fleet::is_quick(cluster.planned().count(), up.count(), keepers.count())
        };
        BTreeSet::from_iter(cluster.planned().map(|member| &lock.machine_of(member).rack).filter(slows)).len()
    })
}

fn tally<T: Ord>(things: impl Iterator<Item = T>) -> [usize; 2] {
    let mut counts = BTreeMap::new();
    things.for_each(|thing| *counts.entry(thing).or_insert(0) += 1);
    [*counts.values().min().unwrap(), *counts.values().max().unwrap()]
}

/// The fewest and the most on a machine.
fn spread(lock: &Lock, rank: u8) -> [usize; 2] {
    tally(
        lock.clusters.values().flat_map(|it| it.planned()).filter(|it| it.rank <= rank).map(|it| &it.machine),
    )
}

fn check(lock: &Lock) {
    assert_eq!(Lock::parse(&lock.to_text()).as_ref(), Ok(lock));
    let ports =
        lock.members().flat_map(|(_, it)| [(&it.machine, it.client_port), (&it.machine, it.peer_port)]);
    assert_eq!(tally(ports), [1, 1]);
    for cluster in lock.clusters.values() {
        let [_, most] = tally(cluster.planned().map(|member| &lock.machine_of(member).rack));
        assert!(2 * most < cluster.planned().count(), "{cluster:?}");
        assert_eq!(tally(cluster.planned().map(|member| member.rank)), [1, 1]);
        assert_eq!(tally(cluster.planned().chain(cluster.planned_keepers()).map(|it| &it.machine)), [1, 1]);
    }
}

#[test]
fn a_large_fleet_is_even_and_a_second_plan_changes_nothing() {
    let lock = founded(LARGE);
    assert_eq!([spread(&lock, 5), spread(&lock, 1)], [[44, 45], [8, 9]]);
    assert_eq!(plan(LARGE, &lock).unwrap().lock, lock);
    let (first, second) = ("  r1: m[001-034].example\n", "  r2: m[035-068].example\n");
    assert_eq!(founded(&LARGE.replace(&[first, second].concat(), &[second, first].concat())), lock);
}

#[test]
fn leaders_are_alone_in_their_racks_and_are_still_spread() {
    let three_racks = "racks: {r1: 'm[001-044]', r2: 'm[045-088]', r3: 'm[089-132]'}\n\
                       settings: {allow-plain-text: true}\nclusters: {'cell-[0001-1200]': }\n";
    for text in [LARGE, three_racks] {
        let lock = founded(text);
        for cluster in lock.clusters.values() {
            let leader = cluster.planned().find(|member| member.rank == 1).unwrap();
            let beside =
                cluster.planned().filter(|it| lock.machine_of(it).rack == lock.machine_of(leader).rack);
            assert_eq!(beside.count(), 1, "{cluster:?}");
        }
        let [members, leaders] = [5, 1].map(|rank| spread(&lock, rank));
        assert!(members[1] - members[0] <= 1 && leaders[1] - leaders[0] <= 1, "{members:?} {leaders:?}");
        assert_eq!(plan(text, &lock).unwrap().lock, lock);
    }
}

#[test]
fn retiring_a_machine_moves_only_its_members() {
    let old = founded(LARGE);
    let new = plan(&format!("{LARGE}retire: {{m017: dead}}"), &old).unwrap();
    let seats = |cluster: &Cluster| {
        let members = cluster.everyone().map(|it| Member { rank: 0, ..it.clone() });
        Cluster { members: members.collect(), keepers: Vec::new(), generation: 0, ..cluster.clone() }
    };
    let mut others_with_a_new_leader = 0;
    for (name, cluster) in &old.clusters {
        let moves = Vec::from_iter(new.moves.iter().filter(|it| it.cluster == *name).map(|it| &*it.from));
        assert_eq!(moves, Vec::from_iter(cluster.on("m017").map(|_| "m017")));
        let is_spared = moves.is_empty() && cluster.keeper_on("m017").is_none();
        assert_eq!(is_spared, seats(&new.lock.clusters[name]) == seats(cluster));
        others_with_a_new_leader += usize::from(is_spared && new.lock.clusters[name] != *cluster);
    }
    // A cluster that is left in three racks has no choice of leader, and another may have to make room for it.
    assert!(others_with_a_new_leader <= 5, "{others_with_a_new_leader}");
    let [members, leaders] = [5, 1].map(|rank| spread(&new.lock, rank));
    assert!(members[1] - members[0] <= 1 && leaders[1] - leaders[0] <= 2, "{members:?} {leaders:?}");
}

#[test]
fn keepers_are_placed_so_that_no_racks_loss_slows_five_voters() {
    let three_racks = LARGE.replace("101].example\n  r4: m[102-", "");
    for (text, racks_of_keepers) in [(LARGE, 2), (&three_racks, 1)] {
        let old = founded(text);
        let new = plan(&format!("{text}retire: {{m017: dead}}"), &old).unwrap().lock;
        assert_eq!(slowing_racks(&old).chain(slowing_racks(&new)).max(), Some(0));
        for (before, after) in old.clusters.values().zip(new.clusters.values()) {
            let racks = BTreeSet::from_iter(before.keepers.iter().map(|keeper| &old.machine_of(keeper).rack));
            assert_eq!((racks.len(), after.planned_keepers().count()), (racks_of_keepers, 2));
            assert!(
                after.keepers.iter().all(|it| (it.machine == "m017") == (it.keeper == Some(Stage::Leaving)))
            );
        }
    }
}

#[test]
fn three_voters_get_two_keepers_or_none_and_at_most_one_rack_slows_them() {
    let of = |racks: &str| {
        founded(&format!(
            "racks: {{{racks}}}\nsettings: {{allow-plain-text: true}}\nclusters: {{c: {{voters: 3}}}}"
        ))
    };
    let roomy = of("a: 'a[1-3]', b: 'b[1-3]', c: 'c[1-3]'");
    assert_eq!(Vec::from_iter(slowing_racks(&roomy)), [1]);
    assert_eq!(of("a: 'a[1-2]', b: b1, c: c1").clusters["c"].keepers, []);
}

#[test]
fn a_keeper_gives_way_to_a_voter_and_leaves_when_it_is_no_longer_wanted() {
    let text = SMALL.replace("disk: 100, memory: 100, ", "").replace("c[1-6]", "c");
    let old = founded(&text);
    let voter = &old.clusters["c"].members[0].machine;
    for changed in
        [format!("{text}retire: {{{voter}: drain}}"), text.replace("  c:\n", "  c: {keepers: 0}\n")]
    {
        let mut cluster = plan(&changed, &old).unwrap().lock.clusters.remove("c").unwrap();
        assert_eq!(Vec::from_iter(cluster.keepers.iter().map(|it| it.keeper)), [Some(Stage::Leaving)]);
        // A run with the old lock must not undo the plan.
        cluster.finish_change(&old.clusters["c"].keepers[0]);
        cluster.finish_change(&cluster.keepers[0].clone());
        assert_eq!(cluster.keepers, []);
    }
}

#[test]
fn machines_can_be_filled_to_the_last_port() {
    for (racks, machines) in (3..=6).flat_map(|racks| (2..=5).map(move |machines| (racks, machines))) {
        let listed =
            String::from_iter((0..racks).map(|rack| format!("  r{rack}: 127.0.{rack}.[1-{machines}]\n")));
        let text =
            format!("racks:\n{listed}machine: {{ports: 1-10}}\nclusters:\n  c[1-{}]:", racks * machines);
        let lock = founded(&text);
        assert_eq!([spread(&lock, 5), spread(&lock, 1)], [[5, 5], [1, 1]]);
    }
}

#[test]
fn a_majority_in_a_rack_costs_one_move() {
    let file =
        |racks: &str| format!("racks: {{{racks}}}\nsettings: {{allow-plain-text: true}}\nclusters: {{c: }}");
    let old = founded(&file("a: [m1, m2], x: m3, b: m4, c: m5"));
    let new = plan(&file("a: [m1, m2, m3], b: [m4, m6], c: m5"), &old).unwrap();
    let crowded = Reason::Crowded { before: "3-1-1".into(), after: "2-2-1".into() };
    assert_eq!(Vec::from_iter(new.moves.into_iter().map(|it| (it.to, it.reason))), [("m6".into(), crowded)]);
}

#[test]
fn no_rack_holds_a_majority_between_two_moves() {
    let lock = plan(&format!("{LARGE}retire:\n  m[020-050]: drain"), &founded(LARGE)).unwrap().lock;
    for cluster in lock.clusters.values() {
        for new in cluster.arriving() {
            let mut half_way = cluster.clone();
            half_way.finish_move(&new.machine);
            assert!(tally(half_way.settled().map(|member| &lock.machine_of(member).rack))[1] <= 2);
        }
    }
}

#[test]
fn a_member_that_returns_to_a_machine_gets_a_new_directory() {
    let (first, mut lock) = (founded(SMALL), founded(SMALL));
    for machine in ["m1", "m2"] {
        let plan = plan(&format!("{SMALL}retire: {{{machine}: drain}}"), &lock).unwrap();
        lock = plan.lock;
        plan.moves.iter().for_each(|it| lock.clusters.get_mut(&it.cluster).unwrap().finish_move(&it.to));
    }
    let on_m1 = || first.members().chain(lock.members()).filter(|(_, member)| member.machine == "m1");
    assert_eq!(on_m1().count(), 11);
    assert_eq!(tally(on_m1().map(|(_, member)| &member.dir)), [1, 1]);
}

#[test]
fn a_founded_cluster_leaves_the_lock_only_by_name() {
    let (old, text) = (founded(SMALL), SMALL.replace("c[1-6]", "c[1-5]"));
    let kept = plan(&text, &old).unwrap();
    assert!(kept.lock == old && kept.notes[0].contains("c6"));
    let consent = Consent { forget: &["c6".into()], ..Consent::default() };
    assert_eq!(plan_with(&text, &old, &[], consent).unwrap().dropped, ["c6"]);
}

#[test]
fn a_setting_that_members_must_agree_on_changes_only_for_stopped_clusters() {
    let (old, text) = (founded(SMALL), SMALL.replace("retain-bytes: 1", "fsync-window: 0"));
    let consent = Consent { stopped: &["c2".into()], ..Consent::default() };
    assert!(plan_with(&text, &old, &[], consent).is_err());
    assert_eq!(plan_with(&text, &old, &["cluster=c2"], consent).unwrap().reconfigured, ["c2"]);
    assert_eq!(
        plan_with(&text, &old, &["cluster=c9"], consent).unwrap_err().cause,
        "the fleet has no cluster c9"
    );
}

#[test]
fn a_file_means_the_same_however_it_was_saved() {
    let merged = SMALL.replace("settings: {retain-bytes: 1}", "settings: {<<: {retain-bytes: '1'}}");
    for text in
        [format!("\u{feff}{SMALL}"), SMALL.replace('\n', "\r\n"), format!("---\n{SMALL}retire:\n"), merged]
    {
        assert_eq!(founded(&text), founded(SMALL), "{text}");
    }
}

#[test]
fn a_wrong_file_gets_its_line_and_its_cause() {
    let (new, old) = (&Lock::default(), &founded(SMALL));
    for (lock, right, wrong, expected) in [
        (new, "b: m[3-4]", "b: m[2-4]", "line 3: m2 is in rack a already"),
        (new, "b: m[3-4]", "b: m[4-3]", "line 3: \"m[4-3]\" has a range that runs backwards"),
        (new, "b: m[3-4]", "a: m[3-4]", "line 3: duplicate"),
        (new, "b: m[3-4]\n  c: m[5-6]", "b: m[3-6]\n", "line 9: c1 would have a majority in one rack"),
        (new, "m[3-4]\n  c: m[5-6]", "m3\n  c: m4", "line 9: c1 would have two members on a machine"),
        (new, "b: m[3-4]", "b:", "line 3: a value is missing"),
        (new, "disk: 100", "disc: 100", "line 5: unknown field `disc`"),
        (new, "disk: 100", "disk: lots", "line 5: expected a size"),
        (new, "disk: 100", "disk: 4", "are out of disk"),
        (new, "memory: 100", "memory: 4", "are out of memory"),
        (new, "100-199", "100-108", "are out of ports"),
        (new, "retain-bytes: 1", "retain-bytes: x", "line 7: --retain-bytes is wrong"),
        (new, "retain-bytes: 1", "init-if-blank: true", "line 7: init-if-blank cannot be set"),
        (
            new,
            "retain-bytes: 1",
            "initial-cluster-token: 007",
            "line 7: YAML reads this initial-cluster-token as 7",
        ),
        (new, "tls:", "backups: {to: b}\ntls:", "line 6: `to` must be an absolute path"),
        (new, "tls:", "backups: {to: /b, changes: often}\ntls:", "line 6: expected a time"),
        (new, "tls:", "backups: {to: /b, full: 0}\ntls:", "line 6: expected a second or more"),
        (new, "c[1-6]:", "c1: {keepers: 3}", "line 9: five voters have 0, 1 or 2 keepers"),
        (new, "c[1-6]:", "c1: {keepers: 1, voters: 3}", "and three have 0 or 2"),
        (new, "c[1-6]:", "c1: {keepers: '1', voters: '3'}", "and three have 0 or 2"),
        (new, "c[1-6]:", "c1: {keepers: no}", "line 9: five voters have 0, 1 or 2 keepers"),
        (new, "c[1-6]:", "c1: {voters: three}", "line 9: a cluster of a fleet has 3 or 5 voters"),
        (new, "c[1-6]:", "c1: {keepers: 2}", "line 9: there is no place for the keepers of c1"),
        (new, "tls:", "#", "line 9: c1 would speak plain text"),
        (new, "c[1-6]:", "c[1-6]:\n  c3:", "line 10: c3 is on line 9 already"),
        (new, "c[1-6]:", "c1:\nretire: {m9: dead}", "line 10: m9 is in no rack"),
        (old, "m[5-6]", "m[6-7]", "m5 is in no rack, but has a member of"),
        (old, "retain-bytes: 1", "retain-bytes: 21", "line 5: the members on m1 would need"),
        (old, "retain-bytes: 1", "fsync-window: 0", "line 7: fsync-window would change for c1"),
        (old, "retain-bytes: 1", "initial-cluster-token: x", "line 7: initial-cluster-token would change"),
        (old, "c[1-6]:", "c[1-6]: {voters: 3}", "line 9: c1 has 5 voters"),
        (old, "tls:", "#", "`tls` cannot be added or removed"),
    ] {
        let refusal = plan(&SMALL.replace(right, wrong), lock).expect_err(wrong).to_string();
        assert!(refusal.contains(expected), "{wrong}: {refusal}");
    }
}

/// H1106. When a newcomer's turn comes, all the voters from before the plan may be gone.
#[test]
fn each_newcomer_is_told_of_two_other_arriving_voters() {
    let text = "racks: {a: 'a[1-6]', b: 'b[1-6]', c: 'c[1-6]', d: 'd[1-6]'}\n\
                settings: {allow-plain-text: true}\nclusters: {c: {}}\n";
    let old = founded(text);
    let drained = Vec::from_iter(old.clusters["c"].members.iter().chain(&old.clusters["c"].keepers));
    let drained = Vec::from_iter(drained.iter().map(|it| format!("{}: drain", it.machine)));
    let lock = plan(&format!("{text}retire: {{{}}}", drained.join(", ")), &old).unwrap().lock;
    let cluster = &lock.clusters["c"];
    assert_eq!((cluster.arriving().count(), cluster.planned_keepers().count()), (5, 2));
    for newcomer in cluster.arriving().chain(cluster.planned_keepers()) {
        let flags = lock.flags("c", newcomer);
        let seeds = Vec::from_iter(flags["initial-cluster"].split(','));
        let others = cluster.arriving().filter(|&it| it != newcomer);
        let named = others.filter(|it| seeds.contains(&&*format!("{}={}", it.name, lock.peer_url(it))));
        // A voter refuses to start with more than eight.
        assert_eq!((named.count(), seeds.len()), (2, 8), "{seeds:?}");
    }
}
