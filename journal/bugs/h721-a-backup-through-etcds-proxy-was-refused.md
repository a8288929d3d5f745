# H721: a backup through etcd's proxy was refused

**Status: fixed.** Found by a test of the fixes that pin a cluster, which caused it.

**How it showed.** `caulk backup take` through `etcd grpc-proxy` said that no endpoint knew of a cluster.

**Cause.** The proxy answers `MemberList` itself, with no header.

**Fix.** `identify` then takes the id from `Status`, which the proxy passes on.

**Test.** [`h721_a_backup_through_etcds_proxy_is_refused.py`](../../bug-tests/fixed/h721_a_backup_through_etcds_proxy_is_refused.py).
