# H810: a Lock that failed on a new member kept the lock

**Status: fixed.** Found by a test of the fix for H670, which had caused it. No release had it.

**How it showed.** A Lock waited on a member that needed over 10 s for its state, and the holder unlocked meanwhile. The call failed, and
nobody got the lock until its lease ended.

**Cause.** The waiter only opened its watch again, and never looked at the queue. When it gave up its key was first, and such a key is
never withdrawn.

**Fix.** It reads the queue before each new watch. And a call that fails as unavailable, but whose key proves to be first, gets the lock.

**Cost.** Four reads a second for each waiter on such a member, for at most 10 s.

**Tests.** `a_waiter_gets_a_free_lock_although_its_node_cannot_watch_yet` and `a_waiter_that_becomes_first_as_its_node_gives_up_is_told_so`.
