//! A node goes on while its disk works, so each promise, count and ageing timer must wait for its own write.
//!
//! This search is exhaustive. One node takes entries, has them cut and replaced, changes its records, and loses power, in every
//! order with the beginning and the end of each write. One write is in flight at a time. A write that a power loss meets lands or not.

use std::collections::BTreeSet;

const ENTRIES: u8 = 3;
const WRITES: u8 = 4;
const RECORDS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    /// When a write ends, a leader counts its log as it is then.
    CountsUnsyncedCopy,
    /// When a write ends, the records as they are then begin to age.
    AgesUnsavedRecords,
    /// A write begins while the one before is in flight.
    WritesOverlap,
    /// When a write ends, every promise leaves.
    PromisesLeaveTogether,
    /// What a write carried still counts once it has been cut.
    CountsWhatWasCut,
}

/// Each entry has an id of its own, and each change of the records a higher number.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Image {
    log: Vec<u8>,
    records: u8,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    memory: Image,
    disk: Image,
    made: u8,
    begun: u8,
    /// Oldest first, each with its number, and the length of log that it lets the node count.
    in_flight: Vec<(u8, Image, usize)>,
    /// Acknowledgements of an entry, each with the write that it waits for.
    held: BTreeSet<(u8, u8)>,
    /// The entries that this node has given up to a later leader, which ends any promise of them.
    cut: BTreeSet<u8>,
    promised: BTreeSet<u8>,
    /// The length of its own log that it counts towards a commit.
    counted: usize,
    ageing_records: u8,
    looks_like_a_loss: bool,
}

impl State {
    fn take_entry(&mut self) {
        self.made += 1;
        self.memory.log.push(self.made);
        self.held.insert((self.made, self.begun + 1));
    }

    fn cut_last(&mut self, rule: Rule) {
        self.cut.extend(self.memory.log.pop());
        self.counted = self.counted.min(self.memory.log.len());
        if rule != Rule::CountsWhatWasCut {
            self.in_flight.iter_mut().for_each(|(.., counts)| *counts = 0);
        }
    }

    fn begin_write(&mut self) {
        self.begun += 1;
        self.in_flight.push((self.begun, self.memory.clone(), self.memory.log.len()));
    }

    fn end_write(&mut self, rule: Rule) {
        let (number, image, counts) = self.in_flight.remove(0);
        let length = self.memory.log.len();
        self.counted = if rule == Rule::CountsUnsyncedCopy { length } else { counts.min(length) };
        self.ageing_records = if rule == Rule::AgesUnsavedRecords { &self.memory } else { &image }.records;
        self.disk = image;
        let leaves = |&(_, write): &(u8, u8)| write <= number || rule == Rule::PromisesLeaveTogether;
        self.promised.extend(self.held.extract_if(.., leaves).map(|(entry, _)| entry));
    }

    /// A start takes the first entry of a write to show that all before it was synced. `landed` has a bit for each write in flight.
    fn lose_power(&mut self, landed: u8) {
        let in_flight = std::mem::take(&mut self.in_flight);
        let mut is_torn = false;
        for (place, (_, image, _)) in in_flight.into_iter().enumerate() {
            if landed >> place & 1 == 1 {
                self.looks_like_a_loss |= is_torn;
                self.disk = image;
            } else {
                is_torn = true;
            }
        }
        (self.memory, self.counted, self.ageing_records) = (self.disk.clone(), 0, 0);
        self.held.clear();
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let mut next = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut State)| {
            if is_possible {
                let mut state = self.clone();
                change(&mut state);
                next.push(state);
            }
        };
        let most_in_flight = if rule == Rule::WritesOverlap { 2 } else { 1 };
        step(self.made < ENTRIES, &State::take_entry);
        step(!self.memory.log.is_empty(), &|it| it.cut_last(rule));
        step(self.memory.records < RECORDS, &|it| it.memory.records += 1);
        step(self.begun < WRITES && self.in_flight.len() < most_in_flight, &State::begin_write);
        step(!self.in_flight.is_empty(), &|it| it.end_write(rule));
        (0..1 << self.in_flight.len()).for_each(|landed| step(true, &|it| it.lose_power(landed)));
        next
    }

    fn check(&self) -> Result<(), &'static str> {
        if self.promised.difference(&self.cut).any(|entry| !self.disk.log.contains(entry)) {
            Err("a promise left before its write ended")
        } else if !self.disk.log.starts_with(&self.memory.log[..self.counted]) {
            Err("a copy counts that the disk lacks")
        } else if self.ageing_records > self.disk.records {
            Err("records age that the disk lacks")
        } else if self.looks_like_a_loss {
            Err("an honest tear looks like a loss")
        } else {
            Ok(())
        }
    }
}

/// Returns all the states that can be reached.
fn search(rule: Rule) -> Result<BTreeSet<State>, &'static str> {
    let (mut seen, mut open) = (BTreeSet::new(), vec![State::default()]);
    while let Some(state) = open.pop() {
        state.check()?;
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    Ok(seen)
}

#[test]
fn nothing_counts_before_its_own_write_has_ended() {
    let states = search(Rule::Whole).unwrap();
    println!("{} states", states.len());
    // No global hold: a promise has left, though a later one waits.
    assert!(states.iter().any(|it| !it.promised.is_empty() && !it.held.is_empty() && it.ageing_records > 0));
    for (rule, fault) in [
        (Rule::CountsUnsyncedCopy, "a copy counts that the disk lacks"),
        (Rule::AgesUnsavedRecords, "records age that the disk lacks"),
        (Rule::WritesOverlap, "an honest tear looks like a loss"),
        (Rule::PromisesLeaveTogether, "a promise left before its write ended"),
        (Rule::CountsWhatWasCut, "a copy counts that the disk lacks"),
    ] {
        assert_eq!(search(rule).err(), Some(fault), "{rule:?}");
    }
}
