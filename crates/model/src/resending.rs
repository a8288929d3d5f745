//! R14: when a write whose leader has failed may go to another.
//!
//! This search is exhaustive. It assumes only that logs form a tree, that terms rise along each branch, and that the commits lie
//! on one branch. So a deposed leader may go on for ever, a later one may come to nothing, and two may have had the same term.

use std::collections::BTreeSet;

/// Of each leadership.
const TERMS: [u8; 4] = [1, 2, 2, 3];

const LEFT_BEHIND: &str = "a forced recovery could keep a refused write";

/// A leadership's first entry, or else the write.
type Entry = (usize, bool);
type Log = Vec<Entry>;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// The write goes to a later leader whatever that has inherited.
    NoLooking,
    /// That leader's refusal is passed on before it has committed anything.
    RefusalsCountAtOnce,
    /// It is passed on whatever became of the earlier attempts (W528).
    ForgetsEarlierAttempts,
    /// An earlier leader's word that it has ended is enough, whether or not its writes are committed.
    TrustsAnyEnd,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// Empty until that leadership begins.
    logs: [Log; TERMS.len()],
    committed: Log,
    /// The leaderships to which a copy of the write is on its way.
    in_flight: BTreeSet<usize>,
    /// Where it was sent last, and whether that one has refused it.
    asked: usize,
    is_refused: bool,
    /// Where it was sent before that.
    overruled: BTreeSet<usize>,
    /// Those of them that have stepped down, and named their last entries. What is still on its way to one is never answered.
    ended: BTreeSet<usize>,
    /// The client has been told that it had no effect.
    has_failed: bool,
}

fn copies(log: &Log) -> usize {
    log.iter().filter(|&&(_, is_write)| is_write).count()
}

impl State {
    fn send(&mut self, to: usize) {
        self.overruled.extend((to != self.asked).then_some(self.asked));
        self.in_flight.insert(to);
        (self.asked, self.is_refused) = (to, false);
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut state = self.clone();
            change(&mut state);
            next.push(state);
        };
        for prefix in self.logs.iter().flat_map(|log| (1..=log.len()).map(|length| &log[..length])) {
            if prefix.starts_with(&self.committed) {
                step(&|it| it.committed = prefix.to_vec());
            }
            let may_follow =
                |&new: &usize| self.logs[new].is_empty() && TERMS[new] > TERMS[prefix[prefix.len() - 1].0];
            for new in (0..TERMS.len()).filter(may_follow) {
                step(&|it| it.logs[new] = [prefix, &[(new, false)]].concat());
            }
        }
        for &leader in &self.in_flight {
            for executes in [true, false] {
                step(&|it| {
                    it.in_flight.remove(&leader);
                    it.logs[leader].extend(executes.then_some((leader, true)));
                    it.is_refused |= !executes && leader == it.asked;
                });
            }
        }
        for &leader in &self.overruled {
            step(&|it| {
                it.in_flight.remove(&leader);
                it.ended.insert(leader);
            });
        }
        let has_left_nothing = |leader: &usize| {
            let is_committed = self.committed.starts_with(&self.logs[*leader]) || rule == Rule::TrustsAnyEnd;
            self.ended.contains(leader) && is_committed || rule == Rule::ForgetsEarlierAttempts
        };
        let may_refuse = self.is_refused && self.overruled.iter().all(has_left_nothing);
        let is_confirmed = self.committed.last().is_some_and(|&(leader, _)| leader == self.asked);
        if may_refuse && (is_confirmed || rule == Rule::RefusalsCountAtOnce) {
            step(&|it| it.has_failed = true);
        }
        for (leader, log) in self.logs.iter().enumerate().filter(|(_, log)| !log.is_empty()) {
            let is_absent = copies(log) == 0 || rule == Rule::NoLooking;
            if !self.has_failed && TERMS[leader] > TERMS[self.asked] && is_absent {
                step(&|it| it.send(leader));
            }
        }
        next
    }
}

/// Returns the most leaders that have had the write as an entry of their own.
fn search(rule: Rule) -> Result<usize, &'static str> {
    let mut first = State { committed: vec![(0, false)], ..State::default() };
    first.logs[0] = first.committed.clone();
    first.send(0);
    let (mut seen, mut open, mut most) = (BTreeSet::new(), vec![first], 0);
    while let Some(state) = open.pop() {
        match copies(&state.committed) {
            2.. => return Err("the write took effect twice"),
            1 if state.has_failed => return Err("a refused write took effect"),
            _ if state.has_failed && state.logs.iter().any(|log| copies(log) > 0) => return Err(LEFT_BEHIND),
            _ => {}
        }
        most = most.max((0..TERMS.len()).filter(|&it| state.logs[it].contains(&(it, true))).count());
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    Ok(most)
}

#[test]
fn a_write_may_go_to_any_later_leader_that_has_not_inherited_it() {
    assert_eq!(search(Rule::Whole), Ok(3));
    assert!(search(Rule::NoLooking).is_err());
    assert_eq!(search(Rule::RefusalsCountAtOnce), Err("a refused write took effect"));
}

#[test]
fn a_write_is_refused_only_if_its_earlier_leaders_have_left_nothing_uncommitted() {
    assert_eq!(search(Rule::ForgetsEarlierAttempts), Err(LEFT_BEHIND));
    assert_eq!(search(Rule::TrustsAnyEnd), Err(LEFT_BEHIND));
}
