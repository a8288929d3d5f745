//! What a damaged node asks its peers for. It is n1.

use super::{Outcome, Repair};
use crate::context::Context;
use crate::message::Offer;
use crate::tests::{chain, config, e, founded, holdings, n};
use crate::{
    Batch, ChunkReply, ChunkSet, Config, EntryRange, FetchRequest, FetchResponse, HardState, Link, Log,
    Members, Rng, Stage, Task, Time,
};
use std::collections::VecDeque;
use std::time::Duration;

/// The log is dozens of requests long, and the budget allows one in each `turn`. Four peers refuse what is before `lost_to`,
/// and the rest never runs out. Returns how many turns it takes to see that.
fn turns_until_stalled(lost_to: u64, turn: Duration) -> Option<u32> {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(5));
    log.adopt(chain(5000), e(0), &founded(5));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.review_members();
    (2..=5).for_each(|peer| _ = cx.peers.on_link(n(peer), Link::Up));
    let (mut repair, mut waiting) = (Repair::new(&cx.config, cx.now, Vec::new()), VecDeque::new());
    repair.on_target(Members::default(), cx.now);
    let mut turns = 0;
    while repair.advance(None, &mut cx) != Outcome::Stalled {
        while let Some(Task::Allowance { peer, bytes }) = cx.poll_task() {
            if bytes == 0 { waiting.push_front((peer, bytes)) } else { waiting.push_back((peer, bytes)) }
        }
        let (peer, bytes) = waiting.pop_front().filter(|_| turns < 1000)?;
        turns += u32::from(bytes > 0);
        cx.now = Time::ZERO + turn * turns;
        repair.on_allowance(peer, false, &mut cx);
        let request = repair.fetcher.was_sent(peer).expect("it was allowed").clone();
        match &request {
            FetchRequest::Entries { span, .. } if span.start >= lost_to => repair.fetcher.delivered(peer),
            _ => repair.on_refused(peer, &request, e(0), cx.now),
        }
    }
    Some(turns)
}

#[test]
fn however_small_the_budget_one_turn_for_each_peer_shows_that_nobody_has_the_log() {
    for millis in [8000, 2000, 700, 10] {
        let turns = turns_until_stalled(u64::MAX, Duration::from_millis(millis));
        assert_eq!(turns, Some(4), "with turns of {millis} ms");
    }
}

#[test]
fn however_small_the_budget_other_fetches_hide_no_loss() {
    for millis in [8000, 2000, 700, 10] {
        let turns = turns_until_stalled(1, Duration::from_millis(millis));
        assert!(turns.is_some_and(|turns| turns <= 40), "{turns:?} turns of {millis} ms");
    }
}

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
    repair.on_fetched(n(2), FetchResponse::Entries(batch), &mut cx);
    assert_eq!(repair.requests(&cx), [request(100..200), request(300..400)]);
}

/// It has skipped all five entries, and has taken on a checkpoint at entry 2 and then one at entry 4.
#[test]
fn a_node_that_has_skipped_asks_first_for_what_its_vote_needs() {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(3));
    log.adopt(chain(5), e(0), &founded(3));
    log.skip_from(0);
    log.learn_commit(e(5));
    [2, 4].into_iter().for_each(|at| log.set_stage(e(at), Some(Stage::Lacking(ChunkSet::all()))));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    let entries = |span| FetchRequest::Entries { leader_id: e(1).leader_id, span };
    let manifest = |at| FetchRequest::Chunks { at: e(at), chunks: 0..1 };
    for awaited in [Some(cx.now), None] {
        repair.awaited = awaited;
        assert_eq!(repair.requests(&cx), [manifest(4), entries(400..500)]);
    }

    cx.log.set_stage(e(4), Some(Stage::Aged));
    cx.log.set_stage(e(2), None);
    assert_eq!(repair.requests(&cx), [entries(400..500), entries(0..400)]);
}

/// It has skipped all five entries, and knows that three are committed.
#[test]
fn a_node_that_is_only_behind_votes_once_it_has_what_may_not_be_committed() {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(3));
    log.adopt(chain(5), e(0), &founded(3));
    log.skip_from(0);
    log.learn_commit(e(3));
    log.set_stage(e(2), Some(Stage::Lacking(ChunkSet::all())));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    repair.awaited = Some(cx.now);
    let tail = EntryRange { after: e(3), last: e(5) };
    assert_eq!(
        repair.requests(&cx)[0],
        FetchRequest::Entries { leader_id: tail.leader_id(), span: tail.span() }
    );
    assert!(!cx.log.excuse());

    cx.log.demand(tail.span());
    cx.log.fill(tail);
    assert!(cx.log.excuse() && cx.log.may_serve() && !cx.log.is_whole());

    cx.log.lose(&tail);
    assert!(cx.log.lapse_excuse() && !cx.log.excuse(), "what it has held is damage");
    cx.log.learn_commit(e(5));
    assert!(!cx.log.excuse(), "committed or not");
    cx.log.fill(tail);
    assert!(cx.log.excuse());

    // A checkpoint that it has had is damaged if it lacks a chunk, although the entries before it are still skipped.
    cx.log.set_stage(e(2), Some(Stage::Verified { aged_at: cx.now }));
    cx.log.set_stage(e(2), Some(Stage::Lacking(ChunkSet::all())));
    assert!(cx.log.lapse_excuse() && !cx.log.excuse() && !cx.log.may_serve());
}

/// Every thousandth entry is a hole, so they are 100 kB apart. Each request would cost three syncs.
#[test]
fn many_scattered_holes_share_their_requests() {
    let first_request = |holes: u64| {
        let mut log =
            Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(3));
        log.adopt(chain(holes * 1000), e(0), &founded(3));
        (0..holes)
            .for_each(|hole| log.fill(EntryRange { after: e(hole * 1000 + 1), last: e(hole * 1000 + 1000) }));
        let config = Config { io_unit_bytes: 1 << 20, ..config() };
        let cx = Context::new(config, Time::ZERO, Rng::new(0), HardState::default(), log);
        let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
        repair.on_target(Members::default(), cx.now);
        repair.requests(&cx).remove(0)
    };
    let request = |span| FetchRequest::Entries { leader_id: e(1).leader_id, span };
    assert_eq!(first_request(5), request(0..100));
    assert_eq!(first_request(40), request(0..2_000_100));
}

/// It has skipped all five entries. They are trimmed, so it gives up its only base while no peer is in reach.
#[test]
fn a_node_that_is_only_behind_is_not_stalled_while_what_it_skipped_arrives() {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(3));
    log.adopt(chain(5), e(4), &founded(3));
    log.skip_from(0);
    log.learn_commit(e(5));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.review_members();
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    let is_stalled_at = |seconds, repair: &mut Repair, cx: &mut Context| {
        cx.now = Time::from_secs(seconds);
        repair.advance(None, cx) == Outcome::Stalled
    };
    assert_eq!([0, 9, 10].map(|at| is_stalled_at(at, &mut repair, &mut cx)), [false, false, true]);
    repair.on_progress(&mut cx);
    assert_eq!([11, 14, 15].map(|at| is_stalled_at(at, &mut repair, &mut cx)), [false, false, true]);
}

#[test]
fn a_source_whose_replies_were_lost_is_allowed_less_time_again_once_they_are_prompt() {
    let (mut fetcher, peer, mut now) = (super::fetcher::Fetcher::new(Time::from_secs(1)), n(2), Time::ZERO);
    let mut is_tardy_after = |millis| {
        for _ in 0..4 {
            fetcher.reserve(peer, FetchRequest::AnyCheckpoint);
            fetcher.send(peer, now);
            now += Time::from_millis(millis);
            fetcher.expire(Members::default().with(peer), now);
            fetcher.on_reply(peer, now);
        }
        fetcher.is_tardy(peer)
    };
    assert_eq!([20_000, 5000, 10].map(&mut is_tardy_after), [true, true, false]);
}

#[test]
fn chunks_that_find_no_room_are_asked_for_again() {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(3));
    log.adopt(chain(5).starting_at(e(5)), e(5), &founded(3));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.review_members();
    (2..=3).for_each(|peer| _ = cx.peers.on_link(n(peer), Link::Up));
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    repair.list_checkpoint(e(5), &mut cx);
    let mut tries = 0;
    for _ in 0..100 {
        cx.now += cx.config.election_timeout / 10;
        assert!(repair.advance(None, &mut cx) == Outcome::Pending && !repair.lacks_a_base(&cx.log));
        for peer in [n(2), n(3)] {
            repair.on_allowance(peer, false, &mut cx);
            match repair.fetcher.was_sent(peer).cloned() {
                Some(FetchRequest::Chunks { at, .. }) => {
                    tries += 1;
                    let chunks = FetchResponse::Chunks { at, first: 0, chunks: vec![Default::default()] };
                    repair.on_fetched(peer, chunks, &mut cx);
                    repair.on_no_room(ChunkReply { peer, at, first: 0 }, &mut cx);
                }
                Some(request) => repair.on_refused(peer, &request, e(5), cx.now),
                None => {}
            }
        }
    }
    assert!((10..=20).contains(&tries), "{tries} tries in ten election timeouts");
}

/// It is fetching a checkpoint at entry 3 in place of a replay, and that replay writes one at entry 4. It may be leading.
#[test]
fn a_checkpoint_of_its_own_does_not_turn_an_optional_one_into_damage() {
    let held = holdings(&[1, 2, 3, 4, 5]);
    let mut log = Log::new(chain(5), held, Default::default(), e(0), e(5), Vec::new(), founded(3));
    log.adopt(chain(5), e(0), &founded(3));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    cx.log.expect_checkpoint();
    repair.list_checkpoint(e(3), &mut cx);
    assert!(cx.log.is_whole());
    repair.on_checkpoint_whole(e(4), &mut cx);
    assert!(cx.log.is_whole());
}

/// H2600. Each request costs a round trip, a save and a look at every hole.
#[test]
fn the_small_holes_of_a_long_backfill_share_requests() {
    let held = holdings(&Vec::from_iter((2..=40_000).step_by(2)));
    let mut log = Log::new(chain(40_000), held, Default::default(), e(0), e(40_000), Vec::new(), founded(3));
    log.adopt(chain(40_000), e(0), &founded(3));
    log.skip_from(0);
    log.set_stage(e(40_000), Some(Stage::Aged));
    let cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    repair.on_target(Members::default(), cx.now);
    let (requests, size) = (repair.requests(&cx), repair.fetcher.window(1024) * 1024);
    let spans = Vec::from_iter(requests.iter().map(|request| match request {
        FetchRequest::Entries { span, .. } => span.clone(),
        _ => panic!("{request:?}"),
    }));
    assert!(spans[0].end == e(39_999).end && spans.is_sorted_by(|a, b| a.start >= b.end), "{spans:?}");
    assert!(
        spans.len() == 16 && spans[1..].iter().all(|span| span.end - span.start >= size - 200),
        "{spans:?}"
    );
}

/// H2600.
#[test]
fn the_skipped_holes_that_one_reply_fills_share_one_save() {
    let held = holdings(&Vec::from_iter((2..=100).step_by(2)));
    let mut log = Log::new(chain(100), held, Default::default(), e(0), e(100), Vec::new(), founded(3));
    log.adopt(chain(100), e(0), &founded(3));
    log.skip_from(0);
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    let range = EntryRange { after: e(0), last: e(100) };
    let batch = Batch { range, bytes: vec![0; range.bytes() as usize].into(), configurations: Vec::new() };
    Repair::new(&cx.config, cx.now, Vec::new()).fill_holes(&[batch], &mut cx);
    let writes = std::iter::from_fn(|| cx.poll_write());
    let saves = writes.filter(|write| matches!(write, crate::Write::SaveOneCopy { .. })).count();
    assert_eq!((cx.log.holes().is_empty(), saves), (true, 1));
}

/// H2600. Otherwise one damaged peer would make each of the other holes take a round trip.
#[test]
fn a_reply_from_between_two_holes_ends_the_sharing_of_requests_only_for_a_while() {
    let (mut fetcher, between) =
        (super::fetcher::Fetcher::new(Time::from_secs(1)), EntryRange { after: e(1), last: e(2) });
    fetcher.reserve(n(2), FetchRequest::Entries { leader_id: e(1).leader_id, span: 0..300 });
    fetcher.send(n(2), Time::ZERO);
    fetcher.on_needless_reply(n(2), &between);
    let single = (0..100)
        .take_while(|_| {
            !fetcher.may_span_gaps() && {
                fetcher.on_useful_reply();
                true
            }
        })
        .count();
    assert_eq!(single, 16);
}

/// It has skipped all of a long log, and has the manifest of a checkpoint of 100 chunks at entry 1000.
fn transferring() -> (Repair, Context) {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(3));
    log.adopt(chain(2000), e(0), &founded(3));
    log.skip_from(0);
    log.learn_commit(e(2000));
    let config = Config { far_bytes: 1 << 10, ..config() };
    let mut cx = Context::new(config, Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.review_members();
    let mut repair = Repair::new(&cx.config, cx.now, Vec::new());
    repair.begin_transfer(e(1000), &mut cx);
    store(&mut repair, [0..1, 101..u32::MAX].into(), &mut cx);
    (repair, cx)
}

fn store(repair: &mut Repair, chunks: Vec<std::ops::Range<u32>>, cx: &mut Context) {
    repair.on_stored(ChunkReply { peer: n(2), at: e(1000), first: chunks[0].start }, Some(chunks), cx);
}

#[test]
fn a_peer_is_asked_for_more_chunks_while_its_last_are_stored() {
    let (mut repair, cx) = transferring();
    let request = |first| FetchRequest::Chunks { at: e(1000), chunks: first..first + 2 };
    let reply = |first| ChunkReply { peer: n(2), at: e(1000), first };
    let (fetcher, peer) = (&mut repair.fetcher, Members::default().with(n(2)));
    for first in [2, 4] {
        assert!(!fetcher.is_busy(n(2)));
        fetcher.reserve(n(2), request(first));
        fetcher.send(n(2), cx.now);
        fetcher.on_storing(reply(first), 2);
    }
    assert!(fetcher.is_busy(n(2)) && fetcher.is_asked_for(peer, &request(2)));
    fetcher.on_not_stored(reply(4), cx.now);
    assert!(!fetcher.is_busy(n(2)) && !fetcher.is_asked_for(peer, &request(4)));
    assert_eq!([2, 4].map(|first| fetcher.willing(peer, &request(first)).is_empty()), [false, true]);
}

#[test]
fn a_newer_checkpoint_is_taken_only_if_that_leaves_less_to_fetch() {
    let (mut repair, mut cx) = transferring();
    let checkpoint_bytes = 100 * cx.config.chunk_bytes();
    let newer = e(1000 + checkpoint_bytes / 2 / e(1).end);
    let offer = Offer { history: cx.committed_history(), checkpoints: vec![newer], checkpoint_bytes };
    assert_eq!(repair.choose_checkpoint(&offer, |_| true, &cx), Some(newer));
    store(&mut repair, [1..30, 30..60].into(), &mut cx);
    assert_eq!(repair.choose_checkpoint(&offer, |_| true, &cx), None);
}

#[test]
fn a_late_reply_makes_no_checkpoint_hopeless_that_is_coming_in() {
    let (mut repair, mut cx) = transferring();
    let is_hopeless = [(), ()].map(|()| {
        repair.try_another_base(&FetchRequest::Chunks { at: e(1000), chunks: 1..2 }, &cx);
        cx.now += cx.config.election_timeout;
        repair.hopeless.contains(&e(1000))
    });
    assert_eq!(is_hopeless, [false, true]);
}

#[test]
fn a_fetched_checkpoint_is_a_base_at_once_and_ages_only_once_it_is_read_back() {
    let (mut repair, mut cx) = transferring();
    store(&mut repair, [1..50, 50..101].into(), &mut cx);
    assert_eq!(cx.log.rebuild_from(), Some(e(1000)));
    let mut stage_after_long = |cx: &mut Context| {
        cx.now += cx.config.fsync_window * 10;
        crate::retention::Retention::default().do_chores(&[], true, cx);
        let stage = cx.log.stage(e(1000)).cloned();
        repair.on_checkpoint_whole(e(1000), cx);
        stage
    };
    assert_eq!([(), ()].map(|()| stage_after_long(&mut cx)), [Some(Stage::UNREAD), Some(Stage::Aged)]);
}
