# W528: a write that was reported as failed takes effect after `recover`

**Status: open.** A test of outages on real processes found it.

**How it shows.** Alice's claim of a lock reaches the leader and one follower. The other three give the lock to Bob, and Alice is told that she
failed. Every disk but that follower's is then lost. After `caulk recover` Alice holds the lock.

**Cause.** A forced recovery keeps the longest chain, also beyond the highest commit that any disk knows. The one disk cannot tell whether those
entries were committed or overruled.

**Why `recover` cannot fix it.** Suppose instead that a third voter had the claim too, and Alice was told that she had won. The follower's disk has
the same bytes, and is again all that is left. To drop the entry then loses an acknowledged write of which a copy is intact.

**What was tried.** We found the entries that a plan keeps beyond every known commit, to see whether they could be dropped, or put to a person like a branch. Five members took about
70 writes a second, all lost power, and four disks were wiped. In six runs of six those entries held acknowledged writes: 2, 2, 3, 4, 6 and 6. So to drop them would lose acknowledged writes in the common case,
and to ask would stop every such recovery with a question that nobody can answer in time.

**What else was considered.** Alice could get no definite answer until every voter has cut her entry. But a dead leader never cuts it. So every write that is under way in an
ordinary failover would time out, where it is now retried.

**What was done.** Where most voters are absent, or may have acknowledged more than they can show, the plan says that its last writes may have been reported as failed.
It lists the keys of those entries, so that their owners can check just those. The test needs the lock to be among them.

**Test,** expected to fail: [`w528_a_failed_write_takes_effect_after_recover`](../../bug-tests/open/w528_a_failed_write_takes_effect_after_recover.py).
