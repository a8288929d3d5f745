# K9: a connection that is ahead of its node gets no serializable read without a leader

**Status: open.** A test of the clients found it. It is what the fix of [H66](h66-one-answer-stopped-all-serializable-reads.md) leaves.

**How it shows.** A node that is behind passes on an answer from the leader, and then loses its leader. Serializable reads on that
connection end in "no leader". Those on a new connection are answered.

**For an operator.** Without a leader, a node refuses serializable reads on a connection that has seen a newer revision than the node has.
What helps: Reconnect.

**Cause.** The node does not have the revision that it has shown there, and nobody can send it.

**Why no fix can exist.** It could only show an older state, in which the client's own write is undone. No connection to etcd sees that, because
an etcd member answers only what it has applied. If caulk did the same, a node that is catching up, being repaired or out of disk would
serve no request meanwhile, which can take longer than promise 5 allows.

**Test,** expected to fail: [`k09_a_connection_is_ahead_of_its_node.py`](../../bug-tests/open/k09_a_connection_is_ahead_of_its_node.py).
