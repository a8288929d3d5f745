# L1407: `recover` without a dead voter forgot the disks that it had caught

**Status: fixed.** Found by a test of the fix of [L1402](l1402-recover-forgot-the-disks-that-were-caught.md). Release 0.3 has it.

**How it showed.** One voter was dead, and three of the other four dropped syncs in a blackout. The survey only waited, `caulk recover` followed, and no disk went on record.

**Cause.** A wait for a silent voter catches nobody, and the command kept what the stamps showed it to itself.

**Fix.** The command tells the caught members just before it applies its plan. [The design](../what-a-refusal-keeps.md) has the options.

**Cost.** One more call to each member, if any is caught. A member that runs 0.3 refuses it, and stays off the record.

**Tests.** Scripts `drops/recover_puts_the_disks_that_it_catches_on_record` and `drops/disks_that_are_caught_during_a_wait_go_on_record`. Planted bug `recover-catches-nobody`.
