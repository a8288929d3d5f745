# K2706: a failed comparison times out after a failover

**Status: open.** The failover drill found it. The fix of [W528](w528-a-failed-write-takes-effect-after-recover.md) brought it, so 0.3 does not have it.

**How it shows.** A transaction is under way when the leader goes silent, and the next leader finds its comparison false. The client is told "request timed out" as soon as that leader is elected.
At 8,000 writes a second, 9 to 392 calls failed so in one failover. None had taken effect.

**What helps.** Send the request again.

**Cause.** The old leader may have found the comparison true and stored the entry, which `caulk recover` could keep. The other members cannot tell that from a write that never reached it.

**Lead.** [Four further designs](../overruled-writes.md#what-it-costs-in-a-failover-under-load) were weighed. Each gives a wrong answer or spares few calls.

**Tried.** A follower can answer a comparison that already fails there [by a read](../overruled-writes.md#a-comparison-that-fails-at-once-could-be-a-read). That passes the test below and keeps W528 fixed, but two other fault tests then fail, so it is kept as a patch.
No design can answer a comparison that held when it came.

**Test,** expected to fail: [`k2706_a_failed_comparison_times_out_after_a_failover`](../../bug-tests/open/k2706_a_failed_comparison_times_out_after_a_failover.py).
