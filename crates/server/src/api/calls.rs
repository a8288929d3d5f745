//! Every call that the port answers: its gRPC name, its paths on the JSON gateway, and its function.

use super::services::audited::{
    ALARM, DELETION, LOGIN, NEW_ADDRESS, NEW_KEEPER, NEW_MEMBER, NEW_PASSWORD, NEW_USER, OLD_KEEPER,
    TRANSACTION, audited, in_full,
};
use super::services::{
    auth, changes, cluster, election, health, keepers, kv, lease, log, maintenance, members, outline,
    range_stream, upgrade, watch,
};
use super::transport::Call;

#[rustfmt::skip]
pub fn all() -> Vec<Call> {
    vec![
        Call::read("etcdserverpb.KV/Range", &["kv/range"], kv::range),
        Call::unary("etcdserverpb.KV/Put", &["kv/put"], kv::put),
        Call::unary("etcdserverpb.KV/DeleteRange", &["kv/deleterange"], audited("DeleteRange", DELETION, kv::delete)),
        Call::read_if("etcdserverpb.KV/Txn", &["kv/txn"], audited("Txn", TRANSACTION, kv::txn), kv::only_reads).outlined(outline::Outline::Txn),
        Call::unary("etcdserverpb.KV/Compact", &["kv/compaction"], audited("Compact", in_full(), kv::compact)),
        Call::stream("etcdserverpb.KV/RangeStream", &[], range_stream::range_stream),

        Call::duplex("etcdserverpb.Watch/Watch", &["watch"], watch::watch).outlined(outline::Outline::OneOf),

        Call::unary("etcdserverpb.Lease/LeaseGrant", &["lease/grant"], lease::grant).promising(),
        Call::unary("etcdserverpb.Lease/LeaseRevoke", &["lease/revoke", "kv/lease/revoke"], lease::revoke),
        Call::duplex("etcdserverpb.Lease/LeaseKeepAlive", &["lease/keepalive"], lease::keep_alive).urgent().promising(),
        Call::read("etcdserverpb.Lease/LeaseTimeToLive", &["lease/timetolive", "kv/lease/timetolive"], lease::time_to_live),
        Call::read("etcdserverpb.Lease/LeaseLeases", &["lease/leases", "kv/lease/leases"], lease::list),

        Call::unary("v3lockpb.Lock/Lock", &["lock/lock"], election::lock).blocking(),
        Call::unary("v3lockpb.Lock/Unlock", &["lock/unlock"], election::unlock),
        Call::unary("v3electionpb.Election/Campaign", &["election/campaign"], election::campaign).blocking(),
        Call::unary("v3electionpb.Election/Proclaim", &["election/proclaim"], election::proclaim),
        Call::read("v3electionpb.Election/Leader", &["election/leader"], election::leader),
        Call::stream("v3electionpb.Election/Observe", &["election/observe"], election::observe),
        Call::unary("v3electionpb.Election/Resign", &["election/resign"], election::resign),

        Call::unary("etcdserverpb.Cluster/MemberList", &["cluster/member/list"], members::list),
        Call::unary("etcdserverpb.Cluster/MemberAdd", &["cluster/member/add"], audited("MemberAdd", NEW_MEMBER, members::add)).blocking(),
        Call::unary("etcdserverpb.Cluster/MemberRemove", &["cluster/member/remove"], audited("MemberRemove", in_full(), members::remove)).blocking(),
        Call::unary("etcdserverpb.Cluster/MemberUpdate", &["cluster/member/update"], audited("MemberUpdate", NEW_ADDRESS, members::update)),
        Call::unary("etcdserverpb.Cluster/MemberPromote", &["cluster/member/promote"], audited("MemberPromote", in_full(), members::promote)).blocking(),

        Call::unary("etcdserverpb.Maintenance/Status", &["maintenance/status"], cluster::status),
        Call::unary("etcdserverpb.Maintenance/Alarm", &["maintenance/alarm"], audited("Alarm", ALARM, cluster::alarm)),
        Call::unary("etcdserverpb.Maintenance/MoveLeader", &["maintenance/transfer-leadership"], audited("MoveLeader", in_full(), cluster::move_leader)),
        Call::unary("etcdserverpb.Maintenance/Defragment", &["maintenance/defragment"], audited("Defragment", in_full(), maintenance::defragment)),
        Call::unary("etcdserverpb.Maintenance/Hash", &["maintenance/hash"], maintenance::hash),
        Call::unary("etcdserverpb.Maintenance/HashKV", &["maintenance/hashkv"], maintenance::hash_kv),
        Call::stream("etcdserverpb.Maintenance/Snapshot", &["maintenance/snapshot"], maintenance::snapshot).keeping_a_state(),
        Call::unary("etcdserverpb.Maintenance/Downgrade", &["maintenance/downgrade"], audited("Downgrade", in_full(), upgrade::downgrade)),

        Call::unary("etcdserverpb.Auth/AuthEnable", &["auth/enable"], audited("AuthEnable", in_full(), auth::enable)),
        Call::unary("etcdserverpb.Auth/AuthDisable", &["auth/disable"], audited("AuthDisable", in_full(), auth::disable)),
        Call::unary("etcdserverpb.Auth/AuthStatus", &["auth/status"], auth::status),
        Call::unary("etcdserverpb.Auth/Authenticate", &["auth/authenticate"], audited("Authenticate", LOGIN, auth::authenticate)),
        Call::unary("etcdserverpb.Auth/UserAdd", &["auth/user/add"], audited("UserAdd", NEW_USER, auth::user_add)),
        Call::read("etcdserverpb.Auth/UserGet", &["auth/user/get"], auth::user_get),
        Call::read("etcdserverpb.Auth/UserList", &["auth/user/list"], auth::user_list),
        Call::unary("etcdserverpb.Auth/UserDelete", &["auth/user/delete"], audited("UserDelete", in_full(), auth::user_delete)),
        Call::unary("etcdserverpb.Auth/UserChangePassword", &["auth/user/changepw"], audited("UserChangePassword", NEW_PASSWORD, auth::user_change_password)),
        Call::unary("etcdserverpb.Auth/UserGrantRole", &["auth/user/grant"], audited("UserGrantRole", in_full(), auth::user_grant_role)),
        Call::unary("etcdserverpb.Auth/UserRevokeRole", &["auth/user/revoke"], audited("UserRevokeRole", in_full(), auth::user_revoke_role)),
        Call::unary("etcdserverpb.Auth/RoleAdd", &["auth/role/add"], audited("RoleAdd", in_full(), auth::role_add)),
        Call::read("etcdserverpb.Auth/RoleGet", &["auth/role/get"], auth::role_get),
        Call::read("etcdserverpb.Auth/RoleList", &["auth/role/list"], auth::role_list),
        Call::unary("etcdserverpb.Auth/RoleDelete", &["auth/role/delete"], audited("RoleDelete", in_full(), auth::role_delete)),
        Call::unary("etcdserverpb.Auth/RoleGrantPermission", &["auth/role/grant"], audited("RoleGrantPermission", in_full(), auth::role_grant_permission)),
        Call::unary("etcdserverpb.Auth/RoleRevokePermission", &["auth/role/revoke"], audited("RoleRevokePermission", in_full(), auth::role_revoke_permission)),

        Call::unary("grpc.health.v1.Health/Check", &[], health::check),
        Call::stream("grpc.health.v1.Health/Watch", &[], health::watch),

        Call::unary("caulk.v1.Log/Append", &["log/append"], log::append),
        Call::read("caulk.v1.Log/Read", &["log/read"], log::read),
        Call::stream("caulk.v1.Log/Tail", &["log/tail"], log::tail),
        Call::unary("caulk.v1.Log/Check", &["log/check"], log::check),

        Call::read("caulk.v1.Backup/Changes", &["backup/changes"], changes::changes),

        Call::unary("caulk.v1.Disk/Verify", &["disk/verify"], audited("DiskVerify", in_full(), maintenance::verify)),

        Call::unary("caulk.v1.Keepers/Add", &["keeper/add"], audited("KeeperAdd", NEW_KEEPER, keepers::add)).blocking(),
        Call::unary("caulk.v1.Keepers/Remove", &["keeper/remove"], audited("KeeperRemove", OLD_KEEPER, keepers::remove)).blocking(),

        Call::unary("caulk.v1.Upgrade/Finalize", &["upgrade/finalize"], audited("Finalize", in_full(), upgrade::finalize)).blocking(),
    ]
}
