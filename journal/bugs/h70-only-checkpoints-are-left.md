# H70: `recover` cannot go on from checkpoints alone

**Status: open.** Found by a tester of the operator's tools, with [L43](l43-init-deleted-checkpoints.md).

**How it shows.** Every member has lost all its segments and all its metadata, and has rebooted. Their checkpoints are intact. The nodes say `blank`, and not
`lost`. `caulk recover` finds nothing to keep, and `caulk init` refuses. Nothing is deleted, but only a backup brings the cluster back.

**Cause.** A checkpoint does not name its cluster, and a node opens no directory without a cluster's id.

**Lead,** not tried. A checkpoint's file name could have the id, as a segment's has.

**Test,** expected to fail:
[`h70_recover_cannot_use_checkpoints_alone`](../../bug-tests/open/h70_recover_cannot_use_checkpoints_alone.py).
