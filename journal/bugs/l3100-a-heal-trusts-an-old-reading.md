# L3100: a heal removed a voter on the word of an old reading

**Status: fixed.** A reading of [the design of healing](../healing.md) found it, and its test showed it.

**How it showed.** The spare verified the log, and the removal was then held up. Meanwhile one entry was damaged on the spare and on every voter that ran. The healer removed the absent voter, whose disk had the last copy.
The cluster later reported the loss, and that voter could no longer repair it.

**Cause.** `verified` says that a first pass has ended, however long ago. A hold, a turn or a stopped healer can put a removal off for hours.

**Fix.** Once nothing else stands in the way, the healer has the spare read everything again, by the new call `caulk.v1.Disk/Verify`. It then asks the members again, and removes the voter on the standing from before the reading.

**What was not chosen.** A limit on the reading's age would have to exceed the pause between rounds, so a healer that a timer runs might never finish. To take the spare out and add it again gives up its turn, and a copy.
A learner that never stops reading would load the disks of those that are meant to stay learners.

**What is left.** Damage to every copy after the spare has passed that place is as if it had come after the removal. A spare that runs 0.4 cannot be asked, and is trusted as before.

**Cost.** The spare reads its log twice, and the healer's round waits for the second reading, asking ten times a second. At first it asked every 2 s, and healers that were started every few seconds
then kept beginning the reading anew before any had seen it end.

**Test.** `the_old_voter_stays_if_every_other_copy_is_damaged_after_the_spares_reading`.
