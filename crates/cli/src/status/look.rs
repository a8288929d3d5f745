//! Finds all the members of a cluster from some of its endpoints, and asks each.

use super::advice::Advice;
use super::diagnosis::{NodeReport, Report, diagnose};
use super::listing::Listed;
use crate::asker::{Answer, Asker};
use crate::pin::RollCall;
use caulk_node::{KeeperStatus, MemberStatus, Role};
use caulk_server::Url;
use caulk_server::dial::WrongCluster;
use futures_util::future::join_all;
use std::time::Duration;

/// A split must be seen twice. By then a leader that was removed has noticed, at the default election timeout.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(2);

pub async fn report(asker: &Asker, cluster: &Listed) -> Report {
    confirmed(async || look(asker, cluster).await, |report| report).await
}

/// What `look` finds, but for a split that has gone at a second look.
pub async fn confirmed<T>(look: impl AsyncFn() -> T, report: fn(&T) -> &Report) -> T {
    let first = look().await;
    if !report(&first).advice.contains(&Advice::EndSplit) {
        return first;
    }
    tokio::time::sleep(SECOND_LOOK_AFTER).await;
    look().await
}

async fn look(asker: &Asker, cluster: &Listed) -> Report {
    let mut answers = join_all(cluster.endpoints.iter().map(|url| asker.status(url.clone()))).await;
    let mut keepers = take_keepers(&mut answers);
    if answers.iter().all(|answer| answer.status.is_err()) {
        let members = keepers
            .iter()
            .flat_map(|answer| &answer.status)
            .take(1)
            .flat_map(|keeper| keeper.members.iter().filter(|member| member.address != keeper.address));
        let found = members.filter_map(|member| Some((member, member.client_urls.first()?.parse().ok()?)));
        let found = found.filter(|(_, url)| answers.iter().all(|answer| answer.endpoint != *url));
        let meant = cluster_of(&keepers);
        answers.extend(join_all(found.map(|(member, url)| ask_found(asker, meant, member, url))).await);
    }
    let (known, known_keepers) = (client_urls(asker, &answers).await, keeper_urls(&answers));
    let was_asked = |member: &MemberStatus, url: &Url| {
        let is_it = |answer: &Answer| answer.status.as_ref().is_ok_and(|it| it.address == member.address);
        answers.iter().chain(&keepers).any(|answer| answer.endpoint == *url || is_it(answer))
    };
    let others = known.iter().filter(|_| lacks_some(&answers)).chain(&known_keepers);
    let others = others.filter(|(member, url)| !was_asked(member, url));
    let meant = cluster_of(&answers);
    // Of two clusters, it is not known whose members to look for.
    let is_one = answers
        .iter()
        .flat_map(|it| &it.status)
        .all(|it| it.cluster_id == 0 || it.removed || Some(it.cluster_id) == meant);
    let others = others.filter(|_| is_one).map(|(member, url)| ask_found(asker, meant, member, url.clone()));
    answers.extend(join_all(others).await);
    answers.append(&mut keepers);
    let roll = RollCall::of_statuses(&cluster.endpoints, &answers);
    let mut report = diagnose(cluster.name.clone(), answers);
    for node in report.nodes.iter_mut().filter(|node| node.status.is_none()) {
        let found = known.iter().chain(&known_keepers).find(|(_, url)| url.to_string() == node.endpoint);
        node.member = found.map(|(member, _)| member.name_or_address().to_owned());
    }
    let is_unknown = |node: &NodeReport| node.status.is_none() && node.member.is_none();
    if report.takes_writes && report.nodes.iter().any(is_unknown) && roll.check_not_stray().is_err() {
        report.doubt_the_endpoints();
    }
    report
}

fn cluster_of(answers: &[Answer]) -> Option<u64> {
    let heard = answers.iter().flat_map(|answer| &answer.status).filter(|status| status.cluster_id != 0);
    heard.min_by_key(|status| status.removed).map(|status| status.cluster_id)
}

/// The URL that `member` advertises may lead to another cluster from here, or have passed to one. That counts as silence.
async fn ask_found(asker: &Asker, meant: Option<u64>, member: &MemberStatus, url: Url) -> Answer {
    let Answer { endpoint, status } = asker.status(url).await;
    let status =
        status.and_then(|status| match (meant, status.cluster_id, status.address == member.address) {
            // There is advice for a keeper on another cluster's directory.
            (.., true) if status.role == Role::Keeper => Ok(status),
            (Some(meant), found @ 1.., _) => {
                WrongCluster::check(meant, found).map(|()| status).map_err(|wrong| wrong.to_string())
            }
            (.., true) => Ok(status),
            _ => Err(format!("another node answers there, whose peer URL is {}", status.address)),
        });
    Answer { endpoint, status }
}

/// Their endpoints must not pass for those of members.
fn take_keepers(answers: &mut Vec<Answer>) -> Vec<Answer> {
    let known = keeper_urls(answers);
    let is_keeper = |answer: &mut Answer| match &answer.status {
        Ok(status) => status.role == Role::Keeper,
        Err(_) => known.iter().any(|(_, url)| *url == answer.endpoint),
    };
    answers.extract_if(.., is_keeper).collect()
}

/// Those of the node that is furthest on. A node knows a keeper's client URL only if it has once reached it.
fn keeper_urls(answers: &[Answer]) -> Vec<(MemberStatus, Url)> {
    let heard = || answers.iter().flat_map(|answer| &answer.status).filter(|status| !status.removed);
    let with_url = |KeeperStatus { name, address, .. }: KeeperStatus| {
        let mut same = heard().flat_map(|status| &status.keepers).filter(|it| it.address == address);
        let url = same.find_map(|it| it.client_urls.first()?.parse().ok())?;
        Some((MemberStatus { name, address: address.clone(), ..MemberStatus::default() }, url))
    };
    let newest = heard().max_by_key(|status| (status.takes_writes, status.commit_index));
    newest.into_iter().flat_map(|status| status.keepers.clone()).filter_map(with_url).collect()
}

/// Whether only some of the cluster's endpoints were given.
fn lacks_some(answers: &[Answer]) -> bool {
    let heard = || answers.iter().flat_map(|answer| &answer.status);
    let listed = answers.len() - heard().filter(|status| status.removed).count();
    heard().any(|status| !status.removed && status.members.len() > listed)
}

/// If a member is silent, or was not asked, one that answered knows its client URL.
async fn client_urls(asker: &Asker, answers: &[Answer]) -> Vec<(MemberStatus, Url)> {
    let is_needed = lacks_some(answers) || answers.iter().any(|answer| answer.status.is_err());
    let heard = answers.iter().filter_map(|answer| Some((&answer.endpoint, answer.status.as_ref().ok()?)));
    let guides = heard.filter(|(_, status)| is_needed && !status.removed);
    let Some((url, guide)) = guides.max_by_key(|(_, status)| (status.members.len(), status.takes_writes))
    else {
        return Vec::new();
    };
    let urls = asker.client_urls(url.clone()).await.unwrap_or_default();
    let member = |address| guide.members.iter().find(|member| member.address == address).cloned();
    urls.into_iter().filter_map(|(address, url)| Some((member(address)?, url))).collect()
}
