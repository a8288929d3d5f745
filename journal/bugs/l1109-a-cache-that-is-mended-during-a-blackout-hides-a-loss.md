# L1109: a cache that is mended during a blackout hides a loss

**Status: fixed.** A test of the fix of [L857](l857-a-stop-mark-excuses-a-caught-disk.md) found it.

**How it showed.** Five disks on record dropped a write. Before all had returned, the operator deleted `drops-syncs` on two. The cluster
went on without the write.

**Cause.** A node saved that it was on record only once it had reported a loss.

**Fix.** It saves that as soon as it is on record, and forgets it only when the file is gone and it is proven. It needs version 3. The model
has no such file.

**Cost.** To delete the file during a blackout no longer spares a person.

**Test.** `drops/caches_that_are_mended_during_a_blackout_hide_no_loss`, and the planted bug `a-mended-cache-hides-a-loss`.
