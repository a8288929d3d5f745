//! `caulk init`: founds a cluster in two phases, so that it can be run again if it is interrupted (R7).

use crate::Driver;
use crate::waiting::{Retry, wait_for_writes};
use anyhow::{Context, Result, anyhow, ensure};
use caulk_node::{ClusterId, Configuration, Founding, FoundingError, Introduction, Role, State, Status};
use futures_util::future::{join_all, try_join_all};
use std::fmt::Display;
use std::time::Duration;

/// A node that was started a moment ago gets this long to begin listening.
const STARTING: Duration = Duration::from_secs(5);

/// Returns the leader's status once the cluster takes writes. `timeout` applies to each step. `cluster` must be drawn at random,
/// and gives way to the id of a run that was interrupted.
///
/// If the cluster exists already, the error holds [`FoundingError::AlreadyFounded`].
pub async fn init<D: Driver>(
    driver: &D,
    endpoints: &[D::Endpoint],
    mut cluster: ClusterId,
    timeout: Duration,
) -> Result<Status> {
    let mut members = try_join_all(endpoints.iter().map(|url| meet(driver, url, timeout))).await?;
    for (_, keeper) in Vec::from_iter(members.extract_if(.., |(_, status)| status.role == Role::Keeper)) {
        ensure!(
            members.iter().flat_map(|(_, status)| &status.members).all(|it| it.address != keeper.address),
            "{} is a keeper, so take it out of the voters' --initial-cluster, and add it afterwards with `caulk keeper \
             add`; nothing was changed",
            keeper.name
        );
    }
    members.sort_by(|a, b| a.1.name.cmp(&b.1.name));
    check_complete(&members)?;
    // A member that is going to refuse does so before any other has been asked.
    members.sort_by_key(|(_, status)| status.state == State::Blank);
    let founder = Founder { driver, members, timeout };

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
    let others = founder.members.iter().filter(|(url, _)| *url != first.0);
    let results = join_all(others.map(|member| founder.ask(member, &found))).await;
    results.into_iter().collect::<Result<Vec<_>>>().context("the founding is unfinished; run init again")?;
    wait_for_writes(driver, endpoints, timeout).await.with_context(|| {
        format!(
            "the cluster is founded, but takes no writes after {timeout:?}. Can its members reach each other's \
             peer ports? Their logs and `caulk status` say more"
        )
    })
}

async fn meet<'a, D: Driver>(
    driver: &D,
    url: &'a D::Endpoint,
    timeout: Duration,
) -> Result<(&'a D::Endpoint, Status)> {
    let mut retry = Retry::within(driver, STARTING.min(timeout));
    loop {
        let error = match driver.status(url, timeout).await {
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

fn check_complete(members: &[(impl Display, Status)]) -> Result<()> {
    let (_, first) = members.first().context("no voter's endpoint was given")?;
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

struct Founder<'a, D: Driver> {
    driver: &'a D,
    members: Vec<(&'a D::Endpoint, Status)>,
    timeout: Duration,
}

impl<D: Driver> Founder<'_, D> {
    async fn reserve(&self, cluster: ClusterId) -> Result<Configuration> {
        let mut founders = Vec::new();
        for member in &self.members {
            founders.push(self.ask(member, &Founding::Reserve(cluster)).await?);
        }
        // A run that follows an interrupted one must come to the same configuration.
        founders.sort_by(|a, b| a.name.cmp(&b.name));
        Configuration::founding(&founders).context("nothing was changed")
    }

    async fn ask(&self, (url, member): &(&D::Endpoint, Status), founding: &Founding) -> Result<Introduction> {
        self.driver.found(url, founding, self.timeout).await?.map_err(|error| refusal(member, error))
    }
}
