# H531: strict recovery waits for a keeper that died long ago

**Status: open.** A test of outages on real processes found it.

**How it shows.** Under --strict-recovery one of two keepers dies, and the cluster works on until no roster names it. A rack of three then loses
power, and returns on intact disks. The three wait for the dead keeper without end, although the other one vouches.

**Cause.** `KeptMajorities::beyond` (`health/keepers.rs`) awaits every listed keeper whenever recovery is strict and a majority is unproven, even one
that a running keeper has vouched for.

**Lead.** Strict recovery trusts no roster of the three, so it needs the witnesses' word that the dead keeper no longer counted.

**Test,** expected to fail: [`h531_strict_recovery_waits_for_a_dead_keeper`](../../bug-tests/open/h531_strict_recovery_waits_for_a_dead_keeper.py).
