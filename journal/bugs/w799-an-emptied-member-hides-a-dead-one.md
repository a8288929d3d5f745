# W799: an emptied member hides a dead one from etcdctl

**Status: fixed.** The fix of [W565](w565-etcdctl-overlooks-a-dead-member.md) leaves it, as its author noted.

**How it shows.** n5 is dead. n1's disk is emptied, and it catches up. `etcdctl endpoint health --cluster` succeeds through n1, which lists
n5 with no client URL.

**Cause.** A node learns a member's client URLs only from that member.

**Fix.** A member's welcome to a peer also gives a client URL of each voter that it knows. The peer uses those until it has the voter's own
word. 0.2 ignores the addition, so it does not wait for `finalize`.

**Test.** [`w799_an_emptied_member_hides_a_dead_one.py`](../../bug-tests/fixed/w799_an_emptied_member_hides_a_dead_one.py).
