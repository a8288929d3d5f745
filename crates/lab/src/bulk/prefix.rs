//! A prefix of numbered keys, and a record of every change to it, against which answers are checked.

use crate::grpc::Pool;
use crate::load::revision_of;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::{self as pb, request_op::Request};
use caulk_server::proto::mvccpb::KeyValue;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::ops::Range;

/// Within etcd's limit on the operations of a transaction.
const KEYS_PER_FILL: u32 = 100;

pub struct Prefix {
    name: String,
    value_bytes: usize,
    /// For each key, the revisions at which it was put (true) or deleted, in order.
    changes: Vec<Vec<(i64, bool)>>,
}

/// A key's number and its `mod_revision`. Its value follows from the number.
pub type Version = (u32, i64);

impl Prefix {
    pub fn empty(name: &str, keys: u32, value_bytes: usize) -> Prefix {
        Prefix { name: format!("/bulk/{name}/"), value_bytes, changes: vec![Vec::new(); keys as usize] }
    }

    /// Puts every key.
    pub async fn fill(&mut self, node: &Pool) -> Result<()> {
        self.put_all(node, &Vec::from_iter(self.all())).await
    }

    /// No key may be named twice.
    pub async fn put_all(&mut self, node: &Pool, numbers: &[u32]) -> Result<()> {
        let this = &*self;
        let put = |numbers: Vec<u32>| async move {
            let op = |number| pb::RequestOp { request: Some(Request::RequestPut(this.put(number))) };
            let txn =
                pb::TxnRequest { success: numbers.iter().copied().map(op).collect(), ..Default::default() };
            anyhow::Ok((numbers, revision_of(&node.call(&txn).await?.header)))
        };
        let groups = stream::iter(Vec::from_iter(numbers.chunks(KEYS_PER_FILL as usize).map(Vec::from)));
        let filled: Vec<_> = groups.map(put).buffered(8).try_collect().await?;
        for (numbers, revision) in filled {
            numbers.into_iter().for_each(|number| self.note(number, revision, true));
        }
        Ok(())
    }

    pub fn note(&mut self, number: u32, revision: i64, is_put: bool) {
        self.changes[number as usize].push((revision, is_put));
    }

    /// Of its latest change.
    pub fn last_revision(&self) -> i64 {
        self.changes.iter().flatten().map(|&(revision, _)| revision).max().unwrap_or(0)
    }

    pub fn all(&self) -> Range<u32> {
        0..self.changes.len() as u32
    }

    pub fn key(&self, number: u32) -> Bytes {
        format!("{}{number:07}", self.name).into()
    }

    fn value(&self, number: u32) -> Bytes {
        Bytes::from(number.to_le_bytes().repeat(self.value_bytes.div_ceil(4))).slice(..self.value_bytes)
    }

    pub fn put(&self, number: u32) -> pb::PutRequest {
        pb::PutRequest { key: self.key(number), value: self.value(number), ..Default::default() }
    }

    pub fn range(&self, numbers: Range<u32>) -> pb::RangeRequest {
        pb::RangeRequest {
            key: self.key(numbers.start),
            range_end: self.key(numbers.end),
            ..Default::default()
        }
    }

    pub fn delete(&self, numbers: Range<u32>) -> pb::DeleteRangeRequest {
        pb::DeleteRangeRequest {
            key: self.key(numbers.start),
            range_end: self.key(numbers.end),
            prev_kv: false,
        }
    }

    /// With previous values.
    pub fn watch(&self, numbers: Range<u32>, start_revision: i64) -> pb::WatchCreateRequest {
        let (key, range_end) = (self.key(numbers.start), self.key(numbers.end));
        pb::WatchCreateRequest { key, range_end, start_revision, prev_kv: true, ..Default::default() }
    }

    pub fn number_of(&self, key: &[u8]) -> Result<u32> {
        let digits = key.strip_prefix(self.name.as_bytes()).and_then(|digits| str::from_utf8(digits).ok());
        let number =
            digits.and_then(|digits| digits.parse().ok()).filter(|number| self.all().contains(number));
        number.with_context(|| format!("{} is not a key of {}", key.escape_ascii(), self.name))
    }

    /// Also checks the value.
    pub fn version_of(&self, kv: &KeyValue) -> Result<Version> {
        let number = self.number_of(&kv.key)?;
        ensure!(kv.value == self.value(number), "{:?} has a wrong value", kv.key);
        Ok((number, kv.mod_revision))
    }

    /// Those of these keys that existed at `revision`.
    pub fn versions_at(&self, numbers: Range<u32>, revision: i64) -> impl Iterator<Item = Version> {
        numbers.filter_map(move |number| {
            let &(at, is_put) = self.changes[number as usize].iter().rfind(|&&(at, _)| at <= revision)?;
            is_put.then_some((number, at))
        })
    }
}
