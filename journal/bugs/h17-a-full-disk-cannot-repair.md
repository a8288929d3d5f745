# H17: a full disk could not repair one flipped bit

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Three full disks, whose segments had room, each got a flipped bit. The nodes tried to repair it for ever, and
no write was taken.

**Cause.** A repair in place goes through `repair-journal`, which is kept empty, and so needs new blocks.

**Fix.** A start makes a file of three blocks, `repair-reserve`. If the journal finds no room, that file takes its name for one repair at a time.
It never gives its blocks up, so whatever filled the disk cannot take them.

**What still needs room.** A segment that is missing, metadata that has grown by over 2 KiB since the disk filled (dozens of holes or
elections), and any write to a file system that copies on write. `caulk status` then says to make room. The first was
[H54](h54-a-full-disk-cannot-replace-a-segment.md), and the rest is [K11](k11-no-room-for-a-repair.md).

**Cost.** 12 KiB, and one more file in the format. On a full disk each hole takes four syncs of its own.

**Test.** Script `regressions/a_full_disk_repairs_entries_that_share_blocks`, and `a_torn_repair_on_a_full_disk_harms_no_neighbour` in
`crates/storage/src/tests/repair.rs`.
