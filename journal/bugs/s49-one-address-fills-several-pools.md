# S49: one address's shares of several pools add up to over 512 MB

**Status: open.** All but the waiting events is fixed. Who found it was not recorded.

**How it showed.** One address opened 16,000 watch streams and 1,900 connections, and read 180 MB at an old revision. The node grew by 620 MB, where the
threat model allows 512. That now takes under 400 MB, also inside a transaction that writes. Other clients' shares are not affected.

**For an operator.** An address that has filled its share, and leaves events unread too, makes a node grow by more than 512 MB.
What helps: Leave spare memory.

**Cause.** Each pool was sized so that an attack on it alone fits, and nothing limited their sum.

**Fix.** All that a source's account holds, which could be over 1.5 GB, is limited to 384 MiB together: requests, calls, streams, watches,
handshakes and unread answers. Beyond that it keeps a 64th of each pool. Streams with long keys, unread answers and unfinished requests
took 700 MB together, and now take 430.

Its connections count too, at 48 KiB each. So do the views of old revisions that its reads need: a request brings its client's `MemoryShare` into the node, and a
job that makes a view is allowed only what is free there. And no single claim, such as a list, may take the sum beyond 416 MiB.

A forwarded request that names a revision also names its client's address, and the leader counts its views in that address's share there. With the read inside
a transaction that writes, sent through a follower, the leader grew by 551 MB, and now by under 400.

At first a job was charged its whole allowance, up to 192 MiB, however little it took. A review pointed that out. An honest address with 11,000 streams
that read old revisions was refused 48 of 2,480 new streams. A job is now charged as it grows, in steps of 4 MiB, and stops if the room has gone. None of 2,846 was refused.

HTTP/2 kept 112 KiB of a header that never ended, on each connection. With the streams that came to 615 MB, and now to 335. A connection is closed once an unfinished header
is over the 16 KiB that a whole one may have.

An idle watch stream took 20 kB, and now takes 10. A heap profile showed that its two channels each had room for 32 whole messages, and that its task kept the room
of the future that had begun the call. All three are now boxed. A stream still counts for 18 KiB, since a lock that waits takes more than a watch. 16,000 streams,
1,900 connections and the unread events of 300 MB of puts took 564 MB, and now take 420.

That attack was first reported at 733 MB, and blamed on what a node keeps of recent writes. Its program was wrong. It sent each large put together with the small one that was to
overwrite it, and the small one overtook. So 1,439 of 1,500 large values stayed in the store, which is the quota's business. That program still makes a node grow by 618 MB, of which 330 are
its data. Overwritten in order, and with no watcher, the same puts take 40 MB.

**Cost.** An address with 16,000 streams has under 100 MiB for all else. Past that its large lists are dropped, its reads and transactions that need a large view get
`too many requests`, and at 416 MiB its new connections are closed. A forwarded request has one more byte, or 17. Clients on the
loopback addresses of different members are one source to the leader, as far as these views go. Each call, and each message of a stream, needs one more allocation. 32,000 open
calls take 165 MB in place of 160.

**What is left.** Waiting events do not count. Beside a full account they make a node grow by 540 to 560 MB.

**Tried.** Counting them brought that to 450 MB, but events cannot be refused, only held back. One window for all of a full account's streams stalled honest watchers and backups
([H985](h985-watchers-stall-beside-a-client-that-reads-nothing.md)). One for each connection stalled a watch beside unread ones on its connection
([H1174](h1174-a-watch-stalled-beside-unread-ones-on-its-connection.md)). Both were undone.
Ending the streams that are not read was weighed: it would silence etcd3gw after a pause that 0.2 allowed.

**What is not refused.** Views of under 4 MiB are counted, up to 128 MiB. What a hostile connection holds beyond 48 KiB is not counted, since HTTP/2 and TLS do not say.

**Tests.** `a_sources_shares_of_all_the_pools_are_limited_together_and_a_release_in_one_makes_room_in_another` and
`connections_old_revisions_and_a_list_must_fit_beside_all_else_that_their_source_holds` in `admission/pools.rs`, and
`a_view_is_allowed_no_more_than_is_free_in_its_clients_share` and `a_job_is_charged_for_what_it_has_taken_and_stops_if_its_client_has_taken_the_rest`
in `service/views.rs`, `a_header_that_grows_without_end_closes_its_connection` in `api/frames.rs`, and the script
`a_forwarded_write_is_charged_for_its_view`. On a real process:
[`s49_streams_connections_and_events_take_too_much_memory`](../../bug-tests/fixed/s49_streams_connections_and_events_take_too_much_memory.py). Expected to fail:
[`s49_one_address_fills_several_pools`](../../bug-tests/open/s49_one_address_fills_several_pools.py).
