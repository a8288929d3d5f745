//! caulk's Backup service: the committed entries, for `caulk backup follow`.

use super::{Answer, Backend, errors, mismatch};
use crate::proto::caulk::{self as pb, check_response::Verdict};
use caulk_node::{Error, Receipt, Reply, Request};
use std::sync::Arc;

pub async fn changes(backend: Arc<Backend>, request: pb::ChangesRequest) -> Answer<pb::ChangesResponse> {
    let after = request.after.map(Receipt::try_from).transpose()?;
    let (verdict, page) = match backend.ask(Request::ReadRedo { after }).await {
        Ok(Reply::RedoPage(page)) => {
            (Verdict::InHistory, postcard::to_stdvec(&page).expect("a vector grows"))
        }
        Ok(_) => return Err(mismatch()),
        Err(Error::Trimmed { .. }) => (Verdict::Trimmed, Vec::new()),
        Err(Error::Contradicted) => (Verdict::Contradicted, Vec::new()),
        Err(error) => return Err(errors::status(error)),
    };
    let cluster_id = backend.handle.header_info().cluster_id;
    Ok(pb::ChangesResponse { cluster_id, verdict: verdict.into(), page: page.into() })
}
