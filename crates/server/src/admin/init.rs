//! `caulk init`: founds a cluster in two phases, so that it can be run again if it is interrupted (R7).

use super::{FOUNDING, ask};
use crate::dial::Dialer;
use crate::settings::Url;
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::{ClusterId, Founding, FoundingError, State, Status};
use futures_util::future::{join_all, try_join_all};
use std::time::{Duration, Instant};

/// A node that was started a moment ago gets this long to begin listening.
const STARTING: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// Returns the leader's status once the cluster takes writes. `timeout` applies to each step.
///
/// If the cluster exists already, the error holds [`FoundingError::AlreadyFounded`].
pub async fn init(dialer: &Dialer, endpoints: &[Url], timeout: Duration) -> Result<Status> {
    let mut members = try_join_all(endpoints.iter().map(|url| meet(dialer, url, timeout))).await?;
    members.sort_by(|a, b| a.1.name.cmp(&b.1.name));
    check_complete(&members)?;
    let addresses = members.iter().map(|(_, status)| status.address.clone()).collect();
    // A member that is going to refuse does so before any other has been asked.
    members.sort_by_key(|(_, status)| status.state == State::Blank);
    let founder = Founder { dialer, members, timeout };

    let mut cluster = ClusterId(rand::random());
    if let Err(error) = founder.reserve(cluster).await {
        let Some(&FoundingError::Interrupted(earlier)) = error.downcast_ref() else { return Err(error) };
        cluster = earlier;
        founder.reserve(cluster).await?;
    }
    let found = Founding::Found { cluster, addresses };
    let results = join_all(founder.members.iter().map(|member| founder.ask(member, &found))).await;
    results.into_iter().collect::<Result<()>>().context("the founding is unfinished; run init again")?;
    founder.wait_for_writes().await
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
    for (url, status) in members {
        ensure!(
            status.members == first.members,
            "{url} is in a cluster of {}, and {} in one of {}; nothing was changed",
            status.members.join(", "),
            first.name,
            first.members.join(", ")
        );
        if status.commit_index > 0 {
            return Err(refusal(status, FoundingError::AlreadyFounded));
        }
    }
    let reached: Vec<_> = members.iter().map(|(_, status)| status.name.clone()).collect();
    ensure!(
        reached == first.members,
        "--endpoints must lead to each of {} once, but leads to {}; nothing was changed",
        first.members.join(", "),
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
    async fn reserve(&self, cluster: ClusterId) -> Result<()> {
        for member in &self.members {
            self.ask(member, &Founding::Reserve(cluster)).await?;
        }
        Ok(())
    }

    async fn ask(&self, (url, member): &(&Url, Status), founding: &Founding) -> Result<()> {
        let answer: Result<(), FoundingError> =
            ask(self.dialer, url, FOUNDING, founding, self.timeout).await?;
        answer.map_err(|error| refusal(member, error))
    }

    /// Waits for the followers too, so that a script's next request succeeds on any of them.
    async fn wait_for_writes(&self) -> Result<Status> {
        let mut retry = Retry::within(self.timeout);
        loop {
            let asked =
                join_all(self.members.iter().map(|(url, _)| self.dialer.status(url, self.timeout))).await;
            let statuses: Vec<Status> = asked.into_iter().flatten().collect();
            let settled = statuses.iter().all(|status| status.leader.is_some() && status.loaded);
            match statuses.iter().find(|status| status.takes_writes) {
                Some(leader) if settled => return Ok(leader.clone()),
                _ if retry.again().await => {}
                Some(leader) => return Ok(leader.clone()),
                None => bail!(
                    "the cluster is founded, but takes no writes after {:?}. Can its members reach each \
                     other's peer ports? Their logs and `caulk status` say more",
                    self.timeout
                ),
            }
        }
    }
}

struct Retry {
    deadline: Instant,
    pause: Duration,
}

impl Retry {
    fn within(limit: Duration) -> Retry {
        Retry { deadline: Instant::now() + limit, pause: FIRST_PAUSE }
    }

    async fn again(&mut self) -> bool {
        tokio::time::sleep(self.pause).await;
        self.pause = (2 * self.pause).min(LONGEST_PAUSE);
        Instant::now() < self.deadline
    }
}
