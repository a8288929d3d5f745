//! The cluster's version: caulk's own call that raises it, and etcd's call that would lower it.

use super::{Answer, Backend, errors, mismatch};
use crate::proto::caulk as pb;
use caulk_node::{Change, ChangeError, Error, Member, Members, Reply, Request, Version};
use std::sync::Arc;
use std::time::Duration;
use tonic::Status;

/// `caulk finalize` gives up after 30 s.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub async fn finalize(backend: Arc<Backend>, request: pb::FinalizeRequest) -> Answer<pb::FinalizeResponse> {
    backend.require_administrator().await?;
    let version = u8::try_from(request.version).ok().map(Version).filter(|&it| it >= Version::FIRST);
    let version = version.ok_or_else(|| Status::invalid_argument("caulk: there is no such version"))?;
    let request = Request::ChangeMembers(Change::Finalize(version));
    let had_backstop = backend.handle.status().await.has_backstop() == Some(true);
    match backend.ask(request).await {
        Ok(Reply::Members(configuration)) => {
            if version >= Version::FIFTH {
                _ = tokio::time::timeout(LONGEST_WAIT, until_a_blackout_is_safe(&backend, had_backstop))
                    .await;
            }
            Ok(pb::FinalizeResponse { version: configuration.version().0.into() })
        }
        Ok(_) => Err(mismatch()),
        Err(Error::Members(ChangeError::HeldUp(those))) => Err(Status::failed_precondition(format!(
            "caulk: the upgrade is held up by {}; nothing was changed. Every member must be running a caulk that \
             supports version {version}, or be removed. `caulk status` shows what each is running",
            names(those, &backend.handle.status().await)
        ))),
        Err(error) => Err(errors::status(error)),
    }
}

/// R5: a blackout that dropped the new version from every disk would go unreported, with the writes after it. R16: a backstop
/// is no proof until its directory is on record, and that has aged too.
async fn until_a_blackout_is_safe(backend: &Backend, had_backstop: bool) {
    let age = || tokio::time::sleep(backend.handle.0.fsync_window * 9 / 8);
    age().await;
    if had_backstop {
        while backend.handle.status().await.has_backstop() == Some(false) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        age().await;
    }
}

pub(super) fn names(those: Members, status: &caulk_node::Status) -> String {
    let members = status.members.iter().map(|known| (&known.address, known.name_or_address()));
    let known = members.chain(status.keepers.iter().map(|known| (&known.address, &*known.name)));
    let name = |member: Member| match known.clone().find(|(address, _)| Member::at(address) == member) {
        Some((_, name)) => name.to_owned(),
        None => "a member that has just been added".to_owned(),
    };
    let mut names = Vec::from_iter(those.iter().map(name));
    names.sort();
    names.join(", ")
}

/// etcd's call takes a version of etcd, and rewrites the data for it. Neither has a counterpart here.
pub async fn downgrade(backend: Arc<Backend>, (): ()) -> Answer<()> {
    backend.require_administrator_if_enabled().await?;
    Err(Status::unimplemented(
        "caulk: there is no downgrade. Until `caulk finalize` is run, just put the older program back; after it, \
         restore a backup from before",
    ))
}
