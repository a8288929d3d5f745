# H99: a full disk cannot mend a segment that was cut short

**Status: open.** Found by a tester of the fix of [H54](h54-a-full-disk-cannot-replace-a-segment.md).

**How it shows.** Three full disks return with one segment cut short each, and the other two nodes have every write. No write is taken until a person makes room. Nothing is lost.

**Cause.** `segment-reserve` has enough blocks, but is used only for a segment that is missing altogether.

**Lead.** Nothing has been built. To copy the short file into the reserve and rename that over it would put intact entries at the mercy of a disk that drops a sync.
To remove the reserve and write again is safe, but whatever filled the disk may take those blocks first.

**Test,** expected to fail:
[`h99_a_full_disk_cannot_mend_a_short_segment`](../../crates/sim/open-bugs/h99_a_full_disk_cannot_mend_a_short_segment).
