//! caulk's Backup service: the committed entries, for `caulk backup follow`.

use super::{Answer, Backend, errors, mismatch};
use crate::proto::caulk::{self as pb, check_response::Verdict};
use bytes::{Buf, BufMut};
use caulk_node::{Error, Receipt, RedoPage, Reply, Request};
use prost::encoding::{DecodeContext, WireType, encode_key, encode_varint, encoded_len_varint, key_len};
use prost::{DecodeError, Message};
use std::sync::Arc;

/// Of `ChangesResponse.page`.
const PAGE_TAG: u32 = 3;

/// A `ChangesResponse` whose page is not encoded until there is room for the answer. One entry can have 128 MiB.
pub struct Response {
    head: pb::ChangesResponse,
    /// With its encoded size.
    page: Option<(usize, Box<RedoPage>)>,
}

pub async fn changes(backend: Arc<Backend>, request: pb::ChangesRequest) -> Answer<Response> {
    let after = request.after.map(Receipt::try_from).transpose()?;
    let (verdict, page) = match backend.ask(Request::ReadRedo { after }).await {
        Ok(Reply::RedoPage(page)) => {
            let bytes = postcard::serialize_with_flavor(&page, postcard::ser_flavors::Size::default());
            (Verdict::InHistory, Some((bytes.expect("counting does not fail"), page)))
        }
        Ok(_) => return Err(mismatch()),
        Err(Error::Trimmed { .. }) => (Verdict::Trimmed, None),
        Err(Error::Contradicted) => (Verdict::Contradicted, None),
        Err(error) => return Err(errors::status(error)),
    };
    let cluster_id = backend.handle.header_info().cluster_id;
    let stated_version = page.as_ref().and_then(|(_, page)| Some(page.stated?.0.into()));
    Ok(Response {
        head: pb::ChangesResponse {
            cluster_id,
            stated_version,
            verdict: verdict.into(),
            ..Default::default()
        },
        page,
    })
}

impl Message for Response {
    fn encode_raw(&self, out: &mut impl BufMut) {
        self.head.encode_raw(out);
        if let Some((bytes, page)) = &self.page {
            encode_key(PAGE_TAG, WireType::LengthDelimited, out);
            encode_varint(*bytes as u64, out);
            postcard::to_io(page, out.writer()).expect("writing to memory does not fail");
        }
    }

    fn encoded_len(&self) -> usize {
        let field = |&(bytes, _): &(usize, _)| key_len(PAGE_TAG) + encoded_len_varint(bytes as u64) + bytes;
        self.head.encoded_len() + self.page.as_ref().map_or(0, field)
    }

    fn merge_field(
        &mut self,
        tag: u32,
        kind: WireType,
        from: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        self.head.merge_field(tag, kind, from, context)
    }

    fn clear(&mut self) {
        (self.head, self.page) = Default::default();
    }
}
