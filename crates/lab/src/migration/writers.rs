//! What etcd holds before the move, and the clients that change it meanwhile.

use crate::cluster::BACKGROUND;
use crate::grpc::Pool;
use anyhow::Result;
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::{self as pb, request_op::Request};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::task::{JoinHandle, JoinSet};

pub const NAMESPACES: u32 = 100;
/// Kubernetes compacts every five minutes. This is often enough to meet a copy that takes seconds.
const SECONDS_BETWEEN_COMPACTIONS: u32 = 5;

#[derive(Clone, Copy)]
pub struct Shape {
    pub keys: u32,
    pub leases: u32,
    pub value_bytes: usize,
}

pub fn prefix(namespace: u32) -> String {
    format!("/registry/things/team-{namespace}/")
}

fn key(n: u32) -> Bytes {
    format!("{}thing-{n}", prefix(n % NAMESPACES)).into()
}

impl Shape {
    /// The first keys have a lease each.
    pub async fn populate(self, etcd: &Pool) -> Result<()> {
        etcd.settle().await;
        let grants = stream::iter(1..=self.leases).map(|lease| grant(etcd, lease.into()));
        grants.buffer_unordered(256).try_collect::<()>().await?;
        let put = |n| self.put(n, if n < self.leases { i64::from(n) + 1 } else { 0 });
        let batch = |first| txn(etcd, (first..self.keys.min(first + 100)).map(put).collect());
        stream::iter((0..self.keys).step_by(100))
            .map(batch)
            .buffer_unordered(8)
            .map_ok(drop)
            .try_collect()
            .await
    }

    fn put(self, n: u32, lease: i64) -> Request {
        let mut value = vec![0; self.value_bytes];
        fastrand::fill(&mut value);
        Request::RequestPut(pb::PutRequest { key: key(n), value: value.into(), lease, ..Default::default() })
    }

    /// The `nth` write: mostly a put, of an old key or a new one. Returns the revision, if it has one.
    async fn write(self, etcd: &Pool, nth: u32) -> Result<i64> {
        let any = || fastrand::u32(..self.keys + self.keys / 20);
        let delete =
            |n| Request::RequestDeleteRange(pb::DeleteRangeRequest { key: key(n), ..Default::default() });
        match nth % 100 {
            0 => {
                let lease = i64::from(self.leases + 1 + nth);
                grant(etcd, lease).await?;
                txn(etcd, vec![self.put(any(), lease)]).await
            }
            1 if nth / 100 < self.leases / 2 => {
                let request = pb::LeaseRevokeRequest { id: (1 + nth / 100).into() };
                Ok(etcd.call(&request).await.map(|_| 0)?)
            }
            2..7 => txn(etcd, vec![delete(any())]).await,
            7..12 => {
                let n = any();
                txn(etcd, vec![self.put(n, 0), self.put(n + 1, 0)]).await
            }
            _ => txn(etcd, vec![self.put(any(), 0)]).await,
        }
    }
}

/// No lease expires during the drill, and neighbours differ in their time to live.
async fn grant(etcd: &Pool, id: i64) -> Result<()> {
    etcd.call(&pb::LeaseGrantRequest { id, ttl: 3600 + id % 1000 }).await?;
    Ok(())
}

async fn txn(etcd: &Pool, requests: Vec<Request>) -> Result<i64> {
    let success = requests.into_iter().map(|request| pb::RequestOp { request: Some(request) }).collect();
    let answer: pb::TxnResponse = etcd.call(&pb::TxnRequest { success, ..Default::default() }).await?;
    Ok(answer.header.map_or(0, |header| header.revision))
}

pub struct Writers {
    stop: Arc<AtomicBool>,
    task: JoinHandle<Result<f64>>,
}

impl Writers {
    /// Writes are sent on time, whether or not earlier ones were answered.
    pub fn start(shape: Shape, etcd: Arc<Pool>, rate: u32) -> Writers {
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let task = BACKGROUND.spawn(async move {
            let (began, mut calls, mut sent) = (Instant::now(), JoinSet::new(), 0);
            while !stopped.load(Relaxed) {
                tokio::time::sleep_until((began + Duration::from_secs(sent.into()) / rate).into()).await;
                let (etcd, nth) = (etcd.clone(), sent);
                calls.spawn(async move {
                    let revision = shape.write(&etcd, nth).await?;
                    if (nth + 1) % (SECONDS_BETWEEN_COMPACTIONS * rate) == 0 && revision > rate.into() {
                        // What is older than about a second.
                        let request =
                            pb::CompactionRequest { revision: revision - i64::from(rate), physical: false };
                        etcd.call(&request).await?;
                    }
                    anyhow::Ok(())
                });
                sent += 1;
            }
            let acknowledged = calls.join_all().await.iter().filter(|outcome| outcome.is_ok()).count();
            Ok(acknowledged as f64 / began.elapsed().as_secs_f64())
        });
        Writers { stop, task }
    }

    /// Waits for the writes that are under way. Returns how many a second were acknowledged.
    pub fn stop(self) -> Result<f64> {
        self.stop.store(true, Relaxed);
        BACKGROUND.block_on(self.task)?
    }
}
