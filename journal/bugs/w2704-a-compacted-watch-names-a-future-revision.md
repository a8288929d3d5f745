# W2704: a compacted watch named a future revision

**Status: fixed.** A test of crowds of clients found it, at 5d6fa5e9.

**How it showed.** Records of the log service had pushed the last change of a key out of the log. At revision 4, a watch from 2 then ended with `compact_revision` 5. A client that listed afresh there was told
"future revision" until somebody wrote a key. It is the symptom of [W442](w442-the-current-revision-was-compacted.md) on another path.

**Cause.** The watch was told the first revision whose events are in the log, and there was none yet.

**Fix.** It is told the current revision. A watch from that very revision is still sent to the next, if its keys changed there and the change is gone. Many clients watch again from
`compact_revision`, and would otherwise ask the same without end.

**Cost.** None.

**Tests.** `a_compacted_watch_is_sent_to_a_revision_that_exists_unless_it_began_at_the_newest`, and [`w2704_a_compacted_watch_names_a_future_revision`](../../bug-tests/fixed/w2704_a_compacted_watch_names_a_future_revision.py).
