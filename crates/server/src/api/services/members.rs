//! etcd's Cluster service: listing, adding, promoting and removing members.
//!
//! A voter that has not started yet would weaken every quorum. So each member is added as a learner. One that was asked
//! for as a voter is promoted by the leader once it has caught up, and is listed as a voter from the start, as in etcd.

use super::header::NO_REVISION;
use super::{Answer, Backend, errors, mismatch};
use crate::handle::id_of;
use crate::proto::etcdserverpb as pb;
use crate::settings::Url;
use caulk_node::{
    Change, ChangeError, Configuration, Member, MemberInfo, MemberKind, MemberStatus, Reply, Request, Version,
};
use std::sync::Arc;
use tonic::Status;

/// Without `linearizable` this needs no quorum.
pub async fn list(backend: Arc<Backend>, request: pb::MemberListRequest) -> Answer<pb::MemberListResponse> {
    let members = match request.linearizable {
        true => ask(&backend, Request::ListMembers).await?,
        false => {
            backend.require_cluster().await?;
            backend.handle.status().await.members
        }
    };
    Ok(pb::MemberListResponse { header: backend.header(NO_REVISION), members: describe(&backend, members) })
}

pub async fn add(backend: Arc<Backend>, request: pb::MemberAddRequest) -> Answer<pb::MemberAddResponse> {
    backend.require_administrator().await?;
    let address = peer_address(&backend, &request.peer_ur_ls).await?;
    let add = Change::Add { address: address.clone(), promote: !request.is_learner };
    let reply = backend.add_newcomer(&address, add).await.map_err(errors::status)?;
    let members = describe(&backend, statuses(&*configuration_in(reply)?));
    let member = members.iter().find(|member| member.peer_ur_ls == [&*address]).cloned();
    Ok(pb::MemberAddResponse { header: backend.header(NO_REVISION), member, members })
}

pub async fn promote(
    backend: Arc<Backend>,
    request: pb::MemberPromoteRequest,
) -> Answer<pb::MemberPromoteResponse> {
    let members = change(&backend, request.id, |member, _| Change::Promote(member)).await?;
    Ok(pb::MemberPromoteResponse { header: backend.header(NO_REVISION), members })
}

pub async fn remove(
    backend: Arc<Backend>,
    request: pb::MemberRemoveRequest,
) -> Answer<pb::MemberRemoveResponse> {
    let removal = |member, configuration: &Configuration| match configuration.version() >= Version::FOURTH {
        true => Change::RemoveTenant(member, configuration.tenure(member)),
        false => Change::Remove(member),
    };
    let members = change(&backend, request.id, removal).await?;
    Ok(pb::MemberRemoveResponse { header: backend.header(NO_REVISION), members })
}

/// A member is its address, so this succeeds only if it changes nothing, as when an installer repeats it at each start.
pub async fn update(
    backend: Arc<Backend>,
    request: pb::MemberUpdateRequest,
) -> Answer<pb::MemberUpdateResponse> {
    let (configuration, old) = look_up(&backend, request.id).await?;
    let members = statuses(&configuration);
    let new = peer_address(&backend, &request.peer_ur_ls).await?;
    if new == old {
        Ok(pb::MemberUpdateResponse {
            header: backend.header(NO_REVISION),
            members: describe(&backend, members),
        })
    } else if members.iter().any(|member| member.address == new) {
        Err(errors::members(ChangeError::Exists))
    } else if members.len() == 1 {
        Err(Status::failed_precondition(format!(
            "caulk: a lone member takes a new address by itself: restart it with --initial-advertise-peer-urls {new}"
        )))
    } else {
        Err(Status::failed_precondition(format!(
            "caulk: a member's address cannot change, or the old machine could come back beside the new; run \
             `caulk replace {old} --peer-url {new}`, which adds the new one and then removes the old"
        )))
    }
}

pub(super) fn find(members: &[MemberStatus], cluster: u64, id: u64) -> Option<&MemberStatus> {
    members.iter().find(|member| id_of(cluster, member) == id)
}

/// In etcd's sense: it will not vote until somebody promotes it.
pub(super) fn is_learner(member: &MemberStatus) -> bool {
    matches!(member.kind, MemberKind::Learner | MemberKind::Joining) && !member.promote
}

async fn change(
    backend: &Backend,
    id: u64,
    change: fn(Member, &Configuration) -> Change,
) -> Answer<Vec<pb::Member>> {
    let (configuration, address) = look_up(backend, id).await?;
    let change = change(Member::at(&address), &configuration);
    Ok(describe(backend, ask(backend, Request::ChangeMembers(change)).await?))
}

/// For the administrator: the members, and the address of the one with this id. This node's own list may be too old.
async fn look_up(backend: &Backend, id: u64) -> Answer<(Arc<Configuration>, String)> {
    backend.require_administrator().await?;
    let configuration = configuration_in(backend.request(Request::ListMembers).await?)?;
    let members = statuses(&configuration);
    let address =
        find(&members, backend.handle.header_info().cluster_id, id).map(|member| member.address.clone());
    Ok((configuration, address.ok_or_else(|| errors::members(ChangeError::NotFound))?))
}

async fn ask(backend: &Backend, request: Request) -> Answer<Vec<MemberStatus>> {
    Ok(statuses(&*configuration_in(backend.request(request).await?)?))
}

pub(super) fn configuration_in(reply: Reply) -> Answer<Arc<Configuration>> {
    let Reply::Members(configuration) = reply else { return Err(mismatch()) };
    Ok(configuration)
}

/// A voter that is being removed is no learner: it counts until the change is finished, and then it is gone.
fn statuses(configuration: &Configuration) -> Vec<MemberStatus> {
    let member = |info: &MemberInfo| MemberStatus {
        name: info.name.clone(),
        address: info.address.clone(),
        kind: match info.member() {
            member if configuration.voters().contains(member) => MemberKind::Voter,
            member if configuration.is_leaving(member) => MemberKind::Leaving,
            _ => MemberKind::Learner,
        },
        promote: info.promote,
        tenure: configuration.tenure(info.member()),
        ..MemberStatus::default()
    };
    configuration.members().iter().map(member).collect()
}

fn describe(backend: &Backend, members: Vec<MemberStatus>) -> Vec<pb::Member> {
    let cluster = backend.handle.header_info().cluster_id;
    let describe = |member: MemberStatus| pb::Member {
        id: id_of(cluster, &member),
        client_ur_ls: backend.handle.client_urls(Member::at(&member.address)),
        is_learner: is_learner(&member),
        name: member.name,
        peer_ur_ls: vec![member.address],
    };
    members.into_iter().map(describe).collect()
}

/// The address of the member that is at any of `urls`, or else the first. A cluster's peers all use TLS, or none does.
pub(super) async fn peer_address(backend: &Backend, urls: &[String]) -> Answer<String> {
    let url = urls.first().and_then(|url| url.parse::<Url>().ok());
    let url = url.ok_or_else(|| errors::members(ChangeError::BadAddress))?;
    let caulk_node::Status { address: own, members, keepers, .. } = backend.handle.status().await;
    let taken = members.iter().map(|it| &it.address).chain(keepers.iter().map(|it| &it.address));
    let taken = Vec::from_iter(taken.filter_map(|address| address.parse::<Url>().ok()));
    let mut given = urls.iter().filter_map(|url| url.parse::<Url>().ok());
    let known = given.find_map(|url| taken.iter().find(|it| it.is_same_place(&url)));
    let url = known.filter(|_| !taken.contains(&url)).cloned().unwrap_or(url);
    if url.tls != own.starts_with("https:") {
        return Err(Status::invalid_argument(format!(
            "caulk: {url} must have the scheme of the other peers, such as {own}"
        )));
    }
    Ok(url.to_string())
}

#[test]
fn a_voter_that_is_being_removed_is_not_listed_as_a_learner() {
    let founder = |(number, name): (u64, &str)| caulk_node::Introduction {
        name: name.into(),
        address: format!("http://{name}:2380"),
        rack: None,
        directory: caulk_node::DirectoryId(number),
        versions: Default::default(),
    };
    let founders = Vec::from_iter((1..).zip(["a", "b", "c"]).map(founder));
    let [old, new] = [3, 2]
        .map(|count| serde_json::to_value(Configuration::founding(&founders[..count]).unwrap()).unwrap());
    // Only a leader can take the steps of a change, so this is what it would have written.
    let mut switched = old;
    (switched["voters"], switched["step"]) =
        (new["voters"].clone(), serde_json::to_value(caulk_node::Step::Switch).unwrap());
    let members = statuses(&serde_json::from_value(switched).unwrap());
    assert!(members.len() == 3 && !members.iter().any(is_learner));
}
