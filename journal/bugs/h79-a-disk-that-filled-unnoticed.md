# H79: a disk that filled unnoticed counted as working

**Status: fixed.** This is what was left of [H68](h68-a-promotion-counted-a-full-learner.md). Found by a test of the fix of H62.

**How it showed.** One of three voters' disks filled while the cluster was quiet. A healthy voter was removed, and that was allowed. Once the full one had used up the segments
that it had prepared, no write was taken until a person made room. Nothing was lost.

**Cause.** A node found its disk full only when it could not prepare its next segment. And the leader always counted itself.

**Fix.** A node already asked its file system twice a second how much is free. It now says in each acknowledgement whether that is enough for another segment. One that waits to be recycled [does not count](h96-a-full-disk-that-recycles-counted.md).
A change counts only on members that say so, the leader among them. Nothing else depends on it, so writes are taken for as long as before.

A disk can still fill just after the change, or under a quota that the file system does not report. That is a new failure of a voter that was working, which no check can foresee.

**Cost.** One more byte in an acknowledgement. A change that needs a voter with less than a segment free is refused until it has more.

**Test.** Scripts `members/a_disk_that_filled_unnoticed_is_not_working` and `members/a_leader_that_filled_unnoticed_is_not_working`.
