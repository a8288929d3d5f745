# H1881: a leader whose disk hangs is replaced later than a dead one

**Status: open.** A tester of [numbered writes](../numbered-writes.md) found it. Release 0.3 does not have it.

**How it shows.** Five real nodes ran under load on a busy machine, and each call of their disks took 2 ms. When the leader's disk hung, writes resumed after 0.45 to 0.63 s, where 0.3 took about 0.24 s.
A hung follower costs no more than it did, and `status` blames the disk in both cases.

**For an operator.** If the leader's disk hangs, writes resume a quarter of an election timeout later than if it had died.
What helps: A shorter `--election-timeout`.

**Cause.** A leader sends heartbeats beside a write for a quarter of an election timeout. Only then does it fall silent.

**Why it is left.** Those heartbeats are what keeps a leader in place through a slow sync on a full machine. Nothing tells such a sync from one that hangs until it has ended.

**Test.** [`h1881_a_hung_leader_is_replaced_later_than_a_dead_one`](../../crates/sim/open-bugs/h1881_a_hung_leader_is_replaced_later_than_a_dead_one).
