# H1174: a watch stalled beside unread ones on its connection

**Status: fixed.** An attempt at [S49](s49-one-address-fills-several-pools.md) caused it, and a test of that found it. No release has it.

**How it showed.** An address had 16,000 idle watches. One connection left 200 more and a list of 20 MB unread. A watch that it did read got no event and no error.

**Cause.** Waiting events counted in the address's share, and a full address had one window of them for each connection. The unread streams held it.

**Fix.** That attempt is undone. To exempt streams with nothing unsent was weighed, and not built: an unread stream has nothing unsent before its first event, so many would take as much as before.

**Cost.** S49 is open again.

**Test.** [`h1174_a_watch_stalls_beside_unread_ones_on_its_connection`](../../bug-tests/fixed/h1174_a_watch_stalls_beside_unread_ones_on_its_connection.py).
