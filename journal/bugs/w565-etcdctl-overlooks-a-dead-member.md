# W565: etcdctl overlooks a dead member

**Status: open.** Found by a test of etcd's clients.

**How it shows.** `etcdctl endpoint health --cluster` succeeds although a member is dead, if the member that it asks
has restarted since.

**Cause.** `Handle::client_urls` knows only the members that this process has reached, so the dead one is listed
with no client URL.

**Lead.** Keep the URLs on disk.

**Test,** expected to fail: [`w565_etcdctl_overlooks_a_dead_member.py`](../../bug-tests/open/w565_etcdctl_overlooks_a_dead_member.py).
