# S49: one address's shares of several pools add up to over 512 MB

**Status: open.** Its largest part is fixed. Who found it was not recorded.

**How it shows.** One address opens 16,000 watch streams and 1,900 connections, and reads 180 MB at an old revision. The node grows by 620 MB, where the
threat model allows 512. Other clients' shares are not affected.

**Cause.** Each pool was sized so that an attack on it alone fits, and nothing limited their sum.

**What is fixed.** All that a source's account holds, which could be over 1.5 GB, is now limited to 384 MiB together: requests, calls, streams, watches,
handshakes and unread answers. Beyond that it keeps a 64th of each pool. Streams with long keys, unread answers and unfinished requests
took 700 MB together, and now take 430. The cost is that an address with 16,000 streams has under 100 MiB for all else. The test is
`a_sources_shares_of_all_the_pools_are_limited_together_and_a_release_in_one_makes_room_in_another` in `admission/pools.rs`.

**What is left.** The buffers of connections, and the node's own pools of events and old revisions, are in no account. The node does not know who
sent a read. The events of [one huge revision](s48-a-watch-of-one-past-deletion.md) can take 450 MB by themselves, and HTTP/2 and TLS do not say what they hold.
A limit low enough to leave room for those would be below what the usual load [needs](h30-three-nodes-refuse-the-usual-load.md) while commits age.

**Test,** expected to fail:
[`s49_one_address_fills_several_pools`](../../bug-tests/open/s49_one_address_fills_several_pools.py).
