//! The boot table (R1, R6): what n1 believes when it starts, and what it leaves for its next start.

use super::{chain, config, e, founded, founders, holdings, n, node};
use crate::{
    AckBound, Checkpoint, Condition, Config, Consensus, Found, FoundMemo, Introduction, Memo, MemoFile,
    Metadata, Records, Stage, Term, Time, Write,
};

/// A disk with three entries and nothing wrong, on a machine that has lost power.
fn disk_of(size: usize) -> Found {
    let mut metadata = Metadata::founding(founders(size));
    (metadata.hard_state.term, metadata.synced_to, metadata.holdings) =
        (Term(1), chain(3), holdings(&[1, 2, 3]));
    Found {
        unnamed: Vec::new(),
        unread: None,
        ruined_next: None,
        newest: Default::default(),
        holdings: metadata.holdings.clone(),
        unchained: Default::default(),
        configurations: Vec::new(),
        metadata: Some(metadata),
        memo: None,
        copied: false,
        moved: false,
        surely_moved: false,
        is_refounded: false,
        term_may_be_old: false,
        may_hide_a_copy: false,
        unnamed_tail: None,
        may_hide_a_binding_mark: false,
        has_unread_metadata: false,
        lacks_last_save: false,
        tail: AckBound::default(),
        dropped_after: None,
        past_a_sync: None,
        stamps: Default::default(),
        is_torn: false,
        drops_syncs: false,
        corrupt: AckBound::default(),
        searched_to: u64::MAX,
        trim: e(0),
        checkpoints: Vec::new(),
    }
}

pub fn disk() -> Found {
    disk_of(5)
}

pub fn wiped() -> Found {
    Found { metadata: None, holdings: holdings(&[]), tail: AckBound::OPEN_ENDED, ..disk() }
}

/// Left by the last run on these files, whose log ended at `last`.
pub fn memo(last: u64) -> FoundMemo {
    let hard_state = disk().metadata.unwrap().hard_state;
    let memo = Memo { hard_state, chain: chain(last), configurations: founded(5), trim: e(0) };
    let file = MemoFile { memo: Some(memo), acked_at_most: None, term: Term(1), ..MemoFile::default() };
    FoundMemo { file, is_same_directory: true, is_same_run: true, is_revoked: false, is_superseded: false }
}

fn of_another_run(memo: FoundMemo) -> Option<FoundMemo> {
    Some(FoundMemo { is_same_run: false, ..memo })
}

fn of_another_directory(memo: FoundMemo) -> Option<FoundMemo> {
    of_another_run(FoundMemo { is_same_directory: false, ..memo })
}

fn honest() -> Config {
    Config { fsync_window: Time::ZERO, ..config() }
}

fn boot_with(config: Config, found: Found, memo: Option<FoundMemo>) -> Consensus {
    Consensus::boot(config, Time::ZERO, 1, Found { memo, ..found })
}

pub fn boot(found: Found, memo: Option<FoundMemo>) -> Consensus {
    boot_with(config(), found, memo)
}

fn bound(node: &Consensus) -> AckBound {
    node.report(None).answer.acked_at_most
}

/// Carries out the node's writes, and returns the metadata that they leave.
fn saved(node: &mut Consensus) -> Metadata {
    let writes: Vec<Write> = std::iter::from_fn(|| node.poll_write()).collect();
    let write = node.begin_sync();
    node.handle_synced(Time::ZERO, write);
    let record = |write| if let Write::Save(record) = write { Some(*record) } else { None };
    writes.into_iter().rev().find_map(record).expect("it saves")
}

#[test]
fn a_crash_keeps_a_node_proven_and_a_power_loss_does_not() {
    assert_eq!(boot(disk(), Some(memo(3))).condition(), Condition::Serving);
    assert_eq!(boot(disk(), None).condition(), Condition::Recovering);
}

#[test]
fn what_the_disk_lacks_against_the_memo_is_a_hole() {
    let node = boot(disk(), Some(memo(5)));
    assert_eq!((node.condition(), node.log().holes()), (Condition::Repairing, &holdings(&[4, 5])));
}

#[test]
fn an_entry_written_just_before_a_crash_is_kept() {
    let node = boot(Found { holdings: holdings(&[1, 2, 3, 4]), ..disk() }, Some(memo(3)));
    assert_eq!((node.condition(), node.log().end()), (Condition::Serving, e(4)));
}

#[test]
fn metadata_that_is_not_this_nodes_last_word_means_void_records() {
    let records = |found, remembered| saved(&mut boot(found, remembered)).hard_state.records;
    assert_eq!(records(disk(), None), Records::default());
    assert_eq!(records(Found { metadata: None, ..disk() }, None), Records::unreadable());
    assert_eq!(records(Found { copied: true, ..disk() }, None), Records::unreadable());
    assert_eq!(records(disk(), of_another_run(memo(3))), Records::unreadable());
}

#[test]
fn a_proven_node_with_other_settings_saves_void_records() {
    let after = |earlier: Config| {
        let mut kept = memo(3);
        kept.file.memo.as_mut().unwrap().hard_state.assumptions = Some(earlier.assumptions());
        let hard_state = saved(&mut boot(disk(), Some(kept))).hard_state;
        assert_eq!(hard_state.assumptions, Some(config().assumptions()));
        hard_state.records
    };
    assert_eq!(after(config()), Records::default());
    assert_eq!(after(honest()), Records::unreadable());
    assert_eq!(after(Config { survives: crate::Outage::Rack, ..config() }), Records::unreadable());
    assert_eq!(after(Config { strict_recovery: true, ..config() }), Records::unreadable());
}

#[test]
fn a_wiped_disk_is_open_ended_whatever_its_memo_says() {
    for config in [config(), honest()] {
        for kept in
            [of_another_directory(memo(3)), of_another_run(memo(3)), of_another_directory(memo(0)), None]
        {
            let mut node = boot_with(config.clone(), wiped(), kept);
            assert_eq!(
                (bound(&node), saved(&mut node).acked_at_most),
                (AckBound::OPEN_ENDED, Some(AckBound::OPEN_ENDED))
            );
        }
    }
}

#[test]
fn a_node_that_is_wiped_twice_still_cannot_be_founded_afresh() {
    for config in [config(), honest()] {
        let mut once = boot_with(config.clone(), wiped(), of_another_directory(memo(3)));
        let kept = |write| if let Write::Memo(kept) = write { Some(*kept) } else { None };
        let file =
            std::iter::from_fn(|| once.poll_write()).filter_map(kept).last().expect("it leaves a memo");
        let twice = boot_with(config, wiped(), of_another_directory(FoundMemo { file, ..memo(0) }));
        assert!(!once.is_pristine() && !twice.is_pristine());
    }
    assert!(boot(wiped(), None).is_pristine());
}

#[test]
fn an_honest_disk_is_proven_only_if_it_reaches_all_that_it_may_have_written() {
    let is_proven = |found| boot_with(honest(), found, None).is_proven();
    assert!(is_proven(disk()));
    assert!(!is_proven(Found { holdings: holdings(&[1, 3]), ..disk() }));
    assert!(!is_proven(Found { tail: AckBound::of(e(4)), ..disk() }));
    assert!(!is_proven(Found { copied: true, ..disk() }));
}

#[test]
fn a_checkpoint_copied_from_a_peer_that_is_ahead_halts_nobody() {
    let found = Found { checkpoints: vec![Checkpoint { at: e(9), stage: Stage::Written }], ..disk() };
    assert_eq!(boot(found, Some(memo(3))).condition(), Condition::Recovering);
}

#[test]
fn what_lies_past_a_tear_is_remembered_as_a_bound_but_not_by_a_lone_member() {
    let bound =
        |size| boot(Found { holdings: holdings(&[1, 2, 3, 5]), ..disk_of(size) }, None).unproven_ack_bound();
    assert_eq!((bound(5), bound(1)), (Some(AckBound::of(e(5))), Some(AckBound::of(e(3)))));
}

#[test]
fn a_corrupt_entry_beyond_a_gap_may_have_been_acknowledged_if_disks_can_drop_writes() {
    let found = || Found { corrupt: AckBound::of(e(5)), ..disk() };
    assert_eq!(bound(&boot(found(), None)), AckBound::of(e(5)));
    assert_eq!(bound(&boot_with(honest(), found(), None)), AckBound::of(e(3)));
}

#[test]
fn a_crash_in_mid_recovery_does_not_raise_the_bound_but_a_power_loss_may() {
    let half_refilled = || Found { tail: AckBound::of(e(5)), ..disk() };
    let file = MemoFile {
        memo: None,
        acked_at_most: Some(AckBound::of(e(3))),
        term: Term(1),
        ..MemoFile::default()
    };
    assert_eq!(bound(&boot(half_refilled(), Some(FoundMemo { file, ..memo(0) }))), AckBound::of(e(3)));
    assert_eq!(bound(&boot(half_refilled(), None)), AckBound::of(e(5)));
}

#[test]
fn a_memo_of_newer_files_is_evidence_of_more_but_one_of_another_directory_is_none() {
    assert_eq!(bound(&boot(disk(), of_another_run(memo(7)))), AckBound::of(e(7)));
    let mut node = boot(disk(), of_another_directory(memo(7)));
    assert_eq!((bound(&node), saved(&mut node).hard_state.records), (AckBound::of(e(3)), Records::default()));
}

#[test]
fn only_a_lone_voter_takes_on_a_new_address() {
    let own = Introduction { address: "elsewhere".into(), ..node(1) };
    let elsewhere = Config { me: own.member(), own, ..config() };
    let voters = |size| boot_with(elsewhere.clone(), disk_of(size), None).configuration().voters();
    assert!(voters(1).contains(elsewhere.me) && !voters(1).contains(n(1)));
    assert_eq!(voters(5), founders(5).voters());
}
