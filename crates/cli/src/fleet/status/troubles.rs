//! Gathers the clusters that have the same trouble, apart from members that do not answer.

use super::cause::{Cause, Section};
use super::outages::waits_for_the_silent;
use crate::fleet::backup::{is_out_of_sight, objection_to_founding};
use crate::fleet::census::{Identity, Seen};
use crate::fleet::scope::some_of;
use crate::fleet::work::{OTHER_DIRECTORIES, STRANDED};
use crate::status::{Advice, Condition};
use caulk_fleet::Stage;
use caulk_node::State;
use caulk_server::units::format_size;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Emptied,
    /// The lock has no founding, but a cluster of that name has left backups.
    Unrestored,
    AwaitingBackup,
    OtherCluster,
    OtherDirectories,
    /// With the kind of the first advice.
    Diagnosed(Condition, String),
    Recovering,
    Repairing,
    Healing,
    IdleKeeper,
    Unfounded,
    Unrecorded,
    Stranded,
    Moving,
    ChangingKeepers,
    /// Its members are not those of the lock.
    OtherMembers,
}

pub fn causes(clusters: &[Seen]) -> Vec<Cause> {
    let mut groups = BTreeMap::<Trouble, Vec<&Seen>>::new();
    for seen in clusters {
        let stranded = seen.stranded().next().map(|_| Trouble::Stranded);
        for trouble in [health(seen), idle_keeper(seen), membership(seen), stranded].into_iter().flatten() {
            groups.entry(trouble).or_default().push(seen);
        }
    }
    groups.iter().map(|(trouble, clusters)| cause(trouble, clusters)).collect()
}

fn health(seen: &Seen) -> Option<Trouble> {
    let condition = seen.report.condition;
    let mut members = seen.report.heard().map(|(_, status)| status).filter(|status| !status.removed);
    let is_mending = members.any(|it| it.state != State::Serving || !it.damage.is_empty());
    Some(match (seen.identity(), own_advice(seen).next()) {
        (Identity::Emptied, _) => Trouble::Emptied,
        (Identity::Other, _) => Trouble::OtherCluster,
        (Identity::Unfounded, _) if seen.is_of_another_lock() => return None,
        (Identity::Unfounded, _) if seen.cluster.restored.is_some() => Trouble::AwaitingBackup,
        // Most machines lack the folder. A note says so, and `apply` founds nothing there.
        (Identity::Unfounded, _) if seen.lock.backups.as_ref().is_some_and(is_out_of_sight) => {
            Trouble::Unfounded
        }
        (Identity::Unfounded, _) if objection_to_founding(seen.lock, seen.name).is_some() => {
            Trouble::Unrestored
        }
        (Identity::Unfounded, _) => Trouble::Unfounded,
        _ if waits_for_the_silent(seen) => return None,
        _ if condition == Condition::Recovering => Trouble::Recovering,
        (_, Some(advice)) => Trouble::Diagnosed(condition, serde_json::json!(advice)["kind"].to_string()),
        _ if is_mending || condition != Condition::Healthy && seen.report.advice.is_empty() => {
            Trouble::Repairing
        }
        _ => return None,
    })
}

fn idle_keeper(seen: &Seen) -> Option<Trouble> {
    let mut running = seen.keepers.iter().filter(|(it, own)| it.keeper == Some(Stage::Added) && own.is_ok());
    running
        .any(|(it, _)| seen.keeper_record(it).is_some() && !seen.is_ready(it))
        .then_some(Trouble::IdleKeeper)
}

/// Without what is said once for a whole machine.
fn own_advice<'a>(seen: &'a Seen) -> impl Iterator<Item = &'a Advice> {
    seen.report
        .advice
        .iter()
        .filter(|it| !matches!(it, Advice::Restart { .. } | Advice::RenewCertificate { .. }))
}

fn membership(seen: &Seen) -> Option<Trouble> {
    if seen.is_of_another_lock() {
        return Some(Trouble::OtherDirectories);
    }
    if let Identity::Unrecorded(_) = seen.identity() {
        return Some(Trouble::Unrecorded);
    }
    if seen.is_being_healed() {
        return Some(Trouble::Healing);
    }
    if seen.cluster.arriving().next().is_some() {
        return Some(Trouble::Moving);
    }
    if seen.identity() == Identity::AsRecorded && seen.cluster.changing_keepers().next().is_some() {
        return Some(Trouble::ChangingKeepers);
    }
    let (members, on_record) = (&seen.cluster.members, seen.leader()?.1.members.len());
    let has_its_keepers =
        seen.lock_knows_every_keeper() && seen.cluster.keepers.len() == seen.leader()?.1.keepers.len();
    (!has_its_keepers || on_record != members.len() || members.iter().any(|it| seen.record_of(it).is_none()))
        .then_some(Trouble::OtherMembers)
}

fn cause(trouble: &Trouble, clusters: &[&Seen]) -> Cause {
    let names = Vec::from_iter(clusters.iter().map(|seen| seen.name.clone()));
    let new = |section, kind, what: &str| {
        Cause::new(section, kind, format!("{} {what}: {}", names.len(), some_of(&names)))
    };
    let cause = match trouble {
        Trouble::Emptied => new(Section::NeedsYou, "emptied", "founded, and yet blank wherever a member answers")
            .advise("You: look for a missing mount, or else stop them and run `caulk fleet restore`. Do not found them again."),
        Trouble::Unrestored => {
            let objection = objection_to_founding(clusters[0].lock, &names[0]).unwrap_or_default();
            new(Section::NeedsYou, "unrestored", "blank, and yet with backups").advise(format!("You: restore. {objection}."))
        }
        Trouble::AwaitingBackup => new(Section::NeedsYou, "awaiting_backup", "being restored, and not yet begun")
            .advise("You: start their members on this lock, and run `caulk fleet apply`. If a machine is dead, retire it, and run `caulk fleet restore` again."),
        Trouble::OtherCluster => new(Section::NeedsYou, "other_cluster", "with members of another cluster than the lock's")
            .advise("You: check each member's disk. After a restore, `caulk fleet plan --adopt` takes in the new cluster."),
        Trouble::OtherDirectories => new(Section::NeedsYou, "other_directories", "with members on other directories than the lock's")
            .advise(format!("You: {OTHER_DIRECTORIES}.")),
        Trouble::Stranded => {
            let machines = BTreeSet::from_iter(clusters.iter().flat_map(|seen| seen.stranded()).map(|it| it.machine.clone()));
            let cause = new(Section::ToApply, "stranded", &format!("left on the retired {}", some_of(&machines)));
            Cause { machines: Vec::from_iter(machines), ..cause.advise(format!("You: {STRANDED}.")) }
        }
        Trouble::Diagnosed(condition, _) => {
            let (section, kind) = match condition {
                Condition::Lost => (Section::NeedsYou, "lost"),
                Condition::Mixed => (Section::NeedsYou, "mixed"),
                Condition::Overloaded => (Section::Degraded, "overloaded"),
                Condition::Degraded | Condition::Healthy => (Section::Degraded, "degraded"),
                _ => (Section::NeedsYou, "stopped"),
            };
            let all = (*condition == Condition::Lost).then(|| "`caulk fleet recover` reviews them all at once.".into());
            let advice = Vec::from_iter(own_advice(clusters[0]).map(Advice::to_string).chain(all)).join(" ");
            new(section, kind, kind)
                .advise(format!("{}: {}", names[0], clusters[0].report.summary))
                .advise(format!("You: {advice}"))
        }
        Trouble::Recovering => new(Section::Mending, "recovering", "on their way back").advise(progress(clusters)),
        Trouble::Repairing => new(Section::Mending, "repairing", "repairing or catching up").advise(progress(clusters)),
        Trouble::Healing => new(Section::Mending, "healing", "taking in a spare")
            .advise("You, if this lasts: `caulk fleet heal` says what it waits for."),
        Trouble::IdleKeeper => new(Section::Mending, "idle_keeper", "with a keeper that runs and does not count")
            .advise("You, if this lasts: `caulk fleet status --only cluster=NAME` says why."),
        Trouble::ChangingKeepers => {
            new(Section::ToApply, "changing_keepers", "with keepers to add or remove").advise("You: caulk fleet apply")
        }
        Trouble::Unfounded => {
            let cause = new(Section::ToApply, "unfounded", "not founded").advise("You: caulk fleet apply --found");
            match clusters[0].lock.backups.as_ref().filter(|it| !Path::new(&it.to).is_dir()) {
                Some(backups) => cause.advise(format!(
                    "That makes empty clusters. If they ran before, restore them instead: {} is not here to show it.",
                    backups.to
                )),
                None => cause,
            }
        }
        Trouble::Unrecorded => {
            new(Section::ToApply, "unrecorded", "founded, which the lock does not say").advise("You: caulk fleet apply")
        }
        Trouble::Moving => new(Section::ToApply, "moving", "with members to move").advise("You: caulk fleet apply"),
        Trouble::OtherMembers => new(Section::Drift, "other_members", "with other members than the lock's")
            .advise("You: see whether this lock is the newest. If members were changed by hand, `caulk fleet plan --adopt`."),
    };
    Cause { clusters: names, ..cause }
}

fn progress(clusters: &[&Seen]) -> String {
    let mut lacking = BTreeMap::<&String, u64>::new();
    for (member, status) in
        clusters.iter().flat_map(|seen| seen.heard()).filter(|(_, it)| it.lacking_bytes > 0)
    {
        *lacking.entry(&member.machine).or_default() += status.lacking_bytes;
    }
    let left = lacking.iter().max_by_key(|(_, bytes)| **bytes);
    let left = left.map(|(machine, _)| {
        format!("{} left to fetch, the most on {machine}. ", format_size(lacking.values().sum()))
    });
    left.unwrap_or_default() + "Nobody need do anything, unless this lasts."
}
