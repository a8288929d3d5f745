# H1140: paused watchers silenced their neighbours' watches and locks

**Status: fixed.** A test of real clients beside etcd found it. The fix of [H942](h942-a-slow-watcher-was-cut-off.md) made it last for hours, where 0.2 went on within about two minutes.

**How it showed.** 70 watchers at other addresses stopped reading, and so did one at this address, while 12 MB of events passed. A healthy watcher here then got no event of its
own small key, and a freed lock was not granted, for 600 s and more. There was no error, and no overload in `/status`.

**Cause.** The others had filled the node's pool of unsent events. That leaves an address one window, and the paused watcher held it. A connection that reads nothing was
kept while its address had room for streams' messages, but that asked only the port's pool, and not the node's.

**Fix.** Connections with at most 64 KiB unsent may overdraw their address's room, by one window in all. So readers go on at once, and one that pauses later takes only those 64 KiB and
a revision. If a stream has to wait even so, the node reports overload, and that address's connections must again read 64 KiB in each minute.

Either half alone was not enough. Closing the paused ones leaves up to two minutes of silence, and four connections that pause over values of 1 MB use up the overdraft.

**Cost.** An address can have 4 MiB more of events waiting. While its streams wait, a very slow reader there can be cut off, as in 0.2.

**Tests.** `a_connection_that_reads_goes_on_beside_paused_ones_in_a_full_pool_or_its_client_counts_as_starved` and
`no_connection_may_lag_while_its_sources_watches_wait_for_room_in_the_node`.
