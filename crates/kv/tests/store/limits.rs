//! What a command may cost, and the quota. Whatever is refused must leave the store exactly as it was.

use crate::cluster::Cluster;
use crate::commands::{Random, delete, keys, put, txn};
use caulk_kv::*;
use std::time::Duration;

const CONTEXT: ExecContext = ExecContext { offset: 0, lease_clock: Duration::ZERO, salt: 0 };

fn store_of(count: usize, value_bytes: usize) -> Store {
    let mut store = Store::default();
    for key in 0..count {
        store.execute(&Command::Op(put(&format!("k{key:06}"), vec![7; value_bytes])), &[], CONTEXT).unwrap();
    }
    store
}

fn range(key: &str, end: &str) -> Range {
    Range { keys: keys(key, end), ..Range::default() }
}

/// The refusal, if there is one.
fn refusal(store: &mut Store, command: Command, mut meter: Meter) -> Option<Error> {
    let contents = |store: &Store| (store.memory_bytes(), Vec::from_iter(store.chunks(1 << 20)));
    let before = contents(store);
    let Err(NotRun::Refused(error)) = store.execute_within(&command, &[], CONTEXT, &mut meter) else {
        return None;
    };
    assert!(contents(store) == before, "{error}, but the store has changed");
    Some(error)
}

fn excess(store: &mut Store, ops: Vec<Op>) -> Option<Resource> {
    match refusal(store, Command::Op(txn(ops, Vec::new())), Meter::new(Cost::WRITE_LIMIT))? {
        Error::TooCostly(resource) => Some(resource),
        error => panic!("{error}"),
    }
}

#[test]
fn a_write_may_not_read_or_compare_a_range_over_and_over() {
    let mut store = store_of(10_000, 400);
    let after_a_put = |op: Op, times| [vec![put("new", "1")], vec![op; times]].concat();
    let filtered = Range { max_mod_revision: Revision(1), ..range("k", "l") };
    let compare = Compare { keys: keys("k", "l"), relation: Relation::Greater, operand: Operand::Version(0) };
    let compares = Op::Txn(Txn { compares: vec![compare], ..Txn::default() });
    assert_eq!(excess(&mut store, after_a_put(Op::Range(range("k", "l")), 127)), Some(Resource::AnswerBytes));
    assert_eq!(excess(&mut store, after_a_put(Op::Range(filtered), 127)), Some(Resource::Visits));
    assert_eq!(excess(&mut store, after_a_put(compares, 127)), Some(Resource::Visits));
    assert_eq!(excess(&mut store, after_a_put(Op::Range(range("k", "l")), 2)), None);
}

#[test]
fn what_a_transaction_has_just_written_counts_for_its_answer() {
    let ops = [vec![put("a", vec![7; 1 << 20])], vec![Op::Range(range("a", "")); 100]].concat();
    assert_eq!(excess(&mut Store::default(), ops), Some(Resource::AnswerBytes));
}

#[test]
fn a_small_request_cannot_make_a_large_entry_or_answer() {
    let mut store = store_of(40, 1 << 20);
    let touch = |key| Put { key: format!("k{key:06}").into(), ignore_value: true, ..Put::default() };
    let touches = |count| (0..count).map(touch).map(Op::Put).collect();
    let delete_all = |prev_kv| vec![Op::Delete(Delete { keys: keys("k", "l"), prev_kv })];
    assert_eq!(excess(&mut store, touches(40)), Some(Resource::CopiedBytes));
    assert_eq!(excess(&mut store, touches(8)), None);
    assert_eq!(excess(&mut store, delete_all(true)), Some(Resource::AnswerBytes));
    assert_eq!(excess(&mut store, delete_all(false)), None);
}

#[test]
fn a_read_may_list_the_whole_store_but_not_over_and_over() {
    let store = store_of(100, 1 << 20);
    let read = |times| {
        let command = Command::Op(txn(vec![Op::Range(range("k", "l")); times], Vec::new()));
        store.read_within(&command, &[], &mut Meter::new(store.read_limit(&command))).err()
    };
    assert_eq!([read(1), read(2)], [None, Some(Error::TooCostly(Resource::AnswerBytes).into())]);
}

#[test]
fn a_lease_holds_no_more_than_one_entry_can_delete() {
    let (mut store, lease) = (Store::default(), LeaseId(1));
    store.execute(&Command::Grant { lease, ttl_seconds: 60 }, &[], CONTEXT).unwrap();
    let mut attach = |first: u8| {
        let put = Put { key: vec![first; 1 << 20].into(), lease, ..Put::default() };
        store.execute(&Command::Op(Op::Put(put)), &[], CONTEXT).err()
    };
    assert!((0..128).all(|first| attach(first).is_none()));
    assert_eq!([attach(128), attach(0)], [Some(Error::LeaseFull.into()), None]);
    assert_eq!(refusal(&mut store, Command::Revoke(lease), Meter::new(Cost::WRITE_LIMIT)), None);
}

#[test]
fn a_revocation_that_is_stopped_half_way_leaves_the_lease_with_all_its_keys() {
    let (mut cluster, lease) = (Cluster::new(), LeaseId(1));
    cluster.run(&Command::Grant { lease, ttl_seconds: 60 }).unwrap();
    for key in ["a", "b", "c", "d"] {
        let value = vec![7; 4096].into();
        cluster.op(Op::Put(Put { key: key.into(), value, lease, ..Put::default() })).unwrap();
    }
    // The entry must now carry the old values, and copying those is charged key by key.
    (0..3).for_each(|_| cluster.begin_trim_unit());
    let meter = Meter::new(Cost { visits: 10, ..Cost::WRITE_LIMIT });
    let refused = refusal(&mut cluster.leader, Command::Revoke(lease), meter);
    assert_eq!(refused, Some(Error::TooCostly(Resource::Visits)));
    cluster.run(&Command::Revoke(lease)).unwrap();
    assert_eq!([cluster.leader.key_count(), cluster.follower.key_count()], [0, 0]);
}

#[test]
fn a_store_at_its_quota_refuses_only_what_would_grow_it() {
    let mut store = store_of(10, 1000);
    let meter = Meter::new(Cost::WRITE_LIMIT).with_quota(store.memory_bytes());
    let grant = Command::Grant { lease: LeaseId(0), ttl_seconds: 60 };
    assert_eq!(refusal(&mut store, grant, meter), Some(Error::NoSpace));
    let mut run = |op| refusal(&mut store, Command::Op(op), meter);
    assert_eq!(run(put("new", "")), Some(Error::NoSpace));
    assert_eq!(run(put("k000000", vec![8; 2000])), Some(Error::NoSpace));
    assert_eq!(run(put("k000000", vec![8; 1000])), None);
    assert_eq!(run(txn(vec![put("moved00", vec![7; 1000]), delete("k000001", "")], Vec::new())), None);
    assert_eq!([run(delete("k000002", "")), run(put("new", ""))], [None, None]);
}

#[test]
fn a_random_command_that_is_stopped_half_way_changes_nothing() {
    let mut random = Random { rng: fastrand::Rng::with_seed(1), revision: Revision(1) };
    let (mut store, mut stopped) = (Store::default(), 0);
    for _ in 0..20_000 {
        random.revision = store.revision();
        let limit =
            Cost { changes: random.rng.usize(..4), visits: random.rng.usize(..20), ..Cost::UNLIMITED };
        let meter = Meter::new(limit).with_quota(random.rng.u64(..10_000));
        let refused = refusal(&mut store, random.command(), meter);
        stopped += usize::from(matches!(refused, Some(Error::TooCostly(_) | Error::NoSpace)));
    }
    assert!(stopped > 1000, "{stopped}");
}

#[test]
fn nesting_does_not_multiply_the_limit_on_operations() {
    let nest = |op: Op, times| txn(vec![op; times], Vec::new());
    let check = |times| Command::Op(nest(nest(nest(delete("a", ""), times), times), times)).validate(128);
    assert_eq!([check(15), check(16)], [Ok(()), Err(Error::TooManyOps)]);
}

#[test]
fn a_put_clashes_with_any_of_several_overlapping_deletions() {
    let deletions =
        [delete("c", "e"), delete("b", "h"), delete("d", "f"), delete("m", "p"), delete("z", "a")];
    let clashes =
        |key| Command::Op(txn([&deletions[..], &[put(key, "")]].concat(), Vec::new())).validate(9).is_err();
    assert_eq!(["a", "b", "g", "h", "o", "z"].map(clashes), [false, true, true, false, true, false]);
}

#[test]
fn a_transaction_may_read_many_keys_at_one_old_revision_but_not_many_revisions() {
    let mut cluster = Cluster::new();
    (0..80).for_each(|at| _ = cluster.op(put(&format!("k{}", at % 40), "value")));
    let mut read = |revision: fn(i64) -> i64| {
        let get = |at| Op::Range(Range { revision: Revision(revision(at)), ..range(&format!("k{at}"), "") });
        cluster.op(txn((0..40).map(get).collect(), Vec::new())).err()
    };
    assert_eq!([read(|_| 41), read(|at| at + 2)], [None, Some(Error::TooManyRevisions)]);
}

/// H663.
#[test]
fn the_limit_is_on_old_revisions_however_many_keys_are_read_at_each() {
    let mut cluster = Cluster::new();
    (0..80).for_each(|at| _ = cluster.op(put(&format!("k{}", at % 4), "value")));
    let mut read = |revisions: i64| {
        let get = |at: i64| {
            Op::Range(Range { revision: Revision(10 + at / 4), ..range(&format!("k{}", at % 4), "") })
        };
        cluster.op(txn((0..4 * revisions).map(get).collect(), Vec::new())).err()
    };
    assert_eq!([read(9), read(16), read(17)], [None, None, Some(Error::TooManyRevisions)]);
}

/// H663. A view of all keys may be too large, whatever has become of these.
#[test]
fn many_keys_at_an_old_revision_take_one_view_of_all_unless_that_is_too_large() {
    let mut cluster = Cluster::new();
    (0..256).for_each(|at| _ = cluster.op(put(&format!("k{}", at % 128), "value")));
    let get = |at| Op::Range(Range { revision: Revision(129), ..range(&format!("k{at}"), "") });
    let command = Command::Op(txn((0..128).map(get).collect(), Vec::new()));
    // The first of these stands for a large view of all keys, and the second for one that is too large.
    let listing = cluster.listing(&Keys::all(), Revision(129));
    let stand_ins = [listing.clone(), listing.as_last_resort(&[]).unwrap()];
    let views_taken = [0, 1, 2].map(|count| {
        let (mut views, mut stand_ins) = (Vec::new(), stand_ins[..count].iter().cloned());
        while let Err(NotRun::Needs(keys, revision)) = cluster.leader.read(&command, &views) {
            let stand_in = if keys == Keys::all() { stand_ins.next() } else { None };
            views.push(stand_in.unwrap_or_else(|| cluster.view(&keys, revision)));
        }
        assert!(cluster.leader.read(&command, &views).is_ok());
        views.len()
    });
    assert_eq!(views_taken, [2, 15, 130]);
}

/// The tree has a second copy of the first key of each leaf, and a client can make those the long ones.
#[test]
fn a_long_key_counts_twice_against_the_quota() {
    let mut store = Store::default();
    let command = Command::Op(put(&"k".repeat(1 << 20), ""));
    assert_eq!(refusal(&mut store, command, Meter::new(Cost::WRITE_LIMIT)), None);
    assert!(store.memory_bytes() >= 2 << 20, "{}", store.memory_bytes());
}
