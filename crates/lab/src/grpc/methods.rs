//! The gRPC method that takes each kind of request, and what it answers.

use caulk_server::proto::{caulk as log, etcdserverpb as etcd, v3lockpb as lock};
use prost::Message;

pub trait Request: Message {
    const PATH: &'static str;
    type Response: Message + Default;
}

macro_rules! methods {
    ($($path:literal: $request:ty => $response:ty;)*) => {$(
        impl Request for $request {
            const PATH: &'static str = $path;
            type Response = $response;
        }
    )*};
}

methods! {
    "/etcdserverpb.KV/Range": etcd::RangeRequest => etcd::RangeResponse;
    "/etcdserverpb.KV/Put": etcd::PutRequest => etcd::PutResponse;
    "/etcdserverpb.KV/DeleteRange": etcd::DeleteRangeRequest => etcd::DeleteRangeResponse;
    "/etcdserverpb.KV/Txn": etcd::TxnRequest => etcd::TxnResponse;
    "/etcdserverpb.KV/Compact": etcd::CompactionRequest => etcd::CompactionResponse;
    "/etcdserverpb.Watch/Watch": etcd::WatchRequest => etcd::WatchResponse;
    "/etcdserverpb.Lease/LeaseGrant": etcd::LeaseGrantRequest => etcd::LeaseGrantResponse;
    "/etcdserverpb.Lease/LeaseKeepAlive": etcd::LeaseKeepAliveRequest => etcd::LeaseKeepAliveResponse;
    "/etcdserverpb.Lease/LeaseRevoke": etcd::LeaseRevokeRequest => etcd::LeaseRevokeResponse;
    "/etcdserverpb.Lease/LeaseLeases": etcd::LeaseLeasesRequest => etcd::LeaseLeasesResponse;
    "/etcdserverpb.Lease/LeaseTimeToLive": etcd::LeaseTimeToLiveRequest => etcd::LeaseTimeToLiveResponse;
    "/etcdserverpb.Cluster/MemberAdd": etcd::MemberAddRequest => etcd::MemberAddResponse;
    "/etcdserverpb.Cluster/MemberList": etcd::MemberListRequest => etcd::MemberListResponse;
    "/etcdserverpb.Cluster/MemberPromote": etcd::MemberPromoteRequest => etcd::MemberPromoteResponse;
    "/etcdserverpb.Cluster/MemberRemove": etcd::MemberRemoveRequest => etcd::MemberRemoveResponse;
    "/etcdserverpb.Maintenance/Status": etcd::StatusRequest => etcd::StatusResponse;
    "/etcdserverpb.Maintenance/MoveLeader": etcd::MoveLeaderRequest => etcd::MoveLeaderResponse;
    "/etcdserverpb.Auth/AuthEnable": etcd::AuthEnableRequest => etcd::AuthEnableResponse;
    "/etcdserverpb.Auth/Authenticate": etcd::AuthenticateRequest => etcd::AuthenticateResponse;
    "/etcdserverpb.Auth/UserAdd": etcd::AuthUserAddRequest => etcd::AuthUserAddResponse;
    "/etcdserverpb.Auth/UserGet": etcd::AuthUserGetRequest => etcd::AuthUserGetResponse;
    "/etcdserverpb.Auth/UserGrantRole": etcd::AuthUserGrantRoleRequest => etcd::AuthUserGrantRoleResponse;
    "/etcdserverpb.Auth/RoleAdd": etcd::AuthRoleAddRequest => etcd::AuthRoleAddResponse;
    "/etcdserverpb.Auth/RoleGrantPermission": etcd::AuthRoleGrantPermissionRequest => etcd::AuthRoleGrantPermissionResponse;
    "/v3lockpb.Lock/Lock": lock::LockRequest => lock::LockResponse;
    "/v3lockpb.Lock/Unlock": lock::UnlockRequest => lock::UnlockResponse;
    "/caulk.v1.Log/Append": log::AppendRequest => log::AppendResponse;
    "/caulk.v1.Log/Read": log::ReadRequest => log::ReadResponse;
    "/caulk.v1.Log/Tail": log::TailRequest => log::ReadResponse;
    "/caulk.v1.Log/Check": log::CheckRequest => log::CheckResponse;
}
