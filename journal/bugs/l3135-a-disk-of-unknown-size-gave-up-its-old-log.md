# L3135: a disk that cannot tell its free space gave up its old log after a jump

**Status: fixed.** A test of jumps found it on the lab's faulty disk. `caulk serve` did not show it, since real file systems say how much is free.

**How it showed.** A member jumped ahead, and deleted the log that it had left behind. When the other members were then lost, `caulk recover` gave up 20 of 20 acknowledged writes that this member had had, in 7 of 7 runs.

**Cause.** That log is kept unless the disk is short of room. One rule took a disk that cannot tell for a full one, where all others wait until a write fails. The lab's and the simulator's disks can tell only while
they are made small. So nearly all their runs took a branch that real members hardly ever take, and the usual one was little tested.

**Fix.** Such a disk counts as having room until it is found full.

**Test.** `a_jump_keeps_only_the_log_after_the_newest_aged_checkpoint`. The simulator's seeds and the lab's runs now keep that log too.
