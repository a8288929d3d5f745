# H77: a restart without the memo ended the wait before a cut

**Status: fixed.** This is what was left of [H52](h52-a-restart-cut-the-wait-short.md), as the author of that fix noted.

**How it showed.** A node waited for its lowered `synced_to` to age, before it cut an entry that was never committed. It was restarted, and found no memo, though its
disk had kept its power. It cut at once. In an outage within W, its disk kept the cut and forgot the metadata. The cluster reported a loss that was none, and waited for
`caulk recover`.

**Cause.** A start guessed from the memo whether such a wait might be on. But a disk can keep its power while the memo is lost, as when it moves to another machine.

**Fix.** The metadata that lowers `synced_to` says so, until that has aged. A node that starts unproven and finds this begins the wait afresh, with or without a memo.
The guess is gone, so other restarts no longer wait.

To wait after every power loss would have put W before any recovery that cuts an unacknowledged tail. The machine's uptime says nothing of a disk that has moved.

**Cost.** One byte in the metadata. A node that really loses power during the wait, or before its next save, waits W once more than it need.

**Test.** Script `recovery/a_cut_waits_after_a_restart_without_the_memo`.
