//! The process of an old directory, which has links and a status but no node. `crate::migrating` says what it waits for.

use super::handshake::{Lane, receive};
use super::{Event, Links, TIMEOUT};
use crate::handle::{Delivery, Handle, Input};
use crate::migrating::{Migration, Standing, Verdict};
use crate::net;
use crate::settings::Url;
use caulk_node::storage::{Disk, OldDirectory};
use caulk_node::{Error, Headline, Member, Status, Versions, version_of_sender};
use futures_util::future::join_all;
use std::io::ErrorKind;
use std::rc::Rc;
use std::time::{Duration, Instant};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Returns only when it is told to stop. Once the directory has been migrated, the process starts afresh.
pub(crate) async fn migrate(links: Rc<Links>, migration: Migration, disk: &dyn Disk) {
    let handle = &links.handle;
    let status = handle.status().await;
    let headline = Headline { cluster_id: migration.cluster_id, ..Headline::default() };
    // Before any link is made, since only this tells a peer that the process waits too.
    links.handshaker.waiting.replace(Some(migration.standing()));
    handle.publish_step(headline, Instant::now());
    tokio::select! {
        biased;
        () = keep_asking(&links, migration, status, disk) => {}
        () = turn_clients_away(handle, headline) => {}
    }
}

async fn keep_asking(links: &Rc<Links>, mut migration: Migration, mut status: Status, disk: &dyn Disk) {
    migration.explain(&[], &mut status);
    let mut logged = String::new();
    loop {
        links.handle.publish_status(status.clone());
        links.handshaker.waiting.replace(Some(migration.standing()));
        let others = migration.others();
        links.set_peers(&Vec::from_iter(others.iter().map(|(_, it)| (Member::at(it), it.clone()))));
        let answers = join_all(others.iter().map(|(_, address)| ask(links, address))).await;
        match overhear(links, migration.cluster_id).unwrap_or_else(|| migration.weigh(&answers)) {
            Verdict::Wait(awaited) => migration.explain(&awaited, &mut status),
            Verdict::Migrate(reason) => match OldDirectory::migrate(disk, Versions::SUPPORTED) {
                Ok(()) => {
                    tracing::info!(
                        "{reason}, so this directory is migrated: releases 0.1 and 0.2 can no longer run here"
                    );
                    links.handshaker.lessons.start_afresh();
                    return std::future::pending().await;
                }
                Err(failure) => {
                    (status.waiting_for, status.detail) =
                        (Vec::new(), format!("it cannot migrate: {failure}"));
                }
            },
        }
        if logged != status.detail {
            logged.clone_from(&status.detail);
            tracing::warn!("{logged}");
        }
        links.handle.publish_status(status.clone());
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn ask(links: &Links, address: &str) -> Result<Standing, String> {
    let url: Url = address.parse()?;
    let answer =
        net::within(TIMEOUT, async { receive(&mut links.call(&url, Lane::Migrating).await??).await });
    answer.await.map_err(|error| match error.kind() {
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => {
            "it hangs up, as an older release does".into()
        }
        _ => error.to_string(),
    })
}

/// Release 0.3 cannot be asked, but its messages say whether its cluster has been finalized.
fn overhear(links: &Links, cluster_id: u64) -> Option<Verdict> {
    let mut events = Vec::new();
    links.events.collect(&mut events);
    let told = events.iter().filter_map(|event| match event {
        Event::Message(_, message) => version_of_sender(message, cluster_id),
        _ => None,
    });
    let version = told.max().filter(|&version| version >= Versions::SUPPORTED.oldest)?;
    Some(Verdict::Migrate(format!("the cluster is at version {version}")))
}

/// Stands in for the node's steps. Returns at [`Input::Stop`].
async fn turn_clients_away(handle: &Handle, headline: Headline) {
    let mut inputs = Vec::new();
    loop {
        _ = tokio::time::timeout(RETRY_PAUSE, handle.0.inbox.arrival()).await;
        handle.0.inbox.collect(&mut inputs);
        for input in inputs.drain(..) {
            match input {
                Input::Stop => return,
                Input::Request(.., reply_to, _permit) => {
                    handle.0.outbox.post(Delivery::Reply(reply_to, Err(Error::NoLeader)))
                }
                Input::WatchOpened(_, watcher) => {
                    handle.0.outbox.post(Delivery::Watch(watcher, Err(Error::NoLeader), 0))
                }
                _ => {}
            }
        }
        handle.publish_step(headline, Instant::now());
    }
}
