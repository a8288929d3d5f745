//! From what each node says to what is wrong with the cluster, and what a person must do about it.

use super::Answer;
use caulk_node::{Damage, Loss, Role, State, Status};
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
    /// It takes writes, but a member is absent or being mended.
    Degraded,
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
    /// What a person must do, if anything.
    pub action: Option<String>,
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

type Finding = (Condition, String, Option<String>);

pub(super) fn diagnose(cluster: Option<String>, answers: Vec<Answer>) -> Report {
    let heard = Heard(answers.iter().filter_map(|answer| answer.status.as_ref().ok()).collect());
    let (condition, summary, action) = heard.with_misplaced(heard.finding());
    let waiting_for = heard.waiting_for();
    let node = |Answer { endpoint, status }| NodeReport {
        endpoint: endpoint.to_string(),
        error: status.as_ref().err().cloned(),
        status: status.ok(),
    };
    let nodes = answers.into_iter().map(node).collect();
    Report {
        cluster,
        condition,
        takes_writes: condition >= Condition::Degraded,
        summary,
        action,
        waiting_for,
        nodes,
    }
}

struct Heard<'a>(Vec<&'a Status>);

impl Heard<'_> {
    fn finding(&self) -> Finding {
        let clusters: BTreeSet<_> = self.0.iter().map(|node| node.cluster_id).filter(|&id| id != 0).collect();
        if self.0.is_empty() {
            let action = "Check the endpoints and any TLS flags, and start the nodes.";
            (Condition::Unreachable, "No member answers.".into(), Some(action.into()))
        } else if clusters.len() > 1 {
            let summary = format!("These endpoints belong to {} different clusters.", clusters.len());
            (Condition::Mixed, summary, Some("Check the endpoints, and each node's --data-dir.".into()))
        } else if let Some(leader) =
            self.0.iter().filter(|node| node.takes_writes).max_by_key(|node| node.term)
        {
            self.taking_writes(leader)
        } else if let Some(loss) =
            self.0.iter().filter_map(|node| node.loss.as_ref()).max_by_key(|loss| loss.certain)
        {
            lost(loss)
        } else if self.0.iter().all(|node| node.state == State::Blank) {
            self.blank()
        } else {
            self.refusing_writes()
        }
    }

    /// Such a node answers here, and yet is absent for its peers, so what to do about it comes first.
    fn with_misplaced(&self, (condition, summary, action): Finding) -> Finding {
        let names = self.names(|node| node.misplaced.is_some());
        if names.is_empty() {
            return (condition, summary, action);
        }
        let advice = self.0.iter().filter_map(|node| node.misplaced.clone());
        (
            condition.min(Condition::Degraded),
            format!("{summary} The others cannot find {}.", list(&names)),
            Some(advice.chain(action).collect::<Vec<_>>().join(" ")),
        )
    }

    fn taking_writes(&self, leader: &Status) -> Finding {
        let (absent, full) = (self.absent(), self.names(|node| node.disk_full));
        let (mut troubles, mut actions) = (self.mending(), Vec::new());
        if !absent.is_empty() {
            troubles.insert(0, format!("No answer from {}.", list(&absent)));
            actions
                .push(format!("Bring back {}, with the old data directory or an empty one.", list(&absent)));
        }
        let failing = self.names(has_failing_disk);
        if !failing.is_empty() {
            actions.push(format!("If this lasts, replace the disk of {}.", list(&failing)));
        }
        let cut_off = self.names(|node| node.waiting_for.contains(&leader.name));
        if !cut_off.is_empty() {
            troubles.push(format!("The leader is not heard by {}.", list(&cut_off)));
            actions.push(format!(
                "If this lasts, read the log of {}, and check the network between the peer ports. A machine \
                 that has been replaced is never heard again: stop it.",
                list(&cut_off)
            ));
        }
        if !full.is_empty() {
            troubles.push(format!("The disk is full on {}.", list(&full)));
            actions.push(make_room(&full));
        }
        let condition = if troubles.is_empty() { Condition::Healthy } else { Condition::Degraded };
        troubles.insert(0, format!("It takes writes, and {} leads.", leader.name));
        (condition, troubles.join(" "), (!actions.is_empty()).then(|| actions.join(" ")))
    }

    fn blank(&self) -> Finding {
        let absent = self.absent();
        let action = if absent.is_empty() {
            "If this is a new cluster, run `caulk init`. If it once held data, look for its disks first."
                .into()
        } else {
            format!("Start {}. If all are blank and the cluster is new, run `caulk init`.", list(&absent))
        };
        (Condition::Blank, "No member that answers has data, or knows of a cluster.".into(), Some(action))
    }

    fn refusing_writes(&self) -> Finding {
        let (absent, full, awaited) = (self.absent(), self.names(|node| node.disk_full), self.waiting_for());
        let needed: Vec<_> = awaited.iter().filter(|name| absent.contains(name)).cloned().collect();
        let summary = |first: String| [vec![first], self.mending()].concat().join(" ");
        let bring_back = |names: &[String]| {
            let last_resort = "If that can never be, `caulk recover` says what going on would risk.";
            Some(format!("Bring back {}, and delete nothing. {last_resort}", list(names)))
        };
        if !needed.is_empty() {
            (
                Condition::Waiting,
                summary(format!("It takes no writes: it waits for {}.", list(&needed))),
                bring_back(&needed),
            )
        } else if let Some(leader) =
            self.0.iter().find_map(|node| node.leader.as_ref().filter(|&name| absent.contains(name)))
        {
            let summary =
                format!("{leader} is said to lead, but does not answer here, so writes cannot be confirmed.");
            (Condition::Unreachable, summary, Some(format!("Ask again, with {leader} among the endpoints.")))
        } else if absent.len() > self.0[0].members.len() / 2 {
            (
                Condition::Waiting,
                summary(format!("It takes no writes: no answer from {}.", list(&absent))),
                bring_back(&absent),
            )
        } else if !awaited.is_empty() && self.mending().is_empty() {
            let summary = format!(
                "It takes no writes: members wait for {}, which can be reached from here.",
                list(&awaited)
            );
            (
                Condition::Waiting,
                summary,
                Some("If this lasts, check the network between the peer ports.".into()),
            )
        } else if !full.is_empty() {
            (
                Condition::Full,
                summary(format!("It takes no writes: the disk is full on {}.", list(&full))),
                Some(make_room(&full)),
            )
        } else {
            (
                Condition::Recovering,
                summary("It takes no writes yet, and is on its way back by itself.".into()),
                None,
            )
        }
    }

    /// A sentence for each member that is being mended, with how far it has come.
    fn mending(&self) -> Vec<String> {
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
            Some(match node.lacking_bytes {
                0 => format!("{} {doing}.", node.name),
                bytes => format!("{} {doing}, with {} left to fetch.", node.name, format_size(bytes)),
            })
        };
        self.0.iter().filter_map(sentence).collect()
    }

    fn names(&self, test: impl Fn(&Status) -> bool) -> Vec<String> {
        self.0.iter().filter(|node| test(node)).map(|node| node.name.clone()).collect()
    }

    fn absent(&self) -> Vec<String> {
        let present = self.names(|_| true);
        self.0[0].members.iter().filter(|name| !present.contains(name)).cloned().collect()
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
    let summary = format!("It has stopped: {}.", reason(loss));
    let action = match loss.first {
        0 => "Unless `caulk recover` is still running, run it again.",
        _ if loss.reason.starts_with("two histories") => {
            "Copy every data directory. `caulk recover` then says which history it would keep."
        }
        _ => {
            "Delete nothing. If a member's old disk can be found, put it back. Otherwise `caulk recover` says \
             what can be kept."
        }
    };
    (Condition::Lost, summary, Some(action.into()))
}

/// Less the node's advice, since a report gives its own.
pub fn reason(loss: &Loss) -> &str {
    loss.reason.split_once(';').map_or(&loss.reason, |(reason, _)| reason)
}

fn make_room(full: &[String]) -> String {
    format!("Make room on {}, but not by deleting caulk's files.", list(full))
}

pub fn list(names: &[String]) -> String {
    match names {
        [most @ .., last] if !most.is_empty() => format!("{} and {last}", most.join(", ")),
        _ => names.concat(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_server::Url;

    /// A serving cluster that n1 leads, of which the first `answering` answer, after `change`.
    fn report(answering: usize, change: impl FnOnce(&mut [Status])) -> Report {
        let members: Vec<_> = (1..=5).map(|n| format!("n{n}")).collect();
        let node = |name: &String| Status {
            name: name.clone(),
            members: members.clone(),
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
    fn a_loss_names_its_entries() {
        let report = report(5, |nodes| {
            nodes[0].takes_writes = false;
            nodes[3].loss =
                Some(Loss { certain: true, first: 9, last: Some(9), reason: "entry 9 is lost".into() });
        });
        assert_eq!(report.summary, "It has stopped: entry 9 is lost.");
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
