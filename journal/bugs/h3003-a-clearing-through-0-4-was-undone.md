# H3003: a disk's record could not be cleared through a member that runs 0.4

**Status: fixed.** The fix of [L2400](l2400-a-slow-clock-cleared-a-disks-record.md) caused it, and a test of mixed releases on real processes showed it in 5 of 5 clearings.

**How it showed.** A member of 0.5 had put its disk on record. A person deleted `drops-syncs` from a neighbour that runs 0.4, and restarted that. Within seconds every directory had the file again.

**Cause.** A clearing undoes only the catches that it names, and 0.4 names none.

**Fix.** A running node that finds its catch replaced by such a clearing, reached since the machine started, makes a clearing that names the catch. To go by the time alone would bring L2400 back, for any old clearing of 0.4.

**Cost.** A member of 0.5 must be running to see it. Otherwise the disk goes on record again, and must be cleared once more.

**Test.** `a_clearing_by_release_0_4_counts_if_it_was_reached_in_this_boot`.
