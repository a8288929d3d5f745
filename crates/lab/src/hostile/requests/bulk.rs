//! Requests that are large but reasonable. They must succeed, and must not cost the cluster its leader.

use super::{Expect, all_data, connect, count, fill, fill_with, flood, key, kv, kv_on, put, watches};
use crate::cluster::{BACKGROUND, PROMISED_RECOVERY, poll};
use crate::hostile::{Row, Target};
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::lease_client::LeaseClient;
use caulk_server::proto::etcdserverpb::{
    DeleteRangeRequest, LeaseGrantRequest, LeaseKeepAliveRequest, PutRequest, RangeRequest,
    WatchCreateRequest,
};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use std::time::Duration;

/// One unpaged list of 500 MB, from the leader and then from a follower.
pub const LARGE_LIST: Row = Row {
    name: "large-list",
    prepare: |target| fill(target, 250_000, 2000),
    attack: |target| {
        BACKGROUND.block_on(async {
            for node in [target.leader, target.follower] {
                let listed = kv(target, node).await?.range(all_data()).await?.into_inner().kvs.len();
                ensure!(listed == 250_000, "the list has {listed} keys");
            }
            Ok(())
        })
    },
    // The list itself, and no more than the usual allowance beside it.
    memory_bytes: 510_000_000 + Row::USUAL.memory_bytes,
    ..Row::USUAL
};

/// Two hundred unpaged lists of 43 MB at once.
pub const MANY_LISTS: Row = Row {
    name: "many-lists",
    prepare: |target| fill(target, 100_000, 400),
    attack: |target| {
        flood(target, 100, Expect::Answer, |channel| async move {
            kv_on(channel).range(all_data()).await.map(drop)
        })
    },
    ..Row::USUAL
};

/// A prefix of a million keys, deleted by one request.
pub const LARGE_DELETION: Row = Row {
    name: "large-deletion",
    prepare: |target| fill(target, 1_000_000, 10),
    attack: |target| delete_all(target, 1_000_000),
    ..Row::USUAL
};

/// A prefix of 200,000 keys, deleted while a watch at the leader and one at a follower are told of every key.
pub const WATCHED_DELETION: Row = Row {
    name: "watched-deletion",
    prepare: |target| fill(target, 200_000, 10),
    attack: |target| {
        let RangeRequest { key, range_end, .. } = all_data();
        let create = WatchCreateRequest { key, range_end, prev_kv: true, ..Default::default() };
        let watch =
            async |node| watches::open(connect(target, node).await?, [create.clone()].into_iter()).await;
        let streams = BACKGROUND.block_on(try_join_all([target.leader, target.follower].map(watch)))?;
        delete_all(target, 200_000)?;
        for (mut responses, _) in streams {
            let events =
                BACKGROUND.block_on(responses.message())?.context("the watch has ended")?.events.len();
            ensure!(events == 200_000, "the watch was told of {events} keys");
        }
        Ok(())
    },
    ..Row::USUAL
};

/// A lease with 300,000 keys, which is left to expire.
pub const LARGE_LEASE: Row = Row {
    name: "large-lease",
    prepare: hang_keys_on_a_lease,
    attack: |target| {
        let expired = poll(PROMISED_RECOVERY, || count(target, all_data()).ok().filter(|&keys| keys == 0));
        expired.context("the lease's keys are still there")?;
        target.endure(&[])
    },
    ..Row::USUAL
};

fn delete_all(target: &Target, keys: i64) -> Result<()> {
    let RangeRequest { key, range_end, .. } = all_data();
    let deletion = DeleteRangeRequest { key, range_end, prev_kv: false };
    let deleted = BACKGROUND.block_on(async {
        anyhow::Ok(kv(target, target.follower).await?.delete_range(deletion).await?.into_inner().deleted)
    })?;
    ensure!(deleted == keys && count(target, all_data())? == 0, "{deleted} keys were deleted");
    target.endure(&[])
}

/// The lease is renewed until this returns.
fn hang_keys_on_a_lease(target: &Target) -> Result<()> {
    let (id, ttl) = (7, 5);
    let renewals = BACKGROUND.block_on(async {
        let mut leases = LeaseClient::new(connect(target, target.leader).await?);
        leases.lease_grant(LeaseGrantRequest { id, ttl }).await?;
        anyhow::Ok(tokio::spawn(async move {
            while let Ok(renewed) =
                leases.lease_keep_alive(stream::iter([LeaseKeepAliveRequest { id }])).await
            {
                renewed.into_inner().next().await;
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }))
    })?;
    let filled = fill_with(target, 300_000, |number| PutRequest { lease: id, ..put(key(number), 10) });
    renewals.abort();
    filled
}
