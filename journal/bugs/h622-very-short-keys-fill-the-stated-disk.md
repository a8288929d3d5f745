# H622: the log took the room of the checkpoint that would free it

**Status: open.** It is fixed in part. A test of full disks on real processes found it.

**How it showed.** A member had the disk that the manual asks for. A checkpoint found no room, so the log was not trimmed, and every write was
refused for good. Nothing was lost. Three things led there:

- 400,000 keys had four bytes of key and value each. `is_checkpoint_due` counts 48 bytes more for each, and lets the log grow to several times that.
- A full disk got its room back in steps, each of which the log took.
- A busy machine wrote a checkpoint more slowly than the log. [H621](h621-the-budget-starved-a-checkpoint.md)'s test failed so once in CI, and once in 11 runs
  under load, in one of three that made no pause between puts. That disk of 160 MB ended with one checkpoint of 20 MB and 139 MB of log.

**For an operator.** With a small `--retain-bytes`, very many keys and values of only a few bytes fill a disk of the stated size, and writes stop.
What helps: Count 32 bytes more for each key, or enlarge the disk.

**Cause.** Nothing kept a checkpoint's room from the log. The fixes of H620 and H621 only made the checkpoint likelier to win that race.

**Fix.** Once more log than is retained has followed a node's newest checkpoint, the next has a claim to its size, and to a segment for the
trim entry. The log gets no segment out of that, and goes the way of a full disk instead. Shortly before, the node writes a checkpoint wherever the log
stands, outside the budget. The store keeps the exact size of its keys in a checkpoint, since the old estimate was three times too high for short ones.

**What was tried.** At first the claim ignored `--retain-time`. A tight disk then wrote checkpoints that freed nothing, and filled up:
`history_is_kept_by_time_only_where_there_is_room` failed. It also covered only the checkpoint under way, even if the log had outrun that too. Two runs of eight
then stopped with checkpoints at entries 559 and 560, and no room for a third. Since then 32 of 32 have passed. To refuse only the writes that add keys was rejected, since renewals and deletions would still take the room.

**Cost.** A tight disk refuses writes while one checkpoint's room is still free, until that is written and has aged. No peer has a checkpoint at
that entry, so damage to it is mended by a whole new one. No rule helps a disk that cannot hold three checkpoints beside the retained log.

**Tests.** `trimming/h621_the_log_leaves_room_for_a_slow_checkpoint`, `trimming/h622_room_that_returns_in_steps_goes_to_a_checkpoint`, and
[`h622_very_short_keys_fill_the_stated_disk`](../../bug-tests/fixed/h622_very_short_keys_fill_the_stated_disk.py).

**What is left.** A checkpoint has 10 to 40 bytes for each key beyond its data. The stated disk covers that under the default settings, but not for very many tiny keys with a small log.
With 256 KiB retained, a disk for 400,000 keys of four bytes refused writes after 352,000. With 32 bytes more counted for each key, all fitted, and were overwritten three times.

**Test,** expected to fail: [`h622_many_short_keys_outgrow_the_disk_of_a_small_log`](../../bug-tests/open/h622_many_short_keys_outgrow_the_disk_of_a_small_log.py).
