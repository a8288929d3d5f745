//! Which clusters take writes now, and would stop if one more rack went dark.

use super::cause::{Cause, Section};
use crate::fleet::census::Seen;
use crate::fleet::scope::{count, some_of};
use std::collections::{BTreeMap, BTreeSet};

/// A note, since whatever keeps a voter from counting has a cause of its own, which sets the exit code.
pub fn causes(clusters: &[Seen]) -> Vec<Cause> {
    let mut stopped = BTreeMap::<&str, Vec<String>>::new();
    for seen in clusters {
        for rack in needed_by(seen) {
            stopped.entry(rack).or_default().push(seen.name.clone());
        }
    }
    let cause = |(rack, names): (&str, Vec<String>)| {
        let (how_many, which) = (count(names.len(), "cluster"), some_of(&names));
        let what = format!("An outage of rack {rack} would now stop {how_many}: {which}");
        let cause = Cause::new(Section::Note, "needs_a_rack", what);
        Cause { rack: Some(rack.into()), clusters: names, ..cause }
    };
    let mut causes = Vec::from_iter(stopped.into_iter().map(cause));
    let advice = "You, if this lasts: bring back or replace the voters that do not count.";
    causes.last_mut().into_iter().for_each(|last| last.actions.push(advice.into()));
    causes
}

/// A lock that lacks some of the members cannot say where they are.
fn needed_by<'a>(seen: &Seen<'a>) -> BTreeSet<&'a str> {
    let voters = seen.voters().unwrap_or_default();
    let counting = seen.heard().filter(|(member, status)| voters.contains(member) && status.counts);
    let racks = Vec::from_iter(counting.map(|(member, _)| seen.lock.machine_of(member).rack.as_str()));
    needed_racks(voters.len(), &racks)
}

/// Those without which no majority of the `voters` is left. `counting` has the rack of each voter that counts.
/// Keepers make writes quick, but are no part of a majority.
fn needed_racks<'a>(voters: usize, counting: &[&'a str]) -> BTreeSet<&'a str> {
    let left_without = |rack: &str| counting.iter().filter(|it| **it != rack).count();
    counting.iter().copied().filter(|rack| 2 * left_without(rack) <= voters).collect()
}

#[test]
fn a_rack_is_needed_if_the_others_have_no_majority() {
    let needed = |voters, counting: &'static str| {
        String::from_iter(needed_racks(voters, &Vec::from_iter(counting.split(' '))))
    };
    assert_eq!(needed(5, "a a b b c"), "");
    assert_eq!(needed(5, "a b b c"), "b");
    assert_eq!(needed(5, "a a b b"), "ab");
    assert_eq!(needed(5, "a b c d"), "");
    assert_eq!(needed(5, "a b c"), "abc");
    assert_eq!(needed(5, "a a a b c"), "a");
    assert_eq!(needed(4, "a a b c"), "a");
    assert_eq!(needed(3, "a b c"), "");
    assert_eq!(needed(3, "a b"), "ab");
}
