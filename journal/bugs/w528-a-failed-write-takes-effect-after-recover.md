# W528: a write that was reported as failed took effect after `recover`

**Status: fixed.** A test of outages on real processes found it.

**How it showed.** Alice's claim of a lock reaches the leader and one follower. The other three give the lock to Bob, and Alice is told that she
failed. Every disk but that follower's is then lost. After `caulk recover` Alice holds the lock.

**Cause.** A forced recovery keeps the longest chain, also beyond the highest commit that any disk knows. The one disk cannot tell whether those
entries were committed or overruled: had a third voter had the claim too, it would have the same bytes. Alice's node sent her claim again, and passed on the second leader's refusal.

**Fix.** A node remembers that an attempt's leader was replaced. If a later attempt fails, it answers that the outcome is unknown, at once. A retry that succeeds is answered as before.
So is one whose comparison names a revision of its key that was out of date before the first attempt, and one whose old leader says that it made no entry, or [has stopped cleanly](h1590-a-clean-stop-made-a-failed-comparison-unknown.md).
A deposed leader no longer says that of an entry that was replaced. A write that waits to be sent again when a forced recovery comes is not sent, since its first attempt may have been kept.

**Cost.** Some failed comparisons in a failover are now unknown. Nothing waits longer. [The journal](../overruled-writes.md) has the numbers, and the other options.
A leader of release 0.3 that is deposed and lives on still says that such a write was never executed, so the fix is whole once every member is upgraded.

**Tests.** The scripts `calls/w528_*`, and [`w528_a_failed_write_takes_effect_after_recover`](../../bug-tests/fixed/w528_a_failed_write_takes_effect_after_recover.py).
In every seed, the simulator checks that no disk has ever held an entry of a write that is refused.
