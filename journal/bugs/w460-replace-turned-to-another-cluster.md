# W460: `replace` and other commands turned to another cluster

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** The members advertised `0.0.0.0:2379`, and the operator's machine had another cluster on that port. When the one given endpoint restarted,
`replace` added a learner to the other cluster, and later removed its n3. With a stray endpoint in the list, `finalize`, `keeper`, `log`, `import` and
`export` acted on whichever cluster answered first. `status` mixed in a stranger that it found at an advertised URL.

**Cause.** No command remembered which cluster it had begun with.

**Fix.** Each [pins its cluster](../pinning-the-cluster.md). It refuses endpoints of two clusters, and afterwards names another cluster's endpoint and takes it for silent.
A node refuses a call whose `caulk-cluster` header names another.

**Cost.** A few more connections, and half a second if an endpoint is silent. A list with a stray endpoint, which used to work by its order, is refused.

**Tests.** `crates/lab/tests/operator/other_clusters.rs`, and those in `crates/cli/src/pin.rs`.
