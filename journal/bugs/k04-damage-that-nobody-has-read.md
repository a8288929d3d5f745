# K4: a node votes with damage that nobody has read yet

**Status: open.** Found by the review of bbff0a6, and shown by the audit too.

**How it shows.** An old entry is ruined on all five disks. The nodes vote, one leads, and writes are taken until a scrubber
reaches the entry.

**For an operator.** A node votes and serves with damage in old log or a checkpoint, until something reads it. Unread damage to the index makes a large state take 34 s or more to start.
What helps: `--verify-on-start full`, a shorter `--scrub-interval`.

**Cause.** A start [verifies only the newest log](../lazy-verification.md).

In 0.2 a leader also took writes before it had read a checkpoint and log of over 600 MB. That was [L422](l422-a-large-leader-wrote-before-it-verified.md), and is fixed.

**Why no fix can exist.** Nobody knows of a flipped bit before reading it, and one can flip just after it was read.
`--verify-on-start full` closes the case at a start. But that takes 100 s on a full machine, and so breaks promise 5.

**Test,** expected to fail:
[`k04_damaged_nodes_serve_until_they_read_the_damage.py`](../../bug-tests/open/k04_damaged_nodes_serve_until_they_read_the_damage.py).
