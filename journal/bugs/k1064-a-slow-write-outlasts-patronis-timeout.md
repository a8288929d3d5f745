# K1064: a slow write outlasts Patroni's timeout

**Status: open.** A test with real clients found it. It is what the fix of [H662](h662-renewals-waited-for-commits-that-age.md) leaves.

**How it shows.** Without keepers, while two of five members are down, each write takes just over 2 s. Patroni gives each of five endpoints 2 s. It keeps its lease, but cannot write.

**For an operator.** While two of five members are down, each write takes just over the 2 s that Patroni allows by default. It keeps its lease.
What helps: A `retry_timeout` of 15 s, or keepers.

**Why no fix is safe.** The three may be one rack, whose disks may all drop their last 2 s of syncs in one power cut. An earlier answer could be for a write that then vanishes. A shorter default window would
weaken that promise for everybody.

**Test,** expected to fail: [`k1064_a_slow_write_outlasts_patronis_timeout`](../../bug-tests/open/k1064_a_slow_write_outlasts_patronis_timeout.py).
