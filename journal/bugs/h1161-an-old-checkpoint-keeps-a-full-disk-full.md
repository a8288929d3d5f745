# H1161: an old checkpoint keeps a full disk full

**Status: open.** A test of [H1041](h1041-new-log-crowds-out-a-fetched-checkpoint.md)'s fix on five real nodes found it. Two had the stated disk and three far more,
with 2 MiB of retained log and a budget of 3 MB/s. It showed in five runs of five, and in three of three before that fix.

**How it shows.** A member's own checkpoint finds no room, and it falls behind. Its disk stays full, and it never catches up. Nothing is lost.

**For an operator.** A member that has no room for its next checkpoint keeps its old log, and may never catch up. So can one that restarts several times within seconds on a nearly full disk.
What helps: Enlarge its disk.

**Cause.** It can still rebuild the state from an old checkpoint and the log after it. So it fetches no checkpoint and makes no way, and it has no room to write one.
Why the checkpoint's claim did not keep that room was not traced.

**Lead.** Let a full node whose base is below the trim point fetch a checkpoint, and make way for it. It would give up a whole copy of the state to do so. That was not tried.

**Test.** Expected to fail: [`h1161_an_old_checkpoint_keeps_a_full_disk_full`](../../crates/sim/open-bugs/h1161_an_old_checkpoint_keeps_a_full_disk_full).
It takes the room away by shrinking the disk.

## No room for a target

[H1292](h1292-a-fetch-fills-the-disk-before-old-log-is-deleted.md) showed a second way there, on equal disks that are never shrunk. A recovering node deletes nothing
until it has a target, and taking one needs a segment at the target's end. If it restarts again and again before its old log is deleted, it runs out of room for that segment, for good.

**What was tried,** with 20 sizes of disk and two lengths of absence.

| Change | Stuck of 40, after one power loss | After three, 3 s apart |
|---|---|---|
| None | 10 | 38 |
| A full node deletes by the usual rule, with no target | 10 | Not run |
| Fetches wait for the deletion, which is H1292's fix | 0 | 17 |
| That, and new entries leave four segments free meanwhile | Not run | 17 |

**Lead.** Let a node take a target without a segment for its end. That segment's fill is what proves where the log ends, so this bears on every boot.

**Test.** Expected to fail: [`h1161_restarts_use_up_the_room_for_a_target`](../../crates/sim/open-bugs/h1161_restarts_use_up_the_room_for_a_target).
