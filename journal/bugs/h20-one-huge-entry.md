# H20: one huge entry deposed leader after leader

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A lease with 133 MB of keys ended. Each leader fell silent as it wrote that entry, and the next tried again.
On disks of 25 to 30 MB/s, writes stopped for 13 to 34 s.

**Cause.** A node fills the new segments, and then writes the entry, on its own thread. The followers took that silence for a failure, and the
leader took theirs for one. To fill the segments in a job would only have halved it.

**Fix.** A leader warns the others before it writes a batch of 8 MiB or more. They then allow it a second for each 12 MiB, up to 12 s, and it
allows them twice that, until the batch is committed ([R14](../../docs/internals/protocol-members.md#a-huge-batch-is-announced)).

**Cost.** One more message. If the leader's machine fails just then without closing its connections, it is suspected up to 12 s later ([H53](h53-a-failover-in-a-huge-batch.md)). Writes still
wait behind the entry, since the log has one order: for about 5 s on disks of 125 MB/s, and for 21 s at 25 MB/s. Neither run had an election. A disk that is
slower than that can still cost its leader's place.

**Test.** Scripts `away/a_huge_batch_deposes_nobody` and `away/a_leader_that_fails_in_a_huge_batch_is_replaced`.
