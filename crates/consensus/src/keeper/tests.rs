//! A keeper by itself, with a test in the voters' place. The keeper is n1.

use super::*;
use crate::nonces::{RecoveryId, RequestNonce};
use crate::tests::{chain, config, e, founded, n};
use crate::{EntryRange, ForcedRecovery, TermIndex};

struct Rig {
    keeper: Keeper,
    held: Vec<KeptBatch>,
    era: LeaderId,
    now: Time,
}

fn keep(commit: u64, after: u64, last: u64) -> Keep {
    let entries = EntryRange::between(e(after), e(last));
    Keep {
        leader_id: e(1).leader_id,
        commit: e(commit),
        after: e(after),
        entries: entries.map(|range| Batch { range, bytes: Default::default(), configurations: Vec::new() }),
        release: TermIndex::default(),
        attempt: 7,
        known_run: None,
        counts: false,
    }
}

fn with_shut_gate(keep: Keep) -> Request {
    Request::KeepWithGate { keep: Box::new(keep), open_for: Time::ZERO, end: e(9).end }
}

impl Rig {
    fn new() -> Rig {
        let state = KeeperState::default();
        let keeper = Keeper::boot(Config { seeds: vec!["n2".into()], ..config() }, 1, state);
        Rig { keeper, held: Vec::new(), era: LeaderId::default(), now: Time::ZERO }
    }

    fn send(&mut self, term: u32, body: Body) -> Option<Message> {
        let message = Message { era: self.era, term: Term(term), body, lineage: None };
        if let Some(KeeperWork::Put(_, batch)) =
            self.keeper.handle_message(self.now, n(2), message, self.held.iter())
        {
            self.held.push(KeptBatch { range: batch.range, configurations: batch.configurations });
        }
        let write = self.keeper.begin_sync();
        self.keeper.handle_synced(write);
        self.keeper.take_messages().pop().map(|(_, reply)| reply)
    }

    fn ask(&mut self, term: u32, request: Request) -> Option<Message> {
        self.send(
            term,
            Body::Request { round: RequestNonce::default(), receiver: self.keeper.nonces.own(), request },
        )
    }

    fn keep(&mut self, keep: Keep) -> Kept {
        match self.ask(1, with_shut_gate(keep)).unwrap().body {
            Body::Reply { reply: Reply::KeptBehindGate(kept), .. } => *kept,
            other => panic!("{other:?}"),
        }
    }

    /// A heartbeat of a leader whose log has that `end`. Returns whether the reply counts.
    fn knock(&mut self, commit: u64, end: u64, open_for: Time) -> bool {
        let request =
            Request::KeepWithGate { keep: Box::new(keep(commit, commit, commit)), open_for, end: e(end).end };
        matches!(self.ask(1, request).unwrap().body, Body::Reply { reply: Reply::Kept(_), .. })
    }

    /// Its end, and its entries.
    fn tail(&self) -> (u64, Vec<(u64, u64)>) {
        let Tail { end, entries, .. } = self.keeper.tail(self.held.iter());
        (end.index.0, entries.ranges().iter().map(|it| (it.after.index.0, it.last.index.0)).collect())
    }
}

#[test]
fn it_acknowledges_only_what_it_has_from_a_commit_on() {
    let mut rig = Rig::new();
    let mut reply = |commit, after, last| {
        let kept = rig.keep(keep(commit, after, last));
        (kept.upto.unwrap().index.0, kept.gap)
    };
    assert_eq!([reply(2, 2, 4), reply(2, 5, 6), reply(2, 4, 5)], [(4, None), (4, Some(7)), (5, None)]);
    assert_eq!([reply(2, 2, 4), reply(8, 8, 9)], [(5, None), (9, None)]);
    assert_eq!((rig.tail(), rig.held.len()), ((9, vec![(2, 5), (8, 9)]), 3));
}

#[test]
fn a_commit_raises_the_end_and_only_a_release_takes_entries_away() {
    let mut rig = Rig::new();
    rig.keep(keep(2, 2, 4));
    rig.keep(keep(2, 4, 6));
    rig.keep(keep(9, 9, 9));
    assert_eq!(rig.tail(), (9, vec![(2, 6)]));
    rig.keep(Keep { release: e(5).term_index(), ..keep(9, 9, 9) });
    assert_eq!(rig.tail(), (9, vec![(4, 6)]));
}

#[test]
fn a_candidates_term_is_saved_first_and_shuts_an_earlier_leader_out() {
    let mut rig = Rig::new();
    rig.keep(keep(2, 2, 2));
    let saved = rig.keeper.state().clone();
    rig.keep(keep(3, 3, 4));
    assert!(!rig.keeper.state().must_replace(&saved));
    assert_eq!(rig.ask(2, Request::KeepTerm).unwrap().term, Term(2));
    assert!(rig.keeper.state().must_replace(&saved));
    assert_eq!((rig.keep(keep(3, 4, 5)).upto, rig.tail()), (None, (4, vec![(3, 4)])));
}

#[test]
fn what_was_sent_before_a_recovery_began_is_not_taken_after() {
    let mut rig = Rig::new();
    let (receiver, request) = (rig.keeper.nonces.own(), with_shut_gate(keep(2, 2, 4)));
    rig.ask(1, Request::Survey { recovery: RecoveryId::draw(&mut Rng::new(5)), loss: None });
    let reply = rig.send(1, Body::Request { round: RequestNonce::default(), receiver, request });
    assert!(matches!(reply.unwrap().body, Body::Stale(_)));
    assert_eq!(rig.tail(), (0, vec![]));
}

#[test]
fn a_disk_that_is_full_or_failing_promises_nothing() {
    for (disk, takes_terms) in [(KeeperDisk::Full, true), (KeeperDisk::Failed, false)] {
        let mut rig = Rig::new();
        rig.keeper.set_disk(disk);
        let kept = rig.keep(keep(2, 2, 4));
        assert_eq!((kept.upto, kept.takes_entries, rig.held.len()), (Some(e(2)), false, 0));
        assert_eq!(rig.ask(2, Request::KeepTerm).is_some(), takes_terms);
    }
}

#[test]
fn a_new_run_claims_nothing_that_the_last_one_acknowledged() {
    let mut rig = Rig::new();
    let before = rig.keep(keep(2, 2, 4));
    rig.keeper.begin_run();
    let after = rig.keep(keep(2, 4, 5));
    assert_ne!(after.run, before.run);
    assert_eq!((after.upto, after.gap), (Some(e(2)), Some(7)));
}

#[test]
fn it_counts_only_once_no_copy_of_its_state_has_shown_a_shut_gate_for_a_window() {
    let (mut rig, window) = (Rig::new(), config().fsync_window);
    let shut_at = |rig: &Rig| rig.keeper.state.past.shut_at(rig.keeper.run);
    assert_eq!((rig.knock(2, 2, Time::ZERO), shut_at(&rig)), (false, Some(TermIndex::default())));
    assert_eq!((rig.knock(2, 2, window * 4), shut_at(&rig)), (false, None));
    rig.now = window * 2;
    assert!(!rig.knock(2, 2, window) && rig.keeper.must_save_every_copy());
    let write = rig.keeper.begin_sync();
    rig.keeper.handle_saving_every_copy(write);
    rig.keeper.handle_every_copy_saved(rig.now, write);
    rig.keeper.handle_synced(write);
    for (now, counts) in [(window * 3 - Time::from_millis(1), false), (window * 3, true), (window * 4, false)]
    {
        rig.now = now;
        rig.keeper.review_gate(now);
        assert_eq!(rig.knock(3, 3, Time::ZERO), counts, "at {now:?}");
    }
    assert_eq!(shut_at(&rig), Some(e(3).term_index()));
    assert!(!rig.knock(3, 3, window));
}

#[test]
fn a_run_speaks_for_all_once_an_entry_that_is_younger_than_it_is_committed() {
    let mut rig = Rig::new();
    let covers = |rig: &Rig| rig.keeper.tail(rig.held.iter()).covers_all_runs;
    for (commit, end, expected) in [(2, 4, false), (4, 6, false), (5, 6, true)] {
        rig.knock(commit, end, Time::ZERO);
        assert_eq!(covers(&rig), expected);
    }
    rig.keeper.begin_run();
    assert!(!covers(&rig));
}

#[test]
fn what_a_forced_recovery_gave_up_shows_no_loss_in_the_next_era() {
    let mut rig = Rig::new();
    rig.keep(keep(2, 2, 6));
    rig.era = LeaderId { term: Term(1 << 20), nonce: 1 };
    assert!(matches!(rig.ask(1, Request::KeepTerm).unwrap().body, Body::Note(Note::ForcedRecovery(None))));
    let forced = ForcedRecovery {
        era: rig.era,
        chain: chain(4),
        trim: e(0),
        gaps: Default::default(),
        first_revision: 1,
        configuration: founded(3).newest().unwrap().configuration.clone(),
        is_by_administrator: true,
    };
    rig.send(1, Body::Note(Note::ForcedRecovery(Some(Box::new(forced)))));
    assert_eq!(rig.tail(), (0, vec![(2, 4)]));
    rig.era = LeaderId::default();
    let reminder = rig.ask(1, Request::KeepTerm).unwrap();
    assert_eq!(reminder.forced_recovery().map(|(forced, _)| forced.chain.end()), Some(e(4)));
}

#[test]
fn a_reply_waits_for_a_write_that_began_after_its_request() {
    let keeper = &mut Rig::new().keeper;
    let (round, receiver, request) = (RequestNonce::default(), keeper.nonces.own(), Request::KeepTerm);
    let body = Body::Request { round, receiver, request };
    let earlier = keeper.begin_sync();
    let message = Message { era: LeaderId::default(), term: Term(1), body, lineage: None };
    keeper.handle_message(Time::ZERO, n(2), message, [].iter());
    keeper.handle_synced(earlier);
    assert!(keeper.take_messages().is_empty());
    let own = keeper.begin_sync();
    assert!(keeper.take_messages().is_empty());
    keeper.handle_synced(own);
    assert_eq!(keeper.take_messages().len(), 1);
}

#[test]
fn a_gate_that_opens_again_during_a_save_waits_for_the_next() {
    let (keeper, now, time) = (&mut Rig::new().keeper, Time::ZERO, Time::from_secs(9));
    keeper.open_gate(now, time);
    let write = keeper.begin_sync();
    keeper.handle_saving_every_copy(write);
    keeper.shut_gate(TermIndex::default());
    keeper.open_gate(now, time);
    keeper.handle_every_copy_saved(now, write);
    assert!(keeper.must_save_every_copy());
}
