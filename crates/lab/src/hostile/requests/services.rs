//! Floods of the calls that do not deal in keys: leases, locks and the log service.

use super::{Expect, connect, flood};
use crate::cluster::BACKGROUND;
use crate::hostile::Row;
use caulk_server::proto::caulk::log_client::LogClient;
use caulk_server::proto::caulk::{AppendRequest, ReadRequest};
use caulk_server::proto::etcdserverpb::LeaseGrantRequest;
use caulk_server::proto::etcdserverpb::lease_client::LeaseClient;
use caulk_server::proto::v3lockpb::LockRequest;
use caulk_server::proto::v3lockpb::lock_client::LockClient;
use tokio::task::JoinSet;

/// Leases are granted as fast as can be, and then expire as fast.
pub const MANY_LEASES: Row = Row {
    name: "many-leases",
    attack: |target| {
        flood(target, 1000, Expect::Answer, |channel| async move {
            LeaseClient::new(channel).lease_grant(LeaseGrantRequest { id: 0, ttl: 2 }).await.map(drop)
        })
    },
    ..Row::USUAL
};

/// 4,000 calls wait for one lock, and then all give up at once. Each looks through the whole queue.
pub const LOCK_WAITERS: Row = Row {
    name: "lock-waiters",
    attack: |target| {
        let mut waiters = JoinSet::new();
        for node in [target.leader, target.follower] {
            let locks = LockClient::new(BACKGROUND.block_on(connect(target, node))?);
            for mut locks in vec![locks; 2000] {
                let wait = async move { locks.lock(LockRequest { name: "lock".into(), lease: 0 }).await };
                waiters.spawn_on(wait, BACKGROUND.handle());
            }
        }
        target.endure(&[])?;
        drop(waiters);
        target.endure(&[])
    },
    ..Row::USUAL
};

/// The log service's records, read from the disk again and again.
pub const LOG_READS: Row = Row {
    name: "log-reads",
    prepare: |target| {
        BACKGROUND.block_on(async {
            let mut log = LogClient::new(connect(target, target.leader).await?);
            for _ in 0..30 {
                log.append(AppendRequest { data: vec![7; 100_000].into(), after: None }).await?;
            }
            Ok(())
        })
    },
    attack: |target| {
        flood(target, 500, Expect::Answer, |channel| async move {
            LogClient::new(channel).read(ReadRequest::default()).await.map(drop)
        })
    },
    ..Row::USUAL
};
