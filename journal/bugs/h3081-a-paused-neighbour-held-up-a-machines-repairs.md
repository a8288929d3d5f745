# H3081: a paused neighbour held up the repairs of a whole machine

**Status: fixed.** A test of the limits found it, at 5d6fa5e9.

**How it showed.** A member was paused while it held the lock of the file by which a machine's nodes share the disk. A neighbour's refill of 600 MB took 22 s instead of 7 s. With `--recovery-budget`, each job also took the whole budget for itself.

**Cause.** A job that cannot read that file keeps to 64 MB a second by itself, for as long as the pause lasts.

**Fix.** A file that has been locked and unchanged for a second is deleted, and the others begin a new one. The paused member goes on with the old file, which nobody reads.

**Cost.** The machine must learn its disk's rate again, as it does after a reboot.

**Test.** `the_others_go_on_sharing_without_a_process_that_stays_paused`. The refill was not timed again.
