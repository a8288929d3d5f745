//! A member that has forgotten nothing may skip to the commit, acknowledge from there, and still vote.
//!
//! This search is exhaustive. One of five voters leads, and the others take its entries in order, skip, and fetch what they have skipped, in
//! any order. In every state, any two voters may then fail, and the other three must be able to go on.

use std::collections::BTreeSet;

const ENTRIES: u8 = 4;
const MAJORITY: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    /// A member skips to the end of the leader's log.
    SkipsTheTail,
    /// It gives up the log that it had, as for Raft's snapshot.
    DropsItsLog,
    /// It skips although fewer than a majority would be left without holes.
    SkipsAlone,
    /// It does not vote until it has what it skipped (H1860).
    Abstains,
    /// It votes, but does not campaign.
    OnlyVotes,
    /// It compares logs by the last entry before its first hole.
    VotesByWhatItHolds,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Voter {
    /// Where its chain ends. It has acknowledged up to there.
    end: u8,
    held: BTreeSet<u8>,
}

impl Voter {
    fn unbroken_to(&self) -> u8 {
        (1..=self.end).take_while(|entry| self.held.contains(entry)).count() as u8
    }

    fn is_whole(&self) -> bool {
        self.unbroken_to() == self.end
    }

    fn take_next(&mut self) {
        self.end += 1;
        self.held.insert(self.end);
    }

    /// The last entry that it names in an election, if it takes part.
    fn claim(&self, rule: Rule) -> Option<u8> {
        match rule {
            Rule::Abstains if !self.is_whole() => None,
            Rule::VotesByWhatItHolds => Some(self.unbroken_to()),
            _ => Some(self.end),
        }
    }
}

/// The first voter leads.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    voters: [Voter; 5],
    commit: u8,
}

impl State {
    fn successors(&self, rule: Rule) -> Vec<State> {
        let mut next = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut State)| {
            if is_possible {
                let mut state = self.clone();
                change(&mut state);
                state.voters[1..].sort();
                next.push(state);
            }
        };
        let end = self.voters[0].end;
        step(end < ENTRIES, &|it| it.voters[0].take_next());
        step(self.voters.iter().filter(|it| it.end > self.commit).count() >= MAJORITY, &|it| it.commit += 1);
        for (place, voter) in self.voters.iter().enumerate().skip(1) {
            step(voter.end < end, &|it| it.voters[place].take_next());
            for entry in 1..=voter.end {
                step(true, &|it| _ = it.voters[place].held.insert(entry));
            }
            let others = (0..5).filter(|&other| other != place && self.voters[other].is_whole());
            let is_covered = others.count() >= MAJORITY || rule == Rule::SkipsAlone;
            let to = if rule == Rule::SkipsTheTail { end } else { self.commit };
            step(is_covered && voter.end < to, &|it| {
                it.voters[place].end = to;
                it.voters[place].held.retain(|_| rule != Rule::DropsItsLog);
            });
        }
        next
    }

    fn check(&self, rule: Rule) -> Result<(), &'static str> {
        let copies = |entry| self.voters.iter().filter(|it| it.held.contains(&entry)).count();
        if (1..=self.commit).any(|entry| copies(entry) < MAJORITY) {
            return Err("a commit has too few copies");
        }
        let trios = (0..32u8).filter(|places| places.count_ones() as usize == MAJORITY);
        let members = |places: u8| (0..5).filter(move |it| places >> it & 1 == 1).map(|it| &self.voters[it]);
        trios.map(|places| Vec::from_iter(members(places))).try_for_each(|trio| self.check_trio(&trio, rule))
    }

    /// A winner with holes hands the lead over to a member that has none, once that has taken the rest of its log.
    fn check_trio(&self, trio: &[&Voter], rule: Rule) -> Result<(), &'static str> {
        let wins = |candidate: &&&Voter| {
            (candidate.is_whole() || rule != Rule::OnlyVotes)
                && trio
                    .iter()
                    .all(|it| it.claim(rule).is_some_and(|last| Some(last) <= candidate.claim(rule)))
        };
        match trio.iter().filter(wins).map(|winner| winner.end).min() {
            None => Err("three elect nobody"),
            Some(end) if end < self.commit => Err("a leader lacks a commit"),
            Some(_) if !trio.iter().any(|it| it.is_whole()) => Err("none of three has a state"),
            Some(_) => Ok(()),
        }
    }
}

/// Returns all the states that can be reached, and all that goes wrong in them.
fn search(rule: Rule) -> (BTreeSet<State>, BTreeSet<&'static str>) {
    let (mut seen, mut open) = (BTreeSet::new(), vec![State::default()]);
    while let Some(state) = open.pop() {
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    let faults = seen.iter().filter_map(|state| state.check(rule).err()).collect();
    (seen, faults)
}

#[test]
fn a_skip_costs_no_vote_and_no_copy() {
    let (states, faults) = search(Rule::Whole);
    println!("{} states", states.len());
    assert_eq!(faults, BTreeSet::new());
    // The skip is of use: two members hold the newest commit, and lack older ones.
    let has_skipped = |state: &State, it: &Voter| !it.is_whole() && it.held.contains(&state.commit);
    assert!(states.iter().any(|state| state.voters.iter().filter(|it| has_skipped(state, it)).count() == 2));
    for (rule, fault) in [
        (Rule::SkipsTheTail, "a commit has too few copies"),
        (Rule::DropsItsLog, "a commit has too few copies"),
        (Rule::SkipsAlone, "none of three has a state"),
        (Rule::Abstains, "three elect nobody"),
        (Rule::OnlyVotes, "three elect nobody"),
        (Rule::VotesByWhatItHolds, "a leader lacks a commit"),
    ] {
        assert!(search(rule).1.contains(fault), "{rule:?}");
    }
}
