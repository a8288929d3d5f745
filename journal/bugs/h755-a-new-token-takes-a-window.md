# H755: a new token takes a window while writes are slow

**Status: open.** This is what is left of [H754](h754-signing-in-again-waited-for-a-slow-write.md), whose fixer found it.

**How it showed.** The leader of three was stopped cleanly. Of 90 Go clients of etcd 3.4.23, 9 to 22 gave up a lease of 5 s, and none without authentication.
With the cheapest hashes 1 to 11 did. Leases of 15 s outlasted a failover to three of five.

**Cause.** That client signs in on a new connection, with no token. The new token is a write, and so is a lease's first renewal after an election.
A new `etcdctl --user` waits for its token too, which outlasts its dial timeout of 2 s.

**What was tried.** Giving a client its own token back cannot help one that shows none. Two more ways were weighed. To answer before the commit gives out a token that
may be lost, and that no member knows yet. To share one token among a user's clients needs it kept in the clear, and a leaked one would never expire.

**Lead.** Tokens that any member can verify by a signature. They need a key in the replicated state, which a disk or backup would reveal.

**Test.** [`h755_a_new_token_and_a_renewal_take_two_windows`](../../bug-tests/open/h755_a_new_token_and_a_renewal_take_two_windows.py).
