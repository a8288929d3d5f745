//! A trial of a fleet with spares, and what its leaders say of their members.

use super::trial::{Trial, WAIT};
use crate::Running;
use anyhow::{Context, Result};
use caulk_lab::cluster::{BACKGROUND, poll};
use caulk_lab::grpc::Pool;
use caulk_lab::proxy::Proxy;
use caulk_node::{Contact, MemberKind, Status};
use caulk_server::proto::etcdserverpb::{MemberListRequest, MemberRemoveRequest};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

pub const AFTER_MS: u64 = 5000;
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn file(clusters: &str) -> String {
    format!(
        "racks:\n  r1: m[01-05]\n  r2: m[06-10]\n  r3: m[11-15]\nmachine: {{ports: 30000-30099}}\n\
         tls: {{ca: /etc/caulk/ca.pem, cert: /etc/caulk/machine.pem, key: /etc/caulk/machine.key}}\n\
         settings: {{segment-bytes: 1MB, quota-backend-bytes: 512MB, fsync-window: 200ms}}\n\
         heal: {{after: {AFTER_MS}ms, machines: 1}}\nclusters:\n  {clusters}\n"
    )
}

/// A trial, and the lock with which it began.
pub struct Fleet {
    pub trial: Trial,
    pub lock: Value,
}

/// The machines of a cluster's voters, learners and keepers.
#[derive(Clone, Debug, PartialEq)]
pub struct Roll(pub [BTreeSet<String>; 3]);

impl Roll {
    pub fn with(mut self, kind: usize, old: &str, new: &str) -> Roll {
        self.0[kind].remove(old);
        self.0[kind].insert(new.into());
        self
    }
}

impl Fleet {
    pub fn found(clusters: &str) -> Result<Fleet> {
        let trial = Trial::found(&file(clusters))?;
        trial.says(0, &format!("fleet status {WAIT}"), "All is well")?;
        fs::copy(trial.path("fleet.lock"), trial.path("old.lock"))?;
        Ok(Fleet { lock: trial.lock()?, trial })
    }

    /// Its `members`, `keepers` or `spares`. The spare voter comes before the spare keeper.
    pub fn list(&self, cluster: &str, kind: &str) -> &[Value] {
        self.lock["clusters"][cluster][kind].as_array().map_or(&[], Vec::as_slice)
    }

    pub fn machines(&self, cluster: &str, kind: &str) -> Vec<&str> {
        self.list(cluster, kind).iter().filter_map(|it| it["machine"].as_str()).collect()
    }

    pub fn of(&self, machine: &str, what: &str) -> &str {
        self.lock["machines"][machine][what].as_str().unwrap_or_default()
    }

    /// The machine of a voter that is not planned to lead, has another in its rack, and has nothing of the cluster `apart`.
    pub fn victim(&self, cluster: &str, apart: &str) -> Result<&str> {
        let voters = self.machines(cluster, "members");
        let is_fit = |(member, machine): &(&Value, &str)| {
            member["rank"] != 1
                && voters.iter().filter(|it| self.of(it, "rack") == self.of(machine, "rack")).count() == 2
                && ["members", "keepers", "spares"]
                    .iter()
                    .all(|kind| !self.machines(apart, kind).contains(machine))
        };
        let found = self.list(cluster, "members").iter().zip(voters.iter().copied()).find(is_fit);
        Ok(found.context("the plan has no such machine")?.1)
    }

    pub fn client_address(&self, member: &Value) -> Result<SocketAddr> {
        let host = self.of(member["machine"].as_str().unwrap_or_default(), "loopback");
        Ok(format!("{host}:{}", member["client_port"]).parse()?)
    }

    /// Of the voters and spares that answer.
    pub fn statuses(&self, cluster: &str) -> impl Iterator<Item = Status> {
        let members = self.list(cluster, "members").iter().chain(self.list(cluster, "spares"));
        members.filter_map(|member| {
            let dial = self
                .trial
                .dial(&[(String::new(), format!("https://{}", self.client_address(member).ok()?))])
                .ok()?;
            BACKGROUND.block_on(dial.dialer().ok()?.status(&dial.endpoints[0], PATIENCE)).ok()
        })
    }

    pub fn leader(&self, cluster: &str) -> Option<Status> {
        self.statuses(cluster).find(|it| it.takes_writes)
    }

    pub fn machine_at(&self, address: &str) -> String {
        let mut all = self.lock["machines"].as_object().into_iter().flat_map(|it| it.keys());
        all.find(|it| address.contains(&format!("/{}:", self.of(it, "loopback"))))
            .cloned()
            .unwrap_or_default()
    }

    pub fn roll(&self, cluster: &str) -> Result<Roll> {
        let leader = poll(PATIENCE, || self.leader(cluster)).context("no leader")?;
        let members = |votes| {
            let those = leader.members.iter().filter(|it| (it.kind == MemberKind::Voter) == votes);
            those.map(|it| self.machine_at(&it.address)).collect()
        };
        Ok(Roll([
            members(true),
            members(false),
            leader.keepers.iter().map(|it| self.machine_at(&it.address)).collect(),
        ]))
    }

    pub fn comes_to(&self, cluster: &str, roll: &Roll) -> Result<()> {
        let log = || fs::read_to_string(self.trial.path("heal.log")).unwrap_or_default();
        poll(PATIENCE, || self.roll(cluster).ok().filter(|it| it == roll).map(drop))
            .with_context(|| format!("{cluster} has {:?}, and not {roll:?}\n{}", self.roll(cluster), log()))
    }

    /// Waits until the leader has heard the voter on `machine`, or has not, for long enough to heal.
    pub fn wait_for_word(&self, cluster: &str, machine: &str, answers: bool) -> Result<()> {
        let is_so = |it: Contact| it.answers == answers && it.for_ms >= AFTER_MS;
        let word = || {
            self.leader(cluster)?.members.iter().find(|it| self.machine_at(&it.address) == machine)?.contact
        };
        poll(PATIENCE, || word().filter(|&it| is_so(it)).map(drop))
            .with_context(|| format!("{machine}: {:?}", word()))
    }

    /// As a healer would, which is then killed.
    pub fn remove_by_hand(&self, cluster: &str, machine: &str) -> Result<()> {
        let others =
            Vec::from_iter(self.trial.members()?[cluster].iter().filter(|it| it.0 != machine).cloned());
        let pool =
            Pool::of_one_with(&self.trial.dial(&others)?, &others[0].1, PATIENCE, BACKGROUND.handle())?;
        let is_removed = async || {
            let list = pool.call(&MemberListRequest { linearizable: true }).await.ok()?;
            let Some(old) = list.members.iter().find(|it| it.name == machine) else { return Some(()) };
            pool.call(&MemberRemoveRequest { id: old.id }).await.ok().map(drop)
        };
        poll(PATIENCE, || BACKGROUND.block_on(is_removed())).context("it cannot be removed")
    }

    pub fn start(&self, line: &str) -> Result<Running> {
        let log = fs::File::options().create(true).append(true).open(self.trial.path("heal.log"))?;
        Ok(Running(self.trial.command(line)?.stdout(log.try_clone()?).stderr(log).spawn()?))
    }

    /// Writes a lock by which each process is called at the port that `detour` gives for its cluster, machine and address.
    /// The members still reach each other as before.
    pub fn detoured(
        &self,
        name: &str,
        mut detour: impl FnMut(&str, &str, SocketAddr) -> Result<u16>,
    ) -> Result<()> {
        let mut lock = self.lock.clone();
        for (cluster, entry) in lock["clusters"].as_object_mut().context("no clusters")? {
            let lists = entry.as_object_mut().into_iter().flat_map(|it| it.values_mut());
            for member in lists.filter_map(Value::as_array_mut).flatten() {
                let machine = member["machine"].as_str().unwrap_or_default();
                member["client_port"] = detour(cluster, machine, self.client_address(member)?)?.into();
            }
        }
        Ok(fs::write(self.trial.path(name), lock.to_string())?)
    }

    /// The same through proxies, each with its cluster and machine.
    pub fn proxied(&self, name: &str) -> Result<Vec<(String, String, Proxy)>> {
        let mut proxies = Vec::new();
        self.detoured(name, |cluster, machine, target| {
            let proxy = Proxy::start((target.ip(), 0).into(), target, None, BACKGROUND.handle())?;
            let port = proxy.address().port();
            proxies.push((cluster.into(), machine.into(), proxy));
            Ok(port)
        })?;
        Ok(proxies)
    }

    pub fn dir_of(&self, cluster: &str, machine: &str) -> &str {
        let member = self.list(cluster, "members").iter().find(|it| it["machine"] == machine);
        member.and_then(|it| it["dir"].as_str()).unwrap_or_default()
    }
}
