# W485: a lock that named the wrong directories was called healthy

**Status: fixed.** Found by a test of the fleet's commands, and by a test of the suspected bugs.

**How it showed.** A lost lock was planned anew. `apply` recorded the running cluster's id, `status` said that all was well, and the next
restart was blank. With one token for the fleet, a forgotten cluster's running members were likewise recorded as a new cluster.

**Cause.** A member was known by its address and token alone.

**Fix.** Its directory is compared too. If it runs beside the one that the lock names, `apply` leaves the cluster alone, and it, `status`
and `hold` ask for a person. The error for a missing lock mentions `--adopt`.

**Cost.** A directory in another folder gets only a note, since `--data-dir` may override the lock.

**Tests.** [`a_lock_with_other_directories_is_not_called_healthy_and_starts_no_blank_member`](../../crates/lab/tests/operator/fleet/wrong_locks.rs).
