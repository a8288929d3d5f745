//! The Maintenance calls that concern the data: hashes, backups, a reading of the disk, and a defragmentation with nothing to do.

use super::spool::{self, DataDir};
use super::{Answer, Backend, ETCD_MINOR_VERSION, mismatch};
use crate::backup;
use crate::proto::caulk::{VerifyRequest, VerifyResponse};
use crate::proto::etcdserverpb as pb;
use caulk_node::kv::{Command, Outcome, Revision};
use caulk_node::{Reply, Request};
use futures_util::{Stream, StreamExt, TryFutureExt};
use std::sync::Arc;

/// Segments are deleted whole, so there is never free space inside a file to give back.
pub async fn defragment(backend: Arc<Backend>, _: pb::DefragmentRequest) -> Answer<pb::DefragmentResponse> {
    backend.require_administrator_if_enabled().await?;
    Ok(pb::DefragmentResponse { header: backend.header(backend.local_revision().await?) })
}

pub async fn verify(backend: Arc<Backend>, _: VerifyRequest) -> Answer<VerifyResponse> {
    backend.require_administrator().await?;
    let passes = backend.handle.verify_anew().await;
    let unfit = || tonic::Status::failed_precondition("caulk: this node has no log that it could verify");
    Ok(VerifyResponse { scrub_passes: passes.ok_or_else(unfit)? })
}

pub async fn hash(backend: Arc<Backend>, _: pb::HashRequest) -> Answer<pb::HashResponse> {
    let pb::HashKvResponse { header, hash, .. } = hash_kv(backend, pb::HashKvRequest { revision: 0 }).await?;
    Ok(pb::HashResponse { header, hash })
}

/// Of this node's own state: the point is to compare members.
pub async fn hash_kv(backend: Arc<Backend>, request: pb::HashKvRequest) -> Answer<pb::HashKvResponse> {
    let response = backend.run_as(Command::Hash(Revision(request.revision)), true).await?;
    let Outcome::Hash { hash, at, compacted } = response.outcome else { return Err(mismatch()) };
    let header = backend.header(response.revision);
    Ok(pb::HashKvResponse { header, hash, compact_revision: compacted.0, hash_revision: at.0 })
}

pub fn snapshot(
    backend: Arc<Backend>,
    _: pb::SnapshotRequest,
) -> impl Stream<Item = Answer<pb::SnapshotResponse>> {
    async move {
        let mut entry = backend.audit("Snapshot", String::new());
        let reply = backend.request(Request::Snapshot).await;
        super::audited::conclude(&mut entry, reply.as_ref().map(super::audited::silence));
        drop(entry);
        let Reply::Snapshot(snapshot) = reply? else {
            return Err(mismatch());
        };
        let (header, burden) = (backend.header(snapshot.revision), snapshot.burden.clone());
        let (cluster, member) = (backend.handle.header_info().cluster_id, backend.handle.name_and_address());
        // The whole size is not known beforehand. The next piece's is a lower bound, and is zero only at the end.
        let mut pieces =
            backup::write_snapshot(snapshot, cluster, member).filter(|it| !it.is_empty()).peekable();
        let parts =
            std::iter::from_fn(move || Some((pieces.next()?, pieces.peek().map_or(0, |it| it.len() as u64))));
        let disk = DataDir {
            path: backend.data_dir.clone(),
            state_bytes: backend.handle.status().await.state_bytes,
        };
        let burden = move || *burden.lock().expect("a panic stops the process");
        Ok(spool::send(Box::new(parts), burden, disk).then(move |made| async move {
            let (piece, remaining_bytes) = made?;
            // Encoding and hashing never wait, and other clients share this thread.
            tokio::task::yield_now().await;
            let version = ETCD_MINOR_VERSION.to_owned();
            Ok(pb::SnapshotResponse { header, blob: piece.into(), version, remaining_bytes })
        }))
    }
    .try_flatten_stream()
}
