# K1065: a node that missed a removal admits the removed member

**Status: open.** The fix of [S30](s30-a-removed-member-forges-a-card.md) leaves it, as its author noted.

**How it shows.** n4 is down while n5 is removed. Then only those two run, and n4 takes n5 for a peer.

**For an operator.** A removed member is admitted by a node that missed its removal.
What helps: Revoke its certificate.

**Why no fix can exist.** Had n5 not been removed, n4 would have the same disk and hear the same words, and would have to admit it. Only revoking the certificate tells the two apart.

**Test,** expected to fail: [`k1065_a_node_that_missed_a_removal_admits_the_removed`](../../bug-tests/open/k1065_a_node_that_missed_a_removal_admits_the_removed.py).
