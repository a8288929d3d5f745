//! The KV service. Keys and values are moved between the wire's types and the store's, never copied.

use super::{Answer, Backend, errors, mismatch};
use crate::proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use crate::proto::etcdserverpb::{self as pb, range_request, request_op, response_op};
use crate::proto::mvccpb;
use bytes::Bytes;
use caulk_node::kv::{self, Command, Keys, LeaseId, Op, Operand, Outcome, Relation, Revision};
use futures_util::FutureExt;
use std::sync::Arc;
use tonic::{Code, Status};

pub async fn range(backend: Arc<Backend>, request: pb::RangeRequest) -> Answer<pb::RangeResponse> {
    let serializable = request.serializable;
    match run(&backend, range_op(request)?, serializable).await? {
        response_op::Response::ResponseRange(response) => Ok(response),
        _ => Err(mismatch()),
    }
}

pub async fn put(backend: Arc<Backend>, request: pb::PutRequest) -> Answer<pb::PutResponse> {
    match run(&backend, put_op(request), false).await? {
        response_op::Response::ResponsePut(response) => Ok(response),
        _ => Err(mismatch()),
    }
}

pub async fn delete(
    backend: Arc<Backend>,
    request: pb::DeleteRangeRequest,
) -> Answer<pb::DeleteRangeResponse> {
    match run(&backend, delete_op(request), false).await? {
        response_op::Response::ResponseDeleteRange(response) => Ok(response),
        _ => Err(mismatch()),
    }
}

pub async fn txn(backend: Arc<Backend>, request: pb::TxnRequest) -> Answer<pb::TxnResponse> {
    let serializable = is_serializable(&request);
    match run(&backend, txn_op(request)?, serializable).await? {
        response_op::Response::ResponseTxn(response) => Ok(response),
        _ => Err(mismatch()),
    }
}

pub async fn compact(
    backend: Arc<Backend>,
    request: pb::CompactionRequest,
) -> Answer<pb::CompactionResponse> {
    let response = backend.run(Command::Compact(Revision(request.revision))).await?;
    Ok(pb::CompactionResponse { header: backend.header(response.revision) })
}

fn run(backend: &Backend, op: Op, serializable: bool) -> impl Future<Output = Answer<response_op::Response>> {
    let convert = |response: kv::Response| outcome(backend.header(response.revision), response.outcome);
    backend.run_as(Command::Op(op), serializable).map(move |response| response.and_then(convert))
}

/// Whether neither branch can write. The decoder has bounded the nesting, and with it this recursion.
pub fn only_reads(txn: &pb::TxnRequest) -> bool {
    txn.success.iter().chain(&txn.failure).all(|op| match &op.request {
        Some(request_op::Request::RequestRange(_)) => true,
        Some(request_op::Request::RequestTxn(inner)) => only_reads(inner),
        _ => false,
    })
}

/// Only if the client asked for it: a transaction of compares alone has not.
fn is_serializable(txn: &pb::TxnRequest) -> bool {
    let mut ops = txn.success.iter().chain(&txn.failure).peekable();
    ops.peek().is_some()
        && ops.all(|op| matches!(&op.request, Some(request_op::Request::RequestRange(r)) if r.serializable))
}

fn range_op(request: pb::RangeRequest) -> Answer<Op> {
    let invalid = |_| match request.key.is_empty() {
        true => errors::status(kv::Error::EmptyKey.into()),
        false => errors::etcd(Code::InvalidArgument, "invalid sort option"),
    };
    Ok(Op::Range(kv::Range {
        sort_order: match request.sort_order.try_into().map_err(invalid)? {
            range_request::SortOrder::None => kv::SortOrder::None,
            range_request::SortOrder::Ascend => kv::SortOrder::Ascend,
            range_request::SortOrder::Descend => kv::SortOrder::Descend,
        },
        sort_target: match request.sort_target.try_into().map_err(invalid)? {
            range_request::SortTarget::Key => kv::SortTarget::Key,
            range_request::SortTarget::Version => kv::SortTarget::Version,
            range_request::SortTarget::Create => kv::SortTarget::Create,
            range_request::SortTarget::Mod => kv::SortTarget::Mod,
            range_request::SortTarget::Value => kv::SortTarget::Value,
        },
        keys: Keys { key: request.key, end: request.range_end },
        limit: request.limit,
        revision: Revision(request.revision),
        keys_only: request.keys_only,
        count_only: request.count_only,
        min_mod_revision: Revision(request.min_mod_revision),
        max_mod_revision: Revision(request.max_mod_revision),
        min_create_revision: Revision(request.min_create_revision),
        max_create_revision: Revision(request.max_create_revision),
    }))
}

fn put_op(request: pb::PutRequest) -> Op {
    let pb::PutRequest { key, value, lease, prev_kv, ignore_value, ignore_lease } = request;
    Op::Put(kv::Put { key, value, lease: LeaseId(lease), prev_kv, ignore_value, ignore_lease })
}

fn delete_op(request: pb::DeleteRangeRequest) -> Op {
    let keys = Keys { key: request.key, end: request.range_end };
    Op::Delete(kv::Delete { keys, prev_kv: request.prev_kv })
}

/// The decoder has bounded the nesting, and with it this recursion.
fn txn_op(request: pb::TxnRequest) -> Answer<Op> {
    Ok(Op::Txn(kv::Txn {
        compares: convert_all(request.compare, compare)?,
        success: convert_all(request.success, op)?,
        failure: convert_all(request.failure, op)?,
    }))
}

fn op(op: pb::RequestOp) -> Answer<Op> {
    match op.request {
        Some(request_op::Request::RequestRange(request)) => range_op(request),
        Some(request_op::Request::RequestPut(request)) => Ok(put_op(request)),
        Some(request_op::Request::RequestDeleteRange(request)) => Ok(delete_op(request)),
        Some(request_op::Request::RequestTxn(request)) => txn_op(request),
        None => Err(errors::status(kv::Error::KeyNotFound.into())),
    }
}

fn compare(compare: pb::Compare) -> Answer<kv::Compare> {
    // etcd lets a guard that it cannot understand pass.
    let invalid = |_| Status::invalid_argument("caulk: unknown result or target in a compare");
    let relation = match compare.result.try_into().map_err(invalid)? {
        CompareResult::Equal => Relation::Equal,
        CompareResult::Greater => Relation::Greater,
        CompareResult::Less => Relation::Less,
        CompareResult::NotEqual => Relation::NotEqual,
    };
    // An operand that is missing, or belongs to another target, counts as zero.
    let operand = match (compare.target.try_into().map_err(invalid)?, compare.target_union) {
        (CompareTarget::Version, Some(TargetUnion::Version(version))) => Operand::Version(version),
        (CompareTarget::Version, _) => Operand::Version(0),
        (CompareTarget::Create, Some(TargetUnion::CreateRevision(at))) => Operand::Create(Revision(at)),
        (CompareTarget::Create, _) => Operand::Create(Revision(0)),
        (CompareTarget::Mod, Some(TargetUnion::ModRevision(at))) => Operand::Mod(Revision(at)),
        (CompareTarget::Mod, _) => Operand::Mod(Revision(0)),
        (CompareTarget::Value, Some(TargetUnion::Value(value))) => Operand::Value(value),
        (CompareTarget::Value, _) => Operand::Value(Bytes::new()),
        (CompareTarget::Lease, Some(TargetUnion::Lease(lease))) => Operand::Lease(LeaseId(lease)),
        (CompareTarget::Lease, _) => Operand::Lease(LeaseId(0)),
    };
    Ok(kv::Compare { keys: Keys { key: compare.key, end: compare.range_end }, relation, operand })
}

fn outcome(header: Option<pb::ResponseHeader>, outcome: Outcome) -> Answer<response_op::Response> {
    use response_op::Response::*;
    let all = |kvs: Vec<kv::KeyValue>| kvs.into_iter().map(key_value).collect();
    Ok(match outcome {
        Outcome::Range { kvs, more, count } => {
            ResponseRange(pb::RangeResponse { header, kvs: all(kvs), more, count })
        }
        Outcome::Put { previous } => {
            ResponsePut(pb::PutResponse { header, prev_kv: previous.map(key_value) })
        }
        Outcome::Delete { deleted, previous } => {
            ResponseDeleteRange(pb::DeleteRangeResponse { header, deleted, prev_kvs: all(previous) })
        }
        Outcome::Txn { succeeded, responses } => {
            ResponseTxn(pb::TxnResponse { header, succeeded, responses: convert_all(responses, inner)? })
        }
        _ => return Err(mismatch()),
    })
}

/// Inside a transaction etcd's headers have the revision alone.
fn inner(response: kv::Response) -> Answer<pb::ResponseOp> {
    let header = pb::ResponseHeader { revision: response.revision.0, ..Default::default() };
    Ok(pb::ResponseOp { response: Some(outcome(Some(header), response.outcome)?) })
}

pub(super) fn key_value(kv: kv::KeyValue) -> mvccpb::KeyValue {
    mvccpb::KeyValue {
        key: kv.key,
        value: kv.value,
        create_revision: kv.create_revision.0,
        mod_revision: kv.mod_revision.0,
        version: kv.version,
        lease: kv.lease.0,
    }
}

fn convert_all<A, B>(items: Vec<A>, convert: fn(A) -> Answer<B>) -> Answer<Vec<B>> {
    items.into_iter().map(convert).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_is_serializable_only_if_it_reads_and_every_read_asks_for_that() {
        let range = |serializable| {
            let range = pb::RangeRequest { serializable, ..Default::default() };
            pb::RequestOp { request: Some(request_op::Request::RequestRange(range)) }
        };
        let txn =
            |success, failure| is_serializable(&pb::TxnRequest { compare: Vec::new(), success, failure });
        assert!(txn(vec![range(true)], vec![range(true)]));
        assert!(!txn(vec![range(true)], vec![range(false)]));
        assert!(!txn(vec![], vec![]));
    }

    #[test]
    fn a_transaction_may_be_run_again_only_if_no_branch_on_any_level_writes() {
        use request_op::Request::*;
        let txn = |success, failure| {
            let [success, failure] = [success, failure].map(|op| vec![pb::RequestOp { request: Some(op) }]);
            pb::TxnRequest { compare: Vec::new(), success, failure }
        };
        let range = || RequestRange(Default::default());
        assert!(only_reads(&txn(range(), RequestTxn(txn(range(), range())))));
        for write in [RequestPut(Default::default()), RequestDeleteRange(Default::default())] {
            assert!(!only_reads(&txn(write.clone(), range())));
            assert!(!only_reads(&txn(range(), RequestTxn(txn(range(), write)))));
        }
    }

    /// The numbers are those of etcd's `rpc.proto`.
    #[test]
    fn a_compare_keeps_its_relation() {
        let relation =
            |result| compare(pb::Compare { result, ..Default::default() }).ok().map(|it| it.relation);
        let expected = [Relation::Equal, Relation::Greater, Relation::Less, Relation::NotEqual];
        assert_eq!([0, 1, 2, 3].map(relation), expected.map(Some));
        assert_eq!(relation(4), None);
    }
}
