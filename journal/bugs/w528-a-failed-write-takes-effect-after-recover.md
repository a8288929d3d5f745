# W528: a write that was reported as failed takes effect after `recover`

**Status: open.** A test of outages on real processes found it.

**How it shows.** Alice's claim of a lock reaches the leader and one follower. The other three give the lock to Bob, and Alice is told that she
failed. Every disk but that follower's is then lost. After `caulk recover` Alice holds the lock, and its plan did not say so.

**Cause.** A forced recovery keeps the longest chain, also beyond the highest commit that any disk knows. The one disk cannot tell whether those
entries were committed or overruled.

**Lead.** List the kept entries beyond the known commit in the plan.

**Test,** expected to fail: [`w528_a_failed_write_takes_effect_after_recover`](../../bug-tests/open/w528_a_failed_write_takes_effect_after_recover.py).
