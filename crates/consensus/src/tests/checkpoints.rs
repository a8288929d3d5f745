//! R9: which checkpoint lets the log before it go.

use super::{chain, config, e, founded, holdings};
use crate::context::Context;
use crate::message::Offer;
use crate::retention::Retention;
use crate::{Checkpoint, ChunkSet, EntryId, HardState, Log, Rng, Stage, Time};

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
