//! The etcd calls that a load makes, each with the check of its answer.

use super::keys::{Keys, Outcome, Write};
use super::meter::{GapMeter, Tally};
use super::mix::Operation;
use super::overtaken::{OVERTAKEN, was_overtaken};
use crate::grpc::{Failure, Pool};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use caulk_server::proto::etcdserverpb::{self as pb, request_op, response_op};
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;
use tokio::runtime::Handle;

/// Long enough that no lease rightly expires between its calls, however those time out.
const LEASE_SECONDS: i64 = 120;

/// One thread's connections and figures.
pub(super) struct Client {
    pub thread: Handle,
    pub pool: Pool,
    pub keys: Arc<Keys>,
    pub gaps: Arc<GapMeter>,
    pub traces_guards: bool,
    pub tally: Mutex<Tally>,
}

pub fn revision_of(header: &Option<pb::ResponseHeader>) -> i64 {
    header.as_ref().map_or(0, |header| header.revision)
}

fn term_of(header: &Option<pb::ResponseHeader>) -> u64 {
    header.as_ref().map_or(0, |header| header.raft_term)
}

pub(super) fn put_request(write: &Write) -> pb::PutRequest {
    pb::PutRequest { key: Keys::name(write.key), value: write.value.clone(), ..Default::default() }
}

pub(super) fn operation(request: request_op::Request) -> pb::RequestOp {
    pb::RequestOp { request: Some(request) }
}

pub(super) fn outcome_of(failure: &Failure) -> Outcome {
    if failure.leaves_doubt() { Outcome::InDoubt } else { Outcome::DidNotHappen }
}

fn get_request(key: Bytes) -> pb::RangeRequest {
    pb::RangeRequest { key, ..Default::default() }
}

/// Reads a run of keys, all of which exist. Returns how many lack a write that was acknowledged before the call.
pub(super) async fn read_keys(pool: &Pool, keys: &Keys, run: Range<u32>) -> Result<u64, Failure> {
    let (least, known): (_, Vec<_>) = (keys.revision(), run.clone().map(|key| keys.known(key)).collect());
    let range_end = if run.len() > 1 { Keys::name(run.end) } else { Bytes::new() };
    let request = pb::RangeRequest { range_end, ..get_request(Keys::name(run.start)) };
    let answer: pb::RangeResponse = pool.call(&request).await?;
    keys.check_revision(revision_of(&answer.header), least);

    let (mut shown, mut lost) = (answer.kvs.iter().peekable(), 0);
    for (key, (revision, acknowledged)) in run.zip(known) {
        let intact = match shown.next_if(|kv| keys.number(&kv.key) == Some(key)) {
            Some(kv) if kv.version >= acknowledged.into() => {
                keys.check_version(key, kv.mod_revision, &kv.value, revision)
            }
            kv => {
                let versions = kv.map_or(0, |kv| kv.version);
                keys.wrong(format!("key {key} has had {versions} versions, after {acknowledged} writes"));
                false
            }
        };
        lost += u64::from(!intact);
    }
    if let Some(unexpected) = shown.next() {
        keys.wrong(format!("a range shows {:?}, which does not belong there", unexpected.key));
    }
    Ok(lost)
}

impl Client {
    /// Returns whether it succeeded. Latency runs from `due`.
    pub async fn perform(&self, operation: Operation, due: Instant, mut random: fastrand::Rng) -> bool {
        let result = match operation {
            Operation::Put { key } => self.put(self.keys.begin_write(key, &mut random), due).await,
            Operation::Guarded { key } => self.guarded(self.keys.begin_write(key, &mut random), due).await,
            Operation::Get { key } => self.read(key..key + 1, due).await,
            Operation::List { first, count } => self.read(first..first + count, due).await,
            // Rare, and its future is large.
            Operation::Lease => Box::pin(self.lease(random.u64(..), due)).await,
        };
        result.map_err(|failure| self.tally.lock().fail(&failure)).is_ok()
    }

    pub async fn compact(&self, revision: i64) {
        let request = pb::CompactionRequest { revision, physical: false };
        if let Err(failure) = self.pool.call(&request).await {
            self.tally.lock().fail(&failure);
        }
    }

    fn wrote(&self, payload_bytes: usize, due: Instant) {
        let now = Instant::now();
        self.gaps.record_write(due, now);
        let mut tally = self.tally.lock();
        tally.writes.record(now - due);
        tally.payload_bytes += payload_bytes as u64;
    }

    async fn read(&self, run: Range<u32>, due: Instant) -> Result<(), Failure> {
        read_keys(&self.pool, &self.keys, run).await?;
        self.tally.lock().reads.record(due.elapsed());
        Ok(())
    }

    async fn put(&self, write: Write, due: Instant) -> Result<(), Failure> {
        let request = put_request(&write);
        let answer = self.pool.call(&request).await;
        let answer = answer.inspect_err(|failure| self.keys.end_write(&write, outcome_of(failure)))?;
        let revision = revision_of(&answer.header);
        self.keys.end_write(&write, Outcome::Acknowledged { revision, guarded: false });
        self.keys.note_term_of_write(term_of(&answer.header));
        self.wrote(request.key.len() + request.value.len(), due);
        Ok(())
    }

    async fn guarded(&self, write: Write, due: Instant) -> Result<(), Failure> {
        let put = put_request(&write);
        let (name, payload_bytes) = (put.key.clone(), put.key.len() + put.value.len());
        let guard = pb::Compare {
            result: CompareResult::Equal.into(),
            target: CompareTarget::Mod.into(),
            key: name.clone(),
            target_union: Some(TargetUnion::ModRevision(write.known.key)),
            ..Default::default()
        };
        let request = pb::TxnRequest {
            compare: vec![guard],
            success: vec![operation(request_op::Request::RequestPut(put))],
            failure: vec![operation(request_op::Request::RequestRange(get_request(name)))],
        };
        let answer = self.pool.call(&request).await;
        if let Err(failure) = &answer
            && self.traces_guards
            && Box::pin(was_overtaken(&self.pool, &write, failure)).await
        {
            self.keys.end_write(&write, Outcome::DidNotHappen);
            self.tally.lock().count_failures(OVERTAKEN.into(), 1);
            return Ok(());
        }
        let answer = answer.inspect_err(|failure| self.keys.end_write(&write, outcome_of(failure)))?;
        if answer.succeeded {
            let revision = revision_of(&answer.header);
            self.keys.end_write(&write, Outcome::Acknowledged { revision, guarded: true });
            self.keys.note_term_of_write(term_of(&answer.header));
            self.wrote(payload_bytes, due);
        } else {
            self.check_conflict(&write, &answer);
            let mut tally = self.tally.lock();
            tally.conflicts += 1;
            tally.reads.record(due.elapsed());
        }
        Ok(())
    }

    /// A guard may fail only because of a later write.
    fn check_conflict(&self, write: &Write, answer: &pb::TxnResponse) {
        self.keys.check_revision(revision_of(&answer.header), write.known.store);
        self.keys.end_write(write, Outcome::DidNotHappen);
        match answer.responses.first().and_then(|first| first.response.as_ref()) {
            Some(response_op::Response::ResponseRange(range)) if range.kvs.len() == 1 => {
                let kv = &range.kvs[0];
                self.keys.check_version(write.key, kv.mod_revision, &kv.value, write.known.key + 1);
            }
            other => self.keys.wrong(format!("the guard on key {} failed, and read {other:?}", write.key)),
        }
    }

    /// Grants a lease, hangs a key on it, renews it and revokes it. The key must last exactly that long.
    async fn lease(&self, token: u64, due: Instant) -> Result<(), Failure> {
        let request = pb::LeaseGrantRequest { ttl: LEASE_SECONDS, id: 0 };
        let lease = self.pool.call(&request).await?.id;
        self.wrote(0, due);

        let (key, due) = (Bytes::from(format!("/bench/leased/{token:016x}")), Instant::now());
        let request = pb::PutRequest { key: key.clone(), value: key.clone(), lease, ..Default::default() };
        self.pool.call(&request).await?;
        self.wrote(2 * key.len(), due);

        let mut renewals = self.pool.stream(&[pb::LeaseKeepAliveRequest { id: lease }]).await?;
        let renewal = self.pool.in_time(renewals.next()).await?;
        let ttl = renewal.ok_or(Failure::Broken)?.ttl;
        if ttl != LEASE_SECONDS {
            self.keys.wrong(format!("renewing the live lease {lease} gave it {ttl} seconds"));
        }
        self.expect_lease(&key, Some(lease)).await?;

        let due = Instant::now();
        self.pool.call(&pb::LeaseRevokeRequest { id: lease }).await?;
        self.wrote(0, due);
        self.expect_lease(&key, None).await
    }

    async fn expect_lease(&self, key: &Bytes, expected: Option<i64>) -> Result<(), Failure> {
        let due = Instant::now();
        let answer: pb::RangeResponse = self.pool.call(&get_request(key.clone())).await?;
        self.tally.lock().reads.record(due.elapsed());
        let lease = answer.kvs.first().map(|kv| kv.lease);
        if lease != expected {
            self.keys.wrong(format!("{key:?} hangs on lease {lease:?}, not on {expected:?}"));
        }
        Ok(())
    }
}
