//! R7: a keeper returns with a commit that the voters have lost, and must not give that up before a leader has halted.
//!
//! This search is exhaustive. Any message may be lost, late or repeated, the keeper may restart, and a leader may be replaced.

use std::collections::BTreeSet;

const LEADERS: u8 = 2;
const RUNS: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// L1404: the keeper takes any leader's commit.
    KeeperForgets,
    /// It shows its own in its first reply, and takes the leader's all the same.
    ShowsOnlyOnce,
    /// A leader that has yet to commit anything names a run whose commit it lacks.
    NamesAnyRun,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    leader: u8,
    /// Only then does its commit outrank the keeper's.
    has_committed: bool,
    known_run: Option<u8>,
    has_halted: bool,
    run: u8,
    has_forgotten: bool,
    /// The run that each names, and whether its commit outranks the keeper's.
    requests: BTreeSet<(Option<u8>, bool)>,
    /// The run that sent each, and whether it shows the lost commit.
    replies: BTreeSet<(u8, bool)>,
}

impl State {
    fn on_request(&mut self, (known_run, outranks): (Option<u8>, bool), rule: Rule) {
        let shows = !self.has_forgotten && known_run != Some(self.run) && rule != Rule::KeeperForgets;
        self.has_forgotten |= outranks && (!shows || rule == Rule::ShowsOnlyOnce);
        self.replies.insert((self.run, shows));
    }

    fn on_reply(&mut self, (run, shows): (u8, bool), rule: Rule) {
        self.has_halted = shows && self.has_committed;
        if !shows || rule == Rule::NamesAnyRun {
            self.known_run = Some(run);
        }
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut state = self.clone();
            change(&mut state);
            next.push(state);
        };
        step(&|it| it.has_committed = true);
        step(&|it| it.run = (it.run + 1).min(RUNS - 1));
        step(&|it| _ = it.requests.insert((it.known_run, it.has_committed)));
        self.requests.iter().for_each(|&request| step(&|it| it.on_request(request, rule)));
        self.replies.iter().for_each(|&reply| step(&|it| it.on_reply(reply, rule)));
        if self.leader + 1 < LEADERS {
            let State { leader, run, has_forgotten, .. } = *self;
            next.push(State { leader: leader + 1, run, has_forgotten, ..State::default() });
        }
        next
    }
}

/// Returns whether any schedule halts.
fn search(rule: Rule) -> Result<bool, &'static str> {
    let (mut seen, mut open) = (BTreeSet::new(), vec![State::default()]);
    while let Some(state) = open.pop() {
        if state.has_forgotten {
            return Err("the proof was erased");
        }
        let next = state.successors(rule).into_iter();
        open.extend(next.filter(|it| seen.insert(it.clone()) && !it.has_halted));
    }
    Ok(seen.iter().any(|state| state.has_halted))
}

#[test]
fn a_keeper_keeps_a_lost_commit_until_a_leader_has_halted() {
    assert_eq!(search(Rule::Whole), Ok(true));
    for rule in [Rule::KeeperForgets, Rule::ShowsOnlyOnce, Rule::NamesAnyRun] {
        assert_eq!(search(rule), Err("the proof was erased"));
    }
}
