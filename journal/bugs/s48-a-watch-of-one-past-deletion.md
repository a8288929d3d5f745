# S48: a watch of one past deletion held all that it deleted

**Status: fixed.** Who found it was not recorded.

**How it showed.** 900 values of 1 MB were deleted by one request. A client later watched them from that revision, with `prev_kv`. The node
grew by 860 MB, where the threat model allows 512, until the watcher had been sent them. Two million short keys took 560 MB.

**Cause.** A watcher is given a whole revision at once, and this one had to be read from the log. It can be as large as the state was.
[S47](s47-a-watch-of-many-past-deletions.md) bounds only a read of several revisions.

**Fix.** If one revision replaced over 32 MiB, its events leave those versions in the log (`LeftInLog`). The stream reads them once to learn
the message's length, and again for each piece as its client takes it. The same runs now take 56 and 450 MB. The second is the events themselves.

**Cost.** The versions are read three times, since the node first checks that they are intact: two million keys took 6.6 s in place of 3.7.
If the log is trimmed or damaged meanwhile, the stream ends as unavailable, possibly inside a message, and its client must watch again.

**Test.** [`s48_a_watch_reads_all_that_a_past_deletion_replaced`](../../bug-tests/fixed/s48_a_watch_reads_all_that_a_past_deletion_replaced.py).
