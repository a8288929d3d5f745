# W484: a lock from before the founding let a live cluster be founded again

**Status: fixed.** Found by a test of the suspected bugs.

**How it showed.** The lock that `apply --found` wrote was never committed. A change of `voters` then gave the cluster new directories, on
which it was founded again, empty. A misspelt name dropped it. Machines without their mounts were founded again with no edit.

**Cause.** A lock that recorded no founding was taken for proof that there was no data.

**Fix.** No one witness is always at hand, so there are three. `plan` asks the members before it changes or drops such a cluster. `serve
--fleet` does not start blank beside data that the lock cannot account for. `apply` notes each founding in a file beside the lock, which a
checkout leaves alone. A plan also keeps every member that can stay, with its directory.

**Cost.** Such a plan may wait one timeout. It goes on, with a note, if the members are silent, since fleets are planned before their
machines exist. A forgotten cluster's directories must be moved before its name is used again. An old lock in another checkout, with every
disk unmounted and every machine rebooted, still looks just like a new fleet.

**Tests.** [`a_lock_from_before_the_founding_neither_changes_the_cluster_nor_founds_it_again`](../../crates/lab/tests/operator/fleet/wrong_locks.rs).
