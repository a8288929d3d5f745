# W46: `caulk export` changed who leads an election

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** Six candidates campaigned with npm's `etcd3`. After an export that said "verified", all six keys had the same create revision
in etcd, so that each was first, and the client named another leader.

**Cause.** A queue was known by the Go client's spelling of its keys, `NAME/` and the lease in hex. Other keys went in the order of their names, 128 to a transaction.

**Fix.** Every key with a lease is written by itself, in the order of creation. No rule about names would do: the Go client's `RWMutex` has one queue in two directories.

**Cost.** Each key with a lease takes a commit of etcd's, where up to 1,024 were under way at once. The writers are stopped meanwhile. Kubernetes' events are such keys.

**Test.** `an_export_keeps_the_order_of_a_queue_however_its_keys_are_named`.
