# H5: a member that lags holds up writes

**Status: open.**

**How it shows.** A healthy member is far behind when two others fail, and nothing commits for 39 s and more. If the log was
trimmed past it, it jumps, and then cannot vote until it has all the retained log: about 100 s at full size.

**Cause.** `replicate`, in `replication.rs`, has a follower jump only if the log is trimmed. A node that has jumped counts as
damaged while it has a gap.

**Lead.** Jump whenever a follower is far behind. That was tried, and made the first test pass. Also let a node vote once it has
a checkpoint and the log after it, if it never held the rest. Both are needed. No trial was tested further, or kept.

**Tests,** expected to fail:

- [`h05_a_lagging_member_holds_up_writes.py`](../../bug-tests/open/h05_a_lagging_member_holds_up_writes.py)
- [`h05_a_member_that_jumped_cannot_vote.py`](../../bug-tests/open/h05_a_member_that_jumped_cannot_vote.py)
