# H54: a full disk cannot replace a missing segment

**Status: open.** Who found it was not recorded.

**How it shows.** This is what is left of [H17](h17-a-full-disk-cannot-repair.md). Three full disks return without a segment each, and the other two nodes have
every write. No write is taken until a person makes room, as `caulk status` asks. Nothing is lost. A full disk cannot save metadata that has grown by over 2 KiB either, nor
repair anything on a file system that copies on write. Those two cases have no test.

**Cause.** A new segment needs blocks, and whatever filled the disk has taken those of the old one.

**Lead,** not tried. A node could keep a spare segment that is never given up. That would replace one missing segment, and no number of spares covers every case.

**Test,** expected to fail:
[`h54_full_disks_cannot_replace_a_missing_segment`](../../crates/sim/open-bugs/h54_full_disks_cannot_replace_a_missing_segment).
