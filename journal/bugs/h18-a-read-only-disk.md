# H18: the cluster waits for a read-only disk, and says nothing

**Status: open.**

**How it shows.** All five lose power, and one comes back with a read-only file system. The others wait for it, and `caulk
status` says "To do: nothing".

**Cause.** Every file is opened for writing, so the node can tell its peers nothing.

**Lead.** Let such a node answer surveys, or at least say what to do. That has not been tried.

**Test,** expected to fail:
[`h18_the_cluster_waits_for_a_read_only_disk.py`](../../bug-tests/open/h18_the_cluster_waits_for_a_read_only_disk.py).
