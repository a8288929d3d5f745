# W791: an empty cluster serves until it is called

**Status: open.** The fix of [W527](w527-a-founder-without-its-disk-founds-again.md) leaves it, as its author noted.

**How it shows.** n1 has --init-if-blank and lists only itself, as under kubeadm. A member joins. After a blackout n1 starts first, without
its mount. It founds an empty cluster, which denies an acknowledged key until the other member calls.

**Cause.** Until a member calls, nothing tells a missing mount from a first start. A call does not halt a founder that has been restarted, or
that did not found alone, because that halted deliberate successors too ([H821](h821-a-forgotten-machine-halts-its-successor.md)).

**Lead.** A note of the founding outside the data directory, in a place that outlasts a reboot. That has not been tried, and would not help
a machine that is new altogether.

**Test,** expected to fail: [`w791_an_empty_cluster_serves_until_it_is_called`](../../bug-tests/open/w791_an_empty_cluster_serves_until_it_is_called.py).
