//! etcd 3.7's RangeStream: the answer to a Range, in messages of a bounded size.
//!
//! Kubernetes lists with it, to spare both sides one huge message. Merged, the messages equal what Range would have
//! answered. The keys are read a page at a time, all at the revision of the first page, and the next page is read only
//! once the client has taken the last, so a stream holds no more than a page.

use super::{Answer, Backend, Kept, kv};
use crate::admission::{Claim, Resource};
use crate::proto::etcdserverpb::range_request::{SortOrder, SortTarget};
use crate::proto::etcdserverpb::{RangeRequest, RangeResponse, RangeStreamResponse, ResponseHeader};
use futures_util::{Stream, stream};
use prost::Message;
use std::sync::Arc;
use tonic::Status;

/// Nothing is known yet of the size of the values.
const FIRST_PAGE_KEYS: usize = 10;
/// Small values may be followed by large ones, so the pages grow gradually.
const GROWTH: usize = 4;
const MOST_PAGE_KEYS: usize = 10_000;

pub fn range_stream(
    backend: Arc<Backend>,
    request: RangeRequest,
) -> impl Stream<Item = Answer<RangeStreamResponse>> {
    let wanted = usize::try_from(request.limit).ok().filter(|&limit| limit > 0).unwrap_or(usize::MAX);
    let _call = backend.account.charge(Resource::Calls, 1);
    let pager =
        Pager { backend, request, wanted, page_keys: FIRST_PAGE_KEYS, totals: None, _next: None, _call };
    stream::try_unfold(Some(pager), |pager| async {
        let Some(mut pager) = pager else { return Ok(None) };
        let page = pager.next().await?;
        let is_last = page.header.is_some();
        Ok(Some((RangeStreamResponse { range_response: Some(page) }, (!is_last).then_some(pager))))
    })
}

struct Pager {
    backend: Arc<Backend>,
    /// For the keys that have not been sent.
    request: RangeRequest,
    /// What is left of the client's limit.
    wanted: usize,
    page_keys: usize,
    /// The header and the count of the first page, which are those of the whole.
    totals: Option<(ResponseHeader, i64)>,
    /// The key that the next page begins with.
    _next: Option<Kept>,
    /// It ends by itself, so a clean stop waits for it as for a unary call.
    _call: Claim,
}

impl Pager {
    /// Only the last page has a header, `more` and `count`.
    async fn next(&mut self) -> Answer<RangeResponse> {
        check_is_pageable(&self.request)?;
        let request = RangeRequest { limit: self.page_keys.min(self.wanted) as i64, ..self.request.clone() };
        let RangeResponse { header, mut kvs, mut more, count } =
            kv::range(self.backend.clone(), request).await?;
        let (header, count) = *self.totals.get_or_insert((header.unwrap_or_default(), count));
        if self.request.revision <= 0 {
            self.request.revision = header.revision;
        }

        // What does not fit is read again for the next page.
        let mut bytes = 0;
        let fitting = kvs.iter().take_while(|kv| {
            bytes += kv.encoded_len();
            bytes <= self.backend.max_message_bytes
        });
        let fitting = fitting.count().max(1);
        let overflows = fitting < kvs.len();
        kvs.truncate(fitting);
        more |= overflows;
        self.wanted -= kvs.len();
        self.page_keys = if overflows { fitting } else { self.grown(fitting, bytes) };

        let Some(last) = kvs.last().filter(|_| more && self.wanted > 0) else {
            return Ok(RangeResponse { header: Some(header), kvs, more, count });
        };
        let next = self.backend.keep(&[&last.key, &[0]])?;
        (self.request.key, self._next) = (next.bytes.clone(), Some(next));
        Ok(RangeResponse { kvs, ..Default::default() })
    }

    /// The size of the page to follow one of this many keys and bytes.
    fn grown(&self, keys: usize, bytes: usize) -> usize {
        (keys * self.backend.max_message_bytes / bytes.max(1)).clamp(1, MOST_PAGE_KEYS.min(GROWTH * keys))
    }
}

/// etcd refuses these in the same words. The code makes a client fall back on Range.
fn check_is_pageable(request: &RangeRequest) -> Answer<()> {
    let RangeRequest { min_mod_revision, max_mod_revision, min_create_revision, max_create_revision, .. } =
        *request;
    // Any target but the key sorts, in ascending order, even if no order is asked for.
    if request.sort_target() != SortTarget::Key || request.sort_order() == SortOrder::Descend {
        Err(Status::unimplemented("RangeStream does not support custom sort orders"))
    } else if [min_mod_revision, max_mod_revision, min_create_revision, max_create_revision] != [0; 4] {
        Err(Status::unimplemented("RangeStream does not support revision filters"))
    } else {
        Ok(())
    }
}
