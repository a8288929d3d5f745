# W720: a stray endpoint answered for a dead cluster

**Status: fixed.** Found by a test of the fixes that pin a cluster.

**How it showed.** A cluster was down, and one of its endpoints belonged to another. `backup follow` and `take` saved that one, `status`
exited with 0, and `recover` said that the cluster was in service.

**Cause.** Three holes in one rule. A silent endpoint counted for a cluster that merely had a member on its host, if that member's client
URL was unknown. A folder with backups of two clusters, as after a restore, counted as one with none. And `status` and `recover` did not use
the rule.

**Fix.** Only a client URL makes a silent endpoint a member's, and nodes [remember those](w565-etcdctl-overlooks-a-dead-member.md). A folder
of several clusters needs most endpoints to agree. `status` and `recover` apply the rule before they say that a cluster takes writes.

**Cost.** If most of the given endpoints are silent, and are not spelt as their members advertise them, `status` says `mixed` of a cluster
that takes writes.

**Test.**
[`w720_a_stray_endpoint_answers_for_a_dead_cluster.py`](../../bug-tests/fixed/w720_a_stray_endpoint_answers_for_a_dead_cluster.py).
