# H961: writes wait behind a huge entry

**Status: open.** The fix of [H20](h20-one-huge-entry.md) leaves it, as its author noted.

**How it shows.** A deletion of 133 MB of keys stops all writes while it is stored: for 21 s on a disk of 25 MB/s. A slower disk costs the leader its place.

**For an operator.** One huge deletion stops all writes while it is stored: 21 s on a disk of 25 MB/s. A slower disk costs the leader its place.
What helps: Delete in parts.

**Cause.** A revision is one entry, which lists each key that it deletes, and the log has one order.

**Lead.** An entry could name only the range. But watches and reads of old revisions take their keys from the entry, so that is another design of the history. It was not tried.

**Test,** expected to fail: [`h961_writes_wait_behind_a_huge_entry`](../../crates/sim/open-bugs/h961_writes_wait_behind_a_huge_entry).
