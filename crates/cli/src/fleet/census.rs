//! Asks the members that a lock names, and holds their answers against it.

use super::scope::Scope;
use crate::asker::{Answer, Asker};
use crate::status::keepers::could_help;
use crate::status::{Condition, Report, diagnose, look};
use anyhow::{Context, Result};
use caulk_fleet::{Cluster, Founding, Lock, Member, Selection, Stage, Tls};
use caulk_node::{Damage, KeeperStatus, MemberKind, MemberStatus, State, Status};
use caulk_server::dial::{DialArgs, Login};
use caulk_server::units::parse_duration;
use caulk_server::{Url, token_digest};
use futures_util::future::join_all;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Before a cluster is said to wait. Together they are longer than the default `--fsync-window`.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];

#[derive(clap::Args)]
pub struct Reach {
    /// The authorities that the members' certificates come from [default: the fleet's]
    #[arg(long, env = "CAULK_CACERT", value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// The certificate to show. Founding needs an administrator's [default: the fleet's]
    #[arg(long, env = "CAULK_CERT", value_name = "FILE", requires = "key")]
    cert: Option<PathBuf>,
    /// The key of --cert
    #[arg(long, env = "CAULK_KEY", value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// The user to act as, where authentication is on. Others can see a command line, so prefer the variable
    #[arg(long, env = "CAULK_USER", value_name = "NAME:PASSWORD", hide_env_values = true)]
    user: Option<Login>,
    /// How long a member may take to answer
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "2s")]
    timeout: Duration,
}

impl Reach {
    pub fn dial_args(&self, tls: Option<&Tls>, endpoints: Vec<Url>) -> DialArgs {
        DialArgs {
            endpoints,
            cacert: self.cacert.clone().or(tls.map(|tls| (&tls.ca).into())),
            cert: self.cert.clone().or(tls.map(|tls| (&tls.cert).into())),
            key: self.key.clone().or(tls.map(|tls| (&tls.key).into())),
            user: self.user.clone(),
            cluster: None,
        }
    }

    pub fn asker(&self, tls: Option<&Tls>) -> Result<Asker> {
        let dialer = self.dial_args(tls, Vec::new()).dialer_for_many();
        Ok(Asker::new(
            dialer.context("cannot speak to the fleet; check --cacert, --cert and --key")?,
            self.timeout,
        ))
    }
}

/// One cluster at one moment.
pub struct Seen<'a> {
    pub lock: &'a Lock,
    pub name: &'a String,
    pub cluster: &'a Cluster,
    /// One for each of its members, and for the spare voter while a heal is taking that in.
    pub answers: Vec<(&'a Member, Result<Status, String>)>,
    /// And for each of its keepers.
    pub keepers: Vec<(&'a Member, Result<Status, String>)>,
    pub report: Report,
    selection: Selection<'a>,
}

/// What the members' answers make of the lock's record of a founding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    /// Nothing contradicts the recorded id.
    AsRecorded,
    Unfounded,
    /// It has this id, which the lock does not have yet.
    Unrecorded(u64),
    /// It was founded, and yet every member that answers is blank.
    Emptied,
    /// Members are of another cluster than the recorded one.
    Other,
}

pub async fn census<'a>(asker: &Asker, lock: &'a Lock, scope: &'a Scope) -> Vec<Seen<'a>> {
    let selected = lock.clusters.keys().filter(|name| scope.selection().takes(lock, name));
    let confirmed = |name| {
        look::confirmed(
            async move || Seen { selection: scope.selection(), ..see_settled(asker, lock, name).await },
            |seen| &seen.report,
        )
    };
    join_all(selected.map(confirmed)).await
}

/// Members that have just lost two peers wait for a moment, for a permit or an election. That needs nobody's help.
async fn see_settled<'a>(asker: &Asker, lock: &'a Lock, name: &'a String) -> Seen<'a> {
    let seen = see(asker, lock, name).await;
    let proven = seen.heard().filter(|(_, status)| status.proven).count();
    let waits = matches!(seen.report.condition, Condition::Waiting | Condition::Unreachable);
    if !waits || 2 * proven <= seen.cluster.planned().count() {
        return seen;
    }
    for pause in PAUSES {
        // The silent would cost another timeout. They are asked again only if the others still take no writes.
        let again = see_without(asker, lock, name, Some(&seen)).await;
        if again.leader().is_some() {
            return again;
        }
        tokio::time::sleep(pause).await;
    }
    see(asker, lock, name).await
}

pub fn client_url(lock: &Lock, member: &Member) -> Url {
    Url { tls: lock.tls.is_some(), host: lock.machine_of(member).address().into(), port: member.client_port }
}

pub async fn see<'a>(asker: &Asker, lock: &'a Lock, name: &'a String) -> Seen<'a> {
    see_without(asker, lock, name, None).await
}

/// A process runs beside its directory, where only another lock would put it. One in another folder has a `--data-dir` of its own.
pub fn is_beside(member: &Member, dir: impl AsRef<Path>) -> bool {
    let (own, dir) = (Path::new(&member.dir), dir.as_ref());
    dir != own && dir.parent() == own.parent()
}

/// The status of one process of the cluster `name`.
pub async fn ask(asker: &Asker, lock: &Lock, name: &str, member: &Member) -> Result<Status, String> {
    let status = asker.status(client_url(lock, member)).await.status?;
    if is_own(lock, name, member, &status) {
        Ok(status)
    } else {
        Err("a member of another cluster has its port".into())
    }
}

/// A process that was started from an older lock may still hold the port.
pub fn is_own(lock: &Lock, name: &str, member: &Member, status: &Status) -> bool {
    Founding::with_id(status.cluster_id) == lock.clusters[name].state
        || status.address == lock.peer_url(member)
            && status.token_digest == token_digest(&lock.token_of(name))
}

/// Whether `status` has a member or a keeper at `address`.
pub fn lists(status: &Status, address: &str) -> bool {
    status.members.iter().any(|it| it.address == address)
        || status.keepers.iter().any(|it| it.address == address)
}

/// A member that has been removed may still list itself. If it has led, its log may also be the longest, but ends in an earlier term.
pub fn best_informed<'a>(members: impl Iterator<Item = &'a Status>) -> Option<&'a Status> {
    members.max_by_key(|status| (status.last_term, status.last_index))
}

/// Whether the process says that its disk fails or hangs.
pub fn has_a_bad_disk(status: &Status) -> bool {
    status.disk_hangs || status.damage.iter().any(|it| matches!(it, Damage::Disk { .. }))
}

/// Whether a heal could use `spare`, by its own word. A replaced member that has come back keeps the ports which a later plan gave to that.
pub async fn stands_by(asker: &Asker, lock: &Lock, name: &str, spare: &Member) -> bool {
    let is_fit = |it: Status| !is_beside(spare, &it.data_dir) && !has_a_bad_disk(&it) && !it.disk_full;
    ask(asker, lock, name, spare).await.is_ok_and(is_fit)
}

/// Members that gave no answer in `silent_in` are taken to give none now.
async fn see_without<'a>(
    asker: &Asker,
    lock: &'a Lock,
    name: &'a String,
    silent_in: Option<&Seen<'_>>,
) -> Seen<'a> {
    let cluster = &lock.clusters[name];
    let ask = async |member: &'a Member| {
        let mut earlier = silent_in.iter().flat_map(|seen| seen.answers.iter().chain(&seen.keepers));
        if let Some((_, Err(error))) = earlier.find(|(it, _)| *it == member) {
            return (member, Err(error.clone()));
        }
        (member, ask(asker, lock, name, member).await)
    };
    let (mut answers, keepers) =
        tokio::join!(join_all(cluster.members.iter().map(ask)), join_all(cluster.keepers.iter().map(ask)));
    let heard = || answers.iter().flat_map(|(_, status)| status);
    let is_listed = |spare, word: Option<&Status>| word.is_some_and(|it| lists(it, &lock.peer_url(spare)));
    // Without a leader, the spare may know more than any other that is left.
    let may_be_in = |&spare: &&'a Member| {
        is_listed(spare, best_informed(heard())) || cluster.is_founded() && !heard().any(|it| it.takes_writes)
    };
    if let Some(spare) = cluster.spare_voter().filter(may_be_in) {
        let answer = ask(spare).await;
        let own = answer.1.iter().filter(|it| it.last_index > 0 && !is_beside(spare, &it.data_dir));
        if is_listed(spare, best_informed(heard().filter(|it| it.last_index > 0).chain(own))) {
            answers.push(answer);
        }
    }
    // A newcomer that nobody has added yet is blank by design, and says nothing about the cluster.
    let belongs = |member: &Member| {
        let (mut voters, address) = (answers.iter().flat_map(|(_, status)| status), lock.peer_url(member));
        match member.keeper {
            None if cluster.settled().any(|it| it == member) => true,
            None => voters
                .any(|voter| voter.members.iter().any(|it| it.directory.is_some() && it.address == address)),
            Some(Stage::Added) => true,
            Some(_) => {
                voters.any(|voter| !voter.removed && voter.keepers.iter().any(|it| it.address == address))
            }
        }
    };
    let counted = answers.iter().chain(&keepers).filter(|(member, _)| belongs(member));
    let said = counted
        .clone()
        .map(|(member, status)| Answer { endpoint: client_url(lock, member), status: status.clone() });
    let mut report = diagnose(Some(name.clone()), said.collect());
    for (node, (member, _)) in report.nodes.iter_mut().zip(counted).filter(|(node, _)| node.status.is_none())
    {
        node.member = Some(member.name.clone());
    }
    Seen { lock, name, cluster, answers, keepers, report, selection: Selection::default() }
}

impl<'a> Seen<'a> {
    pub fn heard(&self) -> impl Iterator<Item = (&'a Member, &Status)> {
        self.answers.iter().filter_map(|(member, status)| Some((*member, status.as_ref().ok()?)))
    }

    pub fn silent(&self) -> impl Iterator<Item = (&'a Member, &String)> {
        self.answers.iter().filter_map(|(member, status)| Some((*member, status.as_ref().err()?)))
    }

    /// A cluster's other members are asked too, since its health depends on them.
    pub fn is_selected(&self, member: &Member) -> bool {
        self.selection.takes_member(self.lock, self.name, &member.machine)
    }

    /// The cluster that calls are meant for: the lock's, or else the one that answers. No node has the id zero.
    pub fn id(&self) -> u64 {
        match &self.cluster.state {
            Founding::Founded(id) => u64::from_str_radix(id, 16).unwrap_or(0),
            _ => self.heard().map(|(_, it)| (it.takes_writes, it.cluster_id)).max().map_or(0, |(_, id)| id),
        }
    }

    pub fn identity(&self) -> Identity {
        let mut ids = self.heard().map(|(_, status)| status.cluster_id).filter(|&id| id != 0);
        let begun = self.heard().find(|(_, status)| status.commit_index > 0);
        match &self.cluster.state {
            Founding::Founded(_) if self.report.condition == Condition::Blank => Identity::Emptied,
            recorded @ Founding::Founded(_) if ids.any(|id| Founding::with_id(id) != *recorded) => {
                Identity::Other
            }
            Founding::Founded(_) => Identity::AsRecorded,
            _ => begun.map_or(Identity::Unfounded, |(_, status)| Identity::Unrecorded(status.cluster_id)),
        }
    }

    /// It has been founded, and nothing contradicts the lock.
    pub fn is_the_one_meant(&self) -> bool {
        matches!(self.identity(), Identity::AsRecorded | Identity::Unrecorded(_))
    }

    /// Whether it has a member or a keeper on `machine` that this lock does not.
    pub fn has_a_stranger_on(&self, machine: &str) -> bool {
        let host = self.lock.machines[machine].address();
        let is_stranger = |address: &String| {
            address.parse().is_ok_and(|url: Url| url.host == host)
                && self.cluster.everyone().all(|it| self.lock.peer_url(it) != *address)
        };
        self.heard().max_by_key(|(_, it)| it.commit_index).is_some_and(|(_, it)| {
            let mut all =
                it.members.iter().map(|it| &it.address).chain(it.keepers.iter().map(|it| &it.address));
            it.commit_index > 0 && all.any(is_stranger)
        })
    }

    /// The member that leads, if the cluster that the lock means takes writes.
    pub fn leader(&self) -> Option<(&'a Member, &Status)> {
        let (_, leader) = self.report.leader().filter(|_| self.identity() != Identity::Other)?;
        self.heard().find(|(_, status)| status.address == leader.address)
    }

    /// The member that is planned to lead, if another does and all is calm.
    pub fn better_leader(&self) -> Option<&'a Member> {
        let is_calm = self.report.condition == Condition::Healthy && self.cluster.arriving().next().is_none();
        let (leader, _) = self.leader().filter(|_| is_calm)?;
        self.cluster.planned().find(|it| it.rank == 1 && *it != leader && self.record_of(it).is_some())
    }

    /// Those that run on another directory than the lock names, each with that directory.
    pub fn elsewhere(&self) -> impl Iterator<Item = (&'a Member, &Path)> {
        let answers = self.answers.iter().chain(&self.keepers);
        let dirs = answers
            .filter_map(|(member, status)| Some((*member, Path::new(&status.as_ref().ok()?.data_dir))));
        dirs.filter(|(member, dir)| dir.is_absolute() && *dir != Path::new(&member.dir))
    }

    pub fn is_of_another_lock(&self) -> bool {
        self.elsewhere().any(|(member, dir)| is_beside(member, dir))
    }

    /// See [`Lock::stranded`].
    pub fn stranded(&self) -> impl Iterator<Item = &'a Member> {
        self.lock.stranded(self.cluster)
    }

    /// A majority answers, and nobody that answers has any data.
    pub fn is_mostly_blank(&self) -> bool {
        self.heard().all(|(_, status)| status.state == State::Blank)
            && 2 * self.heard().count() > self.answers.len()
    }

    /// Of those that the leader has on record.
    pub fn lock_knows_every_member(&self) -> bool {
        let known = self.cluster.members.iter().filter(|member| self.record_of(member).is_some()).count();
        self.leader().is_some_and(|(_, leader)| leader.members.len() == known)
    }

    /// Those that vote by the leader's word, unless it has a member that the lock knows neither as such nor as the spare.
    pub fn voters(&self) -> Option<Vec<&'a Member>> {
        let records =
            Vec::from_iter(self.answers.iter().filter_map(|&(it, _)| Some((it, self.record_of(it)?))));
        let voters = records.iter().filter(|(_, record)| record.kind != MemberKind::Learner);
        (records.len() == self.leader()?.1.members.len()).then(|| voters.map(|&(it, _)| it).collect())
    }

    /// The cluster has a member that this lock has never had, as after the moves of a later one.
    pub fn has_outgrown_the_lock(&self) -> bool {
        self.is_the_one_meant()
            && self.leader().is_some()
            && !(self.lock_knows_every_member() && self.lock_knows_every_keeper())
    }

    /// A healer has begun with a spare or made room for one, or has ended since the lock was brought up to date.
    pub fn is_being_healed(&self) -> bool {
        let Cluster { spares, keepers, .. } = self.cluster;
        let is_removed = |it: &Member| it.keeper == Some(Stage::Added) && self.keeper_record(it).is_none();
        spares.iter().any(|it| self.record_of(it).is_some() || self.keeper_record(it).is_some())
            || self.cluster.spare_keeper().is_some()
                && self.lock_knows_every_keeper()
                && keepers.iter().any(is_removed)
    }

    pub fn lock_knows_every_keeper(&self) -> bool {
        let known = self.cluster.keepers.iter().filter(|keeper| self.keeper_record(keeper).is_some()).count();
        self.leader().is_some_and(|(_, leader)| leader.keepers.len() == known)
    }

    /// What the leader has on record for `keeper`.
    pub fn keeper_record(&self, keeper: &Member) -> Option<&KeeperStatus> {
        self.leader()?.1.keepers.iter().find(|it| it.address == self.lock.peer_url(keeper))
    }

    /// By its own word too, since the leader may not have noticed its restart.
    pub fn is_ready(&self, keeper: &Member) -> bool {
        self.keeper_record(keeper).is_some_and(KeeperStatus::is_ready)
            && self.keepers.iter().any(|(it, own)| *it == keeper && own.as_ref().is_ok_and(|own| own.counts))
    }

    /// It runs, but cannot count until voters have other racks, as while the racks are being renamed.
    pub fn is_barred_by_its_rack(&self, keeper: &Member) -> bool {
        let runs = |rack| {
            self.keepers
                .iter()
                .any(|(it, own)| *it == keeper && own.as_ref().is_ok_and(|own| &own.rack == rack))
        };
        self.keeper_record(keeper).zip(self.leader()).is_some_and(|(it, (_, leader))| {
            runs(&it.rack) && it.answers == Some(true) && !could_help(it, leader)
        })
    }

    /// What the leader has on record for `member`.
    pub fn record_of(&self, member: &Member) -> Option<&MemberStatus> {
        self.leader()?.1.members.iter().find(|it| it.address == self.lock.peer_url(member))
    }

    /// Whether `new` votes, and those that it replaces are gone, by a configuration that no later leader can undo.
    pub fn has_moved(&self, new: &Member) -> bool {
        self.leader().is_some_and(|(_, leader)| leader.change.is_none())
            && self
                .heard()
                .any(|(member, status)| member == new && status.counts && status.lacking_bytes == 0)
            && self.record_of(new).is_some_and(|it| it.kind == MemberKind::Voter)
            && self.cluster.predecessors(new).all(|old| self.record_of(old).is_none())
    }
}
