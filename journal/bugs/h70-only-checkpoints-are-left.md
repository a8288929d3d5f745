# H70: `recover` could not go on from checkpoints alone

**Status: fixed.** Found by a test of the operator's tools, with [L43](l43-init-deleted-checkpoints.md).

**How it showed.** Every member had lost all its segments and all its metadata, and had rebooted. Their checkpoints were intact. The nodes said `blank`, and not
`lost`. `caulk recover` found nothing to keep, and `caulk init` refused. Nothing was deleted, but only a backup brought the cluster back.

**Cause.** A checkpoint did not name its cluster, and a node opens no directory without a cluster's id.

**Fix.** The last block of a checkpoint has that id. A node goes by it if no segment, metadata or memo names a cluster, and if the manifest's hash bears it out, so that a misplaced
block cannot mislead it. The members then report a loss, and `caulk recover` keeps the newest checkpoint.
At first this caused [W72](w72-a-checkpoint-alone-made-a-lone-voter.md) and [S76](s76-checkpoints-alone-let-anybody-recover.md), whose fixes add conditions.

**Cost.** Checkpoints changed format. A directory that has only another cluster's checkpoint is now of that cluster, and must be emptied before it joins a new one.

**Test.** Script `forced_recovery/only_checkpoints_are_left`.
