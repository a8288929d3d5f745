//! A checker is worth only what it rejects. Each test spoils one good record in one way.

use super::*;
use porcupine_rs::CheckResult;

const FIRST: Cell = Cell { value: 0, created: 2, modified: 2, version: 1 };
const SECOND: Cell = Cell { value: 1, created: 2, modified: 3, version: 2 };
const REGISTER: Key = Key::Register(0);

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn call(sent: u64, request: Request, revision: Revision, seen: Option<Cell>) -> Call {
    let answer = Answer { revision, wrote: !matches!(request, Request::Read { .. }), seen };
    Call { node: 0, sent: ms(sent), request, outcome: Outcome::Answered { at: ms(sent + 5), answer } }
}

fn write(guard: Option<Revision>) -> Request {
    Request::Write { register: 0, guard, delete: false }
}

fn read(mode: ReadMode) -> Request {
    Request::Read { register: 0, mode }
}

fn receipt(index: u8) -> Receipt {
    Receipt { index: index.into(), hash: [index; 16] }
}

/// Two writes to a register and a read of it, a watch of them, and two records in the log.
fn good() -> History {
    let ledger = |id, revision| Cell::after_put(None, id, revision);
    let event =
        |key, cell: Cell, previous| Event { revision: cell.modified, key, cell: Some(cell), previous };
    let events = vec![
        event(REGISTER, FIRST, None),
        event(Key::Ledger(0), ledger(0, 2), None),
        event(REGISTER, SECOND, Some(FIRST)),
        event(Key::Ledger(1), ledger(1, 3), None),
    ];
    let cells = events.iter().map(|event| (event.key, event.cell.unwrap())).collect();
    let append = |sent, index| Append {
        sent: ms(sent),
        outcome: Outcome::Answered { at: ms(sent + 5), answer: receipt(index) },
    };
    History {
        calls: vec![
            call(0, write(None), 2, None),
            call(10, write(Some(2)), 3, Some(FIRST)),
            call(20, read(ReadMode::Linearizable), 3, Some(SECOND)),
        ],
        watches: vec![Watch { node: 0, from: 1, events }],
        appends: vec![append(0, 4), append(10, 7)],
        pages: vec![Page { node: 0, covers: 1..9, records: vec![(receipt(4), 0), (receipt(7), 1)] }],
        read_backs: vec![ReadBack { node: 0, revision: 3, cells }],
        complaints: Vec::new(),
    }
}

#[track_caller]
fn assert_accepted(change: impl FnOnce(&mut History)) {
    let mut history = good();
    change(&mut history);
    assert_eq!(history.violations(), Vec::<String>::new());
}

#[track_caller]
fn assert_rejected(because: &[&str], spoil: impl FnOnce(&mut History)) {
    let mut history = good();
    spoil(&mut history);
    let violations = history.violations();
    for reason in because {
        assert!(violations.iter().any(|text| text.contains(reason)), "no {reason:?} in {violations:#?}");
    }
}

#[test]
fn good_records_pass() {
    assert_accepted(|_| {});
    assert_accepted(|history| history.calls[1].outcome = Outcome::Unknown);
    assert_accepted(|history| history.calls.push(Call { outcome: Outcome::Unknown, ..history.calls[0] }));
    assert_accepted(|history| history.calls[2] = call(12, read(ReadMode::Linearizable), 2, Some(FIRST)));
    assert_accepted(|history| history.calls[2] = call(20, read(ReadMode::Serializable), 2, Some(FIRST)));
    assert_accepted(|history| history.calls[2] = call(20, read(ReadMode::At(2)), 3, Some(FIRST)));
}

#[test]
fn a_stale_read() {
    assert_rejected(&["not linearizable", "after a client had seen 3"], |history| {
        history.calls[2] = call(20, read(ReadMode::Linearizable), 2, Some(FIRST));
    });
}

#[test]
fn a_read_from_the_future() {
    assert_rejected(&["not linearizable"], |history| {
        history.calls[2] = call(1, read(ReadMode::Linearizable), 3, Some(SECOND));
    });
}

#[test]
fn reads_that_go_back_during_a_write_with_no_answer() {
    assert_rejected(&["not linearizable"], |history| {
        history.calls[1].outcome = Outcome::Unknown;
        history.calls.push(call(30, read(ReadMode::Linearizable), 2, Some(FIRST)));
    });
}

#[test]
fn a_guard_that_was_ignored() {
    assert_rejected(&["not linearizable"], |history| history.calls[1].request = write(Some(0)));
}

#[test]
fn a_lost_write() {
    assert_rejected(&["write 3 is lost"], |history| {
        history.calls.push(call(30, Request::LedgerPut, 4, None))
    });
}

#[test]
fn a_refused_write_that_happened() {
    assert_rejected(&["refused write 1 happened"], |history| history.calls[1].outcome = Outcome::Refused);
}

#[test]
fn a_value_that_was_rolled_back() {
    assert_rejected(&["not in the history"], |history| {
        history.calls.push(Call { outcome: Outcome::Unknown, ..history.calls[0] });
        history.calls.push(call(
            30,
            read(ReadMode::Serializable),
            4,
            Some(Cell::after_put(Some(SECOND), 3, 4)),
        ));
    });
}

#[test]
fn one_node_that_differs() {
    assert_rejected(&["node 1 at revision 3"], |history| {
        let mut other = ReadBack { node: 1, ..history.read_backs[0].clone() };
        other.cells.insert(REGISTER, FIRST);
        history.read_backs.insert(0, other);
    });
}

#[test]
fn a_watch_that_skips_repeats_or_splits_a_revision() {
    assert_rejected(&["a watch"], |history| drop(history.watches[0].events.drain(..2)));
    assert_rejected(&["a watch"], |history| history.watches[0].events.extend_from_within(2..));
    assert_rejected(&["a watch"], |history| history.watches[0].events.truncate(3));
}

#[test]
fn a_log_that_was_rewritten_or_lost_a_record() {
    assert_rejected(&["rewritten"], |history| history.pages[0].records[0].0.hash = [0; 16]);
    assert_rejected(&["lacks records"], |history| history.pages[0].records.truncate(1));
    assert_rejected(&["twice"], |history| history.pages[0].records.push((receipt(8), 1)));
}

#[test]
fn a_record_that_was_never_read_back() {
    assert_rejected(&["nothing is proven"], |history| history.read_backs.clear());
}

#[test]
fn a_check_that_timed_out() {
    assert!(linearizable::complaint(CheckResult::Unknown).is_some());
}

#[test]
fn only_a_timeout_or_a_broken_connection_leaves_a_writes_outcome_open() {
    let denies = |text| super::denies_effect(&format!("etcdserver: {text}"));
    assert!(
        ["no leader", "leader changed", "too many requests", "requested lease not found"]
            .into_iter()
            .all(denies)
    );
    assert!(
        !denies("request timed out") && !denies("request timed out, possibly due to previous leader failure")
    );
    assert!(!super::denies_effect("h2 protocol error"));
}
