//! Attacks by well-formed requests that ask for too much, and large requests that must work all the same.
//!
//! This file has what they share: making requests, filling a store, and keeping up a flood.

pub mod bulk;
pub mod quota;
pub mod services;
pub mod transactions;
pub mod watches;

use super::Target;
use crate::cluster::BACKGROUND;
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::kv_client::KvClient;
use caulk_server::proto::etcdserverpb::request_op::Request;
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest, RequestOp, TxnRequest};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::time::Instant;
use tonic::transport::Channel;
use tonic::{Code, Status};

/// The keys that [`fill`] writes lie from the first of these up to the second.
const DATA: [&str; 2] = ["data/", "data0"];

fn key(number: usize) -> Bytes {
    format!("data/{number:07}").into()
}

fn all_data() -> RangeRequest {
    RangeRequest { key: DATA[0].into(), range_end: DATA[1].into(), ..Default::default() }
}

fn put(key: impl Into<Bytes>, value_bytes: usize) -> PutRequest {
    PutRequest { key: key.into(), value: vec![7; value_bytes].into(), ..Default::default() }
}

fn txn(ops: impl IntoIterator<Item = Request>) -> TxnRequest {
    TxnRequest {
        success: ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect(),
        ..Default::default()
    }
}

/// Gets past etcd's limit of 128 operations, which counts the longest list on each level.
fn nested(ops: impl IntoIterator<Item = Request>) -> TxnRequest {
    txn(Vec::from_iter(ops).chunks(64).map(|ops| Request::RequestTxn(txn(ops.to_vec()))))
}

/// The attacker's connection to a node.
async fn connect(target: &Target, node: usize) -> Result<Channel> {
    target.attacker.channel(target.cluster[node].client_address).await
}

async fn kv(target: &Target, node: usize) -> Result<KvClient<Channel>> {
    connect(target, node).await.map(kv_on)
}

fn kv_on(channel: Channel) -> KvClient<Channel> {
    KvClient::new(channel).max_decoding_message_size(usize::MAX)
}

fn fill(target: &Target, keys: usize, value_bytes: usize) -> Result<()> {
    fill_with(target, keys, |number| put(key(number), value_bytes))
}

fn fill_with(target: &Target, keys: usize, put: impl Fn(usize) -> PutRequest) -> Result<()> {
    let at_once = (1_000_000 / (put(0).value.len() + 1)).clamp(1, 128);
    BACKGROUND.block_on(async {
        let client = kv(target, target.leader).await?;
        let write = |first: usize| {
            let puts = (first..keys.min(first + at_once)).map(&put).map(Request::RequestPut);
            let (mut client, request) = (client.clone(), txn(puts));
            async move { anyhow::Ok(client.txn(request).await.map(drop)?) }
        };
        stream::iter((0..keys).step_by(at_once)).map(write).buffer_unordered(8).try_collect::<()>().await
    })?;
    wait_until_applied(target)
}

/// So that no node is still growing from the preparation when the measuring begins.
fn wait_until_applied(target: &Target) -> Result<()> {
    BACKGROUND.block_on(async {
        let revision = target.status(target.leader)?.revision;
        for node in target.cluster.all() {
            let began = Instant::now();
            while target.status(node)?.revision < revision {
                ensure!(began.elapsed() < crate::cluster::PROMISED_RECOVERY, "a member stays behind");
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        }
        Ok(())
    })
}

/// What the attacker must be told.
#[derive(Clone, Copy)]
enum Expect {
    Answer,
    /// An error with these words in it.
    Refusal(&'static str),
}

/// Keeps `at_once` calls under way at each of the two victims, for the trial's duration. The attacker may be told
/// that it sends too much, or be left to time out. Anything else must be as expected, and must occur.
fn flood<F>(target: &Target, at_once: usize, expect: Expect, call: impl Fn(Channel) -> F) -> Result<()>
where
    F: Future<Output = Result<(), Status>> + Send + 'static,
{
    let until = Instant::now() + target.duration;
    let keep_calling = async |client: Channel| {
        let mut as_expected = 0;
        while Instant::now() < until {
            match (BACKGROUND.spawn(call(client.clone())).await?, expect) {
                (Ok(()), Expect::Answer) => as_expected += 1,
                (Ok(()), Expect::Refusal(_)) => bail!("the request was carried out"),
                (Err(error), Expect::Refusal(words)) if error.message().contains(words) => as_expected += 1,
                (Err(error), _) if is_overload(&error) => {}
                (Err(error), _) => bail!("{error}"),
            }
        }
        Ok(as_expected)
    };
    BACKGROUND.block_on(async {
        let clients = [connect(target, target.leader).await?, connect(target, target.follower).await?];
        let callers = clients.iter().flat_map(|client| vec![client.clone(); at_once]).map(keep_calling);
        let as_expected: u64 = try_join_all(callers).await?.iter().sum();
        ensure!(as_expected > 0, "every call was shed");
        Ok(())
    })
}

fn flood_with_txn(target: &Target, at_once: usize, expect: Expect, request: TxnRequest) -> Result<()> {
    flood(target, at_once, expect, |channel| {
        let request = request.clone();
        async move { kv_on(channel).txn(request).await.map(drop) }
    })
}

fn is_overload(error: &Status) -> bool {
    error.code() == Code::Unavailable || error.message().ends_with("too many requests")
}

/// How many keys lie in this range.
fn count(target: &Target, range: RangeRequest) -> Result<i64> {
    BACKGROUND.block_on(async {
        let counted =
            kv(target, target.leader).await?.range(RangeRequest { count_only: true, ..range }).await?;
        Ok(counted.into_inner().count)
    })
}
