# S49: one address's shares of several pools add up to over 512 MB

**Status: open.**

**How it shows.** One address opens 16,000 watch streams with long keys, leaves 250 large answers unread, and 100 large requests unfinished.
The node grows by 700 MB, where the threat model allows 512. Other clients' shares are not affected.

**Cause.** Each pool was sized so that an attack on it alone fits. Nothing limits their sum, which for one address is over 1.5 GB.

**A lead.** One more limit, on all that a source holds. Those who wait for room in one pool would have to be woken by a release in any. The
buffers of connections, and the node's own pools of events and old revisions, are not in a source's account at all. And an honest list may
by itself be larger than any such limit, and must not stop its address's writes. Smaller pools would do it too, but the usual load
[needs those sizes](h30-three-nodes-refuse-the-usual-load.md) while commits age.

**Test,** expected to fail:
[`s49_one_address_fills_several_pools`](../../bug-tests/open/s49_one_address_fills_several_pools.py).
