# W2700: a clean stop repeated a Go watcher's last event

**Status: fixed.** A test of clients and their libraries found it, at 5d6fa5e9. 0.3 does not have it.

**How it showed.** A watcher of etcd's Go library asked for progress, and the newest revision was that of its own last event. After a clean restart of its member it got that event again.
One put came two to four times in a rolling restart, and once from etcd. After 11 quiet seconds a crash did the same. The libraries 3.4.23 and 3.5.1 showed it.

**Cause.** Those libraries resume at the revision of a progress message, and newer ones after it. No revision suits both if it has an event.

**Fix.** A watch that has had the newest revision is treated like one that starts after it, to which etcd sends no progress either. [The decision](../quiet-watches.md) has the options.

**Cost.** Such a watch hears nothing until another key changes. A request for progress is still answered, as Kubernetes needs.

**Tests.** `progress_never_has_the_revision_of_the_watchs_last_event`, and [`w2700_a_clean_stop_repeats_a_go_watchers_last_event`](../../bug-tests/fixed/w2700_a_clean_stop_repeats_a_go_watchers_last_event.py).
