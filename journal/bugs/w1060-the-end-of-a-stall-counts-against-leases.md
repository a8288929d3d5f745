# W1060: the end of a stall counted against leases

**Status: fixed.** Unruly seed 6410001786 of the simulator found it, at 1b98fb63.

**How it showed.** A lease of 2 s was renewed while commits stalled, and ended 4.5 s later. Only 1.76 s of that followed the stall, where 1.82 were due. In real time it did not end early.

**Cause.** `LeaseClock::advance` raised its limit for a new commit, and then added the time since the last step. So the leader's last sleep of a stall counted.

**Fix.** Time goes by the limit that held while it passed.

**Cost.** A lease ends later by up to one such sleep for each stall.

**Test.** `the_commit_that_ends_a_stall_adds_none_of_the_stall_to_the_clock`. The seed draws other dice by now, and passed before the fix too.
