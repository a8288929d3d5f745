# W461: a backup saved another cluster's data, and said that all was saved

**Status: fixed.** Tests of the backup tools and of fleets found it.

**How it showed.** One of a cluster's endpoints had passed to another cluster. At the next restart of a member, `fleet backup` or `backup follow` went on to
it, and saved that cluster from then on. The metrics and `list` were fresh. `backup take` saved whichever endpoint came first.

**Cause.** The first answer with another id was taken for a restore.

**Fix.** A fleet's backups are [pinned](../pinning-the-cluster.md) to the id in the lock. `take` and `follow` keep to the folder's cluster if any endpoint is of it.
They go over to another only if it has most of the endpoints.

**Cost.** After a restore to fewer machines, backups stop until the endpoints that are gone are no longer half of the list. They say so.

**Tests.** `a_folder_stays_with_its_cluster_while_only_another_answers` and `a_port_that_has_passed_to_another_cluster_is_not_followed`.
