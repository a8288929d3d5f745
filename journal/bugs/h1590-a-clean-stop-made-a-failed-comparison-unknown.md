# H1590: a clean stop of the leader turned failed comparisons into errors

**Status: fixed.** The fix of [W528](w528-a-failed-write-takes-effect-after-recover.md) caused it, and a test of that fix on real processes found it. No release had it.

**How it showed.** Thirty clients competed for three keys with guarded transactions. The leader got SIGTERM while one follower was frozen for 150 ms. In 35 such stops,
12 calls ended in `request timed out, possibly due to previous leader failure`, and none did under release 0.3. With no follower frozen, none did under either.

**Cause.** A leader exits about 50 ms after SIGTERM. A follower that lags for longer still sends writes to it, and gets no answer. It could not tell that from a crash,
after which the first attempt may lie on a disk.

**Fix.** A former leader that is stopping tells every member the index of its last write. If that is committed, so are all of its writes, and an attempt that is not in the committed
log has no entry. The message is an answer to no request, which release 0.3 reads and drops.

**Rejected.** The leader could stay until every follower has heard of its successor, but a follower may be down, so that needs a timeout, and a slower one still fails.
Every leader could send the message when it steps down. One that lives on answers for itself anyway, and the added messages changed the outcome of eight scripts.

**What is left.** A leader of release 0.3 sends no such message, so this can still happen when one is stopped for the upgrade. So it can if the message is lost with its link.

**Tests.** The scripts `calls/h1590_*`, and `resending.rs` in the model.
