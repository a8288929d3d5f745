# W660: a new leader trimmed history by an old measure of a disk

**Status: fixed.** Found by a test of the disks.

**How it showed.** One disk was crowded for a few seconds, during which the leader handed over. Much later that member led again while the
other was away, and at once trimmed the history of `--retain-time`.

**Cause.** `Capacities` kept each member's last answer for the life of the process, and only a leader asks.

**Fix.** The answers end with the leadership that asked for them.

**Cost.** None.

**Tests.** Script `trimming/a_new_leader_forgets_old_measures_of_disks`.
