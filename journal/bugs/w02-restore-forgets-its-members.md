# W2: restored members became three clusters with one id

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Three members were restored with one `--initial-cluster`, and started without it, as etcd's guide does. Each led
a cluster of its own, and they acknowledged different values at one revision.

**Cause.** `restore` only hashed the names into the cluster's id. The members came from the flags of the first start.

**Fix.** `restore` records them. A first start without the flag uses those, and one that names others is refused. Besides, no
member unpacks the backup until every member has shown that it has the same file and the same list
([S3](s03-forged-entries.md) has that exchange), and members that did not agree never have the same cluster id.

A member that was restored with no list at all could still begin alone, at an address that a running cluster has. So it first listens, as
before a founding, and waits for as long as a cluster calls it.

**Cost.** A blank node can no longer stand in for a member at the first start: every one must be restored. That start takes at least three
seconds, in which the backup is loaded. With the costs of S3, a move of 500,000 keys from etcd stopped the writers for 9.2 s where it had for 3.5 s
(one run each, at loads of 84 and 65 on 32 cores). That misses the drill's target of 5 s.

**Test.** `members_that_were_named_to_restore_need_not_be_named_again`, and `no_cluster_is_restored_beside_one_that_still_calls`.
