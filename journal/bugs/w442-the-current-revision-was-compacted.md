# W442: a watch from the current revision was "compacted"

**Status: fixed.** A test with etcd's own clients found it.

**How it showed.** After `recover` or a restore, a watch from the current revision was cancelled, with a `compact_revision` in the future.
`etcdctl elect --listen` failed until the next write. So it was after one deletion of over 64 MB.

**Cause.** A watch had to start above the floor of the history, and in these cases the floor is the current revision.

**Fix.** The first revision of a history has no events, so a watch may start there. If the history ends at the last change for another reason, that
change is shown from memory, or from the log to a watch without `prev_kv`.

One case remains: what the watch is owed is in neither place. The last change has been trimmed, after much log that changed no key, or the watch asks
for previous values that were never logged. To go on would skip an event, so it is still told "compacted".

**Cost.** None.

**Tests.** `a_watch_from_the_first_revision_of_an_era_goes_on_and_an_older_one_is_sent_there` and
`a_watch_from_a_deletion_that_ended_the_history_is_shown_it_from_memory_or_from_the_log`.
