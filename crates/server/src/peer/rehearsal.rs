//! Tries this node's certificate files on its peers whenever they change, while the links that were made with the old ones stay up.
//!
//! One call tries both directions: each side checks that the other's certificate would do for a server too. It is a call of
//! `--init-if-blank` that asks nothing, so every release answers it.

use super::handshake::{Lane, Refusal};
use super::state::Peer;
use super::{Links, TIMEOUT};
use crate::net;
use crate::tls::Tls;
use futures_util::future::join_all;
use std::io::ErrorKind;
use std::rc::Rc;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(2);

enum Outcome {
    /// Or the peer does not run, and so will need a new handshake anyway.
    Passed,
    Failed(String),
    /// The link is up, and yet the call told nothing.
    Unknown,
}

pub(super) async fn keep_rehearsing(links: Rc<Links>) {
    let Some(tls) = links.handshaker.tls.clone() else { return };
    // The first links try these.
    let (mut tried, mut failure) = (tls.edition(), None);
    tls.note_rehearsal(tried.clone(), None);
    let mut next = Instant::now();
    loop {
        _ = tokio::time::timeout(LOOK_EVERY, tls.has_changed()).await;
        let files = tls.clone();
        let Ok(edition) = tokio::task::spawn_blocking(move || files.edition()).await else { return };
        let is_in_doubt = links.is_a_dial_refused.take() || failure.is_some();
        if edition == tried && !is_in_doubt {
            continue;
        }
        // Whoever asks for `/status` must not set the pace.
        tokio::time::sleep_until(next.into()).await;
        next = Instant::now() + LOOK_EVERY;
        let Some(found) = rehearse(&links, &tls).await else { continue };
        if let Some(why) = found.as_ref().filter(|_| found != failure) {
            tracing::warn!("--peer-cert-file {why}");
        }
        (tried, failure) = (edition, found);
        tls.note_rehearsal(tried.clone(), failure.clone());
    }
}

/// What has failed, if anything has. `None` if that is not known yet.
async fn rehearse(links: &Links, tls: &Tls) -> Option<Option<String>> {
    let peers = Vec::from_iter(links.peers.borrow().values().cloned());
    let outcomes = join_all(peers.iter().map(|peer| call(links, peer))).await;
    let failures = Vec::from_iter(peers.iter().zip(&outcomes).filter_map(|(peer, outcome)| match outcome {
        Outcome::Failed(why) => Some((&peer.url, why)),
        _ => None,
    }));
    let Some((url, why)) = failures.first() else {
        return outcomes.iter().all(|it| matches!(it, Outcome::Passed)).then_some(None);
    };
    // A peer's alert says little. If this node would refuse itself too, it knows why.
    let why = tls
        .check_own(&links.handshaker.roster.address)
        .map_or_else(|own| format!("{own:#}"), |()| why.to_string());
    Some(Some(format!(
        "fails in a new handshake with {} of {} peers, such as {url}: {why}",
        failures.len(),
        peers.len()
    )))
}

async fn call(links: &Links, peer: &Peer) -> Outcome {
    match net::within(TIMEOUT, links.call(&peer.url, Lane::Founding)).await {
        Ok(Err(why @ Refusal::Certificate(_))) => Outcome::Failed(why.to_string()),
        Ok(_) => Outcome::Passed,
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::PermissionDenied) => {
            Outcome::Failed(error.to_string())
        }
        Err(_) if peer.prompt.is_connected() => Outcome::Unknown,
        Err(_) => Outcome::Passed,
    }
}
