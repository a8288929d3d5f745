# W2705: a quiet watch ends when its member is killed

**Status: open.** The fix of [W1541](w1541-a-restart-ended-quiet-watches.md) leaves it, and a test of suspected bugs showed it on real processes, at 5d6fa5e9. No fix has been tried.

**How it shows.** A watch without `progress_notify` is quiet while the log moves past its place. Its member is killed. The watch then ends as "compacted", although it missed nothing and nobody compacted.
After SIGTERM it goes on.

**What helps.** Set `progress_notify`.

**Cause.** A client resumes after its last message, and only a clean stop tells such a watch its position.

**Lead.** Send progress before the place is trimmed. That would make [W2703](w2703-a-clean-stop-sends-progress-that-nobody-needs.md) worse.

**Test,** expected to fail: [`w2705_a_quiet_watch_ends_when_its_member_is_killed`](../../bug-tests/open/w2705_a_quiet_watch_ends_when_its_member_is_killed.py).
