# W65: a Campaign or Lock call that was refused kept its place, and won

**Status: fixed.** A test of the clients found it.

**How it showed.** A user's password was changed while its Campaign call waited. The call failed with `invalid auth token`, which says that it had no effect. When the
leader resigned, the refused candidate led, and the next waited for its lease to end.

**Cause.** The key was withdrawn with the credential that had just ended. And the call gave the same error whether or not its key had been withdrawn.

**Fix.** The node withdraws the key on its own authority, if it is still as this call wrote it. If it cannot, or the key has reached the front, the call
fails with `request timed out`.

**Cost.** None.

**Test.** `a_waiter_that_is_denied_leaves_the_queue_or_else_times_out`.
