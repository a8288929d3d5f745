# K11: a full disk has no room for what it has lost

**Status: open.** It is what the fix of [H54](h54-a-full-disk-cannot-replace-a-segment.md) leaves.

**How it shows.** Three full disks return without two segments or more each, and the other two nodes have every write. No write is taken until a person makes
room, as `caulk status` asks. Nothing is lost, and the repair then goes on by itself.

So it is with any repair that needs more blocks than caulk holds: of a lost checkpoint, of a file that has its length but not its blocks, of metadata that has outgrown [the reserve](h3035-the-metadata-could-not-grow-on-a-full-disk.md), or of blocks that [a snapshot shares](h117-a-full-copy-on-write-disk.md). A full disk also has no
room to keep [metadata that cannot be read](h32-long-read-errors-in-some-files-count-as-damage.md) beside the new. Those cases have no test.
Such a node [usually still tells its peers what it holds](h106-one-full-disk-keeps-four-waiting.md).

**For an operator.** A full disk can replace only one missing segment. If three nodes need more room than that, writes wait.
What helps: Free some space.

**Cause.** Whatever filled the disk has taken the blocks of the lost files.

**Why no fix can close it.** A larger reserve, or more uses for this one, would cure some cases, as it did [a segment that was cut short](h99-a-full-disk-cannot-mend-a-short-segment.md). None cures all.
The fault that takes the segments can take any reserve with them, however large, and a disk cannot hold bytes for which it has no blocks. The three
are then damaged, so promise 4 bars them from an election, and two of five are no majority. Promise 5 holds, since only two are healthy. What fails is that missing files need no operator.
Nor would a repair help for long, since three full disks take no writes beyond the segments that they have.

**Test,** expected to fail:
[`k11_full_disks_have_no_room_for_what_they_lost`](../../crates/sim/open-bugs/k11_full_disks_have_no_room_for_what_they_lost).
