# H1041: new log crowds out a checkpoint that is being fetched

**Status: open.** A test of [H622](h622-very-short-keys-fill-the-stated-disk.md)'s fix on three real nodes found it. They had the stated disks, 4 MB of retained log and a budget of 1 MB/s, and were killed under load.

**How it shows.** A member jumps, and its fetch of a checkpoint is slow. It stores new entries until its disk is full, and is never repaired. If that befalls a majority, writes stop.

**Cause.** It deletes no log before it has a checkpoint, for which there is then no room.

**What is fixed.** New entries leave room for what it lacks, a checkpoint of its old state's size, and four segments. In a script with twelve lengths of the wait, five left it stuck before, and none now.

**Cost.** On a tight disk such a member stops acknowledging that much sooner.

**What is left.** After a restart it knows no size until a manifest comes: two lengths of five left it stuck. So did a thirteenth length without a restart,
where it finished one checkpoint and took on a second. On the real nodes, three runs of three ended badly before H622's fix, seven of eight with it, and three of eight now.
Two of those three took no write for 30 s. In the one that was read, two members had three checkpoints each on full disks, and could repair nothing.

**Lead.** When a fetched checkpoint finds no room, delete the log below both that and the trim point, as after a jump. That changes R9, and was not tried.

**Tests.** `catching_up/h1041_the_log_leaves_room_for_a_fetched_checkpoint`. Expected to fail:
[`h1041_new_log_crowds_out_a_fetched_checkpoint`](../../crates/sim/open-bugs/h1041_new_log_crowds_out_a_fetched_checkpoint).
