# H1115: restarted members are no witnesses before `finalize`

**Status: fixed.** Usual seed 121091389640565 found it at c6b479e7.

**How it shows.** Before version 3, two members restart between a blackout's survey and the next entry. Two others lose power, and the fifth
its disk. The cluster waits for that disk, although nothing is lost.

**Cause.** This is the cost of the fix of [L734](l734-an-upgrade-carries-on-the-verdict-of-0-1.md). A memo does not say which program wrote
it, so both count as having lost power.

**Fix.** [Versions 1 and 2 no longer run](../one-protocol.md), so the rule of L734 is gone.

**Test.** The script `recovery/two_that_restart_just_after_a_blackout_are_witnesses`.
