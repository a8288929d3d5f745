# K753: with users, no lease is renewed through etcd's proxy

**Status: open.** Two promises collide. Found by a test with real clients.

**How it showed.** With authentication on, every lease that a client held through `etcd grpc-proxy` 3.5.1 ended. On etcd 3.5.1 they last.

**Cause.** The proxy renews on a stream of its own, which has no token. etcd 3.5.1 checks no renewal. caulk demands permission to write the lease's keys.

**Why no fix is safe.** The proxy's request is an id and nothing else. It is byte for byte what a user whose permission has been revoked sends by leaving out
its token. That user could then keep its keys and locks for ever, and caulk promises that nothing gets past a revocation. These were weighed, and none was built:

| Idea | Why not |
|---|---|
| Take the id for a secret, as [S37](s37-lease-ids-could-be-guessed.md) nearly makes it | Clients may choose ids, every reader of a key sees its lease, and a revoked user remembers it |
| Renew for anybody while the user who was granted the lease still may | Leases have no owner. With one, any reader could still keep a dead holder's lock for ever |
| Use a token that came earlier on the same connection | All the proxy's users share that connection, and so would share their rights. After a failover it has seen no token |

**What helps.** Give clients that hold leases the members' own endpoints.

**Test.** [`k753_etcds_proxy_renews_leases_as_nobody`](../../bug-tests/open/k753_etcds_proxy_renews_leases_as_nobody.py), which passes on etcd 3.5.1.
