# S35: the events of a huge deletion take over 512 MB

**Status: open.**

**How it shows.** A client watches a prefix, and two million keys under it are deleted by one request. The node grows by some 700 MB, where
the threat model allows 512, until the watcher has been sent them.

**Cause.** A watcher is given a whole revision at once, and the pool of events lets any source begin one. An event takes some 250 bytes
however short its key, besides the deletion's own record of it and the encoded message. Sources that read the same deletion from
history at different times each get a copy.

**What was tried.** [S15](s15-json-watcher.md) took away the copies that each watcher made, so that a million keys fit. The rest needs
events that are only references to the deletion's changes, or a limit on the keys of one deletion, which etcd does not have.

**Test,** expected to fail:
[`s35_the_events_of_a_huge_deletion_take_too_much_memory`](../../bug-tests/open/s35_the_events_of_a_huge_deletion_take_too_much_memory.py).
