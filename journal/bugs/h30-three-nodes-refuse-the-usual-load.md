# H30: Three nodes refuse the usual load

**Status: fixed.** Who found it was not recorded.

**How it showed.** While commits age, each write is under way for W. One address could have 6,144 requests inside a node, which is 3,000 a
second. A leader held 32,768 writes, which are those of four seconds at 8,000 a second, and a failover takes longer.
One stream could renew only 128 leases a second.

**Cause.** The limits were made for commits of a few milliseconds. The room of an address also shrinks when its requests are late, which
after a failover to three nodes they all are, and it grew again only with answers that were quicker than W.

**Fix.** Each node notices for itself that commits are slow: an entry, or the lack of a leader, has lasted for half of W
(`service/commit_lag.rs`). A request then counts for at least 512 bytes of its address's 12 MiB, and not 2 KiB. It may wait 3 W longer for room,
and that time is not held against it. A node holds 131,072 calls, and a stream 4,096 renewals.
No limit on bytes has changed, and with quick commits the room is as before.

**Cost.** Five nodes took 8,000 writes a second from one address, spread over three, and the leader and one more fell silent. No call failed
in a gap of 7.5 s, and the largest node peaked at 356 MB. Through a single node, a gap of over 4 s still has calls refused, because an
address may have only 32,768 open there. That node peaked at 385 MB, so twice as many would break the bound on memory.

**Test.** `while_commits_age_there_is_room_for_the_usual_load_and_a_failover_costs_none` and
`one_stream_has_hundreds_of_renewals_under_way_while_none_is_answered`.
