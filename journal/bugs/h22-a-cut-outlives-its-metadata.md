# H22: a disk keeps a cut, and forgets that `synced_to` was lowered

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A node lowered `synced_to`, and cut an entry that was never committed. In a second outage its disk kept the
cut, and forgot the metadata. The cluster reported that entry as perhaps lost.

**Cause.** The cut did not wait until the lowered `synced_to` had aged.

**Fix.** It does, both in a recovery and when a leader's entries replace a follower's. There is no wait if a commit is known that is as high as the entry,
because every best chain is then at least as high too.

**Cost.** A node that had recorded an entry which no witness has recovers W later, unless a new leader commits meanwhile. Its permits age during that wait.

**What was left.** A restart during the wait was [H52](h52-a-restart-cut-the-wait-short.md). If the only copy of the metadata that survives is from
before the wait, the report still comes ([K3](k03-a-loss-that-may-be-none.md)).

**Test.** Script `recovery/a_cut_waits_until_synced_to_is_lowered_for_good`, with planted bug `hasty-cut`, and `a_follower_cuts_only_once_that_cannot_look_like_a_loss`.
The simulator no longer excuses that report.
