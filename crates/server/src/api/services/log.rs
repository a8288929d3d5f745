//! caulk's own log service: opaque records, and receipts for them.

use super::{Answer, Backend, mismatch};
use crate::proto::caulk::{self as pb, check_response};
use caulk_node::{Hash, Index, Receipt, Reply, Request, Verdict};
use futures_util::stream::{self, Stream};
use std::sync::Arc;
use tonic::Status;

/// The node bounds a page's bytes as well.
const MAX_PAGE_RECORDS: usize = 4096;

pub async fn append(backend: Arc<Backend>, request: pb::AppendRequest) -> Answer<pb::AppendResponse> {
    let after = request.after.map(Receipt::try_from).transpose()?;
    match backend.request(Request::Append { record: request.data, after }).await? {
        Reply::Appended(receipt) => Ok(pb::AppendResponse { receipt: Some(receipt.into()) }),
        _ => Err(mismatch()),
    }
}

pub async fn read(backend: Arc<Backend>, request: pb::ReadRequest) -> Answer<pb::ReadResponse> {
    let limit = if request.limit == 0 { MAX_PAGE_RECORDS } else { request.limit as usize };
    page(&backend, request.from, request.after, limit.min(MAX_PAGE_RECORDS), false).await
}

pub fn tail(backend: Arc<Backend>, request: pb::TailRequest) -> impl Stream<Item = Answer<pb::ReadResponse>> {
    stream::try_unfold((backend, request.from, request.after), |(backend, mut from, mut after)| async move {
        loop {
            let page = page(&backend, from, after.clone(), MAX_PAGE_RECORDS, true).await?;
            (from, after) = (page.next, page.last.clone().or(after));
            // Even with no records, or its client would resume from a place that may have been trimmed since.
            if page.last.is_some() {
                return Ok(Some((page, (backend, from, after))));
            }
        }
    })
}

pub async fn check(backend: Arc<Backend>, request: pb::CheckRequest) -> Answer<pb::CheckResponse> {
    let receipt = request.receipt.unwrap_or_default().try_into()?;
    let verdict = match backend.request(Request::Check(receipt)).await? {
        Reply::Checked(Verdict::InHistory) => check_response::Verdict::InHistory,
        Reply::Checked(Verdict::Trimmed) => check_response::Verdict::Trimmed,
        Reply::Checked(Verdict::Contradicted) => check_response::Verdict::Contradicted,
        _ => return Err(mismatch()),
    };
    Ok(pb::CheckResponse { verdict: verdict.into() })
}

async fn page(
    backend: &Backend,
    from: u64,
    after: Option<pb::Receipt>,
    limit: usize,
    wait: bool,
) -> Answer<pb::ReadResponse> {
    let after = after.map(Receipt::try_from).transpose()?;
    let reply = backend.request(Request::ReadLog { from: Index(from), after, limit, wait }).await?;
    let Reply::Records { records, next, last, more, lost } = reply else { return Err(mismatch()) };
    let records =
        records.into_iter().map(|(receipt, data)| pb::Record { receipt: Some(receipt.into()), data });
    let lost = lost.map(|(first, last)| pb::Gap { first: first.0, last: last.0 });
    Ok(pb::ReadResponse { records: records.collect(), next: next.0, last: last.map(Into::into), more, lost })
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
