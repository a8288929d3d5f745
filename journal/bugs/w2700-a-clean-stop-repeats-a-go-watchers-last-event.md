# W2700: a clean stop repeats a Go watcher's last event

**Status: open.** A test of clients and their libraries found it, at 5d6fa5e9. 0.3 does not have it. No fix has been tried.

**How it shows.** A watcher of etcd's Go library asks for progress, and the newest revision is that of its own last event. After a clean restart of its member it gets that event again.
One put came two to four times in a rolling restart, and once from etcd. After 11 quiet seconds a crash does the same, where etcd needs ten minutes. The libraries 3.4.23 and 3.5.1 show it.

**What helps.** Have the program pass over an event whose revision it has seen.

**Cause,** by reading. Those libraries resume at the revision of a progress message, and not after it, which is their own bug. `notify_last_progress` and `notify_progress` in `kv/src/watch/mod.rs`
send the revision of an event that the watcher has just had.

**Lead.** Send no progress to a watcher whose `told` is the current revision, at least at a stop.

**Test,** expected to fail: [`w2700_a_clean_stop_repeats_a_go_watchers_last_event`](../../bug-tests/open/w2700_a_clean_stop_repeats_a_go_watchers_last_event.py).
