//! R9: which checkpoint lets the log before it go.

use super::saves::sync;
use super::{chain, config, e, founded, holdings};
use crate::context::{Context, Countdowns};
use crate::message::Offer;
use crate::repair::Repair;
use crate::retention::Retention;
use crate::{Checkpoint, ChunkSet, EntryId, HardState, Log, Rng, Space, Stage, Time, Waits, Write};

#[test]
fn only_an_aged_checkpoint_allows_a_trim() {
    let allowed_by = |stage| {
        let checkpoints = vec![Checkpoint { at: e(1), stage: Stage::Aged }, Checkpoint { at: e(2), stage }];
        let held = holdings(&[1, 2, 3]);
        Log::new(chain(3), held, Default::default(), e(0), e(3), checkpoints, founded(5)).aged_checkpoint()
    };
    let stages = [Stage::Written, Stage::Verified { aged_at: Time::ZERO }, Stage::Aged];
    assert_eq!(stages.map(allowed_by), [e(1), e(1), e(2)]);
}

/// A node has whole checkpoints at 1 and 2, lacks entry 3, and is fetching checkpoints at 4 and 6. A peer has the one `offered`.
/// Returns where the node's log then starts, and its checkpoints.
fn after_an_offer(offered: u64, trim: u64, free_bytes: u64) -> (EntryId, Vec<EntryId>) {
    after_an_offer_beside(Stage::Lacking(ChunkSet::all()), offered, trim, free_bytes)
}

fn after_an_offer_beside(at_4: Stage, offered: u64, trim: u64, free_bytes: u64) -> (EntryId, Vec<EntryId>) {
    let stage = |at| match at {
        ..=2 => Stage::Aged,
        4 => at_4.clone(),
        _ => Stage::Lacking(ChunkSet::all()),
    };
    let checkpoints = [1, 2, 4, 6].map(|at| Checkpoint { at: e(at), stage: stage(at) }).to_vec();
    let held = holdings(&[1, 2, 4, 5, 6, 7, 8]);
    let mut log = Log::new(chain(8), held, Default::default(), e(trim), e(8), checkpoints, founded(3));
    log.adopt(chain(8), e(trim), &founded(3));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let history = cx.committed_history();
    let offer = Offer { history, checkpoints: vec![e(offered)], checkpoint_bytes: u64::MAX };
    let mut retention = Retention::default();
    retention.free_bytes = Some(free_bytes);
    retention.make_way(&offer, &mut cx);
    (cx.log.chain().start(), cx.log.checkpoints().iter().map(|held| held.at).collect())
}

#[test]
fn a_node_makes_way_below_both_the_trim_point_and_what_it_fetches() {
    assert_eq!(after_an_offer(6, 5, 0), (e(5), vec![e(2), e(6)]));
    assert_eq!(after_an_offer(6, 7, 0), (e(6), vec![e(2), e(6)]));
}

#[test]
fn a_node_makes_way_only_if_room_is_short_and_a_peer_has_the_checkpoint() {
    let all = (e(0), [1, 2, 4, 6].map(e).to_vec());
    assert_eq!(after_an_offer(6, 5, 1 << 30), all);
    assert_eq!(after_an_offer(3, 5, 0), all);
}

/// The one at 4 lies past the hole. If it is whole, the node needs no other.
#[test]
fn a_node_makes_way_only_once_it_has_read_its_older_checkpoints_back() {
    assert_eq!(after_an_offer_beside(Stage::Written, 6, 5, 0), (e(0), [1, 2, 4, 6].map(e).to_vec()));
}

/// A node that has trimmed its log up to 4, and has no aged checkpoint but one at 1. Its first segment ends there too.
fn trimmed_to_4(checkpoints: &[(u64, Stage)]) -> Context {
    let checkpoints = [&[(1, Stage::Aged)], checkpoints].concat();
    let checkpoints =
        Vec::from_iter(checkpoints.into_iter().map(|(at, stage)| Checkpoint { at: e(at), stage }));
    let mut log = Log::new(
        chain(5),
        holdings(&[1, 2, 3, 4, 5]),
        Default::default(),
        e(4),
        e(5),
        checkpoints,
        founded(3),
    );
    log.adopt(chain(5), e(4), &founded(3));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.countdowns.first_segment_end = e(2).end;
    cx
}

#[test]
fn a_full_node_gives_up_its_base_only_beside_a_peer_that_has_the_state() {
    let base_after = |space, has_a_whole_peer| {
        let (mut cx, mut retention) = (trimmed_to_4(&[]), Retention::default());
        retention.space = space;
        retention.do_chores(&[], has_a_whole_peer, &mut cx);
        cx.log.rebuild_from()
    };
    let lacking = |lacking_bytes| Space::Exhausted { lacking_bytes };
    assert_eq!(base_after(lacking(1), true), None);
    for (space, has_a_whole_peer) in [(lacking(1), false), (Space::Short, true), (lacking(1 << 30), true)] {
        assert_eq!(base_after(space, has_a_whole_peer), Some(e(1)));
    }
}

/// A power loss could otherwise keep the deletion, and take the trim point from every copy of the metadata.
#[test]
fn a_deletion_waits_until_a_full_save_has_aged_over_however_many_runs() {
    let (mut waits, mut overdue) = (Waits::default(), Vec::new());
    // W is 2 s, and each run lasts for 0.8 s.
    for _ in 0..3 {
        let (mut cx, mut retention) = (trimmed_to_4(&[(4, Stage::Aged)]), Retention::default());
        cx.countdowns = Countdowns::resume(waits, Time::ZERO);
        (cx.countdowns.first_segment_end, retention.space) = (e(2).end, Space::Short);
        let writes = [0, 800].map(|millis| {
            cx.now = Time::from_millis(millis);
            retention.do_chores(&[], false, &mut cx);
            sync(&mut cx)
        });
        overdue.push(writes.iter().flatten().any(|write| matches!(write, Write::DeleteLogNow(_))));
        let saved = writes.into_iter().flatten().filter_map(|write| match write {
            Write::Save(metadata) | Write::SaveOneCopy { metadata, .. } => Some(metadata.waits),
            _ => None,
        });
        waits = saved.last().expect("each run saves");
    }
    assert_eq!(overdue, [false, false, true]);
}

#[test]
fn a_checkpoint_ages_on_from_an_earlier_run_unless_it_has_been_damaged_since() {
    let aged_at = |stage| {
        let mut cx = trimmed_to_4(&[(4, stage)]);
        let waits = Waits { checkpoints: vec![(e(4).end, Time::from_millis(500))], saves: Vec::new() };
        (cx.countdowns, cx.now) = (Countdowns::resume(waits, Time::from_secs(7)), Time::from_secs(7));
        cx.save_now();
        cx.log.set_stage(e(4), Some(Stage::Written));
        Repair::new(&cx.config, cx.now, Vec::new()).on_checkpoint_whole(e(4), &mut cx);
        cx.log.stage(e(4)).cloned()
    };
    let verified = |millis| Some(Stage::Verified { aged_at: Time::from_millis(millis) });
    assert_eq!(
        [Stage::Written, Stage::Lacking(ChunkSet::all())].map(aged_at),
        [verified(7500), verified(9000)]
    );
}
