//! Small transactions that ask for much work, a huge answer or a huge log entry.

use super::{Expect, all_data, count, fill, flood, flood_with_txn, key, kv_on, nested, put, txn};
use crate::hostile::{Row, Target};
use anyhow::{Result, ensure};
use caulk_server::proto::etcdserverpb::compare::{CompareResult, CompareTarget};
use caulk_server::proto::etcdserverpb::range_request::{SortOrder, SortTarget};
use caulk_server::proto::etcdserverpb::request_op::Request::{self, RequestPut, RequestRange, RequestTxn};
use caulk_server::proto::etcdserverpb::{Compare, DeleteRangeRequest, PutRequest, RangeRequest, TxnRequest};
use std::iter::repeat_n;

const TOO_LARGE: Expect = Expect::Refusal("had no effect: its answer would be too large");
/// Every attack that writes puts this key, which must then not exist.
const MARK: &str = "mark";

/// 1.5 kB that list 100,000 keys 127 times, in a transaction that writes and so runs on the leader.
pub const RANGES_AND_A_PUT: Row = Row {
    name: "ranges-and-a-put",
    prepare: usual_state,
    attack: |target| refuse(target, TOO_LARGE, txn(marked(repeat_n(RequestRange(all_data()), 127)))),
    ..Row::USUAL
};

/// A key of 1 MB, read 3,000 times.
pub const REPEATED_READS: Row = Row {
    name: "repeated-reads",
    prepare: |target| fill(target, 1, 1_000_000),
    attack: |target| {
        let read = RequestRange(RangeRequest { key: key(0), ..Default::default() });
        refuse(target, TOO_LARGE, nested(repeat_n(read, 3000)))
    },
    ..Row::USUAL
};

/// 100,000 keys, listed 3,000 times.
pub const NESTED_RANGES: Row = Row {
    name: "nested-ranges",
    prepare: usual_state,
    attack: |target| refuse(target, TOO_LARGE, nested(repeat_n(RequestRange(all_data()), 3000))),
    ..Row::USUAL
};

/// 100,000 keys, compared 3,900 times. The answer would be tiny.
pub const NESTED_COMPARES: Row = Row {
    name: "nested-compares",
    prepare: usual_state,
    attack: |target| {
        let request = txn(marked(repeat_n(compares(65), 60)));
        refuse(target, Expect::Refusal("had no effect: it looks at too many keys"), request)
    },
    ..Row::USUAL
};

/// 760 puts with `ignore_value`, each of which would copy a large value into the one log entry.
pub const IGNORE_VALUE: Row = Row {
    name: "ignore-value",
    prepare: |target| fill(target, 760, 300_000),
    attack: |target| {
        let touch =
            |number| RequestPut(PutRequest { key: key(number), ignore_value: true, ..Default::default() });
        refuse(target, Expect::Refusal("would copy too much"), nested(marked((0..760).map(touch))))
    },
    ..Row::USUAL
};

/// The largest request, made of operations that take two bytes each on the wire and a hundred once decoded.
pub const EMPTY_OPERATIONS: Row = Row {
    name: "empty-operations",
    attack: |target| {
        let request = TxnRequest { success: vec![Default::default(); 700_000], ..Default::default() };
        flood_with_txn(target, 2, Expect::Refusal("too many operations in txn request"), request)
    },
    ..Row::USUAL
};

/// A deletion of 100,000 keys that asks for all their values back.
pub const DELETE_WITH_PREV_KV: Row = Row {
    name: "delete-with-prev-kv",
    prepare: usual_state,
    attack: |target| {
        flood(target, 64, TOO_LARGE, |channel| async move {
            let RangeRequest { key, range_end, .. } = all_data();
            kv_on(channel).delete_range(DeleteRangeRequest { key, range_end, prev_kv: true }).await.map(drop)
        })?;
        ensure!(count(target, all_data())? == 100_000, "a refused deletion had an effect");
        Ok(())
    },
    ..Row::USUAL
};

/// A thousand writes at once, each just within the limit on work.
pub const COSTLY_WRITES: Row = Row {
    name: "costly-writes",
    prepare: usual_state,
    attack: |target| flood_with_txn(target, 500, Expect::Answer, txn(marked([compares(4)]))),
    ..Row::USUAL
};

/// Writes whose answers are just within the limit, and must travel from the leader to a follower.
pub const LARGE_ANSWERS: Row = Row {
    name: "large-answers",
    prepare: |target| fill(target, 30, 1_000_000),
    attack: |target| flood_with_txn(target, 32, Expect::Answer, txn(marked([RequestRange(all_data())]))),
    ..Row::USUAL
};

/// Reads that sort the whole store for the sake of one key.
pub const SORTED_READS: Row = Row {
    name: "sorted-reads",
    prepare: usual_state,
    attack: |target| {
        let (sort_order, sort_target) = (SortOrder::Descend.into(), SortTarget::Value.into());
        let read = RangeRequest { sort_order, sort_target, limit: 1, ..all_data() };
        flood_with_txn(target, 500, Expect::Answer, txn([RequestRange(read)]))
    },
    ..Row::USUAL
};

/// Reads at revisions that are all different, so that each has to undo changes anew.
pub const OLD_REVISIONS: Row = Row {
    name: "old-revisions",
    prepare: usual_state,
    attack: |target| {
        let now = target.status(target.leader)?.revision;
        flood(target, 200, Expect::Answer, |channel| async move {
            let read = RangeRequest { revision: fastrand::i64(2..now), limit: 1, ..all_data() };
            kv_on(channel).range(read).await.map(drop)
        })
    },
    ..Row::USUAL
};

fn usual_state(target: &Target) -> Result<()> {
    fill(target, 100_000, 400)
}

fn marked(ops: impl IntoIterator<Item = Request>) -> impl Iterator<Item = Request> {
    [RequestPut(put(MARK, 1))].into_iter().chain(ops)
}

/// Compares that hold for every key, and so must look at all of them.
fn compares(times: usize) -> Request {
    let RangeRequest { key, range_end, .. } = all_data();
    let (result, target) = (CompareResult::Greater.into(), CompareTarget::Version.into());
    let compare = Compare { key, range_end, result, target, target_union: None };
    RequestTxn(TxnRequest { compare: vec![compare; times], ..Default::default() })
}

fn refuse(target: &Target, expect: Expect, request: TxnRequest) -> Result<()> {
    flood_with_txn(target, 32, expect, request)?;
    let marks = count(target, RangeRequest { key: MARK.into(), ..Default::default() })?;
    ensure!(marks == 0, "a refused transaction had an effect");
    Ok(())
}
