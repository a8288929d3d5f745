# H94: a moment without peers made a member wait for the state again

**Status: fixed.** Found by a test of the fix of [H60](h60-a-vote-waits-for-a-large-checkpoint.md), which had brought it.

**How it showed.** A member was voting before it had the state, and its two peers restarted together. The three then took no write for 81 s, until it had fetched 200 MB at 3 MB/s.

**Cause.** When its repair stalled, the member forgot for good that it was only behind. That was meant for peers who lack what it needs, but a repair also stalls when no peer is in reach.

**Fix.** A stall only makes it stop serving, and survey. It serves again once something has really arrived, which cannot go on if nobody has the rest.

A node that must still wait after a move of its disk is not excused meanwhile, since a leader may have come by the time that it serves.

**Cost.** None.

**Test.** Script `catching_up/a_moment_without_peers_does_not_undo_a_vote`.
