# H446: a clean stop left a waiting lock in the queue

**Status: fixed.** A test with etcd's own clients found it.

**How it showed.** A client waits for a lock through a member that is restarted. Its call got no answer, and its key stayed. The lock then went to
that key, and all behind it waited for as long as its lease lasted.

**Cause.** A clean stop waited for requests to the node, and a waiting call has none.

**Fix.** A stop first ends the waiting calls, and waits until each has withdrawn its key. One that has reached the front by then is told that it has the
lock. Later calls are refused before they write.

**Cost.** A member that has waiting calls and cannot commit takes 5 s longer to stop. Their keys then stay, as after a crash, and it logs that.

**Tests.** `a_stop_leaves_a_key_in_the_queue_only_if_its_client_is_told_that_it_has_the_lock` and `a_clean_stop_tells_waiting_locks_and_waits_for_them`.
