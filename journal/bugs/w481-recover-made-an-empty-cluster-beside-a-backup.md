# W481: `recover` made an empty cluster beside a restored member

**Status: fixed.** Found by a test of the suspected bugs.

**How it showed.** Three directories were emptied, and only one was restored. `status` advised checking the network. `recover` called the
restored member's disk failing, and the other two went on with an empty store.

**Cause.** A member that waits with a packed backup answered as one whose disk has failed, and so counted as absent. `status` knew of an
unfinished restore only if no member had a cluster's id, but an emptied member takes that from its memo.

**Fix.** `recover` refuses while any endpoint holds a backup. `status` advises finishing the restore unless some member has a log.

**Cost.** To recover without that backup, its member must be emptied first.

**Test.** [`w481_recover_makes_an_empty_cluster_beside_a_backup`](../../bug-tests/fixed/w481_recover_makes_an_empty_cluster_beside_a_backup.py).
