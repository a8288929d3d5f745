# W19: the probes for serializable reads passed while such reads failed

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A node restarted while its peers were down. It refused every serializable read, and yet
`/health?serializable=true` and `/readyz/serializable_read` passed.

**Cause.** A node serves no such read until it has caught up once, since its permissions could be of any age. The probes read with
the node's own credential, which was exempt.

**Fix.** The exemption is gone. Without a leader, a probe waits at most a second for its read.

**Cost.** A supervisor that takes `/health?serializable=true` for liveness, as older kubeadm does, will restart a node that waits
for its first leader. It should ask `/livez`.

**Test.** `a_node_that_starts_alone_fails_the_probes_for_the_serializable_reads_that_it_refuses` in
`crates/lab/tests/compatibility/require_leader.rs`.
