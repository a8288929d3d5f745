//! Fetches a cluster's changes from whichever member answers, for as long as that takes.

use crate::grpc::connect_for_bulk;
use crate::pin::RollCall;
use crate::session::Session;
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::{Receipt, RedoPage};
use caulk_server::archive::{self, Gap};
use caulk_server::dial::DialArgs;
use caulk_server::proto::caulk::{
    ChangesRequest, ChangesResponse, backup_client::BackupClient, check_response::Verdict,
};
use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};
use tokio::time::timeout;
use tonic::{Code, Status};

/// Three silent members cost less than ten seconds.
const CONNECT_WITHIN: Duration = Duration::from_secs(3);
/// For the next bytes of a page. It doubles while members that can be reached are too slow, since one entry may be very large.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(32);
const PAUSE: Duration = Duration::from_millis(100);
const WARN_EVERY: Duration = Duration::from_secs(10);

pub struct Source {
    /// The first endpoint is the one in use.
    pub dial: DialArgs,
    session: Option<Session>,
    /// `None` if the cluster was given, and so is never left.
    choice: Option<Choice>,
    label: String,
}

/// What decides whether another cluster has taken the place of the one that was followed, as after a restore.
struct Choice {
    of_the_folder: Vec<u64>,
    /// These have run beside it, which a restored cluster does not.
    strangers: BTreeSet<u64>,
}

pub struct Fetched {
    pub cluster: u64,
    pub page: Result<RedoPage, Gap>,
    pub asked_at: SystemTime,
}

impl Source {
    pub fn new(dial: DialArgs, of_the_folder: Vec<u64>, label: String) -> Result<Source> {
        dial.dialer_offering(&["h2"])?;
        let choice = dial.cluster.is_none().then(|| Choice { of_the_folder, strangers: BTreeSet::new() });
        Ok(Source { dial, session: None, choice, label })
    }

    /// It fails only if waiting cannot help.
    pub async fn after(&mut self, after: Option<Receipt>) -> Result<Fetched> {
        let (began, mut patience, mut warn_after) = (Instant::now(), FIRST_PATIENCE, WARN_EVERY);
        let mut all_have_refused = false;
        loop {
            let mut failures = Vec::from_iter(self.choose_cluster().await?);
            let (mut all_refuse, mut one_is_slow) = (self.dial.cluster.is_some(), false);
            for _ in 0..self.dial.cluster.map_or(0, |_| self.dial.endpoints.len()) {
                let error = match self.connect().await {
                    Ok(session) => {
                        match session.unless_silent(patience, self.ask(session.clone(), after)).await {
                            Some(Ok((answer, asked_at))) => {
                                // Another may have a quicker link.
                                if asked_at.elapsed().is_ok_and(|took| took > patience) {
                                    self.turn_to_the_next();
                                }
                                return fetched(answer, asked_at);
                            }
                            Some(Err(error)) => error,
                            None => {
                                one_is_slow = true;
                                anyhow!("no answer within {patience:?}")
                            }
                        }
                    }
                    Err(error) => error,
                };
                let status = error.chain().filter_map(|cause| cause.downcast_ref::<Status>()).next_back();
                all_refuse &= status.is_some_and(is_for_good);
                failures.push(format!("{}: {}", self.dial.endpoints[0], describe(&error, status)));
                self.turn_to_the_next();
            }
            // The first refusal may be of a connection from before authentication was turned on.
            let is_hopeless = std::mem::replace(&mut all_have_refused, all_refuse) && all_refuse;
            ensure!(!is_hopeless, "no member gives its changes\n{}", failures.join("\n"));
            if began.elapsed() >= warn_after {
                eprintln!(
                    "{}No changes for {} s. Still trying.\n{}",
                    self.label,
                    began.elapsed().as_secs(),
                    failures.join("\n")
                );
                warn_after = began.elapsed() + WARN_EVERY;
            }
            patience = if one_is_slow && patience < MOST_PATIENCE { 2 * patience } else { FIRST_PATIENCE };
            tokio::time::sleep(PAUSE).await;
        }
    }

    fn turn_to_the_next(&mut self) {
        self.session = None;
        self.dial.endpoints.rotate_left(1);
    }

    /// At the start, and whenever no member has answered. Returns why it cannot choose yet.
    async fn choose_cluster(&mut self) -> Result<Option<String>> {
        let (Some(choice), None) = (&mut self.choice, &self.session) else { return Ok(None) };
        let roll = RollCall::of(&self.dial).await?;
        let (found, usual) =
            (roll.clusters(), self.dial.cluster.map_or(choice.of_the_folder.clone(), |it| vec![it]));
        if self.dial.cluster.is_some() && found.is_subset(&choice.strangers) {
            return Ok(None);
        }
        match roll.pin(&mut self.dial, &usual) {
            Ok(own) => choice.strangers.extend(found.into_iter().filter(|&it| it != own)),
            // To wait would be to follow whichever outlasts the other.
            Err(error) if found.len() > 1 && self.dial.cluster.is_none() => return Err(error),
            Err(error) => return Ok(Some(error.to_string())),
        }
        Ok(None)
    }

    async fn connect(&mut self) -> Result<Session> {
        let session = match &mut self.session {
            Some(session) => session,
            None => {
                let first = DialArgs { endpoints: self.dial.endpoints[..1].into(), ..self.dial.clone() };
                let session = timeout(CONNECT_WITHIN, connect_for_bulk(&first, Default::default())).await;
                self.session.insert(session.map_err(|_| anyhow!("no connection within {CONNECT_WITHIN:?}"))??)
            }
        };
        let signed_in = timeout(MOST_PATIENCE, session.sign_in()).await;
        signed_in.map_err(|_| anyhow!("not signed in within {MOST_PATIENCE:?}"))??;
        Ok(session.clone())
    }

    /// Also returns when it asked.
    async fn ask(&self, session: Session, after: Option<Receipt>) -> Result<(ChangesResponse, SystemTime)> {
        let mut client = BackupClient::new(session).max_decoding_message_size(usize::MAX);
        let asked_at = SystemTime::now();
        let answer = client.changes(ChangesRequest { after: after.map(Into::into) }).await?.into_inner();
        ensure!(Some(answer.cluster_id) == self.dial.cluster, "it answers for another cluster");
        Ok((answer, asked_at))
    }
}

fn is_for_good(status: &Status) -> bool {
    matches!(status.code(), Code::PermissionDenied | Code::InvalidArgument | Code::Unimplemented)
}

fn describe(error: &anyhow::Error, status: Option<&Status>) -> String {
    match status {
        Some(status) if status.code() == Code::Unimplemented => {
            "it is an etcd, or a caulk that must be upgraded".into()
        }
        Some(status) if is_for_good(status) => {
            format!("{}; give a --user with the root role", status.message())
        }
        Some(status) => status.message().into(),
        None => error.root_cause().to_string().replace('\n', ": "),
    }
}

fn fetched(answer: ChangesResponse, asked_at: SystemTime) -> Result<Fetched> {
    let page = match answer.verdict() {
        Verdict::InHistory => {
            let page = archive::decode_page(&answer.page).context("cannot read the cluster's changes")?;
            let stated = answer.stated_version.and_then(|it| it.try_into().ok()).map(caulk_node::Version);
            Ok(RedoPage { stated, ..page })
        }
        Verdict::Trimmed => Err(Gap::Trimmed),
        Verdict::Contradicted => Err(Gap::Contradicted),
        Verdict::Unknown => bail!("cannot read the cluster's changes; use the caulk that it runs"),
    };
    Ok(Fetched { cluster: answer.cluster_id, page, asked_at })
}
