# W32: a cluster could still be restored beside one that called

**Status: fixed.** Who found it was not recorded.

**How it showed.** In two ways, a restored cluster acknowledged writes at an address that the old one was calling, while that took writes too. One
member was restored and started with a new `--initial-cluster-token`, as etcd's guide suggests. Or the old cluster came back while a restored member
waited for a fellow at a new address.

**Cause.** The fix of [W2](w02-restore-forgets-its-members.md) heard only callers with the same token, and listened only once, before the member drew its share.

**Fix.** A member offers its share only while no cluster has called its address in the last three seconds, whatever the token.

**Cost.** Whoever can pass for a peer can hold up a restore without knowing the token. The status names the caller.

The three seconds pass while the backup is loaded and the share is saved. They cannot begin sooner, since nothing listens on the peer port until the member
starts. Nor can they be left out for a file from `caulk import`: a cluster from a rehearsal, or from the same file, may be the one that calls.
A move of 500,000 keys stopped the writers for 9.8 s (one run, at a load of 40 to 70 on 32 cores), of which 8.4 s were from the start to the first write.
That includes the fsync window that the first write after a blackout waits out.

**Test.** `no_cluster_is_restored_beside_one_that_still_calls`, and `no_cluster_is_restored_beside_one_that_returns_while_the_members_wait`.
