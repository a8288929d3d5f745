# W2703: a clean stop sends progress that nobody needs

**Status: open.** A test of clients and their libraries found it, at 5d6fa5e9. The fix of [W1541](w1541-a-restart-ended-quiet-watches.md) brought it. No fix has been tried.

**How it shows.** After any Compact, a clean restart can send a message with no event to a watcher that did not ask for progress, although its place has not been compacted.
A Go program that takes the first event of each message, as casbin's watcher does, panicked. With etcd and 0.3 it went on.

**What helps.** Have the program check that a message has events.

**Cause,** by reading. `notify_last_progress` sends the message once any history has been dropped, if the watcher's place is in the older half of what is left.

**Lead.** Send it only if the place is gone or is next to be trimmed. That makes it rarer, but any such message crashes those programs, and without one [W2705](w2705-a-quiet-watch-ends-when-its-member-is-killed.md) follows.

**Test,** expected to fail: [`w2703_a_clean_stop_sends_progress_that_nobody_needs`](../../bug-tests/open/w2703_a_clean_stop_sends_progress_that_nobody_needs.py).
