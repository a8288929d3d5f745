# H2733: idle Tails took the room of their address

**Status: fixed.** A test of clients and their libraries found it, at 5d6fa5e9.

**How it showed.** With 7,000 Tails, that address's puts took 0.3 to 2 s. With 15,000, all but 256 ended as "too many requests", and a read took 7 s. As many watches cost nothing.

**Cause.** A Tail held one of its address's 6,144 places in the node while it waited for a record. Those that queued counted as late, so the room shrank to 256.

**Fix.** Tails take no room. An address has as many places for them as it may have streams, and their requests enter the node in turn with those of watches. A read that waits in the node
ends as soon as its client has gone.

**Cost.** An address can have 16,384 more requests in a node.

**Test.** `tails_that_wait_in_the_node_leave_their_source_all_its_room`. On real processes, the slowest of 40 reads beside 15,000 Tails took 0.03 s.
