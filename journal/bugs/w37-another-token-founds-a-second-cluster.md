# W37: another token founded a second cluster beside one that called

**Status: fixed.** Who found it was not recorded.

**How it showed.** One member of a running cluster was wiped, and started alone with another `--initial-cluster-token`. `caulk init` or
`--init-if-blank` founded an empty cluster there, while the old members called it. Clients that had all the endpoints then wrote to two
clusters. The refusal of [W3](w03-a-wiped-founder-founds-again.md) even offered this as a way round. A restore could do the same, despite
[W32](w32-a-restore-beside-a-running-cluster.md), if the node also advertised another address than the one that was called, such as a name in place of a number.

**Cause.** A call counted only if it agreed with some of the node's own flags. But those say nothing of whether the old cluster has stopped.

**Fix.** Every call counts that names a cluster, and comes with a peer's certificate from outside `--initial-cluster`. To use the address
for a new cluster, remove it from the old one, or stop that, and restart the node. The error says so.

**Cost.** A machine with a peer's certificate, or anybody where peers speak plain text, can keep a blank node from being founded without knowing
the token, and so can one stray call from a cluster that once had its IP address. The refusal names the caller, and a restart ends it. With TLS a caller that has no such certificate counts for nothing, so that a stranger cannot do this. Therefore an old cluster is
not heard if the node has been given another authority, or a certificate that is not for the address which is called, or if only one of the two speaks TLS.

The rest became [W794](w794-init-founds-a-second-cluster-out-of-reach.md).

**Test.** `another_token_founds_nothing_until_the_old_cluster_has_removed_the_address` and
`a_caller_without_a_peers_certificate_keeps_nobody_from_being_founded` in `crates/lab/tests/operator`, and
`no_cluster_is_restored_beside_one_that_calls_it_by_another_address`.
