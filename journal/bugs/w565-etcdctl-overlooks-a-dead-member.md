# W565: etcdctl overlooks a dead member

**Status: fixed.** Found by a test of etcd's clients.

**How it shows.** `etcdctl endpoint health --cluster` succeeds although a member is dead, if the member that it asks
has restarted since.

**Cause.** `Handle::client_urls` knows only the members that this process has reached, so the dead one is listed
with no client URL.

**Fix.** A node keeps its peers' client URLs in `peer-hints`. 0.2 ignores the new field.

For a node that has never reached the member, see [W799](w799-an-emptied-member-hides-a-dead-one.md).

**Test.** [`w565_etcdctl_overlooks_a_dead_member.py`](../../bug-tests/fixed/w565_etcdctl_overlooks_a_dead_member.py). It waits for the file,
which is written a second after a change.
