//! The watchers: one follows the writes from node to node, and one keeps asking for the past again.

use super::keys::{self, RECORDED};
use super::kv::PAST;
use super::{SHORT_TIMEOUT, Shared, retry};
use crate::grpc::{WatchChecker, WatchStream};
use crate::history::{Event, Key, Revision, Watch};
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::WatchCreateRequest;
use caulk_server::proto::mvccpb::{self, event::EventType};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const BETWEEN_REPLAYS: Duration = Duration::from_secs(1);

pub async fn follow(shared: Arc<Shared>) {
    loop {
        let seen = |revision| {
            shared.progress.lock().watched = revision;
            true
        };
        let from = shared.progress.lock().watched.max(1);
        let _ = watch(&shared, from, seen).await;
        shared.rest().await;
    }
}

pub async fn replay(shared: Arc<Shared>) {
    loop {
        let newest = shared.progress.lock().last_written;
        let _ = watch(&shared, (newest - fastrand::i64(0..PAST)).max(1), |next| next <= newest).await;
        sleep(BETWEEN_REPLAYS).await;
    }
}

pub async fn expect_caught_up(shared: &Shared) {
    let caught_up = async || {
        let progress = shared.progress.lock().clone();
        ensure!(progress.watched > progress.last_written, "{progress:?}");
        Ok(())
    };
    if let Err(error) = retry(caught_up).await {
        shared.complain(format!("the watcher never saw the last write, {error}"));
    }
}

/// Records one watch, on any node, until it breaks or falls silent, or `go_on` says no. That is told each
/// revision from which a new watch would resume.
async fn watch(shared: &Shared, from: Revision, mut go_on: impl FnMut(Revision) -> bool) -> Result<()> {
    let node = shared.any_node();
    let range = keys::get_all(RECORDED);
    let create = WatchCreateRequest {
        key: range.key,
        range_end: range.range_end,
        start_revision: from,
        prev_kv: true,
        ..Default::default()
    };
    let (pool, mut checker) = (shared.node(node), WatchChecker::after(from - 1));
    let mut stream = shared.answer(SHORT_TIMEOUT, WatchStream::open(&pool, vec![create])).await?;
    let slot = {
        let watches = &mut shared.history.lock().watches;
        watches.push(Watch { node, from, events: Vec::new() });
        watches.len() - 1
    };
    while let Some((_, response)) = timeout(SHORT_TIMEOUT, stream.next()).await?? {
        if response.canceled {
            go_on(response.compact_revision.max(from));
            break;
        }
        checker.check(&response.events, number_of).into_iter().for_each(|wrong| shared.complain(wrong));
        let events: Result<Vec<_>> = response.events.iter().map(event_of).collect();
        let events = events.inspect_err(|error| shared.complain(error))?;
        shared.history.lock().watches[slot].events.extend(&events);
        if events.last().is_some_and(|last| !go_on(last.revision + 1)) {
            break;
        }
    }
    Ok(())
}

fn number_of(key: &[u8]) -> Option<usize> {
    Some(match keys::key_of(key).ok()? {
        Key::Register(register) => register.into(),
        Key::Ledger(id) => usize::from(u8::MAX) + 1 + id,
    })
}

fn event_of(event: &mvccpb::Event) -> Result<Event> {
    let pair = event.kv.as_ref().context("an event with no key")?;
    let key = keys::key_of(&pair.key)?;
    let cell = (event.r#type() == EventType::Put).then(|| keys::cell_of(key, pair)).transpose()?;
    let previous = event.prev_kv.as_ref().map(|pair| keys::cell_of(key, pair)).transpose()?;
    Ok(Event { revision: pair.mod_revision, key, cell, previous })
}
