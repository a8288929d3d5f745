# H985: watchers stall beside a client at their address that reads nothing

**Status: fixed.** A harder case is left, as below. The fix of [S49](s49-one-address-fills-several-pools.md) caused it, and a test of that fix found it. 0.2 does not have it.

**How it shows.** One connection stays alive, but leaves 400 watches and a list of 250 MB unread. Watchers on other connections from that address get no more events and no error,
for 110 s and more. A backup from there waits too. Nothing is lost.

**Cause.** Waiting events counted in the address's share, and with the list they filled it. All its streams then have one window together, which the unread ones hold.
They also hold the 2 MiB of stream messages that a full account is left.

**Fix.** Waiting events no longer count, so S49 is open. Leaving it two more windows in all was tried first. The watchers then
went on only until the backup began.

**Test.**
[`h985_watchers_stall_beside_a_client_that_reads_nothing.py`](../../bug-tests/fixed/h985_watchers_stall_beside_a_client_that_reads_nothing.py).

**What is left.** Several connections that read nothing can still stall the watchers at their own address, once its share is full. That is [H1173](h1173-a-watch-stalls-at-an-address-that-is-full.md), which has a test. Without its idle streams,
the same 400 watches, spread over 8, 16, 64 or 400 connections, stalled nobody.
