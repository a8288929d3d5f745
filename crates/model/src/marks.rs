//! R5 and R6: which mark of a clean stop is proof by itself, when `--after-blackout` may change at any start.
//!
//! This search is exhaustive, for one voter. A power cut can take its disk back to any mark that has not aged away.

use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// L2880: any mark is believed of a voter that demands proof now.
    AnyMarkIsProof,
    /// Only a voter that demands proof sits out.
    ResumeActsAtOnce,
    /// A stop under `resume` leaves a plain mark, although a binding one could still come back.
    BindingIsForgotten,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    None,
    Stopped { binds: bool },
    Withdrawn { binds: bool },
}

impl Mark {
    fn binds(self) -> bool {
        matches!(self, Mark::Stopped { binds: true } | Mark::Withdrawn { binds: true })
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// Whether the running process demands proof.
    demands_proof: bool,
    mark: Mark,
    /// What a power cut could leave, and whether the voter has made a promise since it wrote that.
    may_show: BTreeSet<(Mark, bool)>,
}

impl State {
    fn saving(&self, mark: Mark) -> State {
        State { mark, may_show: &self.may_show | &[(mark, false)].into(), ..*self }
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let is_sticky = self.mark.binds() && rule != Rule::BindingIsForgotten;
        let stopped = self.saving(Mark::Stopped { binds: self.demands_proof || is_sticky });
        let cuts =
            self.may_show.iter().map(|&(mark, _)| State { mark, may_show: [(mark, false)].into(), ..*self });
        let ended = cuts.chain([stopped, self.clone()]);
        let mut next = Vec::from_iter(
            ended.flat_map(|it| [true, false].map(|demands_proof| State { demands_proof, ..it.clone() })),
        );
        if let Mark::Stopped { binds } = self.mark {
            next.push(self.saving(Mark::Withdrawn { binds }));
            return next;
        }
        next.push(State { mark: Mark::None, may_show: [(Mark::None, false)].into(), ..*self });
        if !self.mark.binds() || rule == Rule::ResumeActsAtOnce && !self.demands_proof {
            next.push(State {
                may_show: self.may_show.iter().map(|&(mark, _)| (mark, true)).collect(),
                ..*self
            });
        }
        next
    }
}

/// Whether no mark that a survey would believe can deny a promise.
fn is_safe(rule: Rule) -> bool {
    let first = State { demands_proof: true, mark: Mark::None, may_show: [(Mark::None, false)].into() };
    let (mut seen, mut open) = (BTreeSet::new(), vec![first]);
    while let Some(state) = open.pop() {
        let is_believed =
            |mark| matches!(mark, Mark::Stopped { binds } if binds || rule == Rule::AnyMarkIsProof);
        if state.may_show.iter().any(|&(mark, has_promised)| has_promised && is_believed(mark)) {
            return false;
        }
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    true
}

#[test]
fn only_a_mark_that_binds_every_later_start_is_proof() {
    assert!(is_safe(Rule::Whole));
    assert!(
        ![Rule::AnyMarkIsProof, Rule::ResumeActsAtOnce, Rule::BindingIsForgotten].into_iter().any(is_safe)
    );
}
