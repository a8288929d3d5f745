//! The calls about a node's condition. Apart from a move of the leader they need no quorum and commit nothing, so they
//! answer when they are most wanted, if the node [knows enough](super::header).

use super::header::NO_REVISION;
use super::members::{find, is_learner};
use super::{Answer, Backend, ETCD_MINOR_VERSION, ETCD_VERSION, errors};
use crate::handle::id_of;
use crate::proto::etcdserverpb::{self as pb, AlarmType, alarm_request::AlarmAction};
use caulk_node::{Error, Member, MemberKind, Request, Role, Status};
use std::sync::Arc;
use tonic::Code;

pub async fn status(backend: Arc<Backend>, _: pb::StatusRequest) -> Answer<pb::StatusResponse> {
    let revision = backend.local_revision().await?;
    let status = backend.handle.status().await;
    let header_info = backend.handle.header_info();
    // While a member is being replaced, a learner may have its name too.
    let namesakes = status.members.iter().filter(|member| Some(&member.name) == status.leader.as_ref());
    let leader = namesakes.min_by_key(|member| member.kind != MemberKind::Voter);
    let no_leader = leader.is_none().then(|| errors::status(Error::NoLeader).message().to_owned());
    let alarms = alarms(&status)
        .map(|alarm| format!("memberID:{} alarm:{} ", header_info.member_id, alarm.as_str_name()));
    // The log is kept full on purpose. The size that tells an operator something is the state's.
    let size = status.state_bytes as i64;
    Ok(pb::StatusResponse {
        header: backend.header(revision),
        version: ETCD_VERSION.to_owned(),
        storage_version: ETCD_MINOR_VERSION.to_owned(),
        db_size: size,
        db_size_in_use: size,
        db_size_quota: status.quota_bytes as i64,
        leader: leader.map_or(0, |leader| id_of(header_info.cluster_id, leader)),
        is_learner: status
            .members
            .iter()
            .any(|member| member.address == status.address && is_learner(member)),
        raft_index: status.commit_index,
        raft_term: header_info.term.into(),
        raft_applied_index: status.applied_index,
        errors: no_leader.into_iter().chain(alarms).collect(),
        downgrade_info: Some(pb::DowngradeInfo::default()),
    })
}

/// An alarm is a fact about this node, so it comes and goes with its cause. Damage that can be
/// repaired raises none.
pub fn alarms(status: &Status) -> impl Iterator<Item = AlarmType> + use<> {
    let corrupt = status.loss.is_some().then_some(AlarmType::Corrupt);
    corrupt.into_iter().chain((status.disk_full || status.is_over_quota()).then_some(AlarmType::Nospace))
}

pub async fn alarm(backend: Arc<Backend>, request: pb::AlarmRequest) -> Answer<pb::AlarmResponse> {
    if request.action() != AlarmAction::Get {
        backend.require_administrator_if_enabled().await?;
    }
    backend.require_cluster().await?;
    // A loss must be reported, although no node catches up then.
    let revision = backend.local_revision().await.unwrap_or(NO_REVISION);
    let status = backend.handle.status().await;
    let member_id = backend.handle.header_info().member_id;
    let alarms: Vec<_> = alarms(&status)
        .filter(|&alarm| [AlarmType::None, alarm].contains(&request.alarm()))
        .map(|alarm| pb::AlarmMember { member_id, alarm: alarm.into() })
        .collect();
    match request.action() {
        AlarmAction::Activate => Err(tonic::Status::unimplemented("caulk: alarms cannot be raised by hand")),
        AlarmAction::Deactivate if !alarms.is_empty() => Err(tonic::Status::failed_precondition(
            "caulk: an alarm ends with its cause; `caulk status` says what to do",
        )),
        AlarmAction::Get | AlarmAction::Deactivate => {
            Ok(pb::AlarmResponse { header: backend.header(revision), alarms })
        }
    }
}

pub async fn move_leader(
    backend: Arc<Backend>,
    request: pb::MoveLeaderRequest,
) -> Answer<pb::MoveLeaderResponse> {
    backend.require_administrator().await?;
    let status = backend.handle.status().await;
    if status.role != Role::Leader {
        return Err(errors::status(Error::NotLeader));
    }
    let target =
        find(&status.members, status.cluster_id, request.target_id).filter(|it| it.kind == MemberKind::Voter);
    let target = target.ok_or_else(|| errors::etcd(Code::FailedPrecondition, "bad leader transferee"))?;
    // First, since an error afterwards would say that nothing had happened.
    let revision = backend.local_revision().await?;
    backend.request(Request::MoveLeader(Member::at(&target.address))).await?;
    Ok(pb::MoveLeaderResponse { header: backend.header(revision) })
}
