//! Ranges, chains, holdings and sets of chunks name many things by their ends. Here each is checked against a plain
//! list.

use super::history::{chain_of, histories};
use crate::{AckBound, Chain, ChunkSet, EntryId, EntryRange, Holdings};
use proptest::prelude::*;
use proptest::sample::Index as Pick;
use std::collections::BTreeSet;

fn chunks_of(numbers: &BTreeSet<u32>) -> ChunkSet {
    let mut chunks = ChunkSet::default();
    numbers.iter().rev().for_each(|&chunk| chunks.insert(chunk));
    chunks
}

fn numbers_of(chunks: &ChunkSet) -> BTreeSet<u32> {
    chunks.ranges().iter().cloned().flatten().collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_chain_contains_its_entries_and_no_others(history in histories(), ends: (Pick, Pick)) {
        let stretch = history.stretch(ends);
        let chain = chain_of(&stretch);
        for entry in history.entries() {
            assert_eq!(chain.contains(entry), stretch.contains(&entry));
        }
        assert_eq!(history.spell(chain.ranges()), stretch[1..]);
    }

    #[test]
    fn a_chain_cut_at_either_end_is_the_chain_of_what_is_left(history in histories(), ends: (Pick, Pick), at: Pick) {
        let stretch = history.stretch(ends);
        let (chain, at) = (chain_of(&stretch), at.index(stretch.len()));
        assert_eq!(chain.up_to(stretch[at]), chain_of(&stretch[..=at]));
        assert_eq!(chain.starting_at(stretch[at]), chain_of(&stretch[at..]));
    }

    #[test]
    fn a_lowered_ack_bound_passes_no_entry_of_the_chain(history in histories(), ends: (Pick, Pick), at: Pick) {
        let (stretch, bound) = (history.stretch(ends), AckBound::of(history.pick(at)));
        let highest = stretch.iter().map(|&entry| AckBound::of(entry)).filter(|&entry| entry <= bound).max();
        assert_eq!(chain_of(&stretch).highest_within(bound), highest.unwrap_or(bound));
    }

    #[test]
    fn a_chain_grown_backwards_is_the_same_chain(history in histories(), ends: (Pick, Pick)) {
        let stretch = history.stretch(ends);
        let mut chain = Chain::at(stretch[stretch.len() - 1]);
        let mut earlier = stretch.windows(2).rev().map(|pair| EntryRange { after: pair[0], last: pair[1] });
        chain.extend_back(|_| earlier.next());
        assert_eq!(chain, chain_of(&stretch));
    }

    #[test]
    fn two_chains_share_their_newest_common_entry(history in histories(), a: (Pick, Pick), b: (Pick, Pick)) {
        let (a, b) = (history.stretch(a), history.stretch(b));
        assert_eq!(chain_of(&a).shared(&chain_of(&b)), a.iter().copied().rfind(|entry| b.contains(entry)));
    }

    #[test]
    fn a_range_overlaps_a_chain_in_their_common_entries(history in histories(), ends: (Pick, Pick), range: (Pick, Pick)) {
        let (stretch, range) = (history.stretch(ends), history.range(range));
        let mut common = history.spell([range]);
        common.retain(|entry| stretch[1..].contains(entry));
        assert_eq!(history.spell(chain_of(&stretch).overlap(&range)), common);
    }

    #[test]
    fn piecing_together_finds_the_highest_entry_whose_every_ancestor_is_held(
        history in histories(),
        root in prop::option::of(any::<Pick>()),
        ranges in prop::collection::vec(any::<(Pick, Pick)>(), 0..24),
    ) {
        let root = root.map_or(EntryId::GENESIS, |root| history.pick(root));
        let ranges: Vec<EntryRange> = ranges.into_iter().map(|range| history.range(range)).collect();
        let held = history.spell(ranges.iter().copied());
        let from_root = |entry| history.path(entry).into_iter().skip_while(|&e| e != root).collect::<Vec<_>>();
        let whole = |path: &Vec<EntryId>| !path.is_empty() && path[1..].iter().all(|e| held.contains(e));
        let paths = history.entries().into_iter().map(from_root).filter(whole);
        let best = paths.max_by_key(|path| path[path.len() - 1].term_index()).unwrap();
        assert_eq!(Chain::piece_together(root, ranges), chain_of(&best));
    }

    #[test]
    fn holdings_of_one_history_are_exactly_what_was_put_and_not_lost(
        history in histories(),
        end: Pick,
        changes in prop::collection::vec(any::<(bool, (Pick, Pick))>(), 0..24),
        wanted: (Pick, Pick),
    ) {
        let (path, wanted) = (history.path(history.pick(end)), history.stretch(wanted));
        let (mut holdings, mut held) = (Holdings::default(), Vec::new());
        for (put, range) in changes {
            let Some(range) = chain_of(&path).overlap(&history.range(range)) else { continue };
            let entries = history.spell([range]);
            held.retain(|entry| !entries.contains(entry));
            if put {
                held.extend(entries);
                holdings.insert(range);
            } else {
                holdings.remove(&range);
            }
        }
        held.sort_by_key(|entry| entry.end);
        assert_eq!(history.spell(holdings.ranges().copied()), held);

        let (kept, holes): (Vec<_>, Vec<_>) = wanted[1..].iter().copied().partition(|e| held.contains(e));
        assert_eq!(history.spell(holdings.lacking(&chain_of(&wanted))), holes);
        for pair in path.windows(2) {
            assert_eq!(holdings.after(pair[0]).is_some(), held.contains(&pair[1]));
        }
        let rest = holdings.keep(|range| chain_of(&wanted).overlap(range));
        held.retain(|entry| !kept.contains(entry));
        assert_eq!((history.spell(holdings.ranges().copied()), history.spell(rest)), (kept, held));
    }

    #[test]
    fn holdings_never_claim_an_entry_that_was_written_over(
        history in histories(),
        ranges in prop::collection::vec(any::<(Pick, Pick)>(), 1..12),
    ) {
        let (mut holdings, mut on_disk) = (Holdings::default(), Vec::new());
        for range in ranges.into_iter().map(|range| history.range(range)) {
            let written = history.spell([range]);
            on_disk.retain(|&old| !written.iter().any(|&new| history.collide(old, new)));
            on_disk.extend(&written);
            holdings.insert(range);
            let claimed = history.spell(holdings.ranges().copied());
            assert!(claimed.iter().all(|entry| on_disk.contains(entry)));
            assert!(written.iter().all(|entry| claimed.contains(entry)));
            assert!(Holdings::try_from(Vec::from_iter(holdings.ranges().copied())).is_ok());
        }
    }

    #[test]
    fn chunks_are_a_set(
        a in prop::collection::btree_set(1..20u32, 0..12),
        b in prop::collection::btree_set(1..20u32, 0..12),
        gone in (0..20u32, 0..20u32),
    ) {
        let (mut chunks, gone) = (chunks_of(&a), gone.0.min(gone.1)..gone.0.max(gone.1));
        assert_eq!((numbers_of(&chunks), chunks.count()), (a.clone(), a.len() as u64));
        assert_eq!(numbers_of(&chunks.intersection(&chunks_of(&b))), &a & &b);
        assert_eq!(numbers_of(&chunks.intersection(&ChunkSet::all())), a);
        chunks.remove(&gone);
        assert_eq!(numbers_of(&chunks), &a - &gone.collect());
    }
}

#[test]
fn without_the_manifest_every_chunk_is_lacking() {
    let mut chunks = chunks_of(&[3].into());
    chunks.insert(0);
    assert_eq!(chunks, ChunkSet::all());
}

#[test]
fn a_chain_or_holdings_out_of_order_cannot_be_decoded() {
    use super::e;
    let range = |after, last| EntryRange { after: e(after), last: e(last) };
    for corners in [vec![], vec![e(2), e(1)], vec![e(1), e(1)]] {
        assert!(postcard::from_bytes::<Chain>(&postcard::to_stdvec(&corners).unwrap()).is_err());
    }
    for ranges in [vec![range(2, 1)], vec![range(0, 2), range(1, 3)]] {
        assert!(postcard::from_bytes::<Holdings>(&postcard::to_stdvec(&ranges).unwrap()).is_err());
    }
}
