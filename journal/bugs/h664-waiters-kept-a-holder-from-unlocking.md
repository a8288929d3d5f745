# H664: the waiters for a lock kept its holder from unlocking

**Status: fixed.** Found by a test with real clients.

**How it showed.** One connection held a lock, and had 4,200 calls that waited for it. Its Unlock was never sent. 4,096 watch streams did
the same to a put.

**Cause.** Calls that never end by themselves could take all of `--max-concurrent-streams`, and gRPC queues the rest without an error.

**Fix.** They must leave a 64th of the streams, and at least two. One more gets `too many requests`, so the client's queue always drains.
Streams of renewals may take half of the spare ones. To announce more streams than the flag was tried, and broke the bound of S85.

At first every Lock counted. A test of that fix had 968 of 5,000 free locks refused, so now one counts only once it finds another ahead.
If the limit was reached while it joined, it is withdrawn, and ends as `request timed out`.

**Cost.** A connection has at most 4,032 watch streams and waiting locks, and not 4,096. Further ones get an error, where they used to queue
in the client.

**Tests.** `streams_beyond_the_limit_are_refused_and_leave_room_for_other_calls` and
`only_a_lock_that_waits_for_another_counts_against_its_connection`.
