# W2488: without the newest lock, a restore missed a cluster that still ran

**Status: fixed.** A reading of [W1802](w1802-an-old-lock-hides-a-restored-cluster.md) found it.

**How it showed.** With no lock and other machines in the fleet file, `fleet restore` began a second cluster beside the first.

**Cause.** Only the lock said where the members were, and without it their places were guessed.

**Fix.** `fleet backup` notes the members' addresses in `_members`, and ships that. A restore asks there too. A lock from before a restore is refused without `--serial`.

**Cost.** One more small file is shipped with each backup. For backups that only 0.4 has taken, the places are still guessed. A rehearsal must run where the real members are out of reach.

**Test.** `without_a_lock_the_members_are_looked_for_where_their_backups_say_and_no_hold_comes_back`.
