# W1460: an empty cluster was founded beside its backups

**Status: fixed.** A trial of a fleet, as its operator would run it, found it.

**How it showed.** A site was lost, and the fleet was planned anew. `fleet status` advised `apply --found`, which founded an empty cluster.
Once that was followed, `--at latest` restored no keys, although the folder still had the old cluster's backups.

**Cause.** Both records of a founding, the lock and the file beside it, were lost with the site. And `latest` passed over another
cluster's backups whenever they were older.

**Fix.** `apply` and `render kubernetes --found` found no cluster whose folder in `backups.to` has backups or changes, and `status` advises a restore.
`latest` passes over an earlier cluster only if the followed one's history began above that one's revisions, as after a restore.

To refuse beside any other cluster's backups would be simpler, but those are kept after every restore, so the next one would be refused too.
To compare the latest revisions would miss an empty cluster that has since been written more than the old one.

**What it left.** On a machine without `backups.to`, the commands still founded. That is [W2487](w2487-a-missing-folder-passes-for-no-backups.md).

**Tests.** `a_fleet_that_is_planned_anew_founds_no_cluster_beside_its_backups`, and
`the_latest_is_that_of_a_restored_cluster_and_never_that_of_one_founded_in_its_place`.
