# H820: one machine left over from a trial of `recover` halts the live cluster

**Status: fixed.** A test of the fix of [W525](w525-two-sides-of-a-split-never-halt.md) found it. No release has it.

**How it shows.** A recovery is tried on copies of the disks, out of the live cluster's reach. Later one of those machines boots within reach. It has
no quorum, but every live member halts until it is restarted.

**Cause.** A member of a recovered cluster called the addresses that the recovery had given up, and a node there halted on such a call.

**Fix.** Those calls were taken out. The second fix of W525 has them again, but the live cluster now weighs them against what it knows.

**Cost.** W525 was open meanwhile.

**Test.** [`h820_a_leftover_of_a_trial_halts_the_live_cluster`](../../bug-tests/fixed/h820_a_leftover_of_a_trial_halts_the_live_cluster.py).
