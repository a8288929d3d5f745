# W811: a fleet from release 0.2 could be founded twice

**Status: fixed.** Found by a test of the fix for W760.

**How it showed.** After an upgrade, `plan --write` and `apply` made no `.fleet.lock.founded`. With the lock lost and the disks unmounted,
`apply --found` founded the cluster again, empty.

**Cause.** The record was written only with a lock that had changed.

**Fix.** A command that may change the lock completes the record even if it changes nothing. If it cannot, it warns, since such a command
has always worked in a folder that is read-only.

**Cost.** None. Until one of these commands has run, an upgraded fleet has only its lock.

**Test.** `a_lock_that_needs_no_change_gets_its_second_record`.
