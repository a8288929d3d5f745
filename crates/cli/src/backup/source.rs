//! Fetches a cluster's changes from whichever member answers, for as long as that takes.

use crate::grpc::connect_for_bulk;
use crate::session::Session;
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::{Receipt, RedoPage, Version};
use caulk_server::archive::{self, Gap};
use caulk_server::dial::DialArgs;
use caulk_server::proto::caulk::{
    ChangesRequest, ChangesResponse, backup_client::BackupClient, check_response::Verdict,
};
use std::time::{Duration, Instant, SystemTime};
use tonic::{Code, Status};

/// Three silent members cost less than ten seconds. It doubles while none answers, since one entry may be very large.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(32);
const PAUSE: Duration = Duration::from_millis(100);
const WARN_EVERY: Duration = Duration::from_secs(10);

pub struct Source {
    /// The first endpoint is the one in use.
    pub dial: DialArgs,
    client: Option<BackupClient<Session>>,
    label: String,
}

pub struct Fetched {
    pub cluster: u64,
    pub page: Result<RedoPage, Gap>,
    pub asked_at: SystemTime,
}

impl Source {
    pub fn new(dial: DialArgs, label: String) -> Result<Source> {
        dial.dialer_offering(&["h2"])?;
        Ok(Source { dial, client: None, label })
    }

    /// It fails only if waiting cannot help.
    pub async fn after(&mut self, after: Option<Receipt>) -> Result<Fetched> {
        let (began, mut patience, mut warn_after) = (Instant::now(), FIRST_PATIENCE, WARN_EVERY);
        let mut all_have_refused = false;
        loop {
            let (mut failures, mut all_refuse, mut all_are_slow) = (Vec::new(), true, true);
            for _ in 0..self.dial.endpoints.len() {
                let asked_at = SystemTime::now();
                let answer = tokio::time::timeout(patience, self.ask(after)).await;
                all_are_slow &= answer.is_err() || self.client.is_none();
                let error = match answer {
                    Ok(Ok(answer)) => return fetched(answer, asked_at),
                    Ok(Err(error)) => error,
                    Err(_) => anyhow!("no answer within {patience:?}"),
                };
                let status = error.chain().filter_map(|cause| cause.downcast_ref::<Status>()).next_back();
                all_refuse &= status.is_some_and(is_for_good);
                failures.push(format!("{}: {}", self.dial.endpoints[0], describe(&error, status)));
                self.client = None;
                self.dial.endpoints.rotate_left(1);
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
            patience = if all_are_slow && patience < MOST_PATIENCE { 2 * patience } else { FIRST_PATIENCE };
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn ask(&mut self, after: Option<Receipt>) -> Result<ChangesResponse> {
        let client = match &mut self.client {
            Some(client) => client,
            None => {
                let first = DialArgs { endpoints: self.dial.endpoints[..1].into(), ..self.dial.clone() };
                let session =
                    tokio::time::timeout(FIRST_PATIENCE, connect_for_bulk(&first, Default::default()));
                let session =
                    session.await.map_err(|_| anyhow!("no connection within {FIRST_PATIENCE:?}"))??;
                self.client.insert(BackupClient::new(session).max_decoding_message_size(usize::MAX))
            }
        };
        Ok(client.changes(ChangesRequest { after: after.map(Into::into) }).await?.into_inner())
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
            Ok(archive::decode_page(&answer.page).context("cannot read the cluster's changes")?)
        }
        Verdict::Trimmed => Err(Gap::Trimmed),
        Verdict::Contradicted => Err(Gap::Contradicted),
        Verdict::Unknown => bail!("cannot read the cluster's changes; use the caulk that it runs"),
    };
    let is_first = page.as_ref().is_ok_and(|page| page.version == Version::FIRST);
    ensure!(!is_first, "this needs `caulk finalize` first; until then, use `caulk backup take`");
    Ok(Fetched { cluster: answer.cluster_id, page, asked_at })
}
