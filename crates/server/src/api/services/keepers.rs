//! Adding and removing keepers. Unlike etcd's calls for members, each succeeds if it finds its work done.

use super::members::{configuration_in, peer_address};
use super::upgrade::names;
use super::{Answer, Backend, errors};
use crate::proto::caulk as pb;
use crate::settings::MAX_NAME_BYTES;
use caulk_node::{Change, ChangeError, Configuration, Error, Member, Request};
use std::sync::Arc;
use tonic::Status;

pub async fn add(backend: Arc<Backend>, request: pb::AddKeeperRequest) -> Answer<pb::AddKeeperResponse> {
    let (configuration, name) = (committed(&backend).await?, request.name);
    // It must fit into an --initial-cluster.
    let is_odd = |c: char| c.is_control() || c.is_whitespace() || ",=".contains(c);
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains(is_odd) {
        return Err(Status::invalid_argument(format!(
            "caulk: a keeper's name has 1 to {MAX_NAME_BYTES} bytes, and no space, comma or equals sign"
        )));
    }
    let address = peer_address(&backend, &request.peer_urls).await?;
    match configuration.keeper(Member::at(&address)) {
        Some(keeper) if keeper.is_leaving => return Err(errors::members(ChangeError::Busy)),
        Some(keeper) if keeper.name == name => {}
        Some(keeper) => {
            return Err(refused(format!("{address} is the address of the keeper {}", keeper.name)));
        }
        None if configuration.lists(Member::at(&address)) => {
            return Err(refused(format!(
                "{address} is the address of a member; a keeper is a process of its own"
            )));
        }
        None => drop(change(&backend, Change::AddKeeper { name, address: address.clone() }).await?),
    }
    Ok(pb::AddKeeperResponse { peer_url: address })
}

pub async fn remove(
    backend: Arc<Backend>,
    request: pb::RemoveKeeperRequest,
) -> Answer<pb::RemoveKeeperResponse> {
    let (before, name) = (committed(&backend).await?, &request.name);
    let keeper = before.keepers().iter().find(|it| [&it.name, &it.address].contains(&name));
    let after = match keeper {
        Some(keeper) => change(&backend, Change::RemoveKeeper(keeper.member())).await?,
        None if before.members().iter().any(|it| [&it.name, &it.address].contains(&name)) => {
            return Err(refused(format!(
                "{name} is no keeper, but a member, which `etcdctl member remove` removes"
            )));
        }
        None => before.clone(),
    };
    let keepers = after.keepers().iter().map(|it| it.name.clone()).collect();
    Ok(pb::RemoveKeeperResponse { removed: keeper.is_some(), keepers })
}

/// For the administrator.
async fn committed(backend: &Backend) -> Answer<Arc<Configuration>> {
    backend.require_administrator().await?;
    configuration_in(backend.request(Request::ListMembers).await?)
}

async fn change(backend: &Backend, change: Change) -> Answer<Arc<Configuration>> {
    let result = match &change {
        Change::AddKeeper { address, .. } => backend.add_newcomer(address, change.clone()).await,
        _ => backend.ask(Request::ChangeMembers(change)).await,
    };
    let error = match result {
        Ok(reply) => return configuration_in(reply),
        Err(Error::Members(error)) => error,
        Err(error) => return Err(errors::status(error)),
    };
    let status = backend.handle.status().await;
    Err(match error {
        // Another call has come between the list and the change. The next try will see what it did.
        ChangeError::Exists | ChangeError::NotFound => errors::members(ChangeError::Busy),
        ChangeError::Unlabelled(voters) => refused(format!(
            "with keepers, every voter needs a --rack. Restart {} with one, one at a time. If that has just been \
             done, try again",
            names(voters, &status)
        )),
        ChangeError::VotersAway(voters) => refused(format!(
            "a keeper is removed only while every voter answers, since one that returns may need it. Bring back or \
             replace {}",
            names(voters, &status)
        )),
        error => errors::members(error),
    })
}

fn refused(why: String) -> Status {
    Status::failed_precondition(format!("caulk: {why}"))
}
