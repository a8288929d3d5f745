//! caulk's own log service: opaque records, and receipts for them.

use super::{Answer, Port, mismatch};
use crate::proto::log::{self as pb, check_response};
use caulk_node::{Hash, Index, Receipt, Reply, Request, Verdict};
use futures_util::stream::{self, Stream};
use std::sync::Arc;
use tonic::Status;

/// The node bounds a page's bytes as well.
const MAX_PAGE_RECORDS: usize = 4096;

pub async fn append(port: Arc<Port>, request: pb::AppendRequest) -> Answer<pb::AppendResponse> {
    let after = request.after.map(Receipt::try_from).transpose()?;
    match port.request(Request::Append { record: request.data, after }).await? {
        Reply::Appended(receipt) => Ok(pb::AppendResponse { receipt: Some(receipt.into()) }),
        _ => Err(mismatch()),
    }
}

pub async fn read(port: Arc<Port>, request: pb::ReadRequest) -> Answer<pb::ReadResponse> {
    let limit = if request.limit == 0 { MAX_PAGE_RECORDS } else { request.limit as usize };
    page(&port, request.from, limit.min(MAX_PAGE_RECORDS), false).await
}

pub fn tail(port: Arc<Port>, request: pb::TailRequest) -> impl Stream<Item = Answer<pb::ReadResponse>> {
    stream::try_unfold((port, request.from), |(port, mut from)| async move {
        loop {
            let page = page(&port, from, MAX_PAGE_RECORDS, true).await?;
            from = page.next;
            if !page.records.is_empty() {
                return Ok(Some((page, (port, from))));
            }
        }
    })
}

pub async fn check(port: Arc<Port>, request: pb::CheckRequest) -> Answer<pb::CheckResponse> {
    let receipt = request.receipt.unwrap_or_default().try_into()?;
    let verdict = match port.request(Request::Check(receipt)).await? {
        Reply::Checked(Verdict::InHistory) => check_response::Verdict::InHistory,
        Reply::Checked(Verdict::Trimmed) => check_response::Verdict::Trimmed,
        Reply::Checked(Verdict::Contradicted) => check_response::Verdict::Contradicted,
        _ => return Err(mismatch()),
    };
    Ok(pb::CheckResponse { verdict: verdict.into() })
}

async fn page(port: &Port, from: u64, limit: usize, wait: bool) -> Answer<pb::ReadResponse> {
    let reply = port.request(Request::ReadLog { from: Index(from), limit, wait }).await?;
    let Reply::Records { records, next, more } = reply else { return Err(mismatch()) };
    let records =
        records.into_iter().map(|(receipt, data)| pb::Record { receipt: Some(receipt.into()), data });
    Ok(pb::ReadResponse { records: records.collect(), next: next.0, more })
}

impl From<Receipt> for pb::Receipt {
    fn from(receipt: Receipt) -> pb::Receipt {
        pb::Receipt { index: receipt.index.0, hash: receipt.hash.0.to_vec().into() }
    }
}

impl TryFrom<pb::Receipt> for Receipt {
    type Error = Status;

    fn try_from(receipt: pb::Receipt) -> Answer<Receipt> {
        match receipt.hash[..].try_into() {
            Ok(hash) if receipt.index > 0 => Ok(Receipt { index: Index(receipt.index), hash: Hash(hash) }),
            _ => {
                Err(Status::invalid_argument("caulk: a receipt is an index from 1 up and a hash of 16 bytes"))
            }
        }
    }
}
