//! Watches that are too large or too many, or that multiply every write.

use super::{connect, is_overload, put};
use crate::cluster::{BACKGROUND, PROMISED_RECOVERY};
use crate::hostile::{Row, Target};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::kv_client::KvClient;
use caulk_server::proto::etcdserverpb::watch_client::WatchClient;
use caulk_server::proto::etcdserverpb::watch_request::RequestUnion;
use caulk_server::proto::etcdserverpb::{WatchCreateRequest, WatchRequest, WatchResponse};
use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, stream};
use std::iter::repeat_n;
use std::time::Duration;
use tokio::time::timeout;
use tonic::Streaming;
use tonic::transport::Channel;

/// 4,000 watches with keys of 1 MB.
pub const LARGE_WATCHES: Row = Row {
    name: "large-watches",
    attack: |target| {
        hoard(target, 4000, |number| watch([vec![b'w'; 1_000_000], name(number).into()].concat()))
    },
    ..Row::USUAL
};

/// A million watches, on keys that nobody writes.
pub const MANY_WATCHES: Row = Row {
    name: "many-watches",
    attack: |target| hoard(target, 1_000_000, |number| watch(name(number))),
    ..Row::USUAL
};

/// As many watches as it may have, each on every key, and it reads what they say as fast as it can.
pub const WATCHES_OF_EVERYTHING: Row = Row {
    name: "watches-of-everything",
    attack: |target| BACKGROUND.block_on(watch_everything(target)),
    ..Row::USUAL
};

/// On how many streams the watches are spread.
const STREAMS: usize = 20;

fn name(number: usize) -> String {
    format!("watched/{number}")
}

fn watch(key: impl Into<Bytes>) -> WatchCreateRequest {
    WatchCreateRequest { key: key.into(), ..Default::default() }
}

/// Asks each victim for `count` watches, and holds those that it gets. Some must be refused, and a client at
/// another address must still be able to watch.
fn hoard(target: &Target, count: usize, create: fn(usize) -> WatchCreateRequest) -> Result<()> {
    BACKGROUND.block_on(async {
        let mut held = tokio::task::JoinSet::new();
        for node in [target.leader, target.follower] {
            let (channel, each) = (connect(target, node).await?, count / STREAMS);
            let streams =
                (0..STREAMS).map(|at| open(channel.clone(), (at * each..(at + 1) * each).map(create)));
            let opened = try_join_all(streams.map(|stream| BACKGROUND.spawn(stream))).await?;
            let mut refused = 0;
            for stream in opened {
                let (mut responses, refusals) = stream?;
                refused += refusals;
                held.spawn(async move { while let Some(Ok(_)) = responses.next().await {} });
            }
            ensure!(refused > 0, "all {count} watches were created");
        }
        tokio::time::sleep(target.duration).await;
        watch_as_another_client(target).await
    })
}

/// The watches begin at a later revision, so that their events do not slow their making.
async fn watch_everything(target: &Target) -> Result<()> {
    let start_revision = target.status(target.leader)?.revision + 200;
    let create = WatchCreateRequest { range_end: vec![0].into(), start_revision, ..watch(vec![0]) };
    let mut readers = tokio::task::JoinSet::new();
    for node in [target.leader, target.follower] {
        let mut client = WatchClient::new(connect(target, node).await?);
        for _ in 0..STREAMS {
            let mut responses = client.watch(requests(repeat_n(create.clone(), 5000))).await?.into_inner();
            readers.spawn(async move { while let Some(Ok(_)) = responses.next().await {} });
        }
    }
    while target.status(target.leader)?.revision < start_revision {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    tokio::time::sleep(target.duration).await;
    watch_as_another_client(target).await
}

fn requests(creates: impl Iterator<Item = WatchCreateRequest>) -> impl Stream<Item = WatchRequest> {
    let request = |create| WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    stream::iter(creates.map(request)).chain(stream::pending())
}

/// Returns once every create is answered, with how many were refused.
pub(super) async fn open(
    channel: Channel,
    creates: impl ExactSizeIterator<Item = WatchCreateRequest> + Send + 'static,
) -> Result<(Streaming<WatchResponse>, usize)> {
    let (mut unanswered, mut refused) = (creates.len(), 0);
    let mut client = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
    let mut responses = client.watch(requests(creates)).await?.into_inner();
    while unanswered > 0 {
        match responses.message().await {
            Err(error) if is_overload(&error) => return Ok((responses, refused + unanswered)),
            response => {
                let response = response?.context("the stream has ended")?;
                unanswered -= usize::from(response.created);
                refused += usize::from(response.cancel_reason == "etcdserver: too many requests");
            }
        }
    }
    Ok((responses, refused))
}

async fn watch_as_another_client(target: &Target) -> Result<()> {
    let watch_at = async |node: usize| {
        let channel = Channel::from_shared(target.cluster[node].endpoint())?.connect().await?;
        let (mut responses, refused) = open(channel.clone(), [watch("other")].into_iter()).await?;
        ensure!(refused == 0, "it was refused");
        KvClient::new(channel).put(put("other", 1)).await?;
        ensure!(responses.message().await?.is_some_and(|news| !news.events.is_empty()), "it had no event");
        Ok(())
    };
    let both = try_join_all([target.leader, target.follower].map(watch_at));
    timeout(PROMISED_RECOVERY, both).await?.map(drop).context("another client's watch")
}
