# W2487: a fleet was founded empty where its backups could not be seen

**Status: fixed.** A reading of [W1460](w1460-a-cluster-is-founded-beside-its-backups.md) suspected it, and a trial showed it.

**How it showed.** On a machine without `backups.to`, `fleet apply --found` exited with 0, and clients then read no keys.

**Cause.** A folder that could not be listed passed for an empty one. So did a broken link, and a folder whose only files were unreadable changes.

**Fix.** `apply --found` and `render kubernetes --found` found nothing unless they have listed the folder. Neither makes it. `caulk dev` makes a new trial's own folder along with its disks.
`restore --from-etcd` refuses too if the lock records the cluster as founded. Otherwise it only warns, since the move from etcd is a fleet's first step.

**Cost.** A new fleet is founded on a machine that has the folder. A mount point whose disk is missing is [W3101](w3101-an-empty-mount-point-passes-for-no-backups.md).

**Test.** `a_fleet_that_is_planned_anew_founds_no_cluster_beside_its_backups` and `a_fleet_begins_with_etcds_snapshots`.
