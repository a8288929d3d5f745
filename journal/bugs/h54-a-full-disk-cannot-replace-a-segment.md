# H54: a full disk could not replace a missing segment

**Status: fixed.** Who found it was not recorded.

**How it showed.** This is what was left of [H17](h17-a-full-disk-cannot-repair.md). Three full disks returned without a segment each, and the other two nodes had
every write. No write was taken until a person made room. Nothing was lost.

**Cause.** A new segment needs blocks, and whatever filled the disk had taken those of the old one.

**Fix.** With its first segment a node makes a file of that size, `segment-reserve`. If a repair or a cut finds no room for a segment, it gets that file. The log never
grows into it. It is [made again](h98-a-used-reserve-was-not-made-again.md) once there is room for four. A segment for a repair now takes all its blocks at once, so that a full disk shows while
the reserve can still be used.

No reserve is enough for every loss: that is [K11](k11-no-room-for-a-repair.md).

**Cost.** One segment of space, 16 MiB by default, and one more file in the format. Its blocks are allocated and not written.

**Test.** Script `regressions/full_disks_replace_a_missing_segment`, and `a_missing_segment_gets_the_reserve` in `crates/storage/src/tests/repair.rs`.
