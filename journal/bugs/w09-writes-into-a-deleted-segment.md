# W9: Writes are acknowledged into a deleted segment

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** The `log-*` files of five running nodes were deleted. They went on acknowledging writes, which no disk could give back.

**Cause.** The newest segment stays open, and only the scrubber looked at the list of files, sometimes minutes apart.

**Fix.** After each sync, the file's name must still lead to it. A count of links would miss a file that was moved away, or that a backup
has linked. Otherwise the write is not acknowledged, and the node opens its disk again. It keeps its memo, so it knows just which entries
it lacks, and fetches them or reports their loss. If the metadata has gone too, it first writes that again from memory. Without that, three
directories that were emptied under running nodes came back as new ones, and the cluster was `lost`.

At first only a sync led to that, so the same loss was still reported if the next write had to open a segment. Now any file that is not
found does.

**Cost.** Two more `stat` calls for each sync. A leader whose newest segment is deleted gives up its leadership.

**Test.** In storage, `nothing_is_synced_into_a_segment_that_was_removed_moved_or_replaced`. On real processes,
`three_disks_wiped_under_running_nodes`. Script `regressions/three_emptied_directories_keep_their_ids`.
