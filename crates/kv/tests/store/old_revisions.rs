//! A search of the log finds any old revision, and reads only what the range's own changes call for.

use crate::cluster::Cluster;
use crate::commands::{delete, keys, put};
use crate::random::Run;
use caulk_kv::*;

fn range_at(keys: &Keys, revision: Revision) -> Command {
    Command::Op(Op::Range(Range { keys: keys.clone(), revision, ..Range::default() }))
}

#[test]
fn every_way_through_the_log_finds_the_models_keys_however_many_deletions_are_remembered() {
    for seed in 0..60 {
        let mut run = Run::new(seed);
        run.cluster.deletions = Deletions::new(Revision(1), [0, 100, 1000, 1 << 20][seed as usize % 4]);
        for _ in 0..800 {
            run.step();
            let rng = &mut run.random.rng;
            let revision = Revision(rng.i64(run.model.compacted.max(1)..=run.model.revision().0));
            let keys = if rng.bool() { Keys::all() } else { run.random.keys() };
            let (command, cluster) = (range_at(&keys, revision), &run.cluster);
            if !matches!(cluster.follower.read(&command, &[]), Err(NotRun::Needs(..))) {
                continue;
            }
            let due = run.model.run(&command).unwrap();
            for backwards_share in [0, 1, 2] {
                let (view, _) = cluster.search(&keys, revision, || run.random.rng.u8(..2) < backwards_share);
                assert_eq!(cluster.follower.read(&command, &[view]).as_ref(), Ok(&due), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_search_reads_nothing_of_other_keys_changes_until_the_deletions_are_forgotten() {
    let mut cluster = Cluster::new();
    ["a1", "a2", "a3", "b"].into_iter().for_each(|key| _ = cluster.op(put(key, "old")));
    let revision = cluster.follower.revision();
    (0..500).for_each(|_| _ = cluster.op(put("z", "")));
    for op in [put("a1", "new"), put("a1", "newer"), delete("a2", ""), put("a2", "again"), put("a4", "")] {
        cluster.op(op).unwrap();
    }
    let reads = |cluster: &Cluster, key, end| cluster.search(&keys(key, end), revision, || true).1;
    assert_eq!(reads(&cluster, "b", "c"), 0);
    assert_eq!(reads(&cluster, "a4", ""), 0);
    assert_eq!(reads(&cluster, "a", "b"), 3 + 2);

    cluster.deletions = Deletions::new(cluster.follower.revision(), 200);
    assert_eq!(reads(&cluster, "a1", ""), 3);
    assert_eq!(reads(&cluster, "b", "c"), 505);
}

#[test]
fn a_listing_and_a_view_of_one_page_give_the_models_answer() {
    for seed in 0..60 {
        let mut run = Run::new(seed);
        run.cluster.deletions = Deletions::new(Revision(1), [0, 100, 1000, 1 << 20][seed as usize % 4]);
        for _ in 0..800 {
            run.step();
            let revision = Revision(run.random.rng.i64(run.model.compacted.max(1)..=run.model.revision().0));
            let ops = [(); 2].map(|()| Op::Range(Range { revision, ..run.random.range() }));
            let command = Command::Op(Op::Txn(Txn { success: ops.into(), ..Txn::default() }));
            let mut views = Vec::<HistoricalView>::new();
            let answer = loop {
                match run.cluster.follower.read(&command, &views) {
                    Err(NotRun::Needs(keys, at)) if views.iter().any(|view| view.lists(&keys, at)) => {
                        views.push(run.cluster.search(&keys, at, || true).0)
                    }
                    Err(NotRun::Needs(keys, at)) => views.push(run.cluster.listing(&keys, at)),
                    answer => break answer,
                }
            };
            if !views.is_empty() {
                assert_eq!(answer, run.model.run(&command).map_err(NotRun::from), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_page_is_found_from_a_listing_that_was_made_earlier_by_any_way_and_with_any_of_the_links() {
    for seed in 0..60 {
        let mut run = Run::new(seed);
        run.cluster.deletions = Deletions::new(Revision(1), [0, 100, 1000, 1 << 20][seed as usize % 4]);
        for _ in 0..200 {
            let revision = Revision(run.random.rng.i64(run.model.compacted.max(1)..=run.model.revision().0));
            let is_old = matches!(
                run.cluster.follower.read(&range_at(&Keys::all(), revision), &[]),
                Err(NotRun::Needs(..))
            );
            let listing = is_old.then(|| run.cluster.listing(&Keys::all(), revision));
            (0..4).for_each(|_| run.step());
            let Some(listing) = listing else { continue };
            let keys = if run.random.rng.bool() { Keys::all() } else { run.random.keys() };
            let (command, cluster, rng) = (range_at(&keys, revision), &run.cluster, &mut run.random.rng);
            if !matches!(cluster.follower.read(&command, &[]), Err(NotRun::Needs(..))) {
                continue;
            }
            let due = run.model.run(&command).unwrap();
            for share in [0, 1, 2] {
                let linked = cluster.page(&listing, &keys, revision, || rng.u8(..2) < share);
                let plain = cluster
                    .finish(Search::for_page(&listing, &keys, u64::MAX), revision, || rng.u8(..2) < share);
                for (view, _) in [linked, plain] {
                    assert_eq!(cluster.follower.read(&command, &[view]).as_ref(), Ok(&due), "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn with_links_a_page_reads_one_entry_for_each_changed_key_even_if_the_deletions_are_forgotten() {
    let mut cluster = Cluster::new();
    ["a1", "a2", "a3"].into_iter().for_each(|key| _ = cluster.op(put(key, "old")));
    let revision = cluster.follower.revision();
    (0..50).for_each(|_| ["a1", "a2", "z"].into_iter().for_each(|key| _ = cluster.op(put(key, "new"))));
    cluster.op(delete("a2", "")).unwrap();
    cluster.deletions = Deletions::new(cluster.follower.revision(), 200);
    let listing = cluster.listing(&Keys::all(), revision);
    let reads = |has_links| cluster.page(&listing, &keys("a", "b"), revision, || has_links).1;
    assert_eq!((reads(false), reads(true)), (51 + 2, 2));
}
