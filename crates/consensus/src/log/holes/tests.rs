//! The holes against a naive count, and how the work grows with their number.

use crate::context::Context;
use crate::log::visits;
use crate::repair::Repair;
use crate::tests::{config, e, founded};
use crate::{Batch, Chain, EntryId, EntryRange, HardState, LeaderId, Log, Rng, Stage, Term, Time};
use proptest::prelude::*;
use std::collections::BTreeSet;

/// A history in which each leader appends so many entries.
#[derive(Clone, Copy, Debug)]
struct History {
    per_leader: u64,
}

impl History {
    fn id(self, index: u64) -> EntryId {
        EntryId {
            leader_id: LeaderId { term: Term(index.div_ceil(self.per_leader) as u32), nonce: 0 },
            ..e(index)
        }
    }

    fn entry(self, index: u64) -> EntryRange {
        EntryRange { after: self.id(index - 1), last: self.id(index) }
    }

    /// A log that answers for the entries up to `last`, which are all committed, and has those that are `held`.
    fn log(self, last: u64, held: impl Iterator<Item = u64>) -> Log {
        let chain = Chain::piece_together(e(0), (1..=last).map(|index| self.entry(index)));
        let held = held.map(|index| self.entry(index)).collect();
        let mut log =
            Log::new(chain.clone(), held, Default::default(), e(0), self.id(last), Vec::new(), founded(3));
        log.adopt(chain, e(0), &founded(3));
        log
    }
}

fn indexes(ranges: impl Iterator<Item = EntryRange>) -> Vec<u64> {
    ranges.flat_map(|range| range.after.index.0 + 1..=range.last.index.0).collect()
}

proptest! {
    #[test]
    fn the_holes_are_what_is_not_held(per_leader in 1..8u64, steps in prop::collection::vec((0..7u8, 1..=20u64), 0..40)) {
        let history = History { per_leader };
        let (mut log, mut held, mut trim) = (history.log(20, 1..=10), BTreeSet::from_iter(1..=10), 0);
        for (step, index) in steps {
            let entry = history.entry(index);
            match step {
                0 | 1 => _ = (log.demand(entry.span()), log.fill(entry), held.insert(index)),
                2 => _ = (log.lose(&entry), held.remove(&index)),
                3 => log.skip_from(entry.after.end),
                4 => log.demand(entry.after.end + 50..entry.last.end + 50),
                5 => log.set_stage(entry.last, Some(Stage::Aged)),
                _ => (_, trim) = (log.learn_trim(history.id(index / 2)), trim.max(index / 2)),
            }
            let lacking = |after| Vec::from_iter((after + 1..=20).filter(|index| !held.contains(index)));
            prop_assert_eq!(indexes(log.holes().ranges().copied()), lacking(trim));
            prop_assert_eq!(log.holes().bytes(), 100 * lacking(trim).len() as u64);
            prop_assert_eq!(indexes(log.lacking_after(history.id(index))), lacking(index));
            let (base, holes) = (log.rebuild_from().unwrap_or_default(), Vec::from_iter(log.holes().ranges().copied()));
            let is_harmless = |hole: &EntryRange| hole.last.end <= base.end && log.skipped().covers(&hole.span());
            prop_assert!(log.damage().eq(holes.iter().filter(|hole| !is_harmless(hole))));
            prop_assert_eq!(log.has_harmless_holes(), holes.iter().any(is_harmless));
            prop_assert_eq!(log.lacks_only_skipped_commits(), holes.iter().all(|hole| log.is_skipped_commit(hole)));
            let is_edge = holes.iter().any(|hole| [hole.after, hole.last].contains(&entry.last));
            prop_assert_eq!(log.expects_entry_at(entry.last.end), is_edge);
            let kept = std::mem::take(&mut log.holes);
            log.find_holes();
            prop_assert_eq!(&kept, &log.holes);
        }
    }
}

/// Ten times the holes may cost ten times the work, and a little more.
fn assert_grows_in_proportion(work: impl Fn(u64)) {
    let [few, many] = [2000, 20_000].map(|holes| visits::of(|| work(holes)));
    assert!(few >= 2000 && many <= few * 11, "{few} visits for 2,000 holes, and {many} for 20,000");
}

/// As a node does while clients write: each entry is gathered, and half of them wait while the others are put in.
fn repair_one_by_one(log: Log, lacking: impl Iterator<Item = EntryRange>) {
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let (mut repair, lacking) = (Repair::new(&cx.config, cx.now, Vec::new()), Vec::from_iter(lacking));
    for &range in &lacking {
        assert_eq!(cx.log.holes_in(&range), [range]);
        repair.on_gathered(range, &mut cx);
    }
    for range in lacking {
        assert!(!cx.log.is_complete() && !cx.log.expects_entry_at(range.last.end));
        _ = (cx.log.may_serve(), cx.log.is_only_behind(), cx.log.has_harmless_holes());
        let batch =
            Batch { range, bytes: vec![0; range.bytes() as usize].into(), configurations: Vec::new() };
        repair.on_released(vec![batch], None, &mut cx);
    }
    assert!(cx.log.is_complete());
}

#[test]
fn h2600_work_grows_in_proportion_to_the_entries_that_are_found_damaged_and_repaired() {
    assert_grows_in_proportion(|holes| {
        let history = History { per_leader: u64::MAX };
        let mut log = history.log(2 * holes, 1..=2 * holes);
        let damaged = (1..=holes).map(|hole| history.entry(2 * hole));
        damaged.clone().for_each(|range| log.lose(&range));
        repair_one_by_one(log, damaged);
    });
}

#[test]
fn h2600_work_grows_in_proportion_to_the_holes_of_a_backfill() {
    assert_grows_in_proportion(|holes| {
        let history = History { per_leader: u64::MAX };
        let mut log = history.log(2 * holes, (1..=holes).map(|it| 2 * it));
        log.skip_from(0);
        log.set_stage(log.end(), Some(Stage::Aged));
        assert!(log.is_whole());
        repair_one_by_one(log, (1..=holes).map(|it| history.entry(2 * it - 1)));
    });
}

#[test]
fn h2600_work_grows_in_proportion_to_the_leaderships_that_were_missed() {
    assert_grows_in_proportion(|leaders| {
        let history = History { per_leader: 1 };
        repair_one_by_one(
            history.log(leaders, std::iter::empty()),
            (1..=leaders).map(|it| history.entry(it)),
        );
    });
}

#[test]
fn h2600_planning_the_next_requests_does_not_look_at_every_hole() {
    let [few, many] = [2000, 20_000].map(|holes| {
        let log = History { per_leader: u64::MAX }.log(2 * holes, (1..=holes).map(|it| 2 * it));
        let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
        let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
        visits::of(|| _ = repair.advance(None, &mut cx))
    });
    assert!(few > 0 && many == few, "{few} visits for 2,000 holes, and {many} for 20,000");
}
