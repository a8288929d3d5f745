//! What happens between the beginning of a write and its end.

use super::messages::opened_after;
use super::saves::{empty_log, sync};
use super::{chain, e, founded, n, node};
use crate::context::Context;
use crate::message::{Ack, Body, Reply, Request};
use crate::{
    Batch, Consensus, EntryId, EntryRange, Index, LeaderId, Message, Records, Term, Time, WriteNumber,
};

const NOW: Time = Time::from_secs(5);

fn batch(after: EntryId, leader_id: LeaderId) -> Batch {
    let last = EntryId { index: Index(after.index.0 + 1), end: after.end + 100, leader_id, ..after };
    Batch { range: EntryRange { after, last }, bytes: vec![0; 100].into(), configurations: Vec::new() }
}

fn propose(n1: &mut Consensus) -> EntryId {
    let end = n1.log().end();
    n1.propose(NOW, batch(end, end.leader_id));
    n1.log().end()
}

fn begin(n1: &mut Consensus) -> WriteNumber {
    while n1.poll_write().is_some() {}
    n1.begin_sync()
}

fn begin_in(cx: &mut Context) -> WriteNumber {
    while cx.poll_write().is_some() {}
    cx.begin_sync()
}

fn to_n2(n1: &mut Consensus) -> Vec<Message> {
    std::iter::from_fn(|| n1.poll_message()).filter(|(to, _)| *to == n(2)).map(|(_, it)| it).collect()
}

/// What each append to n2 follows, and its last entry if it has any.
fn appends(n1: &mut Consensus) -> Vec<(EntryId, Option<EntryId>)> {
    let span = |message: Message| match &message.body {
        Body::Request { request: Request::Append(append), .. } => {
            Some((append.after, message.batch().map(|it| it.range.last)))
        }
        _ => None,
    };
    to_n2(n1).into_iter().filter_map(span).collect()
}

/// n2, n3 and n4 reply to `append`. With n1 they are a quorum that need not wait.
fn acknowledge(n1: &mut Consensus, append: &Message, upto: EntryId) {
    let Body::Request { round, request: Request::Append(sent), .. } = &append.body else {
        panic!("{append:?} is no append")
    };
    let round = *round;
    for peer in 2..=4 {
        let (aged, conditions, checkpoint, fitness, usual_delay) = Default::default();
        let reply = Reply::Ack(Box::new(Ack {
            may_lack_up_to: 0,
            directory: node(peer).directory,
            upto,
            aged,
            is_epoch_aged: true,
            conditions,
            read_seq: sent.read_seq,
            further: None,
            checkpoint,
            fitness,
            can_grow: true,
            usual_delay,
        }));
        n1.handle_message(NOW, n(peer), Message { body: Body::Reply { round, reply }, ..append.clone() });
    }
}

fn settle(n1: &mut Consensus) {
    while n1.has_writes() {
        let write = begin(n1);
        n1.handle_synced(NOW, write);
    }
}

/// n1 has committed its first entry, and sent that append.
fn leading() -> (Consensus, Message) {
    let mut n1 = opened_after(0);
    n1.advance(NOW);
    settle(&mut n1);
    let (append, end) = (to_n2(&mut n1).pop().expect("it sends an append"), n1.log().end());
    acknowledge(&mut n1, &append, end);
    settle(&mut n1);
    to_n2(&mut n1);
    assert_eq!(n1.log().commit(), end);
    (n1, append)
}

/// Raft's figure 8.
#[test]
fn copies_of_an_earlier_leaders_entry_commit_nothing() {
    let mut n1 = opened_after(0);
    n1.advance(NOW);
    settle(&mut n1);
    let (append, own) = (to_n2(&mut n1).pop().expect("it sends an append"), n1.log().end());
    let commits = [e(3), own].map(|upto| {
        acknowledge(&mut n1, &append, upto);
        settle(&mut n1);
        n1.log().commit()
    });
    assert_eq!(commits, [e(0), own]);
}

#[test]
fn a_read_is_confirmed_only_by_replies_to_a_later_append() {
    let (mut n1, earlier) = leading();
    let (asked, end) = (n1.request_confirmation().unwrap(), n1.log().end());
    n1.advance(NOW);
    let heartbeat = to_n2(&mut n1).remove(0);
    let is_confirmed = [earlier, heartbeat].map(|append| {
        acknowledge(&mut n1, &append, end);
        n1.confirmed() >= asked
    });
    assert_eq!(is_confirmed, [false, true]);
}

#[test]
fn entries_leave_with_their_own_write_and_a_heartbeat_passes_them() {
    let (mut n1, _) = leading();
    let (opening, first) = (n1.log().end(), propose(&mut n1));
    let write = begin(&mut n1);
    let second = propose(&mut n1);
    n1.request_confirmation();
    n1.advance(NOW);
    assert_eq!(appends(&mut n1), [(opening, None)]);
    n1.handle_synced(NOW, write);
    assert_eq!(appends(&mut n1), [(opening, Some(first))]);
    settle(&mut n1);
    assert_eq!(appends(&mut n1), [(first, Some(second))]);
}

#[test]
fn a_read_stays_confirmed_when_the_entries_that_its_heartbeat_passed_are_acknowledged() {
    let (mut n1, _) = leading();
    let (opening, first) = (n1.log().end(), propose(&mut n1));
    let write = begin(&mut n1);
    let asked = n1.request_confirmation().unwrap();
    n1.advance(NOW);
    let heartbeat = to_n2(&mut n1).remove(0);
    acknowledge(&mut n1, &heartbeat, opening);
    assert_eq!(n1.confirmed(), asked);
    n1.handle_synced(NOW, write);
    let entries = to_n2(&mut n1).remove(0);
    acknowledge(&mut n1, &entries, first);
    assert_eq!((n1.log().commit(), n1.confirmed()), (first, asked));
}

/// R5: a start takes the first entry of a write to show that all before it was synced.
#[test]
fn no_write_begins_while_another_is_in_flight() {
    let (mut n1, _) = leading();
    propose(&mut n1);
    let write = begin(&mut n1);
    propose(&mut n1);
    assert!(n1.poll_write().is_none() && !n1.can_begin_write());
    n1.handle_synced(NOW, write);
    assert!(n1.poll_write().is_some());
}

/// No follower could have the second entry yet. That the leader does not rely on this matters to a lone voter.
#[test]
fn a_leader_counts_only_what_the_write_carried() {
    let (mut n1, append) = leading();
    let first = propose(&mut n1);
    let write = begin(&mut n1);
    let second = propose(&mut n1);
    n1.handle_synced(NOW, write);
    acknowledge(&mut n1, &append, second);
    assert_eq!(n1.log().commit(), first);
    settle(&mut n1);
    assert_eq!(n1.log().commit(), second);
}

#[test]
fn a_reader_is_not_given_what_is_unsynced() {
    let (mut n1, _) = leading();
    let readable = |n1: &Consensus| n1.synced_part(n1.log().holdings()).ranges().last().map(|it| it.last);
    let (opening, first) = (n1.log().end(), propose(&mut n1));
    let write = begin(&mut n1);
    propose(&mut n1);
    assert_eq!(readable(&n1), Some(opening));
    n1.handle_synced(NOW, write);
    assert_eq!(readable(&n1), Some(first));
}

#[test]
fn what_changes_during_a_write_ages_from_the_end_of_the_next() {
    let (mut cx, term) = (empty_log(Records::default()), Term(u32::MAX / 2));
    let aged_at = |cx: &mut Context, seconds| {
        cx.now = Time::from_secs(seconds);
        [cx.hard.is_epoch_aged(cx.now), cx.hard.records().list.is_aged(term, cx.now), !cx.is_retracting()]
    };
    cx.out.save();
    let write = begin_in(&mut cx);
    cx.hard.raise_term(term);
    cx.hard.edit_records(|records| records.list.make_lasting(term));
    cx.retract(e(0));
    cx.on_synced(Time::ZERO, write);
    assert!(!cx.is_hard_state_synced());
    assert_eq!(aged_at(&mut cx, 10), [false; 3]);
    sync(&mut cx);
    assert!(cx.is_hard_state_synced());
    assert_eq!([11, 12].map(|seconds| aged_at(&mut cx, seconds)), [[false; 3], [true; 3]]);
}

#[test]
fn an_entry_that_is_replaced_in_flight_lends_its_write_to_no_other() {
    let mut cx = empty_log(Records::default());
    cx.append(batch(e(0), e(1).leader_id));
    let write = begin_in(&mut cx);
    cx.answer_for(chain(0), e(0), &founded(5));
    cx.cut(|_| false);
    cx.append(batch(e(0), LeaderId { term: Term(2), nonce: 7 }));
    let new = cx.log.end();
    assert_eq!(cx.on_synced(Time::ZERO, write).1, None);
    cx.now = Time::from_secs(10);
    assert_eq!(cx.aged_up_to(new), e(0));
    sync(&mut cx);
    cx.now = Time::from_secs(12);
    assert_eq!(cx.aged_up_to(new), new);
}
