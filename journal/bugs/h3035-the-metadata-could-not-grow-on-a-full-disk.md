# H3035: the metadata could not grow on a disk with no free block

**Status: fixed.** The simulator found it, while [the return of a member](../a-member-that-was-away.md#wrong-guesses) was being made quicker. It was a part of [K11](k11-no-room-for-a-repair.md).

**How it showed.** A member with a full disk found many holes. It stayed out of service until somebody made room, although their repair needed no new block.

**Cause.** The metadata lists what the log holds, so each hole makes it longer, and its files have only half a block to spare. No repair begins, and no log is deleted, before it has been saved.

**Fix.** A copy that must grow takes its blocks from `segment-reserve`. The reserve is made whole again once there is room.

**Cost.** Until then the reserve is too short to replace a whole missing segment. A disk that has lost its reserve, or has used it up, is still K11.

**Tests.** [`metadata_grows_on_a_disk_with_no_free_block`](../../crates/sim/scripts/faults/metadata_grows_on_a_disk_with_no_free_block), and the planted bug `the-metadata-gets-none-of-the-reserve`.
