# S39: a read at an old revision could hold all the log in memory

**Status: fixed.** The review of bbff0a6 listed it as a suspicion. Who reproduced it was not recorded.

**How it showed.** 700 values of 1 MB were replaced with short ones, and a client counted those keys as they had been. The node grew by 756 MB.

**Cause.** A view of an old revision holds every version in its range that has been replaced since, whatever the read wants of it.

**Fix.** A search has an allowance, and keeps nothing beyond it. Views of over 4 MiB share a pool of 192 MiB, with as much again for each
768 MiB of the state. A search that outgrows what is free runs again when there is more, and one that outgrows the pool is refused.
The same node now grows by 225 MB. Rebuilding the answer to a write that has taken effect is exempt.

**Cost.** A range of which more than that has changed since must be read in narrower ranges, or [in pages](h43-a-paged-list-was-refused.md). etcd would serve it.
Large views are made one at a time.

**Test.** [`s39_a_read_at_an_old_revision_holds_all_the_log`](../../bug-tests/fixed/s39_a_read_at_an_old_revision_holds_all_the_log.py).
