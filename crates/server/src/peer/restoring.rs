//! The members of a restored cluster collect each other's shares, at its first start. `crate::restoring` says why.

use super::handshake::{Lane, receive, send};
use super::{LISTENING, Links, TIMEOUT};
use crate::net::{self, Stream};
use crate::restoring::{Agreement, Offer, Restoring, Wait};
use crate::settings::Url;
use futures_util::future::join_all;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// After a failure of the disk or of the backup, which is slow to load.
const FAILURE_PAUSE: Duration = Duration::from_secs(5);

/// Tries until the backup is unpacked.
pub(super) async fn finish(links: Rc<Links>, restoring: Arc<Restoring>) {
    while restoring.is_pending() {
        let Err(error) = attempt(&links, &restoring).await else { return };
        let reason = format!("{error:#}. If this lasts, empty this directory and restore it again");
        restoring.report(Wait { reason, ..Wait::default() });
        tokio::time::sleep(FAILURE_PAUSE).await;
    }
}

async fn attempt(links: &Links, restoring: &Arc<Restoring>) -> anyhow::Result<()> {
    // A member that could not go through with it offers no share, so that it can simply be restored again.
    let shared = restoring.clone();
    let backup = tokio::task::spawn_blocking(move || shared.load()).await??;
    if restoring.offer().is_none() {
        wait_for_silence(links, restoring).await;
        let shared = restoring.clone();
        tokio::task::spawn_blocking(move || shared.draw_share()).await??;
    }
    let (roster, own) = (&links.handshaker.roster, restoring.offer().expect("it has a share"));
    let offer_of = async |(name, url): &(String, Url)| match *url == roster.address {
        true => (name.clone(), Ok(Some(own.clone()))),
        false => (name.clone(), ask(links, url).await.map_err(|error| error.to_string())),
    };
    let agreement = loop {
        match Agreement::reach(&own, join_all(roster.members.iter().map(offer_of)).await) {
            Ok(agreement) => break agreement,
            Err(wait) => restoring.report(wait),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    restoring.report(Wait { reason: "it is unpacking the backup".into(), ..Wait::default() });
    let shared = restoring.clone();
    tokio::task::spawn_blocking(move || shared.unpack(agreement, backup)).await?
}

/// A running cluster may have a member at this address, and others that this one has not been told of. A second
/// cluster must not begin beside it, just as none is founded there.
async fn wait_for_silence(links: &Links, restoring: &Restoring) {
    links.handle.has_listened().await;
    while let Some(address) = links.last_caller.take() {
        let reason = format!(
            "a running cluster calls this address, from {address}. To join that one, empty this directory. To \
             replace it, stop all its members"
        );
        restoring.report(Wait { reason, ..Wait::default() });
        tokio::time::sleep(LISTENING).await;
    }
}

async fn ask(links: &Links, url: &Url) -> io::Result<Option<Offer>> {
    net::within(TIMEOUT, async {
        let stream = net::connect(links.handshaker.roster.route(url)).await?;
        let (mut stream, _) = links.handshaker.call(stream, url, Lane::Restoring).await??;
        receive(&mut stream).await
    })
    .await
}

/// The other end of [`ask`].
pub(super) async fn answer(links: &Links, mut stream: Box<dyn Stream>) -> io::Result<()> {
    let offer = links.restoring.get().and_then(|restoring| restoring.offer());
    net::within(TIMEOUT, send(&mut stream, &offer)).await
}
