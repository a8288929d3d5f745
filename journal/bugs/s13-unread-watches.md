# S13: unread watches of history piled up

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client opened streams that watched one key from an old revision, and read none. The node passed 1,000 MB in
under a minute.

**Cause.** Each stream may have 4 MiB of events waiting in the node, and those windows were in no pool. One address may have
32,768 streams.

**Fix.** The windows come out of a pool of 256 MiB, of which a source may take more while it holds less than is free
(`watch/room.rs`). Its streams' windows shrink as it gets there, and a stream with no room at all waits in line. Its watchers
catch up later, as after any full window. Observers and lock waiters are covered too.

At first an event weighed only its record, which for a short key is an eighth of what it takes up. With those, 150 unread streams
still took 883 MB. Each event now weighs 256 bytes more, and they take 145 MB. Notifications of progress wait for the same room.

**Cost.** A stream's window holds at most 16,000 events. An event counts once for each watcher, even where they share it. So a source with over 96 MiB of events under way gets
the rest later. A program whose unread streams use up its address's share holds up the watches of others at that address.

**Test.** `a_clients_unread_streams_share_a_limit_and_lose_nothing` and `small_events_weigh_what_they_take_up_in_memory` in
`tests/store/watches.rs`.
