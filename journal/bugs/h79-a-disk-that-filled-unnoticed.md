# H79: a disk that filled unnoticed counts as working

**Status: open.** This is what is left of [H68](h68-a-promotion-counted-a-full-learner.md). Found by a tester of the fix of H62.

**How it shows.** One of three voters' disks fills while the cluster is quiet. A healthy voter is removed, and that is allowed. Once the full one has used up the segments
that it had prepared, no write is taken until a person makes room. Nothing is lost.

**Cause.** A node finds its disk full only when it cannot prepare its next segment.

**Lead,** not tried. Before a change, the leader could have each voter that would be left show that it has room. That needs a new exchange, and
no check covers a disk that fills just after the change.

**Test,** expected to fail:
[`h79_a_disk_that_filled_unnoticed`](../../crates/sim/open-bugs/h79_a_disk_that_filled_unnoticed).
