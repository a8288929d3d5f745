//! Risks in how a cluster is set up. Nothing is wrong yet, so they change neither its condition nor the exit code.

use super::keeper_trouble::KeeperTrouble;
use super::list;
use caulk_node::{LONG_REVISION, MemberKind, MemberStatus, Status, Version};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// Of five members, this many are a majority.
const CROWDED_RACK: usize = 3;
/// Kubernetes compacts every five minutes, and counts on what is newer.
const EXPECTED_HISTORY_S: u64 = 300;
/// For how long a slow link is warned of. Only a leader can notice one.
const SLOW_LINK_MEMORY_S: u64 = 3600;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Warning {
    NoRackLabel {
        members: Vec<String>,
    },
    CrowdedRack {
        rack: String,
        members: Vec<String>,
    },
    FourVoters,
    /// No power-safe keeper has the writes before they are acknowledged, though one is meant to.
    NoBackstop,
    Keeper {
        keeper: String,
        #[serde(flatten)]
        trouble: KeeperTrouble,
    },
    CertificateExpires {
        members: Vec<String>,
        left_s: i64,
    },
    SettingDiffers {
        setting: String,
        values: BTreeMap<String, Vec<String>>,
    },
    LongRevision,
    ShortHistory {
        history_s: u64,
        retain_time_s: u64,
    },
    RestartIsUnsafe {
        members: Vec<String>,
    },
    NoMemo {
        member: String,
        error: String,
    },
    DropsSyncs {
        members: Vec<String>,
    },
    CommitsSetAside {
        member: String,
        entries: u64,
    },
    Link {
        members: Vec<String>,
        trouble: String,
    },
    SlowLink {
        member: String,
        ago_s: u64,
    },
    Removed {
        nodes: Vec<String>,
    },
    UpgradeNotFinalized {
        from: Version,
        to: Version,
        held_up_by: Vec<String>,
    },
}

/// `nodes` are those that answered, apart from the `removed`. `members` are those that the cluster has on record.
pub fn warnings(nodes: &[&Status], members: &[MemberStatus], removed: &[&Status]) -> Vec<Warning> {
    let voters = Vec::from_iter(members.iter().filter(|member| member.kind != MemberKind::Learner));
    let votes = |node: &&&Status| voters.iter().any(|voter| voter.address == node.address);
    let mut racks: BTreeMap<_, Vec<String>> = BTreeMap::new();
    // A cluster of one has no outage that a label could help it through.
    for node in nodes.iter().filter(votes).filter(|_| voters.len() > 1) {
        racks.entry(node.rack.clone()).or_default().push(node.name.clone());
    }
    let warning = |(rack, members): (Option<String>, Vec<String>)| match rack {
        None => Some(Warning::NoRackLabel { members }),
        Some(rack) => (members.len() >= CROWDED_RACK).then_some(Warning::CrowdedRack { rack, members }),
    };
    let removed = Vec::from_iter(removed.iter().map(|node| node.name.clone()));
    let removed = (!removed.is_empty()).then_some(Warning::Removed { nodes: removed });
    racks
        .into_iter()
        .filter_map(warning)
        .chain((voters.len() == 4).then_some(Warning::FourVoters))
        .chain(nodes.iter().any(has_long_revision).then_some(Warning::LongRevision))
        .chain(short_history(nodes))
        .chain(unsafe_restarts(nodes))
        .chain(nodes.iter().filter_map(no_memo))
        .chain(nodes.iter().filter_map(commits_set_aside))
        .chain(dropping_disks(nodes))
        .chain(link_troubles(nodes))
        .chain(nodes.iter().filter_map(slow_link))
        .chain(removed)
        .chain(unfinished_upgrade(nodes, members))
        .collect()
}

fn has_long_revision(node: &&Status) -> bool {
    node.revision >= LONG_REVISION.cast_signed()
}

/// All members have the same history, but for those that are behind.
fn short_history(nodes: &[&Status]) -> Option<Warning> {
    let newest = nodes.iter().max_by_key(|node| (node.takes_writes, node.applied_index))?;
    let (history_s, retain_time_s) = (newest.history_s?, newest.retain_time_s);
    (history_s < retain_time_s.max(EXPECTED_HISTORY_S))
        .then_some(Warning::ShortHistory { history_s, retain_time_s })
}

/// As in "1.3 min".
pub fn minutes(seconds: u64) -> String {
    match seconds {
        ..600 => format!("{}.{} min", seconds / 60, seconds % 60 / 6),
        _ => format!("{} min", seconds / 60),
    }
}

fn unsafe_restarts(nodes: &[&Status]) -> Option<Warning> {
    let at_risk = nodes.iter().filter(|node| node.restart_is_safe == Some(false));
    let members = Vec::from_iter(at_risk.map(|node| node.name.clone()));
    (!members.is_empty()).then_some(Warning::RestartIsUnsafe { members })
}

fn dropping_disks(nodes: &[&Status]) -> Option<Warning> {
    let members = Vec::from_iter(nodes.iter().filter(|node| node.drops_syncs).map(|node| node.name.clone()));
    // To delete the mark before a blackout has been weighed would end a true report of loss.
    let is_weighed = nodes.iter().any(|node| node.takes_writes);
    (is_weighed && !members.is_empty()).then_some(Warning::DropsSyncs { members })
}

fn no_memo(node: &&Status) -> Option<Warning> {
    Some(Warning::NoMemo { member: node.name.clone(), error: node.memo_error.clone()? })
}

fn commits_set_aside(node: &&Status) -> Option<Warning> {
    let entries = node.counters.commits_set_aside;
    (entries > 0).then(|| Warning::CommitsSetAside { member: node.name.clone(), entries })
}

/// Whether `node` leads over one now.
pub fn has_slow_link(node: &Status) -> bool {
    node.takes_writes && node.slow_link_ago_s.is_some_and(|ago_s| ago_s <= 1)
}

fn slow_link(node: &&Status) -> Option<Warning> {
    let ago_s = node.slow_link_ago_s.filter(|&ago_s| ago_s < SLOW_LINK_MEMORY_S && !has_slow_link(node))?;
    Some(Warning::SlowLink { member: node.name.clone(), ago_s })
}

/// One for each trouble, however many nodes have it.
fn link_troubles(nodes: &[&Status]) -> impl Iterator<Item = Warning> {
    let mut troubles: BTreeMap<_, Vec<String>> = BTreeMap::new();
    for node in nodes {
        for trouble in &node.link_troubles {
            troubles.entry(trouble.clone()).or_default().push(node.name.clone());
        }
    }
    troubles.into_iter().map(|(trouble, members)| Warning::Link { members, trouble })
}

/// If some program supports a newer version than the cluster is at, the members that are not known to.
fn unfinished_upgrade(nodes: &[&Status], members: &[MemberStatus]) -> Option<Warning> {
    let from = nodes.iter().filter_map(|node| node.cluster_version).max()?;
    let to = nodes.iter().map(|node| node.supported_versions.newest).max().filter(|&to| to > from)?;
    // There is nothing to finalize yet, and the finding says what to do instead.
    if nodes.iter().any(|node| node.migrating) {
        return None;
    }
    let supports = |member: &&MemberStatus| {
        let own =
            nodes.iter().find(|node| node.address == member.address).map(|node| node.supported_versions);
        own.or(member.supported_versions).is_some_and(|its| its.contains(to))
    };
    let others = members.iter().filter(|member| !supports(member));
    let held_up_by = others.map(|member| member.name_or_address().to_owned()).collect();
    Some(Warning::UpgradeNotFinalized { from, to, held_up_by })
}

impl fmt::Display for Warning {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Warning::NoRackLabel { members } => write!(
                f,
                "No --rack is given to {}. Without labels, nothing shows whether one rack's outage would stop writes.",
                list(members)
            ),
            Warning::SettingDiffers { setting, values } => {
                let values = values.iter().map(|(value, members)| format!("{value} on {}", list(members)));
                write!(
                    f,
                    "--{setting} is {}. Give every member the same.",
                    Vec::from_iter(values).join(", but ")
                )
            }
            Warning::CertificateExpires { members, left_s } => {
                let hours = left_s.max(&0) / 3600;
                write!(f, "A certificate or authority of {} has only {hours} hours left.", list(members))
            }
            Warning::Keeper { keeper, trouble } => f.write_str(&trouble.words(keeper)),
            Warning::NoBackstop => write!(
                f,
                "No power-safe keeper is a backstop now, so a blackout could lose the last writes without a report. \
                 That ends by itself once one has answered for a few seconds, or for 30 s if it keeps failing."
            ),
            Warning::FourVoters => write!(
                f,
                "There are four voters. With one away each write is slow, and with two writes stop. Add a fifth."
            ),
            Warning::LongRevision => write!(
                f,
                "The revision has more than 14 digits, and cannot be lowered. Clients in Lua, such as APISIX, round it, \
                 and their watches miss changes. To restore a backup with a shorter one, give --bump-revision \
                 {LONG_REVISION}."
            ),
            &Warning::ShortHistory { history_s, retain_time_s } if history_s < retain_time_s => write!(
                f,
                "The history reaches back only {}, and --retain-time is {}. Unless that has just been set, raise \
                 --max-retain-bytes, or make room on the smallest disk.",
                minutes(history_s),
                minutes(retain_time_s)
            ),
            &Warning::ShortHistory { history_s, .. } => write!(
                f,
                "The history reaches back only {}. A watcher that is further behind must list again, and Kubernetes \
                 expects five. Give every member --retain-time 5m, and the disk for that.",
                minutes(history_s)
            ),
            Warning::RestartIsUnsafe { members } => write!(
                f,
                "Do not restart {} yet: the last copy of some writes may be in memory there. It is saved by itself, if \
                 the disk has room.",
                list(members)
            ),
            Warning::DropsSyncs { members } => write!(
                f,
                "A power loss has taken synced writes from the disks of {}. If four such voters lose power together, or all of \
                 fewer, that is reported as a possible loss. Make each disk's write cache safe, delete `drops-syncs` from one \
                 data directory on it while the cluster takes writes, and restart that member.",
                list(members)
            ),
            Warning::NoMemo { member, error } => write!(
                f,
                "{member} cannot keep its memo ({error}), so its restart would count as a power loss. Give it a --run-dir \
                 in memory, with room."
            ),
            Warning::CommitsSetAside { member, entries } => write!(
                f,
                "{member} missed a `caulk recover`, and has set aside {entries} of its committed entries, which the plan may not \
                 have shown. Run `caulk aside` on its data directory, and tell those writes' owners."
            ),
            Warning::Link { members, trouble } => write!(f, "On {}, {trouble}.", list(members)),
            Warning::SlowLink { member, ago_s } => write!(
                f,
                "While {member} led, {} ago, its link was too slow for the load. Check its network.",
                minutes(*ago_s)
            ),
            Warning::Removed { nodes } => {
                write!(
                    f,
                    "{} answered, but the cluster has removed it. Stop it, and leave it out of the endpoints.",
                    list(nodes)
                )
            }
            Warning::UpgradeNotFinalized { from, to, held_up_by } if held_up_by.is_empty() => write!(
                f,
                "The cluster is at version {from}, and every member supports {to}. Run `caulk finalize` once you will \
                 not want to go back."
            ),
            Warning::UpgradeNotFinalized { from, to, held_up_by } => write!(
                f,
                "The cluster is at version {from}, and an upgrade to {to} is under way. It waits for {}. Going back to \
                 a release that runs version {from} is still safe.",
                list(held_up_by)
            ),
            Warning::CrowdedRack { rack, members } => write!(
                f,
                "{} are all in rack {rack}, so its outage stops writes. Put at most two members in a rack.",
                list(members)
            ),
        }
    }
}

#[test]
fn a_revision_that_lua_would_round_is_warned_of() {
    let at = |revision| warnings(&[&Status { revision, ..Status::default() }], &[], &[]);
    assert_eq!(at(99_999_999_999_999), []);
    assert_eq!(at(100_000_000_000_000), [Warning::LongRevision]);
}

#[test]
fn a_history_of_under_five_minutes_or_under_what_was_asked_for_is_warned_of() {
    let words = |history_s, retain_time_s| {
        let found = warnings(&[&Status { history_s, retain_time_s, ..Status::default() }], &[], &[]);
        found.iter().map(Warning::to_string).collect::<String>()
    };
    assert_eq!([words(None, 600), words(Some(300), 0), words(Some(600), 600)], ["", "", ""]);
    assert!(words(Some(299), 0).contains("only 4.9 min. A watcher"));
    assert!(words(Some(78), 60).contains("--retain-time 5m"));
    assert!(words(Some(599), 600).contains("only 9.9 min, and --retain-time is 10 min"));
}

#[test]
fn a_state_that_is_only_in_memory_is_warned_of() {
    let of = |restart_is_safe| {
        warnings(&[&Status { name: "n1".into(), restart_is_safe, ..Status::default() }], &[], &[])
    };
    assert_eq!([of(None), of(Some(true))], [[], []]);
    assert_eq!(of(Some(false)), [Warning::RestartIsUnsafe { members: vec!["n1".into()] }]);
}

/// W860.
#[test]
fn nobody_is_told_to_delete_the_mark_of_dropped_syncs_while_writes_have_stopped() {
    let warns = |takes_writes| {
        dropping_disks(&[&Status { drops_syncs: true, takes_writes, ..Status::default() }]).is_some()
    };
    assert!(warns(true) && !warns(false));
}
