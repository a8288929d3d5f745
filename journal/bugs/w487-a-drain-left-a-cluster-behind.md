# W487: a drain was called done while a cluster was still on the machines

**Status: fixed.** Found by a test of the fleet's commands.

**How it showed.** A cluster had slipped out of the file, or `--only` left it out. `plan`, `apply` and `status` exited 0, and the manual's
next step was to delete its only directories.

**Cause.** `apply` and `status` looked only for moves that a plan had entered.

**Fix.** All three name any member or keeper that is to stay on a retired machine. `apply` exits 3, and `status` 1.

**Cost.** A drain in parts exits 0 only with `--only`, until its last part.

**Tests.** [`a_drain_is_not_done_while_a_cluster_that_the_file_lacks_is_on_the_machine`](../../crates/lab/tests/operator/fleet/wrong_locks.rs).
