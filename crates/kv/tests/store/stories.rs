//! What random commands do not reach: validation, the lease clock, and the shape of checkpoints.

use crate::cluster::{Cluster, load};
use crate::commands::{delete, keys, put, txn};
use caulk_kv::*;
use std::collections::BTreeSet;

#[test]
fn a_transaction_may_write_a_key_once_on_any_one_path() {
    let check = |ops| Command::Op(txn(ops, Vec::new())).validate(4);
    let either = || txn(vec![put("a", "1")], vec![put("a", "2")]);
    assert_eq!(check(vec![either(), delete("b", "c"), delete("b", "")]), Ok(()));
    assert_eq!(check(vec![either(), put("a", "3")]), Err(Error::DuplicateKey));
    assert_eq!(check(vec![either(), delete("a", "b")]), Err(Error::DuplicateKey));
    assert_eq!(check(vec![either(), put("b", ""), put("c", ""), put("d", "")]), Err(Error::TooManyOps));
    assert_eq!(check(vec![put("", "")]), Err(Error::EmptyKey));
}

fn time_to_live(cluster: &mut Cluster, lease: LeaseId) -> i64 {
    match cluster.run(&Command::TimeToLive { lease, keys: false }).unwrap().outcome {
        Outcome::TimeToLive { ttl_seconds, .. } => ttl_seconds,
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_the_first_change_of_leader_after_a_renewal_restores_a_lease() {
    let (mut cluster, lease) = (Cluster::new(), LeaseId(-5));
    cluster.run(&Command::Grant { lease, ttl_seconds: 10 }).unwrap();
    let mut after_an_election = |renew| {
        if renew {
            cluster.run(&Command::Renew(lease, Margin::NONE)).unwrap();
        }
        cluster.tick(3);
        cluster.both(Store::apply_leader_change);
        cluster.leader = load(cluster.follower.chunks(64)).unwrap();
        time_to_live(&mut cluster, lease)
    };
    assert_eq!([false, false, false, true, false].map(&mut after_an_election), [10, 7, 4, 10, 7]);
    assert_eq!(time_to_live(&mut cluster, LeaseId(6)), -1);
}

#[test]
fn neither_a_renewal_nor_a_change_of_leader_takes_a_margin_back() {
    let (mut cluster, lease) = (Cluster::new(), LeaseId(5));
    let deadline = |cluster: &Cluster| cluster.follower.next_deadline().unwrap().as_secs();
    cluster.run(&Command::Grant { lease, ttl_seconds: 10 }).unwrap();
    cluster.run(&Command::Renew(lease, Margin(2000))).unwrap();
    assert_eq!((deadline(&cluster), time_to_live(&mut cluster, lease)), (12, 10));
    cluster.tick(1);
    cluster.run(&Command::Renew(lease, Margin::NONE)).unwrap();
    assert_eq!(deadline(&cluster), 12);
    // The answer with the margin may have left only now.
    cluster.tick(2);
    cluster.follower = load(cluster.follower.chunks(64)).unwrap();
    cluster.both(Store::apply_leader_change);
    assert_eq!(deadline(&cluster), 15);
    cluster.tick(3);
    cluster.run(&Command::Renew(lease, Margin::NONE)).unwrap();
    assert_eq!(deadline(&cluster), 16);
}

fn views_to_rebuild(ops: Vec<Op>) -> Vec<Keys> {
    let mut cluster = Cluster::new();
    ["a", "b", "c"].into_iter().for_each(|key| _ = cluster.op(put(key, "old")));
    let command = Command::Op(txn(ops, Vec::new()));
    let response = cluster.run(&command).unwrap();
    let effects = Effects::decode(cluster.log.values().last().unwrap()).unwrap();
    let (mut views, mut needed) = (Vec::new(), Vec::new());
    while let Err(NotRebuilt::Needs(keys, revision)) = effects.rebuild_response(&command, &views) {
        views.push(cluster.view(&keys, revision));
        needed.push(keys);
    }
    assert_eq!(effects.rebuild_response(&command, &views), Ok(response));
    needed
}

#[test]
fn an_answer_is_rebuilt_from_the_past_of_just_the_keys_that_were_read() {
    let needed = views_to_rebuild(vec![delete("a", ""), put("b", "new"), delete("c", "")]);
    assert_eq!(needed, [keys("a", ""), keys("c", "")]);
    // H1067.
    assert_eq!(
        views_to_rebuild(vec![delete("c", "d"), put("a", "new"), delete("b", "bb")]),
        [keys("b", "d")]
    );
    assert_eq!(views_to_rebuild(vec![delete("c", "\0"), delete("a", "b")]), [keys("a", "\0")]);
    let many = (10..40).map(|key| delete(&format!("b{key}"), "")).chain([delete("c", "")]);
    assert_eq!(views_to_rebuild(many.collect()), [keys("b10", "c\0")]);
}

#[test]
fn a_few_writes_change_only_a_few_chunks_of_a_checkpoint() {
    let mut cluster = Cluster::new();
    (0..5000).for_each(|key| _ = cluster.op(put(&format!("key{key:04}"), vec![1; 100])));
    let before: BTreeSet<Vec<u8>> = cluster.follower.chunks(4096).collect();
    for op in [put("key0000a", "new"), put("key2000", vec![2; 300]), delete("key4000", "")] {
        cluster.op(op).unwrap();
    }
    let changed = cluster.follower.chunks(4096).filter(|chunk| !before.contains(chunk)).count();
    assert!((100..200).contains(&before.len()) && changed <= 7, "{changed} of {}", before.len());
}

#[test]
fn a_chunk_is_at_most_three_times_the_usual_size_unless_one_value_is() {
    let mut cluster = Cluster::new();
    (0..5000).for_each(|key| _ = cluster.op(put(&format!("key{key:04}"), vec![1; key % 1000])));
    cluster.op(put("key2500", vec![2; 20_000])).unwrap();
    let lengths = cluster.follower.chunks(4096).map(|chunk| chunk.len());
    let long = Vec::from_iter(lengths.filter(|&length| length > 3 * 4096));
    assert!(matches!(long[..], [20_000..20_050]), "{long:?}");
}

#[test]
fn a_checkpoint_that_lacks_a_chunk_is_refused() {
    let mut cluster = Cluster::new();
    (0..100).for_each(|key| _ = cluster.op(put(&key.to_string(), "value")));
    let chunks: Vec<Vec<u8>> = cluster.follower.chunks(64).collect();
    assert!((0..chunks.len()).all(|gone| load([&chunks[..gone], &chunks[gone + 1..]].concat()).is_err()));
}

#[test]
fn a_deletion_of_a_range_does_not_repeat_what_its_keys_share() {
    let mut cluster = Cluster::new();
    (0..1000).for_each(|key| _ = cluster.op(put(&format!("/registry/pods/default/{key:04}"), "value")));
    // These share more than an entry can leave out.
    (0..3).for_each(|length| _ = cluster.op(put(&format!("/{}", "x".repeat(200 + length)), "value")));
    let end = cluster.end;
    cluster.op(delete("/", "0")).unwrap();
    assert!(cluster.end - end < 11_000, "{}", cluster.end - end);
    assert_eq!(cluster.follower.key_count(), 0);
}

#[test]
fn a_deletion_too_large_to_carry_its_old_values_ends_history() {
    let mut cluster = Cluster::new();
    (0..70).for_each(|key| _ = cluster.op(put(&format!("k{key}"), vec![0; 1 << 20])));
    (0..3).for_each(|_| cluster.begin_trim_unit());
    let (end, revision) = (cluster.end, cluster.leader.revision());
    cluster.op(delete("k", "l")).unwrap();
    assert!(cluster.end - end < 1000);
    assert_eq!(
        cluster.op(Op::Range(Range { keys: keys("k0", ""), revision, ..Range::default() })),
        Err(Error::Compacted)
    );
}
