# S48: a watch of one past deletion holds all that it deleted

**Status: open.**

**How it shows.** 900 values of 1 MB are deleted by one request. A client later watches them from that revision, with `prev_kv`. The node
grows by 860 MB, where the threat model allows 512, until the watcher has been sent them. Two million short keys take 560 MB. A live
watcher that [its pass left behind](s12-watches-of-many-lengths.md) does the same, and each address gets a copy of its own.

**Cause.** A watcher is given a whole revision at once, and this one has to be read from the log. It can be as large as the state was.

**What was tried.** [S35](s35-the-events-of-a-huge-deletion.md) made the events small and sends them in pieces, and
[S47](s47-a-watch-of-many-past-deletions.md) bounds a read of several revisions. To read one revision in parts, the node would need two passes
over the log, since a gRPC message begins with its length, and a stream that waits for the rest of a message. Or it could end the watch as
compacted. That takes events from an honest watcher, and from the others that share its read. Neither was built.

**Test,** expected to fail:
[`s48_a_watch_reads_all_that_a_past_deletion_replaced`](../../bug-tests/open/s48_a_watch_reads_all_that_a_past_deletion_replaced.py).
