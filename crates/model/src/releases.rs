//! A keeper may give up an entry only once the copies of a majority cannot be dropped, although voters acknowledge what they have skipped (L2261).
//!
//! This search is exhaustive. One committed entry is on a power-safe keeper alone, since all three voters have dropped it. Each of them
//! may skip it or fetch it, and acknowledges either way. Any may lead, restart or lose power, in any order with what ages.

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    /// The aged acknowledgements of a majority are enough.
    CountsAcks,
    /// The leader's copy need not have aged.
    TrustsAFreshCopy,
    /// A leader whose process has restarted knows of no hole, and takes its copy for aged.
    ForgetsAtAStart,
    /// The wait begins when the copy is handed to the disk, however long its sync takes.
    CountsFromTheWrite,
    /// L2451: only the leader must have a copy.
    CountsFollowersAcks,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Voter {
    holds: bool,
    /// The sync of its copy has not ended.
    is_in_flight: bool,
    /// No power loss can take its copy.
    is_durable: bool,
    /// This process has had a hole there within the last window.
    has_lacked: bool,
    /// This process has run for a window, so it calls the end of its log aged.
    is_ack_aged: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    voters: [Voter; 3],
    is_kept: bool,
}

impl Voter {
    fn start(&mut self) {
        self.holds &= !std::mem::take(&mut self.is_in_flight);
        (self.has_lacked, self.is_ack_aged) = (!self.holds, false);
    }

    fn age(&mut self, rule: Rule) {
        self.is_durable = self.holds && !self.is_in_flight;
        self.has_lacked = if rule == Rule::CountsFromTheWrite { !self.holds } else { !self.is_durable };
        self.is_ack_aged = true;
    }

    fn lets_release(&self, rule: Rule) -> bool {
        match rule {
            Rule::Whole | Rule::CountsFromTheWrite | Rule::CountsFollowersAcks => {
                self.holds && !self.has_lacked && self.is_ack_aged
            }
            Rule::CountsAcks => self.is_ack_aged,
            Rule::TrustsAFreshCopy => self.holds && self.is_ack_aged,
            Rule::ForgetsAtAStart => self.holds && !self.has_lacked,
        }
    }
}

impl State {
    fn has_a_copy(&self) -> bool {
        self.is_kept || self.voters.iter().any(|voter| voter.holds)
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let counts = |voter: &&Voter| {
            voter.lets_release(rule) || voter.is_ack_aged && rule == Rule::CountsFollowersAcks
        };
        let has_aged = self.voters.iter().filter(counts).count() >= 2;
        let mut next = Vec::new();
        for (place, voter) in self.voters.iter().enumerate() {
            let mut step = |change: &dyn Fn(&mut Voter)| {
                let mut state = *self;
                change(&mut state.voters[place]);
                next.push(state);
            };
            if !voter.holds && self.has_a_copy() {
                step(&|it| (it.holds, it.is_in_flight) = (true, true));
            }
            step(&|it| it.is_in_flight = false);
            step(&|it| it.age(rule));
            step(&Voter::start);
            step(&|it| {
                it.holds = it.is_durable;
                it.start();
            });
            if has_aged && voter.lets_release(rule) {
                next.push(State { is_kept: false, ..*self });
            }
        }
        next
    }
}

/// Returns all the states that can be reached.
fn search(rule: Rule) -> BTreeSet<State> {
    let first = State { voters: [Voter { has_lacked: true, ..Voter::default() }; 3], is_kept: true };
    let (mut seen, mut open) = (BTreeSet::new(), vec![first]);
    while let Some(state) = open.pop() {
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(*it)));
    }
    seen
}

#[test]
fn a_keeper_releases_nothing_that_one_failed_disk_could_then_take() {
    let is_safe = |it: &State| it.is_kept || it.voters.iter().filter(|voter| voter.is_durable).count() >= 2;
    let states = search(Rule::Whole);
    assert!(states.iter().all(is_safe) && states.iter().any(|it| !it.is_kept));
    let weakened =
        [Rule::CountsAcks, Rule::TrustsAFreshCopy, Rule::ForgetsAtAStart, Rule::CountsFromTheWrite];
    for rule in weakened.into_iter().chain([Rule::CountsFollowersAcks]) {
        assert!(!search(rule).iter().all(is_safe), "{rule:?}");
    }
    // A cluster at version 4 still runs this rule.
    assert!(search(Rule::CountsFollowersAcks).iter().all(State::has_a_copy));
}
