# H670: Lock and Campaign failed at once on a new member

**Status: fixed.** Found by a check of clients' records against the promises.

**How it showed.** On a member that had just been added or wiped, a call that had to wait ended at once with `request timed out`.

**Cause.** Such a member ends every watch after a heartbeat, so that its client resumes elsewhere (H195). A waiter's own watch ended with
them.

**Fix.** For its first 10 s a waiter opens that watch again, four times a second, unless the member has been removed. To poll the queue
would miss a lost permission (S447).

**Cost.** On a member that takes longer to get its state, the call fails after 10 s, and holds up those behind it until then.

**Tests.** `a_waiter_keeps_its_place_while_its_node_cannot_watch_yet`.
