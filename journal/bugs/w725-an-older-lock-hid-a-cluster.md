# W725: an older lock hid a cluster from backups and holds

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** With the lock from before `apply --found`, `fleet backup` passed over a live cluster and exited with 0. With one from
before a drain, `hold` called a machine safe to stop, and stopping it stopped a cluster that had moved there.

**Cause.** Both asked only the clusters that the lock told them to.

**Fix.** `backup` asks the members of a cluster that has no id, and saves it if it has been founded. `hold` asks every cluster whether it
has a member on the machines that the lock lacks.

The first form of the fix asked before `--wait`, and a test of it moved a voter in meanwhile. It now asks once the holds are in force.

**Cost.** A hold asks the whole fleet once, as `status` does. If any machine is silent, that takes `--timeout`.

**Test.** [`w725_an_older_lock_hides_a_cluster.py`](../../bug-tests/fixed/w725_an_older_lock_hides_a_cluster.py).
