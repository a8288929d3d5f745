# W2703: a clean stop sent progress that nobody needed

**Status: fixed.** A test of clients and their libraries found it, at 5d6fa5e9. The fix of [W1541](w1541-a-restart-ended-quiet-watches.md) brought it.

**How it showed.** After any Compact, a clean restart could send a message with no event to a watcher that had not asked for progress, although its place had not been compacted.
A Go program that takes the first event of each message, as casbin's watcher does, panicked. With etcd and 0.3 it went on.

**Cause.** The message went to every watcher whose place was in the older half of the history.

**Fix.** [A quiet watch now keeps its place without a message](../quiet-watches.md). One is sent only if the watch [might otherwise](w2901-a-clean-stop-judged-a-watch-too-narrowly.md) be told "compacted", which is a message without events too.

**Cost.** If a watch's place is compacted between the stop and its resumption, it ends, as in etcd.

**Tests.** `a_stop_sends_progress_that_was_not_asked_for_only_to_a_watch_that_would_be_ended_without_it`, and [`w2703_a_clean_stop_sends_progress_that_nobody_needs`](../../bug-tests/fixed/w2703_a_clean_stop_sends_progress_that_nobody_needs.py).
