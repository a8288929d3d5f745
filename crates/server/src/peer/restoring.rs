//! The members of a restored cluster collect each other's shares, at its first start. `crate::restoring` says why.

use super::door::Unlisted;
use super::handshake::{Lane, Refusal, receive, send};
use super::{LISTENING, Links, TIMEOUT};
use crate::net::{self, Stream};
use crate::restoring::{Agreement, Offer, Restoring, Wait};
use crate::settings::Url;
use futures_util::future::join_all;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// After a failure of the disk or of the backup, which is slow to load.
const FAILURE_PAUSE: Duration = Duration::from_secs(5);

/// Well within [`LISTENING`].
const CALL_PAUSE: Duration = Duration::from_millis(500);

/// Tries until the backup is unpacked.
pub(super) async fn finish(links: Rc<Links>, restoring: Arc<Restoring>) {
    tokio::select! {
        biased;
        () = keep_trying(&links, &restoring) => {}
        () = keep_calling(&links) => {}
    }
}

/// From the start, so that members who were not told of this one hear of it while they listen. It never returns.
async fn keep_calling(links: &Links) {
    let roster = &links.handshaker.roster;
    let others = roster.members.iter().filter(|(_, url)| *url != roster.address);
    let call = async |(_, url): &(String, Url)| loop {
        _ = ask(links, url).await;
        tokio::time::sleep(CALL_PAUSE).await;
    };
    join_all(others.map(call)).await;
    std::future::pending().await
}

async fn keep_trying(links: &Links, restoring: &Arc<Restoring>) {
    while restoring.is_pending() {
        let Err(error) = attempt(links, restoring).await else { return };
        let reason = format!("{error:#}. If this lasts, empty this directory and restore it again");
        restoring.report(Wait { reason, ..Wait::default() });
        tokio::time::sleep(FAILURE_PAUSE).await;
    }
}

async fn attempt(links: &Links, restoring: &Arc<Restoring>) -> anyhow::Result<()> {
    let shared = restoring.clone();
    let backup = tokio::task::spawn_blocking(move || shared.prepare()).await??;
    links.handle.has_listened().await;
    let roster = &links.handshaker.roster;
    let agreement = loop {
        let ask_other = async |(name, url): &(String, Url)| match *url == roster.address {
            true => (name.clone(), None),
            false => (name.clone(), Some(ask(links, url).await.map_err(|error| error.to_string()))),
        };
        // Its own offer comes last, since the others' may be slow.
        let offers = join_all(roster.members.iter().map(ask_other)).await.into_iter();
        let offers = offers.map(|(name, theirs)| (name, theirs.unwrap_or_else(|| Ok(offer(links)))));
        let own = restoring.offer(true).expect("it has a note");
        match (Agreement::reach(&own, restoring.floor(&backup), offers.collect()), recent_caller(links)) {
            (Ok(agreement), _) => break agreement,
            (Err(wait), None) => restoring.report(wait),
            (Err(_), Some(reason)) => restoring.report(Wait { reason, ..Wait::default() }),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    restoring.report(Wait { reason: "it is unpacking the backup".into(), ..Wait::default() });
    let shared = restoring.clone();
    tokio::task::spawn_blocking(move || shared.unpack(agreement, backup)).await?
}

/// A running cluster may have a member at this address, and others that this one has not been told of. A second
/// cluster must not begin beside it, just as none is founded there. Nor must some members begin without another that
/// was restored with them, as they would by flags from before the cluster grew.
fn offer(links: &Links) -> Option<Offer> {
    let is_quiet = *links.handle.0.has_listened.borrow() && recent_caller(links).is_none();
    links.restoring.get()?.offer(is_quiet)
}

/// Who has called lately, and what to do about it.
fn recent_caller(links: &Links) -> Option<String> {
    Some(match &links.last_call.borrow().as_ref().filter(|(_, at)| at.elapsed() < LISTENING)?.0 {
        Unlisted::Running(address) => format!(
            "a running cluster calls this address, from {address}. To join that one, empty this directory. To \
             replace it, stop all its members and keepers"
        ),
        Unlisted::Restored(address) => format!(
            "{address} was restored too, and this member's --initial-cluster lacks it. Give every member the same \
             list, or stop that one"
        ),
    })
}

async fn ask(links: &Links, url: &Url) -> io::Result<Option<Offer>> {
    net::within(TIMEOUT, async {
        match links.call(url, Lane::Restoring).await? {
            Err(Refusal::NotAMember { .. }) => Err(io::Error::other(
                "it has no member at this address. Give every member the same --initial-cluster. If its cluster has \
                 begun, empty this directory, and add this member to it",
            )),
            answer => receive(&mut answer?).await,
        }
    })
    .await
}

/// The other end of [`ask`].
pub(super) async fn answer(links: &Links, mut stream: Box<dyn Stream>) -> io::Result<()> {
    net::within(TIMEOUT, send(&mut stream, &offer(links))).await
}
