//! From what each node says to what is wrong with the cluster, and what a person must do about it.

use super::advice::Advice;
use super::warning::{Warning, warnings};
use super::{Answer, list};
use caulk_node::{Damage, LoadProgress, Loss, LossCause, OverloadCause, Role, State, Status};
use caulk_server::units::format_size;
use serde::Serialize;
use std::collections::BTreeSet;

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Lost,
    /// The endpoints are not of one cluster.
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
    pub waiting_for: Vec<String>,
    pub nodes: Vec<NodeReport>,
}

#[derive(Debug, Serialize)]
pub struct NodeReport {
    pub endpoint: String,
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
    fn note_trouble(&mut self, sentence: String) {
        self.condition = self.condition.min(Condition::Degraded);
        self.sentences.push(sentence);
    }
}

pub(super) fn diagnose(cluster: Option<String>, answers: Vec<Answer>) -> Report {
    let heard = Heard(answers.iter().filter_map(|answer| answer.status.as_ref().ok()).collect());
    let Finding { condition, sentences, advice } =
        heard.with_overloads(heard.with_misplaced(heard.finding()));
    let (waiting_for, warnings) = (heard.waiting_for(), warnings(&heard.0));
    let words: Vec<_> = advice.iter().map(Advice::to_string).collect();
    let node = |Answer { endpoint, status }| NodeReport {
        endpoint: endpoint.to_string(),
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
        warnings,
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
        if self.0.is_empty() {
            Finding::new(Condition::Unreachable, "No member answers.").advise(Advice::StartNodes)
        } else if clusters.len() > 1 {
            let summary = format!("These endpoints belong to {} different clusters.", clusters.len());
            Finding::new(Condition::Mixed, summary).advise(Advice::CheckDataDirectories)
        } else if let Some(leader) = leader {
            self.taking_writes(leader)
        } else if let Some(loss) = loss {
            lost(loss)
        } else if self.0.iter().all(|node| node.state == State::Blank) {
            Finding::new(Condition::Blank, "No member that answers has data, or knows of a cluster.")
                .advise(Advice::Init { absent: self.absent() })
        } else {
            let mut finding = self.refusing_writes();
            finding.sentences.extend(self.repairs());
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
        let absent = self.absent();
        if !absent.is_empty() {
            finding.note_trouble(format!("No answer from {}.", list(&absent)));
            finding.advice.push(Advice::Restart { members: absent });
        }
        self.repairs().into_iter().for_each(|sentence| finding.note_trouble(sentence));
        let failing = self.names(has_failing_disk);
        if !failing.is_empty() {
            finding.advice.push(Advice::ReplaceDisk { members: failing });
        }
        let cut_off = self.names(|node| node.waiting_for.contains(&leader.name));
        if !cut_off.is_empty() {
            finding.note_trouble(format!("The leader is not heard by {}.", list(&cut_off)));
            finding.advice.push(Advice::CheckLinks { members: cut_off });
        }
        let full = self.names(|node| node.disk_full);
        if !full.is_empty() {
            finding.note_trouble(format!("The disk is full on {}.", list(&full)));
            finding.advice.push(Advice::MakeRoom { members: full });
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

    fn refusing_writes(&self) -> Finding {
        let (absent, full, awaited) = (self.absent(), self.names(|node| node.disk_full), self.waiting_for());
        let needed: Vec<_> = awaited.iter().filter(|name| absent.contains(name)).cloned().collect();
        let absent_leader =
            self.0.iter().find_map(|node| node.leader.clone().filter(|name| absent.contains(name)));
        let no_writes =
            |condition, why: String| Finding::new(condition, format!("It takes no writes: {why}."));
        if !needed.is_empty() {
            no_writes(Condition::Waiting, format!("it waits for {}", list(&needed)))
                .advise(Advice::BringBack { members: needed })
        } else if let Some(leader) = absent_leader {
            let summary =
                format!("{leader} is said to lead, but does not answer here, so writes cannot be confirmed.");
            Finding::new(Condition::Unreachable, summary).advise(Advice::AskLeader { leader })
        } else if absent.len() > self.0[0].members.len() / 2 {
            no_writes(Condition::Waiting, format!("no answer from {}", list(&absent)))
                .advise(Advice::BringBack { members: absent })
        } else if !awaited.is_empty() && self.repairs().is_empty() {
            let why = format!("members wait for {}, which can be reached from here", list(&awaited));
            no_writes(Condition::Waiting, why).advise(Advice::CheckNetwork)
        } else if !full.is_empty() {
            no_writes(Condition::Full, format!("the disk is full on {}", list(&full)))
                .advise(Advice::MakeRoom { members: full })
        } else {
            Finding::new(Condition::Recovering, "It takes no writes yet, and is on its way back by itself.")
        }
    }

    /// A sentence for each member that is being repaired, with how far it has come.
    fn repairs(&self) -> Vec<String> {
        let sentence = |node: &&Status| {
            let doing = match node.state {
                State::Recovering => "is recovering",
                State::Repairing if has_failing_disk(node) => "has a disk that fails",
                State::Repairing => "is repairing its damage",
                State::Blank => "is blank",
                State::Lost => "reports a loss",
                State::Waiting if self.0.iter().any(|node| node.takes_writes) => "is waiting",
                State::Serving if !node.damage.is_empty() => "has damage",
                State::Serving if node.role == Role::Leader && !node.loaded => "is loading its keys",
                State::Waiting | State::Serving => return None,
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

    fn absent(&self) -> Vec<String> {
        let present = self.names(|_| true);
        self.0[0].member_names().into_iter().filter(|name| !present.contains(name)).collect()
    }

    fn waiting_for(&self) -> Vec<String> {
        let names: BTreeSet<_> = self.0.iter().flat_map(|node| &node.waiting_for).collect();
        names.into_iter().cloned().collect()
    }
}

fn has_failing_disk(node: &Status) -> bool {
    node.damage.iter().any(|damage| matches!(damage, Damage::Disk { .. }))
}

fn lost(loss: &Loss) -> Finding {
    Finding::new(Condition::Lost, format!("It has stopped: {}.", loss.reason)).advise(match loss.cause {
        LossCause::NoIntactCopy => Advice::FindOldDisks,
        LossCause::OtherDirectories => Advice::FindOldDisks,
        LossCause::TwoHistories => Advice::ChooseHistory,
        LossCause::ForcedRecovery => Advice::FinishRecover,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_node::MemberStatus;
    use caulk_server::Url;

    /// A serving cluster that n1 leads, of which the first `answering` answer, after `change`.
    fn report(answering: usize, change: impl FnOnce(&mut [Status])) -> Report {
        let members: Vec<_> = (1..=5).map(|n| format!("n{n}")).collect();
        let node = |name: &String| Status {
            name: name.clone(),
            members: members
                .iter()
                .map(|name| MemberStatus { name: name.clone(), ..Default::default() })
                .collect(),
            state: State::Serving,
            cluster_id: 7,
            takes_writes: name == "n1",
            ..Status::default()
        };
        let mut nodes: Vec<_> = members.iter().map(node).collect();
        change(&mut nodes);
        let answer = |(position, status)| Answer {
            endpoint: Url::loopback(1),
            status: if position < answering { Ok(status) } else { Err("refused".into()) },
        };
        diagnose(None, nodes.into_iter().enumerate().map(answer).collect())
    }

    #[test]
    fn a_repair_needs_no_one() {
        assert_eq!(report(5, |_| {}).condition, Condition::Healthy);
        let report =
            report(5, |nodes| (nodes[2].state, nodes[2].lacking_bytes) = (State::Repairing, 48_000_000));
        assert_eq!((report.condition, report.takes_writes, report.action), (Condition::Degraded, true, None));
        assert!(report.summary.ends_with("n3 is repairing its damage, with 48.0 MB left to fetch."));
    }

    #[test]
    fn overload_is_named_with_its_source_whether_or_not_writes_go_on() {
        let overload = |cause, source: Option<&str>| {
            vec![caulk_node::Overload { cause, source: source.map(Into::into) }]
        };
        let crowded =
            report(5, |nodes| nodes[1].overloads = overload(OverloadCause::Connections, Some("10.0.0.7")));
        assert_eq!((crowded.condition, crowded.takes_writes), (Condition::Overloaded, true));
        assert!(crowded.summary.ends_with("There is overload on n2: too many connections, from 10.0.0.7."));

        let busy = report(5, |nodes| {
            (nodes[0].takes_writes, nodes[0].overloads) = (false, overload(OverloadCause::Work, None))
        });
        assert!(
            !busy.takes_writes
                && matches!(busy.advice[..], [Advice::ReduceLoad { cause: OverloadCause::Work, .. }])
        );
    }

    #[test]
    fn a_failing_disk_needs_a_person() {
        let damage = vec![Damage::Disk { error: "a write failed".into() }];
        let report = report(5, |nodes| (nodes[2].state, nodes[2].damage) = (State::Repairing, damage));
        assert!(report.summary.ends_with("n3 has a disk that fails."));
        assert_eq!(report.action.unwrap(), "If this lasts, replace the disk of n3.");
    }

    #[test]
    fn a_member_that_hears_no_leader_is_not_healthy() {
        let report = report(5, |nodes| nodes[4].waiting_for = vec!["n1".into(), "n2".into()]);
        assert_eq!((report.condition, report.takes_writes), (Condition::Degraded, true));
        assert!(report.action.unwrap().starts_with("If this lasts, read the log of n5,"));
    }

    #[test]
    fn a_wait_names_the_members_to_bring_back() {
        let report = report(3, |nodes| {
            (nodes[0].takes_writes, nodes[2].state) = (false, State::Waiting);
            nodes[2].waiting_for = vec!["n4".into(), "n5".into()];
        });
        assert_eq!((report.condition, report.takes_writes), (Condition::Waiting, false));
        assert!(report.action.unwrap().starts_with("Bring back n4 and n5,"));
    }

    #[test]
    fn advice_about_a_loss_follows_its_cause_and_not_its_words() {
        for (cause, advice) in [
            (LossCause::NoIntactCopy, Advice::FindOldDisks),
            (LossCause::TwoHistories, Advice::ChooseHistory),
            (LossCause::ForcedRecovery, Advice::FinishRecover),
        ] {
            let report = report(5, |nodes| {
                nodes[0].takes_writes = false;
                let reason = "entry 9 is lost".into();
                nodes[3].loss = Some(Loss { certain: true, first: 9, last: Some(9), cause, reason });
            });
            assert_eq!(report.summary, "It has stopped: entry 9 is lost.");
            assert_eq!(report.advice, [advice]);
        }
    }

    #[test]
    fn a_warning_leaves_a_cluster_healthy() {
        let warnings = |racks: [Option<&str>; 5]| {
            let report = report(5, |nodes| {
                nodes.iter_mut().zip(racks).for_each(|(node, rack)| node.rack = rack.map(String::from))
            });
            assert_eq!(
                (report.condition, report.takes_writes, report.action),
                (Condition::Healthy, true, None)
            );
            report.warnings
        };
        let names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
        let [a, b, c] = ["a", "b", "c"].map(Some);
        assert_eq!(warnings([a, a, b, b, c]), []);
        assert_eq!(warnings([a, a, b, None, None]), [Warning::NoRackLabel { members: names(&["n4", "n5"]) }]);
        assert_eq!(
            warnings([a, b, a, c, a]),
            [Warning::CrowdedRack { rack: "a".into(), members: names(&["n1", "n3", "n5"]) }]
        );
    }

    #[test]
    fn nothing_else_passes_for_taking_writes() {
        let blank = |nodes: &mut [Status]| nodes.fill(Status { state: State::Blank, ..Status::default() });
        for (report, condition) in [
            (report(0, |_| {}), Condition::Unreachable),
            (report(5, |nodes| nodes[4].cluster_id = 8), Condition::Mixed),
            (report(5, blank), Condition::Blank),
            (report(2, |nodes| nodes[0].takes_writes = false), Condition::Waiting),
            (report(5, |nodes| nodes[0].takes_writes = false), Condition::Recovering),
            (report(5, |nodes| (nodes[0].takes_writes, nodes[0].disk_full) = (false, true)), Condition::Full),
        ] {
            assert_eq!((report.condition, report.takes_writes), (condition, false));
        }
    }
}
