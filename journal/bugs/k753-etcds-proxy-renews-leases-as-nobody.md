# K753: with users, no lease is renewed through etcd's proxy

**Status: open.** Two promises collide. Found by a test with real clients.

**How it showed.** With authentication on, every lease that a client held through `etcd grpc-proxy` 3.5.1 ended. On etcd 3.5.1 they last.

**For an operator.** With authentication on, no lease is renewed through etcd's grpc-proxy, which leaves out the client's token. etcd 3.6.9 has the same check.
What helps: Give holders of leases the members' own endpoints.

**Cause.** The proxy renews on a stream of its own, which has no token. etcd 3.5.1 checks no renewal. caulk demands permission to write the lease's keys.

**Why no fix is safe.** The proxy's request is an id and nothing else. It is byte for byte what a user whose permission has been revoked sends by leaving out
its token. That user could then keep its keys and locks for ever, and caulk promises that nothing gets past a revocation. These were weighed, and none was built:

| Idea | Why not |
|---|---|
| Take the id for a secret, as [S37](s37-lease-ids-could-be-guessed.md) nearly makes it | Clients may choose ids, every reader of a key sees its lease, and a revoked user remembers it |
| Renew for anybody while the user who was granted the lease still may | Leases have no owner. With one, any reader could still keep a dead holder's lock for ever |
| Use a token that came earlier on the same connection | All the proxy's users share that connection, and so would share their rights. After a failover it has seen no token |

**What etcd allows.** Releases 3.5.28 and 3.6.9 added the same check, as part of the fix of CVE-2026-33413: a renewal without a user gets "user name is empty". Their proxy still
renews without the token. So caulk does what the release that it reports does, and to let the proxy through would bring that hole back. This is from their source. Neither could be run.

**A relative.** etcd's Go client 3.4.23, given a password, loses its leases if authentication is turned on after it has connected. It keeps them on etcd 3.5.1, which checks nothing. The client of 3.5.1
keeps them here too. Both keep them when their user's password is set again. Each was tried once, with `etcdctl lease keep-alive`.

**What helps.** Give clients that hold leases the members' own endpoints.

**Test.** [`k753_etcds_proxy_renews_leases_as_nobody`](../../bug-tests/open/k753_etcds_proxy_renews_leases_as_nobody.py), which passes on etcd 3.5.1.
