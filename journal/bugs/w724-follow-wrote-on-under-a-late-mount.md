# W724: follow wrote on under a late mount

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** `fleet backup` started before its disk was mounted. Its metric said that all was saved and `verify` passed, but `--at
latest` gave 1 key of 101.

**Cause.** The writer kept its open file, which the mount had hidden, but wrote the extent by its path.

**Fix.** Before each page, `follow` checks that the folder still has the lock file that it holds. If not, it starts again from what the
folder has now. A writer whose own file is no longer at its path fails.

**Test.** [`w724_follow_writes_on_under_a_late_mount.py`](../../bug-tests/fixed/w724_follow_writes_on_under_a_late_mount.py).
