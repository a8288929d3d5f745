# H1461: a disk with large sectors was called broken

**Status: fixed.** A comparison with other stores' bug reports found it.

**How it showed.** On a disk with logical sectors of 8 KiB every write failed with `EINVAL`, and `caulk status` said to mend the disk.

**Cause.** Direct I/O is done in blocks of 4 KiB, whatever the disk needs.

**Fix.** Such a directory is refused as it is opened, with the reason. Where the file system's block is larger than 4 KiB, one block is written to a
file without a name. `STATX_DIOALIGN` would need a file too, and Linux 6.1, and may state an alignment that a file system only prefers.

**Why it is not supported.** The leader pads each batch to 4 KiB, and every node has the same bytes at the same offsets.

| Option | Why not |
|---|---|
| Use the page cache, or read and rewrite the sector | An append rewrites the acknowledged batch before it. A blackout could tear that sector on every node at once |
| Pad to the disk's sector | It would have to be the whole cluster's, and be fixed before any such member joins |
| Give each block a sector of its own | Safe, but a new layout of every file, at twice to sixteen times the space, for disks that are still rare |

**Test.** `a_disk_with_large_sectors_is_refused_and_one_with_only_large_blocks_is_not`.
