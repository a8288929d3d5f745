# W2497: a missing folder took a cluster back to before its last restore

**Status: fixed.** A test of [the fixes to shipping](../keeping-what-was-shipped.md) found it.

**How it showed.** A copy had brought back `billing`, but not `billing@SERIAL`. `fleet restore` exited with 0, and had 1 of 51 shipped keys.

**Cause.** Only the folders said which clusters there had been.

**Fix.** It is refused if the lock or `_members` knows of a later cluster than the folders show. `--serial` goes on all the same.

**Cost.** A cluster that is lost between its restore and its first backup needs `--serial`. So does one whose rehearsal has left a folder in `_members`.

**Test.** `a_lock_from_before_a_restore_neither_hides_the_restored_cluster_nor_gives_its_ports_away`.
