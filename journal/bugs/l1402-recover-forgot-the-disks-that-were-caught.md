# L1402: `recover` forgot the disks that had just been caught

**Status: fixed.** Found by reading, and staged on real processes. Release 0.3 has it.

**How it showed.** A blackout was reported, and named four disks. After `caulk recover` none was on record, and the next blackout lost a write in silence.

**Cause.** Only a target from a survey put a disk on record.

**Fix.** A report does too. [The design](../what-a-refusal-keeps.md) has the options.

**Cost.** The record counts once the process restarts. So a report that would have ended by itself can stay, if four such members restart during it. A survey that only waits is [L1407](l1407-recover-without-a-dead-voter-forgot-caught-disks.md).

**Tests.** Scripts `drops/disks_that_a_reported_blackout_catches_go_on_record` and `drops/a_catch_does_not_count_against_its_own_outage`. Planted bugs `a-refusal-catches-nobody` and `a-catch-counts-at-a-second-look`. Model `RefusalsCatchNobody`.
