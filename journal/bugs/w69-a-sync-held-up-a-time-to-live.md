# W69: a slow sync held up the answer to a renewal, which then promised time that was gone

**Status: fixed.** A test of the clients found it.

**How it showed.** A follower's disk stalled once while clients renewed leases of 5 s through it. After a stall of 2.5 s an answer said "5 s", and a rival had the lock 2.7 s
later. After one of 7 s, the rival had it already. A pause of the process did the same.

**Cause.** The node judges the age of such an answer as it comes from the leader ([W43](w43-a-paused-leader-promises-time-that-is-gone.md)). But its step then syncs
whatever entries came with it, and replies leave only when the step ends.

**Fix.** The reply says since when it has been ageing. The client port judges it again by the same rule, as the last thing before it answers, and renews the lease if need be.
Nothing can guard the way from there to the client. Only a client that counts from its request is safe from a pause there.

**Cost.** Such an answer takes another commit, and its lease gets a [margin](w59-a-far-member-promises-too-long.md). A grant whose lease has ended by then fails with `request timed out`.

**Test.** `a_time_to_live_that_has_gone_stale_since_the_node_judged_it_is_not_told`.
