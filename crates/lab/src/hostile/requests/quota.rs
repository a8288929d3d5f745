//! Plain puts that never stop. The quota must stop them before memory runs out.
//!
//! A full quota is shared by all. The well-behaved client goes on because it only overwrites its own keys.

use super::{all_data, connect, count, is_overload, key, kv, put, txn};
use crate::cluster::{BACKGROUND, Cluster, PROMISED_RECOVERY, caulk};
use crate::hostile::{Row, Target};
use anyhow::{Result, bail, ensure};
use caulk_server::proto::etcdserverpb::maintenance_client::MaintenanceClient;
use caulk_server::proto::etcdserverpb::request_op::Request::RequestPut;
use caulk_server::proto::etcdserverpb::{
    AlarmRequest, AlarmType, DeleteRangeRequest, RangeRequest, StatusRequest,
};
use futures_util::future::try_join_all;
use std::cell::Cell;
use std::time::Instant;
use tonic::Code;

const QUOTA_BYTES: i64 = 128 << 20;

pub const LARGE_PUTS: Row = Row {
    name: "large-puts",
    configure: small_quota,
    attack: |target| fill_and_free(target, 1, 1_000_000),
    ..Row::USUAL
};

/// Keys with empty values take up far more memory than their bytes.
pub const TINY_PUTS: Row = Row {
    name: "tiny-puts",
    configure: small_quota,
    attack: |target| fill_and_free(target, 128, 0),
    ..Row::USUAL
};

fn small_quota(cluster: &mut Cluster) -> Result<()> {
    for node in cluster.all() {
        cluster[node].args.push(format!("--quota-backend-bytes={QUOTA_BYTES}"));
    }
    Ok(())
}

fn fill_and_free(target: &Target, keys_per_txn: usize, value_bytes: usize) -> Result<()> {
    BACKGROUND.block_on(put_until_refused(target, keys_per_txn, value_bytes))?;
    ensure!(count(target, all_data())? > 0, "nothing was written");
    let report = caulk(["status", "--endpoints", &target.cluster.endpoints().join(",")])?.stdout;
    ensure!(
        String::from_utf8(report)?.contains("--quota-backend-bytes"),
        "`caulk status` does not name the quota"
    );
    BACKGROUND.block_on(async {
        check_alarm(target, true).await?;
        let mut client = kv(target, target.follower).await?;
        let RangeRequest { key: first, .. } = all_data();
        let some = key(10 * keys_per_txn);
        client.delete_range(DeleteRangeRequest { key: first, range_end: some, prev_kv: false }).await?;
        // No compaction, defragmentation or disarming comes in between.
        client.put(put("room", 100)).await?;
        check_alarm(target, false).await
    })
}

/// Goes on for the trial's duration, and until every caller has been refused.
async fn put_until_refused(target: &Target, keys_per_txn: usize, value_bytes: usize) -> Result<()> {
    let (began, next) = (Instant::now(), Cell::new(0));
    let keep_putting = async |node| {
        let (mut client, mut refused) = (kv(target, node).await?, false);
        while !refused || began.elapsed() < target.duration {
            ensure!(began.elapsed() < 2 * PROMISED_RECOVERY + target.duration, "the quota is never reached");
            let first = next.replace(next.get() + keys_per_txn);
            let puts = (first..first + keys_per_txn).map(|number| RequestPut(put(key(number), value_bytes)));
            match client.txn(txn(puts)).await {
                Ok(_) => ensure!(!refused, "a put passed a full quota"),
                Err(error) if error.message() == "etcdserver: mvcc: database space exceeded" => {
                    ensure!(error.code() == Code::ResourceExhausted, "{error}");
                    refused = true;
                }
                Err(error) if is_overload(&error) => {}
                Err(error) => bail!("{error}"),
            }
        }
        Ok(())
    };
    try_join_all([target.leader, target.follower].repeat(16).into_iter().map(keep_putting)).await.map(drop)
}

async fn check_alarm(target: &Target, full: bool) -> Result<()> {
    // A read is answered only once the node has applied all that came before.
    kv(target, target.follower).await?.range(RangeRequest { key: key(0), ..Default::default() }).await?;
    let mut node = MaintenanceClient::new(connect(target, target.follower).await?);
    let alarms = node.alarm(AlarmRequest::default()).await?.into_inner().alarms;
    let status = node.status(StatusRequest {}).await?.into_inner();
    let shown = [
        alarms.iter().any(|alarm| alarm.alarm() == AlarmType::Nospace),
        status.errors.iter().any(|error| error.contains("alarm:NOSPACE")),
        status.db_size >= QUOTA_BYTES,
    ];
    ensure!(shown == [full; 3] && status.db_size_quota == QUOTA_BYTES, "{alarms:?}, {status:?}");
    ensure!(status.db_size < QUOTA_BYTES + (2 << 20), "the quota was passed by more than one request");
    Ok(())
}
