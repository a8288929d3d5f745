//! `caulk init`: founds a cluster in two phases, so that it can be run again if it is interrupted (R7).

use super::waiting::{Retry, wait_for_writes};
use super::{FOUNDING, ask};
use crate::dial::Dialer;
use crate::peer::LISTENING;
use crate::settings::Url;
use anyhow::{Context, Result, anyhow, ensure};
use caulk_node::{ClusterId, Configuration, Founding, FoundingError, Introduction, State, Status};
use futures_util::future::{join_all, try_join_all};
use std::time::Duration;

/// A node that was started a moment ago gets this long to begin listening.
const STARTING: Duration = Duration::from_secs(5);

/// Returns the leader's status once the cluster takes writes. `timeout` applies to each step.
///
/// If the cluster exists already, the error holds [`FoundingError::AlreadyFounded`].
pub async fn init(dialer: &Dialer, endpoints: &[Url], timeout: Duration) -> Result<Status> {
    let mut members = try_join_all(endpoints.iter().map(|url| meet(dialer, url, timeout))).await?;
    members.sort_by(|a, b| a.1.name.cmp(&b.1.name));
    check_complete(&members)?;
    // A member that is going to refuse does so before any other has been asked.
    members.sort_by_key(|(_, status)| status.state == State::Blank);
    let founder = Founder { dialer, members, timeout };

    let mut cluster = ClusterId(rand::random());
    let mut reserved = founder.reserve(cluster).await;
    if let Err(error) = reserved {
        let Some(&FoundingError::Interrupted(earlier)) = error.downcast_ref() else { return Err(error) };
        cluster = earlier;
        reserved = founder.reserve(cluster).await;
    }
    let found = Founding::Found { cluster, configuration: reserved? };
    // Of several runs at once, only the one that founds this member goes on. So no two members get different ids.
    let first = founder.members.iter().min_by_key(|(_, status)| &status.name).expect("there is a member");
    founder.ask(first, &found).await?;
    let results = join_all(founder.members.iter().map(|member| founder.ask(member, &found))).await;
    results.into_iter().collect::<Result<Vec<_>>>().context("the founding is unfinished; run init again")?;
    wait_for_writes(dialer, endpoints, timeout).await.with_context(|| {
        format!(
            "the cluster is founded, but takes no writes after {timeout:?}. Can its members reach each other's \
             peer ports? Their logs and `caulk status` say more"
        )
    })
}

async fn meet<'a>(dialer: &Dialer, url: &'a Url, timeout: Duration) -> Result<(&'a Url, Status)> {
    let mut retry = Retry::within(STARTING.min(timeout));
    loop {
        let error = match dialer.status(url, timeout).await {
            Ok(status) => return Ok((url, status)),
            Err(error) => error,
        };
        let closed = |error: &std::io::Error| error.kind() == std::io::ErrorKind::ConnectionRefused;
        if !error.downcast_ref().is_some_and(closed) || !retry.again().await {
            return Err(
                error.context(format!("every member must answer, and {url} does not; nothing was changed"))
            );
        }
    }
}

fn check_complete(members: &[(&Url, Status)]) -> Result<()> {
    let (_, first) = members.first().context("no endpoints were given")?;
    if let Some((_, status)) = members.iter().find(|(_, status)| status.commit_index > 0) {
        return Err(refusal(status, FoundingError::AlreadyFounded));
    }
    let listed = |status: &Status| -> Vec<String> {
        status.members.iter().map(|member| format!("{}={}", member.name, member.address)).collect()
    };
    for (url, status) in members {
        ensure!(
            listed(status) == listed(first),
            "{url} is in a cluster of {}, and {} in one of {}; nothing was changed",
            listed(status).join(", "),
            first.name,
            listed(first).join(", ")
        );
    }
    let reached: Vec<_> = members.iter().map(|(_, status)| status.name.clone()).collect();
    ensure!(
        reached == first.member_names(),
        "--endpoints must lead to each of {} once, but leads to {}; nothing was changed",
        first.member_names().join(", "),
        reached.join(", ")
    );
    Ok(())
}

fn refusal(member: &Status, error: FoundingError) -> anyhow::Error {
    anyhow!(error).context(format!("{} refuses", member.name))
}

struct Founder<'a> {
    dialer: &'a Dialer,
    members: Vec<(&'a Url, Status)>,
    timeout: Duration,
}

impl Founder<'_> {
    async fn reserve(&self, cluster: ClusterId) -> Result<Configuration> {
        let mut founders = Vec::new();
        for member in &self.members {
            founders.push(self.ask(member, &Founding::Reserve(cluster)).await?);
        }
        // A run that follows an interrupted one must come to the same configuration.
        founders.sort_by(|a, b| a.name.cmp(&b.name));
        Configuration::founding(&founders).context("nothing was changed")
    }

    async fn ask(&self, (url, member): &(&Url, Status), founding: &Founding) -> Result<Introduction> {
        let answer: Result<Introduction, FoundingError> =
            ask(self.dialer, url, FOUNDING, founding, self.timeout + LISTENING).await?;
        answer.map_err(|error| refusal(member, error))
    }
}
