# H1041: new log crowds out a checkpoint that is being fetched

**Status: fixed.** A test of [H622](h622-very-short-keys-fill-the-stated-disk.md)'s fix on three real nodes found it. They had the stated disks, 4 MB of retained log and a budget of 1 MB/s, and were killed under load.

**How it shows.** A member jumps, and its fetch of a checkpoint is slow. It stores new entries until its disk is full, and is never repaired. If that befalls a majority, writes stop.

**Cause.** It deletes no log before it has a checkpoint, for which there is then no room.

**What was tried.** New entries leave room for what it lacks, a checkpoint of its old state's size, and four segments. That stays, but was not enough:
after a restart it knows no size, and old checkpoints may have the room already. Three real runs of eight still ended badly.

**Fix.** R9 now lets a node that has no base make way, if less is free than twice the checkpoint and the span of its chain. It deletes the log and the checkpoints
below both the trim point and a checkpoint that it is fetching. It does so only as a peer offers that checkpoint whole, and a majority has aged one at the
trim point besides. Its newest whole checkpoint stays, for its chunks and for `caulk recover`. If chunks find no room and trimming has passed all of its checkpoints,
it takes on a newer one, at most once in five W, since each such save puts off the deletion. The model has no checkpoints, and is unchanged.

The script now passes with eight lengths of the wait, each with and without the restart. 1,500 `harsh` and 400 `usual` seeds had no violation or needless refusal.

**Cost.** Such a member gives up trimmed history sooner, and heeds no peer's pin on it. That history would matter only if the newer checkpoints were then lost on every
other member, as with the log from before a jump. It may also fetch again the chunks of a checkpoint that it gave up.

A second reader saw that a checkpoint which had not been read back since a start could be deleted too. The node now waits for that reading.

**Tests.** `catching_up/h1041_the_log_leaves_room_for_a_fetched_checkpoint`, `catching_up/h1041_new_log_crowds_out_a_fetched_checkpoint`, the unit tests
`a_node_makes_way_*`, and the planted bugs `makes-way-without-an-offer` and `makes-way-before-reading-back`.
