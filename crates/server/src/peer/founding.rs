//! `--init-if-blank`: the members run `caulk init` for themselves, for installers that cannot.
//!
//! The rule is that of `caulk init`: every member must answer, and all must be blank. So one member with an empty
//! disk never founds anything. The member whose name sorts first asks the others, over the peer port, since it has a
//! member's certificate and perhaps no administrator's. A member obeys only if it has the flag too.

use super::handshake::{Lane, receive, send};
use super::{Links, PATIENCE};
use crate::net::{self, Stream};
use caulk_node::{ClusterId, Founding, FoundingError, Member};
use futures_util::future::join_all;
use std::io;
use std::rc::Rc;
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// `None` from a member that lacks the flag.
type Answer = Option<Result<(), FoundingError>>;

/// Why a round did not found the cluster.
enum Setback {
    AlreadyFounded,
    /// An earlier round, perhaps of an earlier process, founded some members with this id.
    Interrupted(ClusterId),
    Waiting(String),
}

/// Tries until the cluster is founded, or any member turns out to have data.
pub(super) async fn found_if_blank(links: Rc<Links>) {
    let roster = &links.handshaker.roster;
    if !roster.init_if_blank || roster.name(roster.me) != roster.members[0].0 {
        return;
    }
    let (mut cluster, mut reported) = (ClusterId(rand::random()), String::new());
    while links.handle.status().await.commit_index == 0 {
        match round(&links, cluster).await {
            Ok(()) => {
                return tracing::warn!("every member was blank, so --init-if-blank founded an empty cluster");
            }
            Err(Setback::AlreadyFounded) => return,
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
    let peers: Vec<Member> = roster.peers().collect();
    // A reservation keeps a blank node from joining an existing cluster for a moment, so this node's comes last.
    ask_all(links, &peers, &Founding::Reserve(cluster)).await?;
    ask_all(links, &[roster.me], &Founding::Reserve(cluster)).await?;
    let addresses = roster.members.iter().map(|(_, url)| url.to_string()).collect();
    ask_all(links, &[&peers[..], &[roster.me]].concat(), &Founding::Found { cluster, addresses }).await
}

async fn ask_all(links: &Links, members: &[Member], founding: &Founding) -> Result<(), Setback> {
    let answers = join_all(members.iter().map(|&member| ask(links, member, founding))).await;
    let mut outcome = Ok(());
    for (&member, answer) in members.iter().zip(answers) {
        let waiting = |reason: &dyn std::fmt::Display| {
            Setback::Waiting(format!("{}: {reason}", links.handshaker.roster.name(member)))
        };
        outcome = Err(match answer {
            Ok(Some(Ok(()))) => continue,
            Ok(Some(Err(FoundingError::AlreadyFounded))) => return Err(Setback::AlreadyFounded),
            Ok(Some(Err(FoundingError::Interrupted(earlier)))) => Setback::Interrupted(earlier),
            Ok(Some(Err(error))) => waiting(&error),
            Ok(None) => waiting(&"it has no --init-if-blank, or has --initial-cluster-state existing"),
            Err(error) => waiting(&error),
        });
    }
    outcome
}

async fn ask(links: &Links, member: Member, founding: &Founding) -> io::Result<Answer> {
    if member == links.handshaker.roster.me {
        return Ok(Some(links.handle.found(founding.clone()).await));
    }
    let url = links.peer(member).address.borrow().clone();
    net::within(PATIENCE, async {
        let stream = net::connect(links.handshaker.roster.route(&url)).await?;
        let (mut stream, _) = links.handshaker.call(stream, &url, member, Lane::Founding).await?;
        send(&mut stream, founding).await?;
        receive(&mut stream).await
    })
    .await
}

/// The other end of [`ask`].
pub(super) async fn answer(links: &Links, mut stream: Box<dyn Stream>) -> io::Result<()> {
    net::within(PATIENCE, async {
        let founding = receive(&mut stream).await?;
        let answer: Answer = match links.handshaker.roster.init_if_blank {
            true => Some(links.handle.found(founding).await),
            false => None,
        };
        send(&mut stream, &answer).await
    })
    .await
}
