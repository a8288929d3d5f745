# H623: a member with a lasting bad sector says that it is repaired

**Status: open.** A test of failing disks on real processes found it.

**How it shows.** A block of the log takes writes, but can never be read. Its member fetches the entry, serves, and can lead. The cluster then has
one copy fewer than it believes, until something reads that block again.

**Cause.** A repair is written in place, and not read back.

**Lead.** Read back a repair of a block that has failed a read. What to do if that fails is the hard part. To close the disk would let one sector on each
of three members stop a cluster. To copy the segment to a new file would expose aged entries to a dropped sync, unless the old file is kept for W.

**Test,** expected to fail: [`h623_a_lasting_bad_sector_passes_for_repaired`](../../crates/sim/open-bugs/h623_a_lasting_bad_sector_passes_for_repaired).
