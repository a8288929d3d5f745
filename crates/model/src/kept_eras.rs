//! R10 and R16: a keeper enters the era of a forced recovery, which every voter may yet drop. It has entries that the recovery keeps.
//!
//! This search is exhaustive. The voters act as one. They may drop the era until it has aged, and go on in the old one without the keeper.

use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// L2441: the keeper tells nobody of its era.
    NeverTells,
    /// It ceases to once a leader of that era has reached it.
    StopsAtTheFirstLeader,
    /// Voters take its word although they have gone on.
    AlwaysBelieved,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    voters_have_it: bool,
    has_aged: bool,
    keeper_has_it: bool,
    keeper_is_done: bool,
    /// The old era has had a write since the plan was made.
    has_gone_on: bool,
}

impl State {
    fn reminded(self, rule: Rule) -> State {
        let tells = self.keeper_has_it && !self.keeper_is_done && rule != Rule::NeverTells;
        let is_believed = !self.has_gone_on || rule == Rule::AlwaysBelieved;
        State { voters_have_it: self.voters_have_it || tells && is_believed, ..self }
    }

    fn successors(self, rule: Rule) -> Vec<State> {
        let is_confirmed = self.has_aged || rule == Rule::StopsAtTheFirstLeader;
        match self.voters_have_it {
            true => vec![
                State { has_aged: true, ..self },
                State { keeper_has_it: true, ..self },
                State { keeper_is_done: self.keeper_has_it && is_confirmed, ..self },
                State { voters_have_it: self.has_aged, ..self },
            ],
            false => vec![State { has_gone_on: true, ..self }, self.reminded(rule)],
        }
    }
}

fn search(rule: Rule) -> Result<(), &'static str> {
    let (mut seen, mut open) = (BTreeSet::new(), vec![State { voters_have_it: true, ..State::default() }]);
    while let Some(state) = open.pop() {
        if state.voters_have_it && state.has_gone_on {
            return Err("a write that nobody gave up was undone");
        }
        if state.keeper_has_it && !state.has_gone_on && !state.reminded(rule).voters_have_it {
            return Err("the keeper's entries are out of reach");
        }
        open.extend(state.successors(rule).into_iter().filter(|&it| seen.insert(it)));
    }
    Ok(())
}

#[test]
fn a_keeper_reminds_the_voters_of_an_era_until_that_has_aged_or_they_have_gone_on() {
    assert_eq!(search(Rule::Whole), Ok(()));
    assert_eq!(search(Rule::NeverTells), Err("the keeper's entries are out of reach"));
    assert_eq!(search(Rule::StopsAtTheFirstLeader), Err("the keeper's entries are out of reach"));
    assert_eq!(search(Rule::AlwaysBelieved), Err("a write that nobody gave up was undone"));
}
