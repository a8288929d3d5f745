//! Compares etcd with caulk after the move, as a client sees them, with none of the import's code.

use super::writers::{NAMESPACES, prefix};
use crate::grpc::Pool;
use anyhow::Result;
use bytes::Bytes;
use caulk_server::proto::etcdserverpb as pb;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use std::collections::BTreeMap;

/// Granted by the first write to caulk, so etcd does not have it.
pub const PROBE_LEASE: i64 = 1 << 40;

#[derive(Default, Serialize)]
pub struct Comparison {
    keys: i64,
    leases: usize,
    revision: i64,
    pub differences: Vec<String>,
}

impl std::fmt::Display for Comparison {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Comparison { keys, leases, revision, differences } = self;
        match &differences[..] {
            [] => write!(f, "All {keys} keys and {leases} leases are equal, at revision {revision}."),
            some => write!(f, "etcd and caulk differ in {}.", some.join(", ")),
        }
    }
}

pub async fn compare(etcd: &Pool, caulk: &Pool) -> Result<Comparison> {
    let mut differences = Vec::new();
    let (theirs, ours) = tokio::try_join!(totals(etcd), totals(caulk))?;
    // The leases that end in etcd go on using revisions there, so caulk's must be far above.
    if theirs.1 != ours.1 || ours.0 < theirs.0 + 1_000_000_000 {
        differences.push(format!("their revisions and counts of keys, {theirs:?} and {ours:?}"));
    }
    let (revision, keys) = theirs;
    let mut compared = 0;
    for prefix in (0..NAMESPACES).map(prefix) {
        let range_end = format!("{prefix}~").into();
        let request = pb::RangeRequest { key: prefix.clone().into(), range_end, ..Default::default() };
        let (theirs, ours): (pb::RangeResponse, pb::RangeResponse) =
            tokio::try_join!(etcd.call(&request), caulk.call(&request))?;
        // With their values, both revisions, versions and leases.
        if theirs.kvs != ours.kvs {
            differences.push(format!("the keys under {prefix}"));
        }
        compared += theirs.kvs.len() as i64;
    }
    anyhow::ensure!(compared == keys, "etcd has {keys} keys, and only {compared} were compared");
    let (theirs, ours) = tokio::try_join!(leases(etcd), leases(caulk))?;
    if theirs != ours {
        differences.push(format!("their leases, of which they have {} and {}", theirs.len(), ours.len()));
    }
    Ok(Comparison { keys, leases: theirs.len(), revision, differences })
}

/// The revision, and the count of keys.
async fn totals(cluster: &Pool) -> Result<(i64, i64)> {
    let zero = Bytes::from_static(&[0]);
    let request =
        pb::RangeRequest { key: zero.clone(), range_end: zero, count_only: true, ..Default::default() };
    let answer: pb::RangeResponse = cluster.call(&request).await?;
    Ok((answer.header.map_or(0, |header| header.revision), answer.count))
}

/// For each, the time that it was granted for, and its keys.
async fn leases(cluster: &Pool) -> Result<BTreeMap<i64, (i64, Vec<Bytes>)>> {
    let listed: pb::LeaseLeasesResponse = cluster.call(&pb::LeaseLeasesRequest {}).await?;
    let describe = async |id| {
        let request = pb::LeaseTimeToLiveRequest { id, keys: true };
        let mut lease: pb::LeaseTimeToLiveResponse = cluster.call(&request).await?;
        lease.keys.sort();
        anyhow::Ok((id, (lease.granted_ttl, lease.keys)))
    };
    let ids = listed.leases.iter().map(|lease| lease.id).filter(|&id| id != PROBE_LEASE);
    stream::iter(ids).map(describe).buffer_unordered(64).try_collect().await
}
