# S47: a watch of many past deletions read all their values at once

**Status: fixed.** Who found it was not recorded.

**How it showed.** 700 values of 1 MB were deleted one by one. A client then watched them from before that, with `prev_kv`, and the node
grew by 761 MB.

**Cause.** One read of the log stops at 2 MiB of changes. It took each replaced version to be as large as its change, and a deletion is tiny.

**Fix.** A read counts the versions as it fetches them. Beyond 16 MiB it leaves the later half of its revisions for the next read, and does so
again until the rest fits. The same node now does not grow. One revision cannot be halved, which is [S48](s48-a-watch-of-one-past-deletion.md).

**Cost.** What was fetched for the later half is read again.

**Test.** [`s47_a_watch_reads_all_that_many_deletions_replaced`](../../bug-tests/fixed/s47_a_watch_reads_all_that_many_deletions_replaced.py).
