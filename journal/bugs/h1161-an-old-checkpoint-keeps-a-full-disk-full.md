# H1161: an old checkpoint keeps a full disk full

**Status: fixed.** A test of [H1041](h1041-new-log-crowds-out-a-fetched-checkpoint.md)'s fix on five real nodes found it. Two had the stated disk and three far more,
with 2 MiB of retained log and a budget of 3 MB/s. It showed in five runs of five, and in three of three before that fix.

**How it shows.** A member's own checkpoint finds no room, and it falls behind. Its disk stays full, and it never catches up. Nothing is lost.

**Cause.** It can still rebuild the state from an old checkpoint and the log after it. So it fetches no checkpoint and makes no way, and it has no room to write one.
Why the checkpoint's claim did not keep that room was not traced.

**Fix.** A node that has no room for a segment or for its checkpoint is *exhausted.* If its own checkpoints would free nothing, it gives up the log before the trim point, provided that this frees enough,
and that it has a live leader or a witness. It then writes or fetches a checkpoint.

**Cost.** Until then it is damaged, and the cluster has one copy of the state less. A majority have aged a checkpoint at the trim point, so only a minority can come to this.

**Tests.** `trimming/h1161_an_old_checkpoint_keeps_a_full_disk_full`, which takes the room away by shrinking the disk, and `a_full_node_gives_up_its_base_only_beside_a_peer_that_has_the_state`.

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

**Fix.** A target still gets a segment for its end, since that segment's fill is what proves where the log ends. But an exhausted node first takes what it can do without out of its metadata. If the segment then
finds no room, the node opens its disk again, and its next try deletes that log first. A jump does the same. [H2561](h2561-short-runs-fill-an-ample-disk.md)'s fix keeps most nodes from getting here.

**Tests.** `trimming/h1161_restarts_use_up_the_room_for_a_target`, and the tests in `crates/sim/src/script/churn.rs`, which try thirteen ways to fill each of four disks.
