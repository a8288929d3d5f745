# H572: follow does not start on a disk that it filled

**Status: fixed.** Found by a test of the operator's tools.

**How it shows.** If `backup follow` ends while its own download fills the disk, the download stays. Every later
start exits at once, and no change is saved.

**Cause.** Only `Folder::take` removes `unverified.part`, and `follow` first calls `save`, whose errors are fatal.

**Fix.** `follow` removes the leftover when it starts, unless a backup is being taken.

**Test.**
[`h572_follow_does_not_start_on_a_disk_that_it_filled.py`](../../bug-tests/fixed/h572_follow_does_not_start_on_a_disk_that_it_filled.py).
