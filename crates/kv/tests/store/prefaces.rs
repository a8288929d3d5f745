//! An abridged entry does what the whole one would, and its preface gives back every change.

use crate::cluster::Cluster;
use crate::commands::{delete, put, txn};
use crate::random::Run;
use caulk_kv::*;

const LEASE: LeaseId = LeaseId(7);

fn leased(key: &str) -> Op {
    Op::Put(Put { key: key.to_owned().into(), lease: LEASE, ..Put::default() })
}

fn last_entry(cluster: &Cluster) -> &[u8] {
    cluster.log.values().last().unwrap()
}

fn write_preface(cluster: &mut Cluster, command: &Command, part_bytes: usize) {
    cluster.extend_preface(command);
    while cluster.write_part(part_bytes) {}
}

/// `Cluster::run` compares each entry with what was executed, and `Run::step` each answer with the model's.
#[test]
fn random_commands_agree_with_the_model_whatever_the_preface_was_written_for() {
    let (mut omitted, mut copies) = (0, 0);
    for seed in 0..60 {
        let mut run = Run::new(seed);
        for step in 0..1500 {
            let end = run.cluster.end;
            match run.random.rng.u8(..20) {
                0 => run.cluster.extend_preface(&Command::Op(delete("\0", "\0"))),
                1..4 => _ = run.cluster.write_part(run.random.rng.usize(..200)),
                _ => run.step(),
            }
            for entry in run.cluster.log.range(end..).map(|(_, payload)| Effects::decode(payload).unwrap()) {
                omitted += entry.omitted_deletions();
                copies +=
                    entry.changes().iter().filter(|it| matches!(it.1, PrevVersion::InPreface(_))).count();
            }
            assert!(step % 50 != 0 || run.cluster.leader.chunks(64).eq(run.cluster.follower.chunks(64)));
        }
    }
    assert!(omitted > 100 && copies > 10, "{omitted} deletions and {copies} copies");
}

#[test]
fn h961_the_entry_has_only_what_has_changed_since_the_preface() {
    for command in [Command::Revoke(LEASE), Command::Op(delete("k", "l"))] {
        let mut cluster = Cluster::new();
        cluster.run(&Command::Grant { lease: LEASE, ttl_seconds: 5 }).unwrap();
        (0..3000).for_each(|n| _ = cluster.op(leased(&format!("k{n:04}{:100}", ""))));
        write_preface(&mut cluster, &command, 10_000);
        for op in [
            leased("k1000+"),
            put("k2000+", ""),
            delete("k0500", "k0600"),
            leased(&format!("k2500{:100}", "")),
        ] {
            cluster.op(op).unwrap();
        }
        cluster.run(&command).unwrap();
        assert!(last_entry(&cluster).len() < 1000);
        assert_eq!(
            cluster.read(last_entry(&cluster)).changes().len() as u64,
            2902 - cluster.follower.key_count()
        );
    }
}

fn with_abridged_entries() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.run(&Command::Grant { lease: LEASE, ttl_seconds: 5 }).unwrap();
    ["old/a", "old/b", "old/c", "old/d"].into_iter().for_each(|key| _ = cluster.op(put(key, "value")));
    (0..3).for_each(|_| cluster.begin_trim_unit());
    ["held/a", "held/b", "held/c"].into_iter().for_each(|key| _ = cluster.op(leased(key)));
    for command in
        [Command::Revoke(LEASE), Command::Op(txn(vec![delete("old/a", "old/d"), put("old/d", "")], vec![]))]
    {
        write_preface(&mut cluster, &command, 30);
        cluster.run(&command).unwrap();
    }
    cluster
}

#[test]
fn prefaces_are_written_as_ever() {
    caulk_fixtures::pin_each("version-5/preface-entries.txt", with_abridged_entries().log);
}

#[test]
fn a_store_or_a_preface_that_has_other_keys_is_refused() {
    let cluster = with_abridged_entries();
    let (&last, payload) = cluster.log.last_key_value().unwrap();
    let (entry, mut store) = (Effects::decode(payload).unwrap(), Store::default());
    let first_part = cluster
        .log
        .values()
        .map(|it| Effects::decode(it).unwrap())
        .find(|it| matches!(it.action(), Action::Preface(_)));
    assert_eq!(entry.clone().complete(|_| first_part.clone()), Err(Malformed));
    let mut other = Cluster::new();
    while other.follower.revision().0 + 1 < entry.revision().0 {
        other.op(put(&format!("other/{}", other.end), "")).unwrap();
    }
    let keys = other.follower.key_count();
    assert_eq!((other.follower.apply(&entry, drop), other.follower.key_count()), (Err(Malformed), keys));
    for (_, payload) in cluster.log.range(..=last) {
        store.apply(&Effects::decode(payload).unwrap(), drop).unwrap();
    }
    assert!(store.chunks(64).eq(cluster.leader.chunks(64)));
}

#[test]
fn a_reader_that_began_after_the_preface_is_told_how_much_it_lacks() {
    let cluster = with_abridged_entries();
    let mut parts = PartsSeen::default();
    assert!(cluster.log.values().all(|payload| parts.decode(payload).unwrap() == cluster.read(payload)));
    assert_eq!(PartsSeen::default().decode(last_entry(&cluster)).unwrap().omitted_deletions(), 2);
}

#[test]
fn a_lost_part_hides_only_its_own_keys() {
    let (mut cluster, command) = (Cluster::new(), Command::Op(delete("k", "l")));
    (0..10).for_each(|n| _ = cluster.op(put(&format!("k{n}"), "")));
    let lost = cluster.end;
    write_preface(&mut cluster, &command, 1);
    cluster.run(&command).unwrap();
    let read = |offset| Effects::decode(&cluster.log[&offset]).ok().filter(|_| offset != lost);
    let keys = Effects::decode(last_entry(&cluster)).unwrap().readable_keys(read);
    assert_eq!(keys, ["k0", "k2", "k3", "k4", "k5", "k6", "k7", "k8", "k9"]);
}
