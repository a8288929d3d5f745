# W940: a watch that resumed on a lagging member repeated old events

**Status: fixed.** A test with npm's `etcd3` found it.

**How it showed.** A watcher that had had revision 21 resumed on a member that was cut off at revision 1. That member confirmed the watch, and ended it 13 s later.
The client resumed after the confirmation's header, and got 20 events again.

**Cause.** The member took it for a watch of the future, which [is told the store's revision](../watch-headers.md).

**Fix.** A watch that starts beyond the member's next revision waits until the member has got that far, or has reached a read index that it asked for since.
Echoing the client's position would need no wait, but a header could then name a revision that was never committed.

**Cost.** A watch of the real future takes a round trip to the leader. Later requests to create or cancel watches on that member wait behind it, as behind a denial.
Without a leader that lasts until the member ends its streams, after 13 s. Events do not wait.

**Test.** [`a_member_that_lags_confirms_no_watch_that_is_ahead_of_it`](../../crates/sim/scripts/watches/a_member_that_lags_confirms_no_watch_that_is_ahead_of_it).
