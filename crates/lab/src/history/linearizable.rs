//! Hands each register's calls to porcupine, a linearizability checker that is not ours.

use super::timeline::Timeline;
use super::{Answer, Call, Cell, Id, Outcome, ReadMode, Request, Revision};
use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};
use std::collections::BTreeMap;
use std::time::Duration;

/// For one register.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Register;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    cell: Option<Cell>,
    /// Of the last write, which may have been a delete.
    revision: Revision,
}

#[derive(Clone, Debug)]
struct Step {
    id: Id,
    request: Request,
    /// The revision of its write, if it wrote.
    wrote: Option<Revision>,
    /// `None` if only the ledger tells of it.
    answer: Option<Answer>,
}

impl Model for Register {
    type State = State;
    type Op = Step;
    type Metadata = ();

    fn init() -> State {
        State::default()
    }

    fn step(state: &State, step: &Step) -> (bool, State) {
        let saw_right = step.answer.is_none_or(|answer| answer.seen == state.cell);
        let Request::Write { guard, delete, .. } = step.request else {
            return (saw_right, *state);
        };
        let guard_holds = guard.is_none_or(|guard| guard == state.cell.map_or(0, |cell| cell.modified));
        let Some(revision) = step.wrote else {
            return (saw_right && !guard_holds, *state);
        };
        let cell = (!delete).then(|| Cell::after_put(state.cell, step.id, revision));
        (saw_right && guard_holds && revision > state.revision, State { cell, revision })
    }
}

pub fn violations(calls: &[Call], timeline: &Timeline, patience: Duration) -> Vec<String> {
    let mut registers = BTreeMap::<u8, Vec<_>>::new();
    for (id, call) in calls.iter().enumerate() {
        if let Request::Write { register, .. } | Request::Read { register, mode: ReadMode::Linearizable } =
            call.request
        {
            registers.entry(register).or_default().extend(operation(id, call, timeline));
        }
    }
    let judge = |(register, operations): (u8, Vec<_>)| {
        complaint(check_operations_timeout(&operations, patience))
            .map(|text| format!("register {register} {text}"))
    };
    registers.into_iter().filter_map(judge).collect()
}

pub fn complaint(result: CheckResult) -> Option<&'static str> {
    match result {
        CheckResult::Ok => None,
        CheckResult::Illegal => Some("is not linearizable"),
        CheckResult::Unknown => Some("could not be checked in time, which is not a pass"),
    }
}

/// A call with no answer and no effect constrains nothing, and is left out.
fn operation(id: Id, call: &Call, timeline: &Timeline) -> Option<Operation<Register>> {
    let nanos = |time: Duration| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
    let (returned, wrote, answer) = match call.outcome {
        Outcome::Answered { at, answer } => (at, answer.wrote.then_some(answer.revision), Some(answer)),
        Outcome::Unknown => (Duration::MAX, Some(timeline.revision_of(id)?), None),
        Outcome::Refused => return None,
    };
    let op = Step { id, request: call.request, wrote, answer };
    Some(Operation {
        client_id: None,
        call_time: nanos(call.sent),
        return_time: nanos(returned),
        op,
        metadata: None,
    })
}
