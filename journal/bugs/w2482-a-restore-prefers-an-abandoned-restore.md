# W2482: `fleet restore` preferred a restore that had been given up

**Status: fixed.** A test of the backup tools found it.

**How it showed.** A site returned after a restore, and the operator went back to the former lock. A later restore took the stale `NAME@SERIAL`, exited with 0, and omitted every write since.

**Cause.** The folder with the highest serial was taken. The same choice preferred the folder of a forgotten cluster to a new one of its name, and misplaced a time if a serial had run ahead of the clock.

**Fix.** The last folder is taken only if nothing contradicts it. It is refused if the lock names an earlier cluster, or an earlier one was saved after the last began. If the lock names the last, the earlier must not have outlasted it.
The refusal says until when each was saved, and `--serial` chooses. A folder begins at its serial or its first state, whichever is earlier.

**Cost.** With an old lock, or after an old site has returned, a restore needs one more flag.

**Test.** `a_restore_that_succeeds_has_every_write_that_was_reported_as_shipped`, `a_lost_site_comes_back_from_what_was_shipped_and_its_return_harms_nothing`
and `a_lock_from_before_a_restore_neither_hides_the_restored_cluster_nor_gives_its_ports_away`.
