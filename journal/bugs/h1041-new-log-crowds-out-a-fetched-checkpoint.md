# H1041: new log crowds out a checkpoint that is being fetched

**Status: open.** A test of [H622](h622-very-short-keys-fill-the-stated-disk.md)'s fix on three real nodes found it. They had the stated disks, 4 MB of retained log and a budget of 1 MB/s, and were killed under load.

**How it shows.** A member jumps, and its fetch of a checkpoint is slow. It stores new entries until its disk is full, and is never repaired. The others go on.

**Cause.** It deletes no log before it has a checkpoint, for which there is then no room.

**What is fixed.** New entries leave room for what it lacks, a checkpoint of its old state's size, and four segments. In a script with twelve lengths of the wait, five left it stuck before, and none now.

**Cost.** On a tight disk such a member stops acknowledging that much sooner.

**What is left.** After a restart it knows no size until a manifest comes: two lengths of five left it stuck. So did a thirteenth length without a restart,
where it finished one checkpoint and took on a second.

**Lead.** When a fetched checkpoint finds no room, delete the log below both that and the trim point, as after a jump. That changes R9, and was not tried.

**Tests.** `catching_up/h1041_the_log_leaves_room_for_a_fetched_checkpoint`. Expected to fail:
[`h1041_new_log_crowds_out_a_fetched_checkpoint`](../../crates/sim/open-bugs/h1041_new_log_crowds_out_a_fetched_checkpoint).
