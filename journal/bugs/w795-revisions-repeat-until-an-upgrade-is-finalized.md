# W795: revisions repeat until an upgrade is finalized

**Status: open.** The fix of [W81](w81-revisions-are-used-again.md) leaves it, as its author noted.

**How it shows.** A cluster of 0.1 is upgraded, but not finalized. In a blackout every disk drops the last write. The next write gets the
same revision.

**Cause.** A gap in the revisions is a kind of entry that version 1 lacks.

**Why no fix is known.** Until `finalize`, any member may go back to 0.1, which could not read that entry.

**Test,** expected to fail: [`w795_revisions_repeat_until_an_upgrade_is_finalized`](../../bug-tests/open/w795_revisions_repeat_until_an_upgrade_is_finalized.py).
