# H2180: a leader waited for a crawling segment, and was not replaced

**Status: fixed.** A reading of the code found it, before any release let a write [wait for its segment](../catching-up-beside-clients.md).

**How it showed.** Five processes had segments of 16 MiB and 5 MB of log. Each call to the leader's disk then took 150 ms, and 14 puts of 1 MB came at once.
A small put took 9.1 s. It took 2.5 s where the write made the segment itself. At 80 ms a call it took 5.0 s. Each is one run on a busy machine.

**Cause.** A leader that waits for a write falls silent, and is replaced. One that waited for the job went on sending heartbeats, for up to 64 steps of half an election timeout each.

**Fix.** A leader waits for at most one election timeout. Then its write makes the segment. The same put took 2.6 s in two runs, and 1.6 s at 80 ms.

**Cost.** A leader whose job needs longer than that fills the segment twice, and may be replaced meanwhile.

**Test.** `a_leader_waits_for_a_crawling_job_for_one_election_timeout`. It guards the rule, and nothing guards the whole story. The simulator runs all of a job's steps at once.
The lab's faulty disk cannot tell how much is free unless it is capped, so in the fault tests a node makes each late segment on its own thread.
