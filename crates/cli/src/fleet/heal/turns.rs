//! Lets only so many machines be healed at a time, among any number of healers.
//!
//! A spare that is a learner is a *claim*, which every healer can see, and which can be taken back. Healers that see the same fleet
//! give the turns to the same machines. Those that do not may claim too many. So the step that cannot be taken back needs a count of
//! all claims that was begun after its own was seen. Of one claim too many, whichever is counted last finds all the others.

use super::cases::{Case, Step, Survey};
use crate::fleet::holds::founded;
use crate::fleet::work::Hindrance;
use std::collections::BTreeSet;

pub fn not_due(machine: &str) -> Hindrance {
    Hindrance::for_now(format!("{machine} has not been silent for long enough: see `after` under `heal`"))
}

pub struct Turns<'a> {
    limit: usize,
    /// Machines: those that are claimed, then those that may be, and then those that wait.
    queue: Vec<&'a String>,
    claimed: usize,
    possibly_claimed: usize,
}

impl<'a> Turns<'a> {
    /// `ready` has the cases that nothing else holds up.
    pub fn new<'b>(survey: &Survey<'a>, ready: impl Iterator<Item = &'b Case<'a>> + Clone) -> Turns<'a>
    where
        'a: 'b,
    {
        let (names, mut queue) = (|| founded(survey.lock).map(|(name, _)| name), Vec::new());
        let mut enter = |machines: BTreeSet<&'a String>| {
            let new = Vec::from_iter(machines.into_iter().filter(|it| !queue.contains(it)));
            queue.extend(new);
            queue.len()
        };
        let at = |step| ready.clone().filter(move |it| it.step == step).map(|it| &it.old.machine);
        let claimed = enter(names().filter_map(|name| survey.claim(name)).chain(at(Step::Finish)).collect());
        let possibly_claimed = enter(names().flat_map(|name| survey.possible_claims(name)).collect());
        enter(at(Step::Begin).collect());
        Turns { limit: survey.heal.machines, queue, claimed, possibly_claimed }
    }

    /// `None` if the case is to be looked at once more. `standing_before` is from a survey that ended before this one began.
    pub fn step_for(&self, case: &Case, standing_before: Option<&str>) -> Result<Option<Step>, Hindrance> {
        let machine = &case.old.machine;
        let place = self.queue.iter().position(|it| *it == machine).unwrap_or(usize::MAX);
        let waits = || Err(Hindrance::for_now(format!("{machine} waits for its turn")));
        match case.step {
            Step::Finish | Step::Withdraw => Ok(Some(case.step)),
            _ if !case.is_due => Err(not_due(machine)),
            Step::Begin if place < self.limit => Ok(Some(Step::Begin)),
            Step::Begin => waits(),
            _ if (self.limit..self.claimed).contains(&place) => Ok(Some(Step::Withdraw)),
            _ if self.possibly_claimed > self.limit => waits(),
            step => Ok((standing_before == case.leader.standing.as_deref()).then_some(step)),
        }
    }
}
