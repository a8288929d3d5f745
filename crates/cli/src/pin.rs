//! Decides which cluster a command means, before it reads or changes anything.
//!
//! An endpoint may be mistyped, its port may have passed to another cluster, and an advertised one may mean another machine
//! from here. So the id goes into [`DialArgs::cluster`] once, and from then on any other cluster's endpoint counts as silent.

use crate::asker::Answer;
use crate::identity::{Identity, identify, warn_once};
use anyhow::{Result, anyhow, bail, ensure};
use caulk_node::Status;
use caulk_server::Url;
use caulk_server::dial::{DialArgs, WrongCluster};
use caulk_server::proto::etcdserverpb::Member;
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// For the next answer, once most endpoints are accounted for. It is all that a silent member costs a command.
const GRACE: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(200);

/// Pins `dial` to the one cluster of its endpoints, unless it is pinned. Nodes that run, but know of no cluster yet, are given
/// `patience`. An endpoint that is mistyped is not waited for.
pub async fn pin(dial: &mut DialArgs, patience: Duration) -> Result<()> {
    let began = Instant::now();
    while dial.cluster.is_none() {
        let roll = RollCall::of(dial).await?;
        if roll.is_nameless() && began.elapsed() < patience {
            sleep(PAUSE).await;
        } else {
            roll.pin(dial, &[])?;
        }
    }
    Ok(())
}

/// What each endpoint has said.
pub struct RollCall(Vec<(Url, Result<Identity>)>);

impl RollCall {
    pub async fn of(dial: &DialArgs) -> Result<RollCall> {
        let dialer = &dial.dialer_offering(&["h2"])?;
        let unheard = dial.endpoints.iter().map(|url| (url.clone(), Err(anyhow!("no answer"))));
        let mut roll = RollCall(unheard.collect());
        let ask = |at: usize| async move { (at, identify(dialer, &dial.endpoints[at]).await) };
        let mut asked = FuturesUnordered::from_iter((0..dial.endpoints.len()).map(ask));
        loop {
            let is_clear = roll.clusters().into_iter().any(|it| 2 * roll.share_of(it) > roll.0.len());
            match timeout(if is_clear { GRACE } else { Duration::MAX }, asked.next()).await {
                Ok(Some((at, identity))) => roll.0[at].1 = identity,
                _ => return Ok(roll),
            }
        }
    }

    /// Of those among `answers` that are from `endpoints`.
    pub fn of_statuses(endpoints: &[Url], answers: &[Answer]) -> RollCall {
        let member = |(address, urls): (&String, &Vec<String>)| Member {
            peer_ur_ls: vec![address.clone()],
            client_ur_ls: urls.clone(),
            ..Member::default()
        };
        let identity = |status: &Status| {
            let members = status.members.iter().map(|it| (&it.address, &it.client_urls));
            let keepers = status.keepers.iter().map(|it| (&it.address, &it.client_urls));
            Identity { cluster: status.cluster_id, members: members.chain(keepers).map(member).collect() }
        };
        let said = |it: &Answer| it.status.as_ref().map(identity).map_err(|error| anyhow!("{error}"));
        let given = answers.iter().filter(|it| endpoints.contains(&it.endpoint));
        RollCall(given.map(|it| (it.endpoint.clone(), said(it))).collect())
    }

    pub fn clusters(&self) -> BTreeSet<u64> {
        self.heard().map(|it| it.cluster).filter(|&id| id != 0).collect()
    }

    /// Something answers, but names no cluster.
    pub fn is_nameless(&self) -> bool {
        self.heard().next().is_some() && self.clusters().is_empty()
    }

    /// Pins `dial`, and puts the endpoints that have answered for its cluster first. `usual` has the clusters of a folder.
    pub fn pin(&self, dial: &mut DialArgs, usual: &[u64]) -> Result<u64> {
        let meant = self.choose(usual)?;
        for (url, identity) in &self.0 {
            if let Err(wrong) = WrongCluster::check(meant, identity.as_ref().map_or(0, |it| it.cluster)) {
                warn_once(url, &wrong);
                dial.endpoints.sort_by_key(|it| it == url);
            }
        }
        Ok(*dial.cluster.insert(meant))
    }

    /// Fails if only one cluster answers, and may be that of a stray endpoint.
    pub fn check_not_stray(&self) -> Result<()> {
        if self.clusters().len() == 1 { self.choose(&[]).map(drop) } else { Ok(()) }
    }

    fn choose(&self, usual: &[u64]) -> Result<u64> {
        let mut clusters = Vec::from_iter(self.clusters());
        if clusters.iter().any(|it| usual.contains(it)) {
            clusters.retain(|it| usual.contains(it));
        }
        match (usual, &clusters[..]) {
            (&[usual], &[only]) if only == usual => Ok(usual),
            (_, []) if self.is_nameless() => {
                bail!("no endpoint knows of a cluster yet; nothing was changed. See `caulk status`{self}")
            }
            (_, []) => bail!("no endpoint answers{self}"),
            (_, &[only]) => {
                // One stray endpoint must not decide while the cluster that is meant is down. A tie is for a folder's own.
                ensure!(
                    2 * self.share_of(only) >= self.0.len() + usize::from(!usual.is_empty()),
                    "too few endpoints are of cluster {only:x} to show that it is the one that is meant{}; nothing was \
                     changed. If it is, give only its endpoints{self}",
                    String::from_iter(
                        usual.iter().filter(|&&it| it != only).map(|it| format!(", in place of {it:x}"))
                    )
                );
                Ok(only)
            }
            _ => bail!(
                "the endpoints belong to {} different clusters; nothing was changed. Give only those of the one that is \
                 meant{self}",
                clusters.len()
            ),
        }
    }

    fn heard(&self) -> impl Iterator<Item = &Identity> {
        self.0.iter().flat_map(|(_, identity)| identity)
    }

    /// How many endpoints have answered for `cluster`, or have named none and are where it has a member.
    fn share_of(&self, cluster: u64) -> usize {
        let members = || self.heard().filter(|it| it.cluster == cluster).flat_map(|it| &it.members);
        let is_its = |(url, identity): &&(Url, Result<Identity>)| match identity {
            Ok(Identity { cluster: own @ 1.., .. }) => *own == cluster,
            _ => members().any(|member| is_at(member, url)),
        };
        self.0.iter().filter(is_its).count()
    }
}

/// By the host of its peer URL, if its client URL names no host. The host alone says nothing, since clusters share machines.
fn is_at(member: &Member, url: &Url) -> bool {
    let parsed = |urls: &[String]| Vec::from_iter(urls.iter().flat_map(|url| url.parse::<Url>()));
    let is_on_host = parsed(&member.peer_ur_ls).iter().any(|peer| peer.host == url.host);
    let is_wildcard = |it: &Url| it.host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_unspecified());
    parsed(&member.client_ur_ls)
        .iter()
        .any(|it| it == url || is_on_host && is_wildcard(it) && it.port == url.port)
}

/// A line for each endpoint.
impl std::fmt::Display for RollCall {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.iter().try_for_each(|(url, identity)| match identity {
            Ok(Identity { cluster: 0, .. }) => write!(f, "\n{url}: it knows of no cluster yet"),
            Ok(Identity { cluster, .. }) => write!(f, "\n{url}: cluster {cluster:x}"),
            Err(error) => write!(f, "\n{url}: {}", error.root_cause()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is the endpoint at the port of its place: a cluster's id, or `-` for silence. Each lists members at `listed`.
    fn choice(answers: &str, listed: &[u16], usual: Option<u64>) -> Option<u64> {
        let member =
            |&port| Member { client_ur_ls: vec![Url::loopback(port).to_string()], ..Member::default() };
        let identity =
            |id: u32| Identity { cluster: id.into(), members: listed.iter().map(member).collect() };
        let answers = answers.chars().map(|it| it.to_digit(16).map(identity).ok_or(anyhow!("silent")));
        RollCall((1..).map(Url::loopback).zip(answers).collect()).choose(usual.as_slice()).ok()
    }

    #[test]
    fn endpoints_of_two_clusters_are_refused_unless_a_folder_says_which() {
        for answers in ["aaab", "baaa", "abb", "b-a"] {
            assert_eq!(
                [None, Some(0xa), Some(0xc)].map(|it| choice(answers, &[], it)),
                [None, Some(0xa), None]
            );
        }
    }

    #[test]
    fn a_stray_endpoint_does_not_decide_while_the_others_are_down() {
        assert_eq!([choice("b---", &[1], None), choice("000b", &[4], None)], [None, None]);
        assert_eq!(choice("-b", &[2], Some(0xa)), None);
    }

    #[test]
    fn silent_members_and_a_restore_hinder_nothing() {
        assert_eq!([choice("a--", &[1, 2, 3], None), choice("-a", &[], None)], [Some(0xa); 2]);
        assert_eq!(choice("bb-", &[], Some(0xa)), Some(0xb));
    }
}
