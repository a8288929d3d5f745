# H623: a member with a lasting bad sector says that it is repaired

**Status: fixed.** A test of failing disks on real processes found it.

**How it shows.** A block of the log takes writes, but can never be read. Its member fetches the entry, serves, and can lead. The cluster then has
one copy fewer than it believes, until something reads that block again.

**Cause.** A repair is written in place, and not read back.

**Fix.** A block that has failed a read is read back after its next write (`storage/writer/worn.rs`). If it fails again, its segment is copied
to a new file. The disk could drop that copy, so the *worn* file stays until the segment is trimmed, and a start salvages from it. To close the
disk instead would have let one sector on each of three members stop a cluster.

**Cost.** The node's thread copies one segment, and the disk needs room for it. Without room the repair fails, as in [K11](k11-no-room-for-a-repair.md).
Release 0.2 ignores a worn file, and never deletes it.

**What is left.** A file of which no block at all can be read is not copied, since that error may pass. A trim gives the bad block back to the
file system, and what is stored there next is [unread damage](k04-damage-that-nobody-has-read.md) until the scrubber comes.

**Test.** Script `faults/a_segment_with_a_lasting_bad_sector_is_moved`, and `crates/storage/src/tests/worn.rs`.
