# K4: a node votes with damage that nobody has read yet

**Status: open.** Found by the review of bbff0a6, and shown by the audit too.

**How it shows.** An old entry is ruined on all five disks. The nodes vote, one leads, and writes are taken until a scrubber
reaches the entry.

**Cause.** A start [verifies only the newest log](../lazy-verification.md).

Since nodes [start from an index](../local-index.md), the same holds for the checkpoint and the log after it, if those come to more than 600 MB. A leader used to read them before its first
write. It now reads the values in them while it takes writes, and leaves the rest to the scrubber. If one is lost everywhere, `caulk recover` gives those writes up too.
Below that size, or with `--verify-on-start full`, a leader still reads all of them first.

**Why no fix can exist.** Nobody knows of a flipped bit before reading it, and one can flip just after it was read.
`--verify-on-start full` closes the case at a start. But that takes 100 s on a full machine, and so breaks promise 5.

**Test,** expected to fail:
[`k04_damaged_nodes_serve_until_they_read_the_damage.py`](../../bug-tests/open/k04_damaged_nodes_serve_until_they_read_the_damage.py).
