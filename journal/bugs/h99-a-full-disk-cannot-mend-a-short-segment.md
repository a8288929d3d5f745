# H99: a full disk could not mend a segment that was cut short

**Status: fixed.** Found by a test of the fix of [H54](h54-a-full-disk-cannot-replace-a-segment.md).

**How it showed.** Three full disks returned with one segment cut short each, and the other two nodes had every write. No write was taken until a person made room. Nothing was lost.

**Cause.** `segment-reserve` had enough blocks, but was used only for a segment that was missing altogether.

**Fix.** If a write into a short file finds no room, the file is renamed, so that its segment ends with its last block. The rest is then a missing segment, and gets the reserve.
A disk that drops syncs may forget the rename and keep the new file. The next start then renames it again.

No byte is moved, and no block is given up. To copy the short file into the reserve would put intact entries at the mercy of a disk that drops a sync. To remove the reserve and write again
would let whatever filled the disk take those blocks first.

A test of this fix cut off only a seal's padding. A start restores padding before it may split, so such a disk never opened. Padding that has no room is now left until the log's end is known.
What was left is [H107](h107-a-repair-is-cut-short-before-its-split.md).

**Cost.** That segment stays two files until it is trimmed, and neither is recycled. The one reserve mends one segment, short or missing: more is [K11](k11-no-room-for-a-repair.md).

**Test.** Script `regressions/full_disks_mend_a_short_segment`, and `the_rest_of_a_short_segment_gets_the_reserve`, `a_split_is_finished_if_the_disk_forgets_its_rename` and `a_full_disk_opens_although_only_padding_is_cut_off` in `crates/storage/src/tests/repair.rs`.
The simulated full disk had refused even a write into the block in which a file ends. It now allows that, as a file system does.
