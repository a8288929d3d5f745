# W527: a founder that boots first without its disk founds a second cluster

**Status: open.** A test of outages on real processes found it.

**How it shows.** n1 has --init-if-blank and lists only itself, as under kubeadm. Two members join. After a blackout n1 starts before the others,
without its mount. It founds an empty cluster, and denies acknowledged keys even while the others call it.

**Cause.** `on_sign_of_a_cluster` (`node/src/log/founding.rs`) heeds callers only during the 3 s before a founding. Later their calls are merely
refused.

**Lead.** Halt a cluster that was founded unasked when the members of an older one call it as theirs.

**Test,** expected to fail: [`w527_a_founder_without_its_disk_founds_again`](../../bug-tests/open/w527_a_founder_without_its_disk_founds_again.py).
