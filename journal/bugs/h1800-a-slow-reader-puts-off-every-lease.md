# H1800: one slow reader put off the end of every lease

**Status: fixed.** A tester found it in the new [turns for renewals](../renewals-under-overload.md). No release has it.

**How it showed.** A member answered 2,000 ordinary renewals a second, and one more client read its answers slowly. Another holder's lease of 3 s then ended up to 6.2 s after its
grant, in place of 3.3 s. The bound was 30 s.

**Cause.** The time in a stream's backlog counted as a wait of which the leader is told, whoever caused it. The only guard was that the member is busy, and 1,000 renewals a second are ordinary.

**Fix.** The backlog's clock stands still from an answer until the stream is polled again. The transport does that at once, unless it has no room to send.

**Test.** `the_leader_is_not_told_of_a_wait_for_a_client_that_reads_late`.
