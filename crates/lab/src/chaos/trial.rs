//! One cluster under chaos, and the demands that are made of it.

use super::Report;
use crate::clients::Clients;
use crate::cluster::{Cluster, Link, PROMISED_RECOVERY, poll};
use crate::disk::Rng;
use crate::disk::damage::Backup;
use anyhow::anyhow;
use caulk_node::{Loss, Role};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

pub enum Failure {
    /// A broken promise, a process that ended by itself, or anything else that kept the check from passing.
    Violation(anyhow::Error),
    NeedlessRefusal(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Failure {
        Failure::Violation(error)
    }
}

pub struct Trial<'a> {
    pub cluster: Cluster,
    pub rng: Rng,
    /// `--fsync-window`.
    pub window: Duration,
    /// Whether it meets what a real fleet does: labels, silent failures, long absences and changes of members.
    pub is_fleet: bool,
    /// Each node's `--rack`, if they have any.
    pub racks: &'static [&'static str],
    /// The same for the keepers, if there are any.
    pub keeper_racks: &'static [&'static str],
    pub backups: BTreeMap<usize, Backup>,
    pub round: Round,
    pub clients: Clients,
    pub report: &'a Mutex<Report>,
}

/// What has happened since the cluster was last whole.
#[derive(Default)]
pub struct Round {
    /// Nodes whose disks have lost or garbled something.
    pub harmed: BTreeSet<usize>,
    /// Those of them that did more than drop writes.
    pub ruined: BTreeSet<usize>,
    /// Those of them that were harmed as they ran, and may not know it yet.
    pub unaware: BTreeSet<usize>,
    /// The change of members that an outage has just interrupted.
    pub change: Option<Change>,
    /// The first entries of losses that were rightly reported.
    pub excused: Vec<u64>,
    /// Three that went on alone have all lost power, and may have forgotten.
    pub lone_trio_forgot: bool,
    /// All have lost power, and only a minority may have forgotten.
    pub all_went_dark: bool,
    /// A bare majority that committed with the keepers has lost power, and so have both of those.
    pub kept_majority_went_dark: bool,
    /// Whether one of them was ended with `caulk recover`.
    pub was_recovered: bool,
    pub losses_reported_before: u64,
    /// The same count as of a `caulk recover` that followed no report. Clients are told of a loss while that runs.
    pub losses_reported_at_fence: Option<u64>,
    /// Those that the nodes began it on.
    pub directories: Vec<Option<String>>,
    /// Keepers whose directories have been wiped, or put back from a copy.
    pub replaced_keepers: BTreeSet<usize>,
}

pub struct Change {
    /// The one that is being removed or promoted.
    pub node: usize,
    /// Whether it counted in quorums when the outage began.
    pub counted: bool,
}

/// What a cluster does when writes are due.
enum Answer {
    Write(Duration),
    Loss(Loss),
    AwaitsDisks,
}

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

impl Trial<'_> {
    /// Promise 5 applies from this moment.
    pub fn require_writes(&mut self, when: &str) -> Result<(), Failure> {
        self.announce(format_args!("writes are due: {when}"));
        let due = Instant::now();
        let answer = || {
            if self.clients.wrote_since(due) {
                Some(Answer::Write(due.elapsed()))
            } else {
                self.reported_loss()
                    .map(Answer::Loss)
                    .or_else(|| self.awaits_disks().then_some(Answer::AwaitsDisks))
            }
        };
        let took = match poll(PROMISED_RECOVERY, answer) {
            Some(Answer::Write(took)) => Ok(took),
            Some(Answer::AwaitsDisks) => self.give_up_disks(),
            Some(Answer::Loss(loss)) if self.cannot_be_denied(&loss) => {
                self.tally("three that ran alone cannot deny a loss");
                self.round.excused.push(loss.first);
                self.force_recovery()
            }
            Some(Answer::Loss(loss)) if self.noise_leaves_a_doubt(&loss) => {
                self.tally("noise beside a harmed minority leaves a doubt");
                self.report.lock().correct_refusals += 1;
                self.round.excused.push(loss.first);
                self.force_recovery()
            }
            Some(Answer::Loss(loss)) if self.three_of_four_forgot(&loss) => {
                self.tally("three of four voters cannot deny a loss");
                self.report.lock().correct_refusals += 1;
                self.round.excused.push(loss.first);
                self.force_recovery()
            }
            Some(Answer::Loss(loss)) if self.is_the_price_of_keepers(&loss) => {
                self.tally("a majority and its keepers cannot rule out a loss");
                self.report.lock().correct_refusals += 1;
                self.round.excused.push(loss.first);
                self.force_recovery()
            }
            Some(Answer::Loss(loss)) => {
                self.excuse(&loss)?;
                self.wipe_the_harmed()
            }
            None => Err(self.no_write()),
        };
        let took = took.map_err(|error| Failure::NeedlessRefusal(error.context(format!("after {when}"))))?;
        let slowest = &mut self.report.lock().slowest_resumption_s;
        *slowest = slowest.max(took.as_secs_f64());
        Ok(())
    }

    pub fn no_write(&self) -> anyhow::Error {
        anyhow!("no write in time; the last error: {}", self.clients.progress().last_error)
    }

    /// Lets up to this much time pass, and then looks for a damaged node that leads or campaigns, and for a loss.
    pub fn wait_and_check(&mut self, most_millis: u64) -> Result<(), Failure> {
        std::thread::sleep(Duration::from_millis(self.rng.u64(..most_millis)));
        for node in self.cluster.all() {
            if let Ok(status) = self.cluster[node].status()
                && status.role != Role::Follower
                && !status.damage.is_empty()
            {
                return Err(anyhow!("a node with known damage is no follower: {status:?}").into());
            }
        }
        self.reported_loss().map_or(Ok(()), |loss| self.excuse(&loss))
    }

    pub fn crash(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        if self.is_fleet && !nodes.is_empty() && self.rng.bool() {
            return self.crash_silently(nodes);
        }
        self.count_crashes(nodes).map(|()| self.cluster.crash(nodes))
    }

    pub fn crash_silently(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        self.tally("silent crash");
        self.count_crashes(nodes).map(|()| self.cluster.crash_silently(nodes))
    }

    /// In a fleet, half of the links that would merely stall drop their packets.
    pub fn pick_link(&mut self, choices: &[Link]) -> Link {
        let link = pick(&mut self.rng, choices);
        if link == Link::Stalled && self.is_fleet && self.rng.bool() { Link::Silent } else { link }
    }

    fn count_crashes(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        for &node in nodes {
            self.cluster[node].check_alive()?;
            self.report.lock().crashes += u64::from(self.cluster[node].pid().is_some());
        }
        Ok(())
    }

    pub fn tally(&self, fault: &'static str) {
        *self.report.lock().faults.entry(fault).or_default() += 1;
    }

    /// Writes a line into every node's log.
    pub fn announce(&self, what: impl std::fmt::Display) {
        self.cluster.all().into_iter().for_each(|node| self.cluster[node].note(&what));
    }
}
