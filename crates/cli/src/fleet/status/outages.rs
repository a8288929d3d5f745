//! Puts members that do not answer down to the largest thing that they share: the way there, a rack, or a machine.

use super::cause::{Cause, Section};
use crate::fleet::census::{Identity, Seen};
use crate::fleet::scope::{count, some_of};
use crate::status::Condition;
use caulk_fleet::{Member, Retirement, Stage};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Extent<'a> {
    Everything,
    Rack(&'a String),
    Machines,
    /// A person has declared these machines dead.
    Dead,
    Members,
}

/// A member that does not answer, its cluster, and the error.
type Silent<'a> = (&'a Member, &'a Seen<'a>, &'a String);

/// Whether it has stopped for want of members that do not answer.
pub fn waits_for_the_silent(seen: &Seen) -> bool {
    matches!(seen.report.condition, Condition::Waiting | Condition::Unreachable)
        && seen.identity() == Identity::AsRecorded
        && missed(seen).any(|(it, ..)| it.keeper.is_none() || seen.report.waiting_for.contains(&it.name))
}

/// Whether one of the [`causes`] accounts for the member or keeper of this name.
pub fn covers(seen: &Seen, name: &str) -> bool {
    missed(seen).any(|(member, ..)| member.name == name)
}

/// A member that has been moved away may be stopped before the lock says so.
fn missed<'a>(seen: &'a Seen) -> impl Iterator<Item = Silent<'a>> {
    let has_left = |old: &Member| {
        seen.leader().is_some() && seen.record_of(old).is_none() && seen.cluster.planned().all(|it| it != old)
    };
    let keepers = seen
        .keepers
        .iter()
        .filter(|(it, _)| it.keeper == Some(Stage::Added) || seen.keeper_record(it).is_some());
    seen.silent()
        .filter(move |(member, _)| !has_left(member))
        .chain(keepers.filter_map(|(keeper, status)| Some((*keeper, status.as_ref().err()?))))
        .map(move |(member, error)| (member, seen, error))
}

pub fn causes(clusters: &[Seen]) -> Vec<Cause> {
    let lock = clusters[0].lock;
    // A member that was not asked may be running, so its machine is not called silent.
    let asked = BTreeSet::from_iter(clusters.iter().map(|seen| seen.name));
    let unasked = lock.members().filter(|(cluster, _)| !asked.contains(cluster)).map(|(_, member)| member);
    let answers = clusters.iter().flat_map(|seen| seen.answers.iter().chain(&seen.keepers));
    let running = answers.filter(|(_, status)| status.is_ok()).map(|(member, _)| *member).chain(unasked);
    let (machines, racks): (BTreeSet<_>, BTreeSet<_>) =
        running.map(|member| (&member.machine, &lock.machine_of(member).rack)).unzip();
    let mut extents = BTreeMap::<Extent, Vec<Silent>>::new();
    for silent @ (member, ..) in clusters.iter().flat_map(missed) {
        let machine = lock.machine_of(member);
        let extent = match () {
            () if machines.is_empty() => Extent::Everything,
            () if machine.retired == Some(Retirement::Dead) => Extent::Dead,
            () if !racks.contains(&machine.rack) => Extent::Rack(&machine.rack),
            () if !machines.contains(&member.machine) => Extent::Machines,
            () => Extent::Members,
        };
        extents.entry(extent).or_default().push(silent);
    }
    extents.into_iter().map(|(extent, silent)| cause(extent, &silent)).collect()
}

fn cause(extent: Extent, silent: &[Silent]) -> Cause {
    let machines = BTreeSet::from_iter(silent.iter().map(|(member, ..)| member.machine.clone()));
    let struck = Vec::from_iter(
        BTreeMap::from_iter(silent.iter().map(|(_, seen, _)| (seen.name, *seen))).into_values(),
    );
    let names = |test: &dyn Fn(&Seen) -> bool| {
        Vec::from_iter(struck.iter().filter(|seen| test(seen)).map(|seen| seen.name.clone()))
    };
    let stopped = names(&waits_for_the_silent);
    let [slow, quick] = [true, false].map(|is_slow| {
        names(&|seen| seen.leader().is_some_and(|(_, it)| it.slow_writes.is_some() == is_slow)).len()
    });
    let (kind, what, action) = words(extent, &some_of(&machines), machines.len(), silent.len());
    let what = format!(
        "{what}: {}.\n  Of {} there: {} stopped, {slow} with slow writes, {quick} at full speed.",
        commonest_error(silent),
        count(struck.len(), "cluster"),
        stopped.len()
    );
    let mut cause = Cause::new(Section::Degraded, kind, what).advise(action);
    if stopped.is_empty() {
        cause.clusters = names(&|_| true);
    } else {
        cause = cause.advise(format!(
            "You, for {}: delete nothing. `caulk fleet recover --without MACHINES` shows what going on would cost.",
            some_of(&stopped)
        ));
        (cause.section, cause.clusters) = (Section::NeedsYou, stopped);
    }
    if let Extent::Rack(_) | Extent::Machines = extent {
        cause = cause.advise(
            "You, only if a machine will never return: list it under `retire` as dead, plan, and apply.",
        );
    }
    let rack = if let Extent::Rack(rack) = extent { Some(rack.clone()) } else { None };
    Cause { rack, machines: Vec::from_iter(machines), ..cause }
}

/// The kind, what has happened, and the first thing to do.
fn words(extent: Extent, names: &str, machines: usize, members: usize) -> (&'static str, String, String) {
    let restore =
        format!("restore the power or the network of {names}. Their members then return by themselves.");
    match extent {
        Extent::Everything => (
            "no_answer",
            "No member answers".into(),
            "You: check the network from here, and --cacert, --cert and --key. Then start caulk.target on each machine.".into(),
        ),
        Extent::Rack(rack) => (
            "rack_dark",
            format!("Rack {rack} is dark, with {}", count(machines, "machine")),
            format!("Whoever runs the rack: {restore}"),
        ),
        Extent::Machines => {
            ("machines_silent", format!("Nothing answers on {names}"), format!("Whoever runs the machines: {restore}"))
        }
        Extent::Dead => (
            "machines_dead",
            format!("Declared dead, and not yet replaced, {names}"),
            "You: run `caulk fleet apply`, which moves the members of clusters that take writes.".into(),
        ),
        Extent::Members => (
            "members_silent",
            format!("No answer from {} on {names}", count(members, "member")),
            "You: see that the machine is up and has this lock, start caulk.target, and read the member's log.".into(),
        ),
    }
}

fn commonest_error<'a>(silent: &[Silent<'a>]) -> &'a str {
    let mut errors = Vec::from_iter(silent.iter().map(|(.., error)| error.as_str()));
    errors.sort();
    errors.chunk_by(PartialEq::eq).max_by_key(|alike| alike.len()).map_or("", |alike| alike[0])
}
