//! `--init-if-blank`: the members run `caulk init` for themselves, for installers that cannot.
//!
//! The rule is that of `caulk init`: every member must answer, and all must be blank. So one member with an empty
//! disk never founds anything. The member whose name sorts first asks the others, over the peer port, since it has a
//! member's certificate and perhaps no administrator's. A member obeys only if it has the flag too.

use super::handshake::{Lane, receive, send};
use super::{Links, TIMEOUT};
use crate::net::{self, Stream};
use crate::settings::Url;
use caulk_node::{ClusterId, Configuration, Founding, FoundingError, Introduction};
use futures_util::future::join_all;
use std::io;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// `None` from a member that lacks the flag, or has other members in `--initial-cluster`.
type Answer = Option<Result<Introduction, FoundingError>>;

/// Why a round did not found the cluster.
enum Setback {
    AlreadyFounded,
    /// It is not asked again, since a disk that is mounted later is not the one that the member has open.
    Refused,
    /// An earlier round, perhaps of an earlier process, founded some members with this id.
    Interrupted(ClusterId),
    Waiting(String),
}

/// Tries until the cluster is founded, or any member turns out to have data.
pub(super) async fn found_if_blank(links: Rc<Links>) {
    let roster = &links.handshaker.roster;
    if roster.init_if_blank.is_none() || roster.address != roster.members[0].1 {
        return;
    }
    links.handle.has_listened().await;
    let (mut cluster, mut reported) = (ClusterId(rand::random()), String::new());
    while links.handle.status().await.commit_index == 0 {
        match round(&links, cluster).await {
            Ok(()) => {
                links.has_founded_alone.set(roster.members.len() == 1);
                return tracing::warn!("every member was blank, so --init-if-blank founded an empty cluster");
            }
            Err(Setback::AlreadyFounded) => return,
            Err(Setback::Refused) => {
                let name = &roster.members[0].0;
                return tracing::warn!(
                    "--init-if-blank tries again only once {name} is restarted, whichever member has refused"
                );
            }
            Err(Setback::Interrupted(earlier)) => cluster = earlier,
            Err(Setback::Waiting(reason)) if reason != reported => {
                tracing::info!("--init-if-blank needs every member, and waits: {reason}");
                reported = reason;
            }
            Err(Setback::Waiting(_)) => {}
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn round(links: &Links, cluster: ClusterId) -> Result<(), Setback> {
    let roster = &links.handshaker.roster;
    // The founder's name sorts first.
    let (me, peers) = roster.members.split_at(1);
    // A reservation keeps a blank node from joining an existing cluster for a moment, so this node's comes last.
    let others = ask_all(links, peers, &Founding::Reserve(cluster)).await?;
    let own = ask_all(links, me, &Founding::Reserve(cluster)).await?;
    let configuration = Configuration::founding(&[own, others].concat());
    let configuration = configuration.map_err(|error| Setback::Waiting(error.to_string()))?;
    // As in `caulk init`, which may be running too, the first member is founded alone.
    let found = Founding::Found { cluster, configuration };
    ask_all(links, me, &found).await?;
    ask_all(links, peers, &found).await.map(drop)
}

async fn ask_all(
    links: &Links,
    members: &[(String, Url)],
    founding: &Founding,
) -> Result<Vec<Introduction>, Setback> {
    let answers = join_all(members.iter().map(|(_, url)| ask(links, url, founding))).await;
    let (mut introductions, mut setback, mut is_refused) = (Vec::new(), None, false);
    for ((name, _), answer) in members.iter().zip(answers) {
        let waiting = |reason: &dyn std::fmt::Display| Some(Setback::Waiting(format!("{name}: {reason}")));
        match answer {
            Ok(Some(Ok(introduction))) => introductions.push(introduction),
            Ok(Some(Err(FoundingError::AlreadyFounded))) => return Err(Setback::AlreadyFounded),
            Ok(Some(Err(
                error @ (FoundingError::Called(_) | FoundingError::HasRemains | FoundingError::Remembered(_)),
            ))) => {
                tracing::warn!("--init-if-blank founds nothing: {name}: {error}");
                is_refused = true;
            }
            Ok(Some(Err(FoundingError::Interrupted(earlier)))) => {
                setback = Some(Setback::Interrupted(earlier))
            }
            Ok(Some(Err(error))) => setback = waiting(&error),
            Ok(None) => {
                setback = waiting(
                    &"it has no --init-if-blank, or has --initial-cluster-state existing, or another --initial-cluster",
                )
            }
            Err(error) => setback = waiting(&error),
        }
    }
    if is_refused { Err(Setback::Refused) } else { setback.map_or(Ok(introductions), Err) }
}

async fn ask(links: &Links, url: &Url, founding: &Founding) -> io::Result<Answer> {
    let roster = &links.handshaker.roster;
    if *url == roster.address {
        return Ok(obey(links, founding.clone()).await);
    }
    net::within(TIMEOUT, async {
        let mut stream = links.call(url, Lane::Founding).await??;
        send(&mut stream, &(roster.seeds(), founding)).await?;
        receive(&mut stream).await
    })
    .await
}

/// The other end of [`ask`].
pub(super) async fn answer(links: &Links, mut stream: Box<dyn Stream>) -> io::Result<()> {
    net::within(TIMEOUT, async {
        let (seeds, founding): (Vec<(String, String)>, _) = receive(&mut stream).await?;
        let answer =
            if seeds == links.handshaker.roster.seeds() { obey(links, founding).await } else { None };
        send(&mut stream, &answer).await
    })
    .await
}

async fn obey(links: &Links, founding: Founding) -> Answer {
    let flag = links.handshaker.roster.init_if_blank?;
    // A founding that has been reserved in time is finished.
    if let (Founding::Reserve(_), Err(why)) = (&founding, flag.check(SystemTime::now())) {
        return Some(Err(FoundingError::Remembered(why)));
    }
    Some(links.handle.found(founding, Some(flag)).await)
}
