//! R1, R6 and R7: what n1 believes when it starts, and what it leaves for its next start.

use super::{chain, config, e, holdings, members};
use crate::Trios;
use crate::message::{Body, Note};
use crate::{
    AckBound, Checkpoint, Condition, Config, Consensus, Found, Member, Memo, MemoFile, MemoMatch, Message,
    Metadata, Seats, Stage, Term, Time, Write,
};

/// A disk with three entries and nothing wrong.
fn disk() -> Found {
    let mut record = Metadata::founding(&["n1", "n2", "n3", "n4", "n5"].map(String::from));
    (record.hard_state.term, record.synced_to, record.holdings) = (Term(1), chain(3), holdings(&[1, 2, 3]));
    Found {
        unnamed: Vec::new(),
        ruined_next: None,
        other_disks_head: None,
        holdings: record.holdings.clone(),
        unchained: Default::default(),
        record: Some(record),
        copied: false,
        moved: false,
        term_may_be_old: false,
        head: AckBound::default(),
        searched_to: u64::MAX,
        trim: e(0),
        checkpoints: Vec::new(),
    }
}

fn memo(last: u64) -> MemoFile {
    let memo =
        disk().record.map(|record| Memo { hard_state: record.hard_state, chain: chain(last), trim: e(0) });
    MemoFile { memo, head: None, term: Term(1) }
}

fn no_memo() -> MemoFile {
    MemoFile { memo: None, ..memo(0) }
}

fn boot_with(config: Config, found: Found, remembered: MemoMatch) -> Consensus {
    Consensus::boot(config, Time::ZERO, 1, found, remembered)
}

fn boot(found: Found, remembered: MemoMatch) -> Consensus {
    boot_with(config(5), found, remembered)
}

fn head(node: &Consensus) -> AckBound {
    node.report(None).answer.acked_at_most
}

/// Carries out the node's writes, and returns the metadata that they leave.
fn saved(node: &mut Consensus) -> Metadata {
    let writes: Vec<Write> = std::iter::from_fn(|| node.poll_write()).collect();
    node.handle_synced(Time::ZERO);
    let record = |write| if let Write::Save(record) = write { Some(*record) } else { None };
    writes.into_iter().rev().find_map(record).expect("it saves")
}

/// n2 says that n1's seat has moved to each of these addresses in turn.
fn tell_of_moves(node: &mut Consensus, addresses: &[&str]) {
    let (n1, n2, mut seats): (_, _, Seats) = (Member::new(0), Member::new(1), node.seats().clone());
    for address in addresses {
        assert!(seats.raise(n1, seats.barred_for(n1, address)) && seats.raise(n1, seats.opened(n1)));
    }
    let body = Body::Note(Note::Seats(seats.all(members(&[1]))));
    let message =
        Message { claim: seats.claim(n2, "n2"), moves: Vec::new(), era: node.era(), term: Term(1), body };
    node.handle_message(Time::ZERO, n2, message);
}

#[test]
fn a_crash_keeps_a_nodes_standing_and_a_power_loss_does_not() {
    assert_eq!(boot(disk(), MemoMatch::ThisDisk(memo(3))).condition(), Condition::Serving);
    assert_eq!(boot(disk(), MemoMatch::Nothing).condition(), Condition::Recovering);
}

#[test]
fn what_the_disk_lacks_against_the_memo_is_a_hole() {
    let node = boot(disk(), MemoMatch::ThisDisk(memo(5)));
    assert_eq!((node.condition(), node.log().holes()), (Condition::Repairing, holdings(&[4, 5]).ranges()));
}

#[test]
fn an_entry_written_just_before_a_crash_is_kept() {
    let node = boot(Found { holdings: holdings(&[1, 2, 3, 4]), ..disk() }, MemoMatch::ThisDisk(memo(3)));
    assert_eq!((node.condition(), node.log().end()), (Condition::Serving, e(4)));
}

#[test]
fn metadata_that_is_not_this_nodes_last_word_means_all_permits() {
    let permits = |found, remembered| saved(&mut boot(found, remembered)).hard_state.permits;
    assert_eq!(permits(disk(), MemoMatch::Nothing), Trios::default());
    assert_eq!(permits(Found { record: None, ..disk() }, MemoMatch::Nothing), Trios::ALL);
    assert_eq!(permits(Found { copied: true, ..disk() }, MemoMatch::Nothing), Trios::ALL);
    assert_eq!(permits(disk(), MemoMatch::AnotherDisk(memo(3))), Trios::ALL);
}

#[test]
fn a_wiped_disk_is_open_ended_whatever_its_memo_says() {
    let wiped = || Found { record: None, holdings: holdings(&[]), head: AckBound::OPEN_ENDED, ..disk() };
    for config in [config(5), Config { fsync_window: Time::ZERO, ..config(5) }] {
        for kept in [memo(3), memo(0), no_memo()] {
            let mut node = boot_with(config.clone(), wiped(), MemoMatch::AnotherDisk(kept));
            assert_eq!(
                (head(&node), saved(&mut node).head),
                (AckBound::OPEN_ENDED, Some(AckBound::OPEN_ENDED))
            );
        }
    }
}

#[test]
fn a_node_that_is_wiped_twice_still_cannot_be_founded_afresh() {
    let wiped = || Found { record: None, holdings: holdings(&[]), head: AckBound::OPEN_ENDED, ..disk() };
    for config in [config(5), Config { fsync_window: Time::ZERO, ..config(5) }] {
        let mut once = boot_with(config.clone(), wiped(), MemoMatch::AnotherDisk(memo(3)));
        let kept = |write| if let Write::Remember(kept) = write { Some(*kept) } else { None };
        let left = std::iter::from_fn(|| once.poll_write()).filter_map(kept).last().expect("it remembers");
        assert!(
            !once.is_pristine() && !boot_with(config, wiped(), MemoMatch::AnotherDisk(left)).is_pristine()
        );
    }
    assert!(boot(wiped(), MemoMatch::Nothing).is_pristine());
}

#[test]
fn an_honest_disk_is_proven_only_if_it_reaches_its_mark_and_its_head() {
    let honest = Config { fsync_window: Time::ZERO, ..config(5) };
    let is_proven = |found| boot_with(honest.clone(), found, MemoMatch::Nothing).is_proven();
    assert!(is_proven(disk()));
    assert!(!is_proven(Found { holdings: holdings(&[1, 3]), ..disk() }));
    assert!(!is_proven(Found { head: AckBound::of(e(4)), ..disk() }));
    assert!(!is_proven(Found { copied: true, ..disk() }));
}

#[test]
fn a_checkpoint_copied_from_a_peer_that_is_ahead_halts_nobody() {
    let found = Found { checkpoints: vec![Checkpoint { at: e(9), stage: Stage::Written }], ..disk() };
    assert_eq!(boot(found, MemoMatch::ThisDisk(memo(3))).condition(), Condition::Recovering);
}

#[test]
fn what_lies_past_a_tear_is_remembered_as_a_head_but_not_by_a_lone_member() {
    let torn = || Found { holdings: holdings(&[1, 2, 3, 5]), ..disk() };
    let head = |size| boot_with(config(size), torn(), MemoMatch::Nothing).unproven_head();
    assert_eq!((head(5), head(1)), (Some(AckBound::of(e(5))), Some(AckBound::of(e(3)))));
}

#[test]
fn a_start_at_a_wrong_address_can_be_undone() {
    let mistaken = Config { address: "elsewhere".into(), ..config(5) };
    let mut node = boot_with(mistaken, disk(), MemoMatch::ThisDisk(memo(3)));
    assert_eq!((node.is_proven(), head(&node)), (false, AckBound::OPEN_ENDED));

    let node = boot(Found { record: Some(saved(&mut node)), ..disk() }, MemoMatch::ThisDisk(no_memo()));
    assert_eq!(head(&node), AckBound::of(e(3)));
}

#[test]
fn a_disk_that_is_seated_at_a_new_address_is_open_ended() {
    let mut node = boot_with(Config { address: "new".into(), ..config(5) }, disk(), MemoMatch::Nothing);
    tell_of_moves(&mut node, &["new"]);
    assert_eq!((head(&node), saved(&mut node).head), (AckBound::OPEN_ENDED, Some(AckBound::OPEN_ENDED)));
}

#[test]
fn an_old_holder_whose_seat_comes_back_answers_for_what_was_promised_meanwhile() {
    let mut node = boot(disk(), MemoMatch::ThisDisk(memo(3)));
    tell_of_moves(&mut node, &["replacement", "n1"]);
    assert_eq!((node.condition(), head(&node)), (Condition::Recovering, AckBound::OPEN_ENDED));
    assert_eq!(saved(&mut node).hard_state.permits, Trios::ALL);
}
