# H1173: a watch stalled beside paused connections at an address that is full

**Status: fixed.** A test of the fix of [S49](s49-one-address-fills-several-pools.md) found it. 0.2 has it too.

**How it showed.** An address has 16,000 idle watches. Four of its connections leave hundreds more and a list of 100 MB unread. A watcher with a connection of its own there got no event and no error.

**Cause.** The streams and the list fill the address's share. A connection counts as reading until it has 4 MiB unread, so a few paused ones take the whole overdraft.

**What failed.** Always giving room to a connection with at most 4 KiB unread. No share bounded that.

**Fix.** The streams of such a connection have a last resort of 16 MiB beyond the overdraft. A paused connection gets one piece of a message from it, and no more.

**Cost.** An address can hold 16 MiB more.

**What is left.** A watch at a full address still waits if other streams of its own connection go unread, or if so many connections are paused that one piece for each comes to 16 MiB.
By reading, that lasts at most two minutes, after which the member closes the connections that do not read.

**Test.** `a_connection_that_has_read_everything_gets_events_beside_paused_ones_at_a_full_address`. The program that showed the bug on a real process passed too.
