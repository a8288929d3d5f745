//! What the commands that change clusters share: ways to the members, and a list of what could not be done.

use crate::asker::Asker;
use crate::fleet::census::{Reach, Seen, client_url};
use crate::fleet::scope::{Exit, Scope, some_of};
use crate::grpc::connect_to_any;
use crate::session::Session;
use anyhow::{Context, Result};
use caulk_fleet::{Lock, Member};
use caulk_server::dial::DialArgs;
use caulk_server::proto::etcdserverpb::{MemberListRequest, cluster_client::ClusterClient};
use caulk_server::units::parse_duration;
use serde_json::{Value, json};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// Longer than a node's own timeout for a request.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CLUSTERS_AT_ONCE: usize = 128;

/// On average. It varies, so that two operators who have both given way do not meet again.
const PAUSE: Duration = Duration::from_millis(300);

/// Advice that `status` gives too.
pub const OTHER_DIRECTORIES: &str = "if those have the cluster's data, restart none of them on this lock, but take the newest, or run \
     `caulk fleet plan --adopt`. If they are blank or a forgotten cluster's, stop them, and start this lock's";
pub const STRANDED: &str = "delete nothing there. See that the fleet file has each cluster, run `caulk fleet plan --write` without --only, and apply";

#[derive(clap::Args)]
pub struct WorkArgs {
    /// How long to keep trying a step that cannot be taken yet
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "5s")]
    wait: Duration,
    #[command(flatten)]
    reach: Reach,
}

impl WorkArgs {
    pub fn begin(&self, lock: &Lock) -> Result<Work<'_>> {
        Ok(Work { patience: self.wait, ..Work::new(&self.reach, lock)? })
    }
}

pub struct Work<'a> {
    pub asker: Asker,
    pub turns: Semaphore,
    reach: &'a Reach,
    pub patience: Duration,
    hindrances: RefCell<BTreeMap<Hindrance, BTreeSet<String>>>,
}

/// Why a cluster is not yet as the lock says.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Hindrance {
    pub exit: Exit,
    pub words: String,
}

impl Hindrance {
    pub fn for_now(words: impl Into<String>) -> Hindrance {
        Hindrance { exit: Exit::NotYet, words: words.into() }
    }

    pub fn no_writes() -> Hindrance {
        Hindrance::for_now("taking no writes; see `caulk fleet status`")
    }

    pub fn held(machine: &str) -> Hindrance {
        Hindrance::for_now(format!("{machine} is held"))
    }

    /// This arose when `cluster` was asked for the holds of `machine`.
    pub fn in_asking(self, cluster: &str, machine: &str) -> Hindrance {
        Hindrance::for_now(format!("{cluster} does not say whether {machine} is held: {}", self.words))
    }

    pub fn other_members() -> Hindrance {
        Hindrance::for_a_person("the members are not those of this lock. Is it the newest?")
    }

    /// For a cluster that has members which the lock does not count among them.
    pub fn strangers(seen: &Seen) -> Hindrance {
        match seen.is_being_healed() {
            true => Hindrance::for_now("being healed. If no healer runs, `caulk fleet heal` ends that"),
            false => Hindrance::other_members(),
        }
    }

    pub fn other_directories() -> Hindrance {
        Hindrance::for_a_person(format!(
            "members run on other directories than this lock's; {OTHER_DIRECTORIES}"
        ))
    }

    pub fn stranded() -> Hindrance {
        Hindrance::for_a_person(format!("left on retired machines; {STRANDED}"))
    }

    pub fn for_a_person(words: impl Into<String>) -> Hindrance {
        Hindrance { exit: Exit::NeedsPerson, words: words.into() }
    }
}

impl From<anyhow::Error> for Hindrance {
    fn from(error: anyhow::Error) -> Hindrance {
        let refusal = error.downcast_ref().map(|status: &tonic::Status| status.message().into());
        Hindrance::for_now(refusal.unwrap_or_else(|| format!("{error:#}")))
    }
}

impl<'a> Work<'a> {
    pub fn new(reach: &'a Reach, lock: &Lock) -> Result<Work<'a>> {
        let (asker, turns) = (reach.asker(lock.tls.as_ref())?, Semaphore::new(MAX_CLUSTERS_AT_ONCE));
        Ok(Work { asker, turns, reach, patience: Duration::ZERO, hindrances: RefCell::default() })
    }

    /// Keeps the hindrance, if there is one, for the end. One cluster's must not hold up the others.
    pub fn note<T>(&self, cluster: &str, result: Result<T, Hindrance>) -> Option<T> {
        result.map_err(|it| self.hindrances.borrow_mut().entry(it).or_default().insert(cluster.into())).ok()
    }

    pub fn forget_hindrances(&self) {
        self.hindrances.take();
    }

    pub fn may_yet_succeed(&self) -> bool {
        self.hindrances.borrow().keys().any(|it| it.exit == Exit::NotYet)
    }

    pub fn hindrance_lines(&self) -> Vec<String> {
        self.hindrances
            .borrow()
            .iter()
            .map(|(it, clusters)| format!("{}: {}", some_of(clusters), it.words))
            .collect()
    }

    /// Prints what was done, and then the hindrances.
    pub fn conclude(&self, scope: &Scope, mut text: String, mut json: Value) -> Result<Exit> {
        let (mut worst, mut left) = (Exit::Done, Vec::new());
        text.extend(self.hindrance_lines().iter().map(|line| format!("\n  {line}")));
        for (Hindrance { exit, words }, clusters) in self.hindrances.take() {
            left.push(json!({"why": words, "clusters": clusters}));
            worst = worst.max(exit);
        }
        json["left"] = left.into();
        scope.print(&text, &json).map(|()| worst)
    }

    /// Tries again for `--wait`, counted from the first failure, unless a person is needed.
    pub async fn patiently<T>(
        &self,
        mut attempt: impl AsyncFnMut() -> Result<T, Hindrance>,
    ) -> Result<T, Hindrance> {
        let mut since = None;
        loop {
            match attempt().await {
                Err(Hindrance { exit: Exit::NotYet, .. })
                    if since.get_or_insert_with(Instant::now).elapsed() < self.patience => {}
                result => return result,
            }
            tokio::time::sleep(PAUSE.mul_f64(2.0 * fastrand::f64())).await;
        }
    }

    /// Pinned to the cluster, with the members that answered, and the leader first.
    pub fn dial_args(&self, seen: &Seen) -> DialArgs {
        let mut heard = Vec::from_iter(seen.heard().filter(|(_, status)| status.cluster_id != 0));
        heard.sort_by_key(|(_, status)| !status.takes_writes);
        let endpoints = heard.iter().map(|(member, _)| client_url(seen.lock, member));
        DialArgs {
            cluster: Some(seen.id()),
            ..self.reach.dial_args(seen.lock.tls.as_ref(), endpoints.collect())
        }
    }

    /// Makes some `calls` on one connection, to the leader if it answers.
    pub async fn call<T>(&self, seen: &Seen<'_>, calls: impl AsyncFnOnce(Session) -> Result<T>) -> Result<T> {
        self.call_by(self.dial_args(seen), calls).await
    }

    /// The same to `member` itself.
    pub async fn call_on<T>(
        &self,
        seen: &Seen<'_>,
        member: &Member,
        calls: impl AsyncFnOnce(Session) -> Result<T>,
    ) -> Result<T> {
        self.call_by(
            DialArgs { endpoints: vec![client_url(seen.lock, member)], ..self.dial_args(seen) },
            calls,
        )
        .await
    }

    async fn call_by<T>(
        &self,
        mut dial: DialArgs,
        calls: impl AsyncFnOnce(Session) -> Result<T>,
    ) -> Result<T> {
        let _turn = self.turns.acquire().await?;
        let dialer = self.asker.dialer.clone().pinned_to(dial.cluster);
        let all = async { calls(connect_to_any(&dialer, &mut dial.endpoints, dial.user).await?).await };
        tokio::time::timeout(STEP_TIMEOUT, all).await.context("its leader does not answer")?
    }

    /// Makes one `call`, with the id of `member`.
    pub async fn call_about<T>(
        &self,
        seen: &Seen<'_>,
        member: &Member,
        call: impl AsyncFnOnce(Session, u64) -> tonic::Result<T>,
    ) -> Result<T> {
        let calls = async |session: Session| {
            let request = MemberListRequest { linearizable: true };
            let members =
                ClusterClient::new(session.clone()).member_list(request).await?.into_inner().members;
            let listed = members.iter().find(|it| it.peer_ur_ls == [seen.lock.peer_url(member)]);
            Ok(call(session, listed.context("its members have just changed")?.id).await?)
        };
        self.call(seen, calls).await
    }
}
