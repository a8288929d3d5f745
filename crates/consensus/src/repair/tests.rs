//! What a damaged node asks its peers for. It is n1.

use super::Repair;
use crate::context::Context;
use crate::tests::{chain, config, e, founded, holdings, n};
use crate::{
    Batch, ChunkSet, EntryRange, FetchRequest, FetchResponse, HardState, Log, Members, Rng, Stage, Time,
};

/// Entries 2 and 4 are holes. The peer has the same ones, so it replies with entry 3, and would for ever.
#[test]
fn a_reply_from_between_two_holes_is_not_asked_for_again() {
    let held = holdings(&[1, 3, 5]);
    let mut log = Log::new(chain(5), held, Default::default(), e(0), e(0), Vec::new(), founded(3));
    log.adopt(chain(5), e(0), &founded(3));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.review_members();
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    repair.on_target(Members::default(), cx.now);
    let request = |span| FetchRequest::Entries { leader_id: e(1).leader_id, span };
    assert_eq!(repair.requests(&cx), [request(100..400)]);

    repair.fetcher.reserve(n(2), request(100..400));
    repair.fetcher.send(n(2), cx.now);
    let range = EntryRange { after: e(2), last: e(3) };
    let batch = Batch { range, bytes: vec![0; 100].into(), configurations: Vec::new() };
    repair.on_fetched(n(2), FetchResponse::Entries(batch), None, &mut cx);
    assert_eq!(repair.requests(&cx), [request(100..200), request(300..400)]);
}

/// It has skipped all five entries, and has taken on a checkpoint at entry 2 and then one at entry 4.
#[test]
fn a_node_that_an_election_waits_for_asks_only_for_what_its_vote_needs() {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(3));
    log.adopt(chain(5), e(0), &founded(3));
    log.skip_from(0);
    [2, 4].into_iter().for_each(|at| log.set_stage(e(at), Some(Stage::Lacking(ChunkSet::all()))));
    let cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    let entries = |span| FetchRequest::Entries { leader_id: e(1).leader_id, span };
    let manifest = |at| FetchRequest::Chunks { at: e(at), chunks: 0..1 };
    assert_eq!(repair.requests(&cx), [manifest(4), manifest(2), entries(400..500), entries(0..400)]);

    repair.awaited = Some(cx.now);
    assert_eq!(repair.requests(&cx), [manifest(4), entries(400..500)]);
}
