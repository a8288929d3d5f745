# S45: a node that was short of CPU read more than it had charged for

**Status: fixed.**

**How it showed.** The `full-windows` row of `caulk-lab hostile` exceeded its memory, but only on an overloaded machine. A node that is stopped for
2 s while the sockets fill shows it every time: 531 MB for 200 connections, and 1,157 MB for 400.

**Cause.** What a connection reads waits in HTTP/2's buffers, uncharged, until its call takes it. A connection read all that its socket had, up
to its window of 4 MiB, while tokio let a stream take only some dozens of messages in a turn. A node that keeps up never finds that much.

**Fix.** A connection yields after each 64 KiB, and a stream takes all that is at hand, up to its window. The charge then stays ahead of the
reading. 400 connections now take 136 MB.

**Cost.** One more turn of the scheduler for each 64 KiB of requests. It was not measured.

**Test.** [`s45_full_sockets_are_read_before_they_are_charged`](../../bug-tests/fixed/s45_full_sockets_are_read_before_they_are_charged.py).
