//! The clients of the KV service.

use super::keys::{self, RECORDED};
use super::{CALL_TIMEOUT, SHORT_TIMEOUT, Shared, outcome_of};
use crate::grpc::{Failure, Pool};
use crate::history::{Answer, Call, Id, Key, Outcome, ReadBack, ReadMode, Request, Revision};
use anyhow::{Result, ensure};
use caulk_server::proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use caulk_server::proto::etcdserverpb::{
    CompactionRequest, Compare, DeleteRangeRequest, RangeRequest, RequestOp, ResponseHeader, TxnRequest,
    TxnResponse, request_op, response_op,
};
use caulk_server::proto::mvccpb::KeyValue;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

const REGISTERS: u8 = 4;
/// For each node.
const MAX_PUTS_UNANSWERED: usize = 512;
/// How many revisions back the past is read.
pub const PAST: Revision = 2000;

/// Writes through one node at a steady rate, whether or not earlier writes have been answered. So the first
/// moment at which the cluster would take a write is not missed.
pub async fn put_steadily(shared: Arc<Shared>, node: usize) {
    let mut unanswered = JoinSet::new();
    loop {
        while unanswered.try_join_next().is_some() {}
        if unanswered.len() < MAX_PUTS_UNANSWERED {
            let shared = shared.clone();
            unanswered.spawn(async move { call(&shared, node, Request::LedgerPut, CALL_TIMEOUT).await });
        }
        shared.rest().await;
    }
}

pub async fn use_registers(shared: Arc<Shared>, patience: Duration) {
    let mut last_seen = [0; REGISTERS as usize];
    loop {
        let register = fastrand::u8(..REGISTERS);
        let modified = &mut last_seen[usize::from(register)];
        let request = match fastrand::u8(..10) {
            0..3 => Request::Read { register, mode: ReadMode::Linearizable },
            3 => Request::Read { register, mode: ReadMode::Serializable },
            4..6 => Request::Write { register, guard: None, delete: fastrand::u8(..4) == 0 },
            _ => Request::Write { register, guard: Some(*modified), delete: fastrand::u8(..8) == 0 },
        };
        if let Ok((_, answer)) = call(&shared, shared.any_node(), request, patience).await {
            *modified =
                if answer.wrote { answer.revision } else { answer.seen.map_or(0, |cell| cell.modified) };
        }
        shared.rest().await;
    }
}

/// Reads at old revisions, and now and then compacts the oldest of them away.
pub async fn read_the_past(shared: Arc<Shared>, compacts: bool) {
    loop {
        let newest = shared.progress.lock().last_written;
        if compacts && newest > PAST && fastrand::u8(..100) == 0 {
            let request = CompactionRequest { revision: newest - PAST * 3 / 4, physical: false };
            let _ = shared.call_any(request).await;
        }
        let mode = ReadMode::At((newest - fastrand::i64(0..PAST)).max(1));
        let request = Request::Read { register: fastrand::u8(..REGISTERS), mode };
        let _ = call(&shared, shared.any_node(), request, SHORT_TIMEOUT).await;
        shared.rest().await;
    }
}

/// The call is in the record before it is sent, so one that is abandoned half way stays there as unknown.
pub async fn call(
    shared: &Shared,
    node: usize,
    request: Request,
    timeout: Duration,
) -> Result<(Id, Answer), Failure> {
    let sent = shared.now();
    let id = {
        let calls = &mut shared.history.lock().calls;
        calls.push(Call { node, sent, request, outcome: Outcome::Unknown });
        calls.len() - 1
    };
    let result = send(shared, node, id, request, timeout).await;
    let at = shared.now();
    shared.history.lock().calls[id].outcome =
        result.as_ref().map_or_else(outcome_of, |&answer| Outcome::Answered { at, answer });
    let answer = result?;
    if answer.wrote {
        let mut progress = shared.progress.lock();
        progress.writes_acknowledged += 1;
        progress.last_write_sent = progress.last_write_sent.max(Some(shared.start + sent));
        progress.last_written = progress.last_written.max(answer.revision);
    }
    Ok((id, answer))
}

async fn send(
    shared: &Shared,
    node: usize,
    id: Id,
    request: Request,
    timeout: Duration,
) -> Result<Answer, Failure> {
    let pool = shared.node(node);
    let (header, wrote, pair) = match request {
        Request::LedgerPut => {
            (shared.answer(timeout, pool.call(&keys::put(Key::Ledger(id), id))).await?.header, true, None)
        }
        Request::Read { register, mode } => {
            let mut range = keys::get(keys::encode(Key::Register(register)));
            range.serializable = mode == ReadMode::Serializable;
            if let ReadMode::At(revision) = mode {
                range.revision = revision;
            }
            let mut response = shared.answer(timeout, pool.call(&range)).await?;
            (response.header, false, response.kvs.pop().map(|pair| (register, pair)))
        }
        Request::Write { register, guard, delete } => {
            let response = shared.answer(timeout, pool.call(&write(id, register, guard, delete))).await?;
            (response.header, response.succeeded, first_read(&response).map(|pair| (register, pair.clone())))
        }
    };
    let seen = pair.map(|(register, pair)| keys::cell_of(Key::Register(register), &pair)).transpose();
    let seen = seen.inspect_err(|error| shared.complain(error)).map_err(|_| Failure::Garbled)?;
    Ok(Answer { revision: revision_of(header), wrote, seen })
}

fn write(id: Id, register: u8, guard: Option<Revision>, delete: bool) -> TxnRequest {
    let key = keys::encode(Key::Register(register));
    let compare = guard.map(|revision| Compare {
        key: key.clone(),
        target: CompareTarget::Mod.into(),
        target_union: Some(TargetUnion::ModRevision(revision)),
        ..Default::default()
    });
    let read = request_op::Request::RequestRange(keys::get(key.clone()));
    let change = match delete {
        true => request_op::Request::RequestDeleteRange(DeleteRangeRequest { key, ..Default::default() }),
        false => request_op::Request::RequestPut(keys::put(Key::Register(register), id)),
    };
    let note = request_op::Request::RequestPut(keys::put(Key::Ledger(id), id));
    let op = |request| RequestOp { request: Some(request) };
    TxnRequest {
        compare: compare.into_iter().collect(),
        success: vec![op(read.clone()), op(change), op(note)],
        failure: vec![op(read)],
    }
}

fn first_read(response: &TxnResponse) -> Option<&KeyValue> {
    match response.responses.first()?.response.as_ref()? {
        response_op::Response::ResponseRange(range) => range.kvs.first(),
        _ => None,
    }
}

fn revision_of(header: Option<ResponseHeader>) -> Revision {
    header.map_or(0, |header| header.revision)
}

/// The second read is serializable, so that it shows this node's own copy and not the leader's.
pub async fn read_back(shared: &Shared, node: usize, pool: &Pool) -> Result<()> {
    let newest =
        revision_of(shared.answer(CALL_TIMEOUT, pool.call(&keys::get(RECORDED.into()))).await?.header);
    let all = RangeRequest { serializable: true, ..keys::get_all(RECORDED) };
    let response = shared.answer(CALL_TIMEOUT, pool.call(&all)).await?;
    let revision = revision_of(response.header);
    ensure!(revision >= newest, "its own state is at revision {revision}, and the cluster's at {newest}");
    let decode =
        |pair: &KeyValue| keys::key_of(&pair.key).and_then(|key| Ok((key, keys::cell_of(key, pair)?)));
    let cells =
        response.kvs.iter().filter_map(|pair| decode(pair).map_err(|e| shared.complain(e)).ok()).collect();
    shared.history.lock().read_backs.push(ReadBack { node, revision, cells });
    Ok(())
}
