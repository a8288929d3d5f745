# H1173: a watch stalls beside paused connections at an address that is full

**Status: open.** A test of the fix of [S49](s49-one-address-fills-several-pools.md) found it. 0.2 has it too.

**How it shows.** An address has 16,000 idle watches. Four of its connections leave hundreds more and a list of 100 MB unread. A watcher with a connection of its own there gets no event and no error.
With 10,000 idle watches and a list of 200 MB, one such connection stalls a watch that shares it.

**For an operator.** A watch stalls, with no error, if its address has filled its share of memory, and other streams go unread on its connection, or on several others.
What helps: Stop those clients, or give them an address of their own.

**Likely cause.** The streams and the list fill the address's share. The messages that were made for the paused connections then take its overdraft, so none can be made for the one that reads.

**Tried.** It shows both with a window of events for each connection and [without](h1174-a-watch-stalled-beside-unread-ones-on-its-connection.md).

A connection with at most 4 KiB unread was then always given room. The test passed. With 900 paused connections that each had an event of 1 MB, the node grew by 344 MB, against 322, and S49's test was
unchanged at about 550. It was not kept: no share bounds that room, the hostile trials were not run with it, and it does nothing for a watch that shares a paused connection.

**Lead.** The same, from a bounded part of the overdraft.

**Test,** expected to fail: [`h1173_a_watch_stalls_at_an_address_that_is_full`](../../bug-tests/open/h1173_a_watch_stalls_at_an_address_that_is_full.py).
