# H755: a new token takes a window while writes are slow

**Status: open.** This is what is left of [H754](h754-signing-in-again-waited-for-a-slow-write.md), as the author of that fix found.

**How it showed.** The leader of three was stopped cleanly. Of 90 Go clients of etcd 3.4.23, 9 to 22 gave up a lease of 5 s, and none without authentication.
With the cheapest hashes 1 to 11 did. Leases of 15 s outlasted a failover to three of five.

**For an operator.** While writes are slow, signing in takes 2 s, unless the last token that this member gave the user is still good. So `etcdctl --user` can time out, and etcd's Go client 3.4 can give up a lease of 5 s when the leader of three stops.
What helps: Try again. Keepers, a longer `--dial-timeout`, a client of 3.5, or leases of 15 s.

**Cause.** That client signs in on a new connection, with no token. The new token is a write, and so is a lease's first renewal after an election.
A new `etcdctl --user` waits for its token too, which outlasts its dial timeout of 2 s.

**What was done.** A member remembers, in memory only, the last token that it issued to each user. If a new one is slow to come, a client that has shown the password gets that one, once a linearizable read
says that it has over a minute left. That gives no further right: a user's tokens all end together, and a leaked one always lasted for as long as it was used. With a window of 3 s, such a sign-in took 3 s, and now waits for no commit.
Each still issues a new token, so the shared one keeps changing.

**What is left.** A user's first sign-in at a member, or the first since that token ended. To answer before the commit would give out a token that an election may lose, and that no member knows yet.

**Lead.** Tokens that any member can verify by a signature. They need a key in the replicated state, which a disk or backup would reveal.

**Tests.** [`h755_signing_in_without_a_token_waits_for_a_slow_write`](../../bug-tests/fixed/h755_signing_in_without_a_token_waits_for_a_slow_write.py). Expected to fail: [`h755_a_new_token_and_a_renewal_take_two_windows`](../../bug-tests/open/h755_a_new_token_and_a_renewal_take_two_windows.py).
