# H1161: an old checkpoint keeps a full disk full

**Status: open.** A test of [H1041](h1041-new-log-crowds-out-a-fetched-checkpoint.md)'s fix on five real nodes found it. Two had the stated disk and three far more,
with 2 MiB of retained log and a budget of 3 MB/s. It showed in five runs of five, and in three of three before that fix.

**How it shows.** A member's own checkpoint finds no room, and it falls behind. Its disk stays full, and it never catches up. Nothing is lost.

**Cause.** It can still rebuild the state from an old checkpoint and the log after it. So it fetches no checkpoint and makes no way, and it has no room to write one.
Why the checkpoint's claim did not keep that room was not traced.

**Lead.** Let a full node whose base is below the trim point fetch a checkpoint, and make way for it. It would give up a whole copy of the state to do so. That was not tried.

**Test.** Expected to fail: [`h1161_an_old_checkpoint_keeps_a_full_disk_full`](../../crates/sim/open-bugs/h1161_an_old_checkpoint_keeps_a_full_disk_full).
It takes the room away by shrinking the disk.
