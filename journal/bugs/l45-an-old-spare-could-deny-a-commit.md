# L45: a block of an old spare segment could deny a commit

**Status: fixed.** Found by a review. It was shown on one disk, and not as a write lost by a cluster.

**How it showed.** In a test of storage, a node restarted while it had a spare segment, and then synced entries into the real one. The disk misplaced a block of the
spare onto the same offset there. The next start took the entry for one that had been dropped, and so never committed. Had that happened to two of three that ran alone,
R5's row 2a would have given up an acknowledged write.

**Cause.** A spare has the same fill as its segment. A start emptied old spares only for a lone voter or with `--fsync-window 0`, because only those took blank
space as proof. Row 2a came later, and does so too.

**Fix.** Every start empties them. It renames each first, since it cannot tell a spare from a checkpoint that a job is still writing, if a running node
opens its disk again. That job would have put a damaged checkpoint in place.

**Cost.** A start truncates and syncs each spare or recyclable file that the last run left.

**Tests.** `no_block_of_a_spare_that_the_last_start_left_can_deny_an_entry` and `a_checkpoint_that_a_start_takes_for_a_spare_never_gets_its_name`,
in `crates/storage/src/tests/boot.rs`.
