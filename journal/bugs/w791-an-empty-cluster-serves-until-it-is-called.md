# W791: an empty cluster serves until it is called

**Status: fixed.** The fix of [W527](w527-a-founder-without-its-disk-founds-again.md) left it, as its author noted.

**How it shows.** n1 has --init-if-blank and lists only itself, as under kubeadm. A member joins. After a blackout n1 starts first, without
its mount. It founds an empty cluster, which denies an acknowledged key until the other member calls.

**Cause.** Until a member calls, nothing tells a missing mount from a first start. A call does not halt a founder that has been restarted, or
that did not found alone, because that halted deliberate successors too ([H821](h821-a-forgotten-machine-halts-its-successor.md)).

**Fix.** The machine keeps a *keepsake* of each data directory, outside it (`server/host/keepsake.rs`). That has the members which
`--initial-cluster` lacks, and the mount that the data is on. A founding is refused while it would pass over such a member, or that mount is missing.

We did not take a keepsake that bars every second founding. People empty all the directories to begin anew, and would be refused each time.

**Cost.** To begin anew on the path of a cluster that had outgrown its flags, one must delete the file that the refusal names. Members
write to `/var/tmp`, and the units need a `CacheDirectory`. `caulk init` of 0.2 cannot read the refusal, and fails with another error.

A machine that remembers nothing is [K890](k890-a-new-machine-founds-a-second-cluster.md).

**Test.** [`w791_an_empty_cluster_serves_until_it_is_called`](../../bug-tests/fixed/w791_an_empty_cluster_serves_until_it_is_called.py).
