# L521: a half upgraded cluster does not wait for a late disk

**Status: fixed.** A test of outages on real processes found it.

**How it showed.** Two of five members still run release 0.1. In a blackout four disks drop a write. n5 has it, but starts before its disk is mounted.
The cluster goes on without the write.

**Cause.** `row_4a_unmounted` (`health/survey.rs`) is new in 0.2, and applies only in a blackout. The two members of 0.1 recover without it, and then
count as witnesses for the others.

**Fix.** A member with an older program is no witness while its term is in a later epoch than its log, which is how a survey of everyone leaves it. The
upgraded members then apply their own rules, for keepers too.

**Cost.** They wait for every voter until a leader has written. Older members that are a majority were left to [L969](l969-an-older-majority-recovers-by-its-own-rules.md).

**Since then.** [Versions 1 and 2 no longer run](../one-protocol.md), so this rule and its test are gone.
