# L1402: `recover` forgot the disks that had just been caught

**Status: fixed.** Found by reading, and staged on real processes. Release 0.3 has it.

**How it showed.** A blackout was reported, and named four disks. After `caulk recover` none was on record, and the next blackout lost a write in silence.

**Cause.** Only a target from a survey put a disk on record.

**Fix.** A report does too, and so does a wait for a missing disk. [The design](../what-a-refusal-keeps.md) has the options.

**Cost.** The record counts from the node's next boot, and a node that reports a loss opens its disk again every few seconds. So a doubt about four caught disks no longer ends when a late keeper answers. A survey that waits for a dead voter is [L1407](l1407-recover-without-a-dead-voter-forgot-caught-disks.md).

**Tests.** Scripts `drops/disks_that_a_reported_blackout_catches_go_on_record` and `drops/disks_that_are_caught_during_a_wait_go_on_record`. Planted bug `a-refusal-catches-nobody`. Model `RefusalsCatchNobody`.
