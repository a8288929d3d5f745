# W799: an emptied member hides a dead one from etcdctl

**Status: open.** The fix of [W565](w565-etcdctl-overlooks-a-dead-member.md) leaves it, as its author noted.

**How it shows.** n5 is dead. n1's disk is emptied, and it catches up. `etcdctl endpoint health --cluster` succeeds through n1, which lists
n5 with no client URL.

**Cause.** A node learns a member's client URLs only from that member.

**Lead.** Put them in the log, or ask the other members for them. Neither has been tried.

**Test,** expected to fail: [`w799_an_emptied_member_hides_a_dead_one`](../../bug-tests/open/w799_an_emptied_member_hides_a_dead_one.py).
