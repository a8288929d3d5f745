# H875: `recover`, run again every few seconds, never ended

**Status: fixed.** A harsh seed of the simulator found it.

**How it showed.** Every voter was wiped, a learner had the only checkpoint, and a keeper was down. After the recovery the voters survey for that checkpoint, and give the keeper
its 10 s. A `recover` every 3 s began a new era each time, and that wait with it.

**Cause.** A member that waited for anybody absent counted as stuck.

**Fix.** In the first 16 s or so of an era, a member that waits only for keepers counts as repairing, so the command leaves it alone.

**Cost.** A second run that is really needed can be refused for as long.

**Test.** The script `forced_recovery/a_repeated_recover_ends`.
