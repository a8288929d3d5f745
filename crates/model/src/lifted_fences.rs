//! R10: a fence that is lifted while the run that raised it is still going.
//!
//! The person who lifts a fence says that its run is over, and may be wrong. So here any fence may be lifted at any time, and the member
//! counts again at once. The search is exhaustive, for five voters that keep their disks, one run, and one write of the old era.

use std::collections::BTreeSet;

const VOTERS: usize = 5;
const MAJORITY: usize = VOTERS / 2 + 1;
const LOST: &str = "the new era has a majority, and lacks an acknowledged write";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// Lifting ends the halt, and the member still takes the plan that it was fenced for.
    AppliesAfterLifting,
    /// A member follows its peers into the new era, whatever it has written since.
    FollowsAnyEra,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    #[default]
    OldEra,
    Fenced,
    Lifted,
    /// It has halted, because the new era leaves out a write that it has.
    Overtaken,
    NewEra,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    standings: [Standing; VOTERS],
    has_written: [bool; VOTERS],
    /// Those that the run has fenced and heard.
    is_counted: [bool; VOTERS],
    keeps_the_write: bool,
    /// The plan no longer changes.
    is_decided: bool,
}

fn is_majority(marks: [bool; VOTERS]) -> bool {
    marks.into_iter().filter(|&it| it).count() >= MAJORITY
}

impl State {
    fn successors(&self, rule: Rule) -> Vec<State> {
        use Standing::*;
        let mut next = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut State)| {
            if is_possible {
                next.push(self.clone());
                change(next.last_mut().expect("it was just pushed"));
            }
        };
        step(is_majority(self.is_counted), &|it| it.is_decided = true);
        for (at, &standing) in self.standings.iter().enumerate() {
            step(matches!(standing, OldEra | Lifted), &|it| it.has_written[at] = true);
            step(!self.is_decided, &|it| {
                (it.standings[at], it.is_counted[at]) = (Fenced, true);
                it.keeps_the_write |= it.has_written[at];
            });
            step(standing == Fenced, &|it| it.standings[at] = Lifted);
            let takes_the_plan =
                standing == Fenced || standing == Lifted && rule == Rule::AppliesAfterLifting;
            step(self.is_decided && takes_the_plan, &|it| it.standings[at] = NewEra);
            let is_overtaken = self.has_written[at] && !self.keeps_the_write && rule != Rule::FollowsAnyEra;
            step(self.standings.contains(&NewEra) && standing != NewEra, &|it| {
                it.standings[at] = if is_overtaken { Overtaken } else { NewEra }
            });
        }
        next
    }
}

/// Returns whether the old era can acknowledge a write that a decided plan leaves out.
fn search(rule: Rule) -> Result<bool, &'static str> {
    let (mut seen, mut open, mut is_left_out) = (BTreeSet::new(), vec![State::default()], false);
    while let Some(state) = open.pop() {
        if state.is_decided && is_majority(state.has_written) && !state.keeps_the_write {
            is_left_out = true;
            if is_majority(state.standings.map(|it| it == Standing::NewEra)) {
                return Err(LOST);
            }
        }
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    Ok(is_left_out)
}

#[test]
fn a_fence_that_is_lifted_too_early_may_halt_members_and_loses_no_write() {
    assert_eq!(search(Rule::Whole), Ok(true));
    assert_eq!(search(Rule::AppliesAfterLifting), Err(LOST));
    assert_eq!(search(Rule::FollowsAnyEra), Err(LOST));
}
