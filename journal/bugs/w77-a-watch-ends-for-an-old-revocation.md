# W77: a watch on a member that lags was cancelled for a revocation that was already undone

**Status: fixed.** A test of the clients found it.

**How it showed.** A follower is cut off for a moment. A user's role is revoked, 12 MB are written, and the role is granted again. Only then does the user open a watch on that follower. It is created,
and when the links return it is cancelled with `permission denied`. The client is told, and is shown nothing that it may not see. But the reason is false, and clients do not watch again after it.

**Cause.** A watch is created by the member's own state, unless that denies it. It is then judged by each state that the member passes through as it catches up.

**What was tried.** The check before a watch was made linearizable, so that the member is current first. The program below then passed, but the change was taken back. A stream makes its checks one after another,
and sends no event meanwhile. 2,000 watches on one stream of a follower took 1.9 s in place of 0.6, in one run on a busy machine. On a learner each would wait for [about W](h104-a-read-chases-the-read-index.md), and with no leader no user could begin a watch.

**Fix.** When a change of permissions would cancel a watch, the node holds its watchers until its state has reached a read index that it asks for then, and judges them by that
state (`service/denials.rs`). A watch that would be denied at its creation waits likewise, for one that was asked for after it came.

**Cost.** Only denials pay: that node's events wait for one round trip to the leader, and for the state to catch up. Without a leader nothing is shown, and the streams end as they do on any node that is cut off.

**Test.** Script `watches/a_revocation_that_was_undone_ends_no_watch`.
