# H946: a lease ends late on slow disks

**Status: fixed.** A test of the clients found it.

**How it shows.** Every sync of three members takes 500 ms, and one leader takes writes throughout. A dead holder's lease of 100 s ends far more than 6 s late. Up to 27 s was seen under faults.

**Cause.** The lease clock stops half an election timeout after the last tick that was committed or confirmed, so it loses time in each slow round.

**Fix.** A tick may be later by eight of the leader's syncs. An outage may take that time from a live holder, so it is at most an eighth of what any lease can spare ([H1170](h1170-a-pause-ended-short-leases-on-slow-disks.md)).
The lease lasted so long in the simulator, with fixed limits:

| Each call to a disk takes | No allowance | 4 syncs, up to 1 s | 8, up to 2 s | 12, up to 10 s |
|---|---|---|---|---|
| 300 ms | 106.7 s | 101.4 s | 101.7 s | 101.7 s |
| 500 ms | 128.7 s | 111.7 s | 105.6 s | 103.1 s |

**Cost.** On a slow disk, an outage takes that much more from leases. Slower disks still, or short leases beside the long one, are [H1068](h1068-a-lease-ends-late-on-very-slow-disks.md).

**Test.** [`a_lease_ends_in_time_on_slow_disks`](../../crates/sim/scripts/leases/a_lease_ends_in_time_on_slow_disks).
