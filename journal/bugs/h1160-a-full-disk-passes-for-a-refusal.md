# H1160: a member took its own full disk for its peers' refusal

**Status: fixed.** A test of [H622](h622-very-short-keys-fill-the-stated-disk.md)'s fix on five real nodes found it.

**How it showed.** A member went down with a nearly full disk, and jumped when it returned. It began eight fetches of checkpoints in three seconds,
and then stayed `waiting` with nothing free. That was one run of 11 on the stated disk, and three of four on disks of half the size. Nothing was lost.

**Cause.** Chunks that found no room counted as refused. So each checkpoint soon seemed hopeless, and the node took on another. Since H622, peers with tight
disks have many different ones to offer. At last it surveyed, which needs room too. It deleted none of its old checkpoints, because it had no newer one.

**Fix.** If it has no other base to try, a node whose chunks find no room pauses for half an election timeout, and asks only for offers. On those it makes way,
as in [H1041](h1041-new-log-crowds-out-a-fetched-checkpoint.md). Four runs of four then passed on the stated disk, and eight of eight on the small ones.

**Cost.** None beyond H1041's. A member whose disk is simply too small now stays `repairing`, and reports a full disk.

**Tests.** `catching_up/h1160_a_full_disk_is_no_refusal`, and the unit test `chunks_that_find_no_room_are_asked_for_again`.
