# S49: one address's shares of several pools add up to over 512 MB

**Status: open.** Most of it is fixed. Who found it was not recorded.

**How it showed.** One address opened 16,000 watch streams and 1,900 connections, and read 180 MB at an old revision. The node grew by 620 MB, where the
threat model allows 512. That now takes 398 MB, but the same read inside a transaction that writes still gets past the bound. Other clients' shares are not affected.

**Cause.** Each pool was sized so that an attack on it alone fits, and nothing limited their sum.

**What is fixed.** All that a source's account holds, which could be over 1.5 GB, is limited to 384 MiB together: requests, calls, streams, watches,
handshakes and unread answers. Beyond that it keeps a 64th of each pool. Streams with long keys, unread answers and unfinished requests
took 700 MB together, and now take 430.

Its connections count too, at 48 KiB each. So do the views of old revisions that its reads need: a request brings its client's `MemoryShare` into the node, and a
job that makes a view is allowed only what is free there. And no single claim, such as a list, may take the sum beyond 416 MiB.

**Cost.** An address with 16,000 streams has under 100 MiB for all else. Past that its large lists are dropped, its reads that need a large view get
`too many requests`, and at 416 MiB its new connections are closed.

**What is left** is in no account.

- The views of a transaction that writes, up to 192 MiB. The leader runs it, and the request does not say from which address another member had it. It could, at the
  cost of a field in every forwarded write.
- Views of under 4 MiB, up to 128 MiB. They are counted, and not refused.
- Events that wait for a source's streams, up to 128 MiB. Those of [one huge revision](s48-a-watch-of-one-past-deletion.md) can take 450 MB by themselves, and
  a watcher must be given a revision whole. No share that leaves room for that is enough for what the usual load [needs](h30-three-nodes-refuse-the-usual-load.md) while commits age.
- What a hostile connection holds beyond 48 KiB, up to 200 kB. HTTP/2 and TLS do not say, and to count every connection for that much would leave an honest proxy nothing.

Letting the node's pools shrink whenever any account is full would cover the first three, but one client could then have another's reads refused. It was not built.

**Tests.** `a_sources_shares_of_all_the_pools_are_limited_together_and_a_release_in_one_makes_room_in_another` and
`connections_old_revisions_and_a_list_must_fit_beside_all_else_that_their_source_holds` in `admission/pools.rs`, and
`a_view_is_allowed_no_more_than_is_free_in_its_clients_share` in `service/views.rs`. Expected to fail:
[`s49_one_address_fills_several_pools`](../../bug-tests/open/s49_one_address_fills_several_pools.py).
