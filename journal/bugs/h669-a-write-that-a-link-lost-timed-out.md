# H669: a write that a link lost timed out, though its leader went on

**Status: fixed.** Found by a test with cut links.

**How it showed.** A follower was cut off for 4.5 s. The put that it was forwarding ended as `request timed out`, while later ones were
answered at once.

**Cause.** Only an entry of a later leader could show that such a write would never commit.

**Fix.** From version 3, the follower asks the leader to settle, once the link has broken or an answer is an election timeout plus W
overdue. The leader then admits none of that process's earlier batches. Once none of its earlier writes waits in a queue or a job, it names
the end of its log. The follower searches up to there, as after a failover, and answers the write or sends it again.

Sending the write again for the leader to recognise would need a table of all recent writes and their answers, at a cost to every write. A
barrier made of existing messages would not wait for parked or costly writes.

**Cost.** It needs `caulk finalize`, since the two messages are new. There is no cost while answers come in time.

**Tests.** Scripts `calls/a_write_that_a_link_loses_gets_its_answer` and `calls/a_write_that_waits_at_the_leader_is_not_sent_again`, and
`a_batch_that_a_request_to_settle_has_overtaken_is_dropped`. The planted bug is `settles-ahead-of-a-job`.
