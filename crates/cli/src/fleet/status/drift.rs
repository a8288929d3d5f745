//! Where machines have come to differ from the lock or from each other, and certificates that run out.

use super::cause::{Cause, Section};
use super::outages;
use crate::fleet::census::Seen;
use crate::fleet::scope::{count, some_of};
use crate::fleet::settings::ThisProgram;
use crate::status::{Warning, drift};
use caulk_fleet::Member;
use caulk_node::Status;
use std::collections::{BTreeMap, BTreeSet};

pub fn causes(clusters: &[Seen]) -> Vec<Cause> {
    let answers = clusters.iter().flat_map(|seen| seen.answers.iter().chain(&seen.keepers));
    let members =
        Vec::from_iter(answers.filter_map(|(member, status)| Some((*member, status.as_ref().ok()?))));
    let found = [
        settings(clusters),
        directories(clusters),
        certificates(&members),
        builds(&members),
        leaders(clusters),
    ];
    found.into_iter().flatten().chain(warnings(clusters)).collect()
}

fn settings(clusters: &[Seen]) -> Option<Cause> {
    let (program, mut planned) = (ThisProgram::default(), BTreeMap::new());
    let (mut machines, mut names) = (BTreeSet::new(), BTreeSet::new());
    for seen in clusters {
        // A newer program may have planned settings that this one cannot read.
        let planned = planned.entry(&seen.cluster.settings).or_insert_with_key(|settings| {
            let mut planned = program.parse(settings).map(|args| args.shared_settings()).unwrap_or_default();
            // `caulk dev` has another default for it.
            planned.retain(|name, _| {
                name != "after-blackout" || seen.lock.trial.is_none() || settings.contains_key(name)
            });
            planned
        });
        for (member, status) in seen.heard() {
            let differing = status
                .settings
                .iter()
                .filter(|(name, value)| planned.get(*name).is_some_and(|it| it != *value));
            let rack = (status.rack.as_ref() != Some(&seen.lock.machine_of(member).rack)).then_some("rack");
            for name in
                differing.map(|(name, _)| name.as_str()).chain(rack).filter(|_| seen.is_selected(member))
            {
                machines.insert(member.machine.clone());
                names.insert(name);
            }
        }
    }
    for seen in clusters {
        let keepers =
            seen.keepers.iter().filter_map(|(keeper, status)| Some((*keeper, status.as_ref().ok()?)));
        for (keeper, status) in keepers.filter(|(keeper, _)| seen.is_selected(keeper)) {
            if status.declared_power_safe != seen.lock.machine_of(keeper).power_safe {
                machines.insert(keeper.machine.clone());
                names.insert("power-safe-disk");
            }
        }
    }
    let what = format!(
        "Members on {} run with another {} than the lock's.",
        some_of(&machines),
        Vec::from_iter(names).join(", ")
    );
    let cause = Cause::new(Section::Drift, "settings", what)
        .advise("You: give each machine this lock and restart its members, one machine at a time.");
    (!machines.is_empty()).then(|| Cause { machines: Vec::from_iter(machines), ..cause })
}

/// Only a note, since a command line may override the lock. A process of another lock is a trouble besides.
fn directories(clusters: &[Seen]) -> Option<Cause> {
    let astray =
        Vec::from_iter(clusters.iter().filter_map(|seen| Some((seen.name, seen.elsewhere().next()?))));
    let (name, (Member { machine, dir, .. }, used)) = astray.first()?;
    let clusters = Vec::from_iter(astray.iter().map(|&(name, _)| name.clone()));
    let what = format!(
        "The lock alone would start members of {} on other directories than they use.",
        some_of(&clusters)
    );
    let example = format!("{name} on {machine} uses {}, and the lock has {dir}.", used.display());
    Some(Cause { clusters, ..Cause::new(Section::Note, "directories", what).advise(example) })
}

fn certificates(members: &[(&Member, &Status)]) -> Option<Cause> {
    let ending = || members.iter().filter(|(_, status)| drift::expires_soon(status));
    let hours =
        ending().filter_map(|(_, status)| Some(status.certificate?.left_s.max(0) as usize / 3600)).min()?;
    let left = if hours < 48 { count(hours, "hour") } else { count(hours / 24, "day") };
    let machines = BTreeSet::from_iter(ending().map(|(member, _)| member.machine.clone()));
    let section =
        if ending().any(|(_, it)| drift::is_renewal_overdue(it)) { Section::Drift } else { Section::Note };
    let what = format!("A certificate or authority on {} has only {left} left.", some_of(&machines));
    let cause =
        Cause::new(section, "certificates", what).advise("You: replace its files. That needs no restart.");
    Some(Cause { machines: Vec::from_iter(machines), ..cause })
}

/// Only a note, since builds differ during every upgrade.
fn builds(members: &[(&Member, &Status)]) -> Option<Cause> {
    let mut builds = BTreeMap::<&str, BTreeSet<&String>>::new();
    for (member, status) in members {
        let build = if status.build.is_empty() { "0.1" } else { &status.build };
        builds.entry(build).or_default().insert(&member.machine);
    }
    let each = Vec::from_iter(
        builds.into_iter().map(|(build, machines)| format!("{build} on {}", some_of(machines))),
    );
    (each.len() > 1)
        .then(|| Cause::new(Section::Note, "builds", format!("Builds differ: {}.", each.join("; "))))
}

fn leaders(clusters: &[Seen]) -> Option<Cause> {
    let astray = clusters.iter().filter(|seen| seen.better_leader().is_some());
    let clusters = Vec::from_iter(astray.map(|seen| seen.name.clone()));
    let what = format!("{} led by another member than the planned one.", count(clusters.len(), "cluster"));
    let cause =
        Cause::new(Section::Note, "leaders", what).advise("`caulk fleet apply` evens the leaders out.");
    (!clusters.is_empty()).then_some(Cause { clusters, ..cause })
}

/// One of each kind that is not said above.
fn warnings(clusters: &[Seen]) -> Vec<Cause> {
    let mut kinds = BTreeMap::<String, BTreeMap<String, &Warning>>::new();
    for (seen, warning) in
        clusters.iter().flat_map(|seen| seen.report.warnings.iter().map(move |it| (seen, it)))
    {
        let is_said = match warning {
            Warning::SettingDiffers { .. } | Warning::CertificateExpires { .. } => true,
            Warning::Keeper { keeper, .. } => outages::covers(seen, keeper),
            _ => false,
        };
        if !is_said {
            kinds
                .entry(serde_json::json!(warning)["kind"].to_string())
                .or_default()
                .insert(seen.name.clone(), warning);
        }
    }
    let cause = |warned: BTreeMap<String, &Warning>| {
        let (name, warning) = warned.first_key_value()?;
        let what = format!("{} with a warning: {}", warned.len(), some_of(warned.keys()));
        let cause = Cause::new(Section::Note, "warning", what).advise(format!("{name}: {warning}"));
        Some(Cause { clusters: warned.into_keys().collect(), ..cause })
    };
    kinds.into_values().filter_map(cause).collect()
}
