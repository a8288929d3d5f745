# W2704: a compacted watch names a future revision

**Status: open.** A test of crowds of clients found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** Records of the log service have pushed the last change of a key out of the log. At revision 4, a watch from 2 then ends with `compact_revision` 5. A client that lists afresh there is told
"future revision" until somebody writes a key. It is the symptom of [W442](w442-the-current-revision-was-compacted.md) on another path.

**What helps.** List with no revision.

**Cause,** by reading. `oldest_start` in `kv/src/watch/catch_up.rs` makes its exception only for a watcher that is at the current revision. Any other gets `first_event_from`.

**Lead.** Name the current revision whenever a watch could start there.

**Test,** expected to fail: [`w2704_a_compacted_watch_names_a_future_revision`](../../bug-tests/open/w2704_a_compacted_watch_names_a_future_revision.py).
