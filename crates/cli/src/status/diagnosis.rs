//! From what each node says to what is wrong with the cluster, and what a person must do about it.

use super::advice::Advice;
use super::drift::{certificate_trouble, drift, is_renewal_overdue};
use super::split::{leaves_out, rivals};
use super::warning::{Warning, has_slow_link, warnings};
use super::{Answer, keepers, list};
use caulk_node::{
    Damage, LoadProgress, Loss, LossCause, MemberKind, MemberStatus, OverloadCause, Role, SlowWrites,
    SlowWritesCause, State, Status,
};
use caulk_server::units::format_size;
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::Duration;

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Lost,
    /// The endpoints are not of one cluster, or not of one history.
    Mixed,
    Unreachable,
    /// It cannot go on until certain members return.
    Waiting,
    Full,
    /// It takes no writes, but has all that it needs.
    Recovering,
    Blank,
    /// It takes writes, but a member is absent or being repaired.
    Degraded,
    /// It takes writes, but has lately turned clients away for lack of room.
    Overloaded,
    Healthy,
}

#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
    pub condition: Condition,
    pub takes_writes: bool,
    /// What is wrong, and what caulk is doing about it.
    pub summary: String,
    /// What a person must do. The step to try first comes first.
    pub advice: Vec<Advice>,
    /// The same in words, if there is any.
    pub action: Option<String>,
    pub warnings: Vec<Warning>,
    /// Which failure would make writes slow, and what would prevent that.
    pub outlook: Option<String>,
    /// Which power cuts would need a person.
    pub outages: Option<String>,
    pub waiting_for: Vec<String>,
    pub nodes: Vec<NodeReport>,
}

impl Report {
    /// The nodes that answered, with their endpoints.
    pub fn heard(&self) -> impl Iterator<Item = (&String, &Status)> {
        self.nodes.iter().filter_map(|node| Some((&node.endpoint, node.status.as_ref()?)))
    }

    /// The cluster that answers may be that of a stray endpoint, while the one that is meant is down.
    pub fn doubt_the_endpoints(&mut self) {
        (self.condition, self.takes_writes, self.outlook) = (Condition::Mixed, false, None);
        self.outages = None;
        self.summary =
            "Most endpoints do not answer, and the cluster that answers has no member at them.".into();
        (self.advice, self.action) = (vec![Advice::StartNodes], Some(Advice::StartNodes.to_string()));
    }

    /// The one that leads, if the cluster takes writes.
    pub fn leader(&self) -> Option<(&String, &Status)> {
        self.heard()
            .filter(|(_, node)| self.takes_writes && node.takes_writes)
            .max_by_key(|(_, node)| node.term)
    }
}

#[derive(Debug, Serialize)]
pub struct NodeReport {
    pub endpoint: String,
    /// Who should have answered, if nobody did and the others know.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    #[serde(flatten)]
    pub status: Option<Status>,
}

struct Finding {
    condition: Condition,
    /// The summary.
    sentences: Vec<String>,
    advice: Vec<Advice>,
}

impl Finding {
    fn new(condition: Condition, sentence: impl Into<String>) -> Finding {
        Finding { condition, sentences: vec![sentence.into()], advice: Vec::new() }
    }

    fn advise(mut self, advice: Advice) -> Finding {
        self.advice.push(advice);
        self
    }

    /// A cluster that has anything more to be said of it is not healthy.
    /// The absent `members`, if there are any, could end the outage too.
    fn or_bring_back(self, members: Vec<String>) -> Finding {
        if members.is_empty() { self } else { self.advise(Advice::BringBack { members }) }
    }

    fn note_trouble(&mut self, sentence: String) {
        self.condition = self.condition.min(Condition::Degraded);
        self.sentences.push(sentence);
    }

    /// Links that are up hide this, and any that are down may be so for this reason.
    fn with_certificates(mut self, nodes: &[&Status]) -> Finding {
        let troubled =
            Vec::from_iter(nodes.iter().filter_map(|it| Some((&it.name, certificate_trouble(it)?))));
        if let Some((name, trouble)) = troubled.first() {
            let members = Vec::from_iter(troubled.iter().map(|(name, _)| name.to_string()));
            self.note_trouble(format!(
                "Certificates do not work on {}. On {name}, {trouble}.",
                list(&members)
            ));
            self.advice.insert(0, Advice::MendCertificate { members });
        }
        self
    }

    /// It is no trouble if the operator has asked for it.
    fn note_slow_writes(&mut self, SlowWrites { delay_ms, cause }: SlowWrites) {
        let why = match cause {
            SlowWritesCause::FewDisks => {
                "so few voters keep up that one outage could take every copy of it until then"
            }
            SlowWritesCause::OneRack => "the voters that keep up are all in one rack",
            SlowWritesCause::Setting => "of --survive-power-loss-of all",
        };
        let delay = Duration::from_millis(delay_ms);
        let sentence =
            format!("Writes are slow: each waits out the --fsync-window of {delay:?}, because {why}.");
        if cause == SlowWritesCause::Setting {
            self.sentences.push(sentence)
        } else {
            self.note_trouble(sentence)
        }
    }
}

pub fn diagnose(cluster: Option<String>, answers: Vec<Answer>) -> Report {
    let statuses = || answers.iter().flat_map(|answer| &answer.status);
    let (keepers, everyone): (Vec<&Status>, _) =
        statuses().partition(|node| keepers::is_keeper(node, statuses()));
    let everyone = Heard(everyone);
    // What a removed node believes of the cluster is out of date.
    let (removed, members): (Vec<&Status>, _) = everyone.0.iter().partition(|node| everyone.is_removed(node));
    let heard = Heard(members);
    let Finding { condition, sentences, mut advice } = heard
        .with_overloads(heard.with_misplaced(heard.finding()))
        .with_certificates(&[&heard.0[..], &keepers].concat());
    // One look cannot tell a cluster that is slow from one that is stuck.
    if condition < Condition::Degraded && advice.is_empty() {
        advice.push(Advice::Wait { absent: heard.absent() });
    }
    let (waiting_for, warnings) = (heard.waiting_for(), warnings(&heard.0, heard.members(), &removed));
    let of_keepers = heard.newest().map(|guide| keepers::warnings(guide, &answers)).unwrap_or_default();
    let words: Vec<_> = advice.iter().map(Advice::to_string).collect();
    let leader = heard.0.iter().find(|node| node.takes_writes).copied();
    let node = |Answer { endpoint, status }| NodeReport {
        endpoint: endpoint.to_string(),
        member: None,
        error: status.as_ref().err().cloned(),
        status: status.ok(),
    };
    Report {
        cluster,
        condition,
        takes_writes: condition >= Condition::Degraded,
        summary: sentences.join(" "),
        advice,
        action: (!words.is_empty()).then(|| words.join(" ")),
        outlook: leader.and_then(super::outlook),
        outages: leader.map(|leader| super::blackout::words(leader, &heard.0)),
        warnings: [warnings, of_keepers, drift(&heard.0, &keepers)].concat(),
        waiting_for,
        nodes: answers.into_iter().map(node).collect(),
    }
}

/// The nodes that answered.
struct Heard<'a>(Vec<&'a Status>);

impl Heard<'_> {
    fn finding(&self) -> Finding {
        let clusters: BTreeSet<_> = self.0.iter().map(|node| node.cluster_id).filter(|&id| id != 0).collect();
        let leader = self.0.iter().filter(|node| node.takes_writes).max_by_key(|node| node.term);
        let loss = self.0.iter().filter_map(|node| node.loss.as_ref()).max_by_key(|loss| loss.certain);
        // A member whose directory was emptied still knows the old cluster's id, from its memo.
        let has_a_log = self.0.iter().any(|node| node.cluster_id != 0 && node.last_index > 0);
        if self.0.is_empty() {
            Finding::new(Condition::Unreachable, "No member answers.").advise(Advice::StartNodes)
        } else if clusters.len() > 1 {
            let summary = format!("These endpoints belong to {} different clusters.", clusters.len());
            Finding::new(Condition::Mixed, summary).advise(Advice::CheckDataDirectories)
        } else if let Some((one, other)) = rivals(&self.0) {
            let summary = format!(
                "The cluster has split: {0} and {1} both take writes, and {0} does not have {1} for a member.",
                one.name, other.name
            );
            Finding::new(Condition::Mixed, summary).advise(Advice::EndSplit)
        } else if let Some(leader) = leader {
            self.taking_writes(leader)
        } else if let Some(loss) = loss {
            self.lost(loss)
        } else if self.0.iter().any(|node| node.migrating) {
            let awaited =
                self.0.iter().filter(|node| node.migrating).flat_map(|node| node.waiting_for.clone());
            let awaited = Vec::from_iter(BTreeSet::from_iter(awaited));
            let whom = if awaited.is_empty() {
                String::new()
            } else {
                format!(", and waits for {}", list(&awaited))
            };
            Finding::new(Condition::Waiting, format!("It takes no writes: it is yet to be migrated{whom}."))
                .advise(Advice::FinishMigration)
        } else if self.0.iter().any(|node| node.restoring) && !has_a_log {
            Finding::new(Condition::Waiting, "It takes no writes: the restored cluster has not begun.")
                .advise(Advice::FinishRestore)
        } else if self.0.iter().all(|node| node.state == State::Blank) {
            Finding::new(Condition::Blank, "No member that answers has data, or knows of a cluster.")
                .advise(Advice::Init { absent: self.absent() })
        } else {
            let mut finding = self.refusing_writes();
            finding.sentences.extend(self.repairs());
            // A repair that finds no source soon turns into a wait.
            for node in self.0.iter().filter(|node| node.state == State::Waiting && node.lacking_bytes > 0) {
                let bytes = format_size(node.lacking_bytes);
                finding.sentences.push(format!("{} has {bytes} left to fetch.", node.name));
            }
            finding
        }
    }

    /// Such a node answers here, and yet is absent for its peers, so what to do about it comes first.
    fn with_misplaced(&self, mut finding: Finding) -> Finding {
        let names = self.names(|node| node.misplaced.is_some());
        if !names.is_empty() {
            finding.note_trouble(format!("The others cannot find {}.", list(&names)));
        }
        let advice = |node: &&Status| {
            Some(Advice::FixAddress { member: node.name.clone(), words: node.misplaced.clone()? })
        };
        finding.advice.splice(..0, self.0.iter().filter_map(advice));
        finding
    }

    fn with_overloads(&self, mut finding: Finding) -> Finding {
        let overloads = || self.0.iter().flat_map(|node| &node.overloads);
        for cause in BTreeSet::from_iter(overloads().map(|overload| overload.cause)) {
            let members = self.names(|node| node.overloads.iter().any(|overload| overload.cause == cause));
            let sources =
                overloads().filter(|overload| overload.cause == cause).flat_map(|it| it.source.clone());
            let sources = Vec::from_iter(BTreeSet::from_iter(sources));
            let what = match cause {
                OverloadCause::Connections => "too many connections",
                OverloadCause::Requests => "too many requests",
                OverloadCause::UnreadAnswers => "answers that are not read",
                OverloadCause::Work => "work that has taken seconds",
            };
            let from = if sources.is_empty() { String::new() } else { format!(", from {}", list(&sources)) };
            finding.condition = finding.condition.min(Condition::Overloaded);
            finding.sentences.push(format!("There is overload on {}: {what}{from}.", list(&members)));
            finding.advice.push(Advice::ReduceLoad { cause, members, sources });
        }
        finding
    }

    fn taking_writes(&self, leader: &Status) -> Finding {
        let mut finding =
            Finding::new(Condition::Healthy, format!("It takes writes, and {} leads.", leader.name));
        // The followers then seem to lag, and too few to keep up.
        if has_slow_link(leader) {
            finding.note_trouble(format!(
                "Writes are slow, or fail, because the link of {} is slow.",
                leader.name
            ));
            finding.advice.push(Advice::MendSlowLink { member: leader.name.clone() });
        } else if let Some(slow) = leader.slow_writes {
            finding.note_slow_writes(slow);
        }
        if leader.on_keepers {
            finding.note_trouble("Writes are quick only because the keepers stand in.".into());
        }
        let (unstarted, absent): (Vec<_>, Vec<_>) =
            self.absent_members().partition(|member| member.name.is_empty());
        if !absent.is_empty() {
            let absent = Vec::from_iter(absent.into_iter().map(label));
            finding.note_trouble(format!("No answer from {}.", list(&absent)));
            finding.advice.push(Advice::Restart { members: absent });
        }
        if !unstarted.is_empty() {
            let addresses = Vec::from_iter(unstarted.into_iter().map(label));
            finding.note_trouble(format!("A member was added at {}, and has not started.", list(&addresses)));
            finding.advice.push(Advice::StartNewMember { addresses });
        }
        for away in BTreeSet::from_iter(self.0.iter().flat_map(|node| &node.away)) {
            finding.note_trouble(format!(
                "{away} is on record as away, and counts again once it has caught up."
            ));
        }
        // The next member of a rolling restart must not be stopped before these can stand in for it.
        let is_unready = |node: &Status| node.state == State::Serving && self.is_voter(node) && !node.counts;
        let fetching = self.names(|node| is_unready(node) && node.lacking_bytes > 0);
        if !fetching.is_empty() {
            finding.note_trouble(format!(
                "Older log is still being fetched by {}, so replace no other member yet.",
                list(&fetching)
            ));
        }
        let uncounted = self.names(|node| is_unready(node) && node.lacking_bytes == 0);
        if !uncounted.is_empty() && !has_slow_link(leader) {
            finding.note_trouble(format!("The leader does not count {} in quorums yet.", list(&uncounted)));
        }
        self.note_changes(&mut finding);
        self.repairs().into_iter().for_each(|sentence| finding.note_trouble(sentence));
        let failing = self.names(has_failing_disk);
        if !failing.is_empty() {
            finding.advice.push(Advice::ReplaceDisk { members: failing });
        }
        let unmigrated = self.names(|node| node.migrating);
        if !unmigrated.is_empty() {
            finding.note_trouble(format!("A migration has been begun on {} alone.", list(&unmigrated)));
            finding.advice.push(Advice::FinishMigration);
        }
        let cut_off = self.names(|node| node.waiting_for.contains(&leader.name) && !node.migrating);
        if !cut_off.is_empty() {
            finding.note_trouble(format!("The leader is not heard by {}.", list(&cut_off)));
            finding.advice.push(Advice::CheckLinks { members: cut_off });
        }
        let halted = self.names(|node| node.loss.is_some());
        if !halted.is_empty() {
            finding.advice.push(Advice::StartAfresh { members: halted });
        }
        let full = self.names(|node| node.disk_full);
        if !full.is_empty() {
            finding.note_trouble(format!("The disk is full on {}.", list(&full)));
            finding.advice.push(Advice::MakeRoom { members: full });
        }
        let members = self.names(is_renewal_overdue);
        if !members.is_empty() {
            finding.note_trouble(format!("The certificate of {} is running out.", list(&members)));
            finding.advice.push(Advice::RenewCertificate { members });
        }
        if leader.is_over_quota() {
            let quota = format_size(leader.quota_bytes);
            finding.note_trouble(format!(
                "Its keys fill its quota of {quota}, so writes that add to them are refused."
            ));
            finding.advice.push(Advice::FreeQuota);
        }
        finding
    }

    /// A learner that is meant to stay one is no trouble.
    fn note_changes(&self, finding: &mut Finding) {
        for member in self.members().iter().filter(|member| !member.name.is_empty()) {
            let (name, lag) =
                (&member.name, member.lag_bytes.map(|bytes| format!(", {} behind", format_size(bytes))));
            let lag = lag.unwrap_or_default();
            match member.kind {
                MemberKind::Voter => {}
                MemberKind::Joining => finding.note_trouble(format!("{name} is becoming a voter.")),
                MemberKind::Leaving => finding.note_trouble(format!("{name} is being removed.")),
                MemberKind::Learner if member.promote => {
                    finding.note_trouble(format!("{name} will vote once it has caught up{lag}."))
                }
                MemberKind::Learner => finding.sentences.push(format!("{name} is a learner{lag}.")),
            }
        }
    }

    /// The ways out of a wait for members that do not answer, the cheapest first. Only the last can give anything up.
    fn waiting_for_absent(&self, why: &str, members: Vec<String>) -> Finding {
        let awaited = self.absent_members().filter(|member| members.contains(&label(member)));
        let addresses = awaited.map(|member| member.address.clone()).collect();
        Finding::new(Condition::Waiting, format!("It takes no writes: {why} {}.", list(&members)))
            .advise(Advice::BringBack { members })
            .advise(Advice::StartBlank { addresses })
            .advise(Advice::Recover)
    }

    /// The nodes that run on other directories than the ones on record.
    fn unmounted(&self) -> Vec<String> {
        let is_on_record = |node: &Status| {
            self.members()
                .iter()
                .any(|member| member.address == node.address && member.directory == node.directory)
        };
        self.names(|node| !is_on_record(node))
    }

    fn lost(&self, loss: &Loss) -> Finding {
        Finding::new(Condition::Lost, format!("It has stopped: {}.", loss.reason)).advise(match loss.cause {
            LossCause::NoIntactCopy => Advice::FindOldDisks,
            LossCause::KeepersRestarted => Advice::AcceptDoubt,
            LossCause::Unproven => Advice::AcceptBlackout,
            LossCause::OtherDirectories => Advice::MountDisks { members: self.unmounted() },
            LossCause::TwoHistories => Advice::ChooseHistory,
            LossCause::ForcedRecovery => Advice::FinishRecover,
        })
    }

    fn refusing_writes(&self) -> Finding {
        let (absent, full, awaited) = (self.absent(), self.names(|node| node.disk_full), self.waiting_for());
        let needed: Vec<_> = awaited.iter().filter(|name| absent.contains(name)).cloned().collect();
        let keepers = self.newest().into_iter().flat_map(|node| &node.keepers).map(|it| it.name.clone());
        let keepers = Vec::from_iter(keepers.filter(|name| awaited.contains(name)));
        let absent_leader =
            self.0.iter().find_map(|node| node.leader.clone().filter(|name| absent.contains(name)));
        let votes = |member: &&MemberStatus| member.kind != MemberKind::Learner;
        let absent_voters = Vec::from_iter(self.absent_members().filter(votes).map(label));
        // A node that is merely cut off does not wait for itself.
        let mut unmounted = self.names(|node| node.waiting_for.contains(&node.name));
        unmounted.retain(|name| self.unmounted().contains(name));
        let failing = self.names(has_failing_disk);
        let failing_voters = self.names(|node| has_failing_disk(node) && self.is_voter(node));
        let is_half = |count: usize| 2 * count >= self.members().iter().filter(votes).count();
        let restoring = self.names(|node| node.restoring);
        let is_restored = |id| id != 0 && self.0.iter().any(|node| node.cluster_id == id);
        let unpacking = self.names(|node| is_restored(node.restored_cluster_id));
        let no_writes =
            |condition, why: String| Finding::new(condition, format!("It takes no writes: {why}."));
        let mut finding = if !needed.is_empty() {
            self.waiting_for_absent("it waits for", needed)
        } else if !keepers.is_empty() {
            no_writes(Condition::Waiting, format!("it waits for its keepers, {}", list(&keepers)))
                .advise(Advice::Recover)
        } else if let Some(leader) = absent_leader {
            let summary =
                format!("{leader} is said to lead, but does not answer here, so writes cannot be confirmed.");
            Finding::new(Condition::Unreachable, summary).advise(Advice::AskLeader { leader })
        } else if is_half(absent_voters.len()) {
            self.waiting_for_absent("no answer from", absent_voters)
        } else if failing.iter().any(|name| awaited.contains(name))
            || is_half(absent_voters.len() + failing_voters.len())
        {
            no_writes(Condition::Waiting, format!("it waits for the disk of {}", list(&failing)))
                .or_bring_back(absent_voters)
        } else if !unmounted.is_empty() {
            no_writes(
                Condition::Waiting,
                format!("it waits for the disks on record for {}", list(&unmounted)),
            )
            .advise(Advice::MountDisks { members: unmounted })
        } else if unpacking.iter().any(|name| awaited.contains(name)) {
            let why = format!("the restored cluster waits for {} to unpack the backup", list(&unpacking));
            no_writes(Condition::Waiting, why).advise(Advice::LetUnpack { members: unpacking })
        } else if restoring.iter().any(|name| awaited.contains(name)) {
            let why = format!(
                "the old cluster waits for {}, where a backup was restored. To keep the old cluster, put its directories back",
                list(&restoring)
            );
            no_writes(Condition::Waiting, why).advise(Advice::FinishRestore)
        } else if !awaited.is_empty() && self.repairs().is_empty() && full.is_empty() {
            let why = format!("members wait for {}, which can be reached from here", list(&awaited));
            no_writes(Condition::Waiting, why).advise(Advice::CheckNetwork)
        } else if !full.is_empty() {
            no_writes(Condition::Full, format!("the disk is full on {}", list(&full)))
                .advise(Advice::MakeRoom { members: full })
                .or_bring_back(absent_voters)
        } else {
            Finding::new(Condition::Recovering, "It takes no writes yet, and is on its way back by itself.")
        };
        if !keepers.is_empty() {
            finding.advice.insert(0, Advice::BringBackKeepers { keepers });
        }
        if !failing.is_empty() {
            finding.advice.insert(0, Advice::MendDisk { members: failing });
        }
        finding
    }

    /// A sentence for each member that is being repaired, with how far it has come.
    fn repairs(&self) -> Vec<String> {
        let sentence = |node: &&Status| {
            let doing = match node.state {
                State::Recovering if node.learner && !self.is_voter(node) => return None,
                State::Recovering if node.learner => {
                    "is on a new directory, and counts once the others have admitted it"
                }
                State::Recovering => "is recovering",
                State::Repairing if has_failing_disk(node) => "has a disk that fails",
                State::Repairing if node.damage.is_empty() && node.lacking_bytes > 0 => "is catching up",
                State::Repairing => "is repairing its damage",
                State::Blank => "is blank",
                State::Lost => "reports a loss",
                State::Waiting if self.0.iter().any(|node| node.takes_writes) => "is waiting",
                State::Serving if !node.damage.is_empty() => "has damage",
                State::Serving if node.takes_writes && !node.loaded => "is reading its values",
                State::Serving if node.role == Role::Leader && !node.loaded => "is loading its keys",
                State::Waiting | State::Serving | State::Removed => return None,
            };
            Some(match (node.lacking_bytes, node.loading) {
                (0, Some(LoadProgress { read_bytes, total_bytes })) if node.state == State::Serving => {
                    let (read, total) = (format_size(read_bytes), format_size(total_bytes));
                    format!("{} {doing}, and has read {read} of {total}.", node.name)
                }
                (0, _) => format!("{} {doing}.", node.name),
                (bytes, _) => format!("{} {doing}, with {} left to fetch.", node.name, format_size(bytes)),
            })
        };
        self.0.iter().filter_map(sentence).collect()
    }

    fn names(&self, test: impl Fn(&Status) -> bool) -> Vec<String> {
        self.0.iter().filter(|node| test(node)).map(|node| node.name.clone()).collect()
    }

    /// The leader, or else the node that is furthest on.
    fn newest(&self) -> Option<&Status> {
        self.0.iter().copied().max_by_key(|node| (node.takes_writes, node.commit_index))
    }

    fn members(&self) -> &[MemberStatus] {
        self.newest().map_or(&[], |node| &node.members)
    }

    /// The leader knows that before the node does.
    fn is_removed(&self, node: &Status) -> bool {
        let has_left_out = |leader: &&Status| leaves_out(leader, node) && leader.term >= node.term;
        rivals(&self.0).is_none()
            && (node.removed || (node.misplaced.is_none() && self.0.iter().any(has_left_out)))
    }

    fn is_voter(&self, node: &Status) -> bool {
        self.members().iter().any(|member| member.address == node.address && member.kind == MemberKind::Voter)
    }

    fn absent_members(&self) -> impl Iterator<Item = &MemberStatus> {
        self.members().iter().filter(|member| self.0.iter().all(|node| node.address != member.address))
    }

    fn absent(&self) -> Vec<String> {
        self.absent_members().map(label).collect()
    }

    fn waiting_for(&self) -> Vec<String> {
        let names: BTreeSet<_> = self.0.iter().flat_map(|node| &node.waiting_for).collect();
        names.into_iter().cloned().collect()
    }
}

fn has_failing_disk(node: &Status) -> bool {
    node.damage.iter().any(|damage| matches!(damage, Damage::Disk { .. }))
}

/// A member that has not started has no name.
fn label(member: &MemberStatus) -> String {
    if member.name.is_empty() { &member.address } else { &member.name }.clone()
}

#[cfg(test)]
mod tests;
