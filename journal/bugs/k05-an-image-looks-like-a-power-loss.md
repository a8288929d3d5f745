# K5: an image of a disk looks like a power loss

**Status: open.** Found by the review of bbff0a6.

**How it shows.** An old image is put back block by block, or over the same files, and the cluster goes on without later writes.
It takes the image of a lone voter, even one that has since been allowed to grow, or of a majority, or of one of three that had
run alone while the other two of them are down. And no member that answers may know of a later write that had aged on that disk
([L62](l62-an-image-that-peers-could-recognise.md)). So the image is from no more than W and half an election timeout before they last heard from a leader, or nothing was
written in between.

Peers go by the log's end and by the newest copy of the metadata ([L81](l81-an-image-whose-log-is-gone.md)), so they miss an image that has lost both. To distrust every such disk would stop a rack's outage.
Nor do they recognise a disk that drops just some of its syncs for far longer than W, if it kept a save from just before they lost touch. With such disks in the simulator's story of an image, one of 22 stagings
still lost a write. The gaps in its log could give it away, but one misplaced write leaves the same, and a rack must return from that.

Metadata that is put back into the same files is noticed by the node itself, unless the file that [L80](l80-old-metadata-in-the-same-files.md) added is put back or removed too.

A lone voter's image stops serving once a later member calls it. But where each member has a certificate of its own, it serves on if it cannot believe
the caller's card: if it is from 16 removals ago, or from between a removal and its secret ([H55](h55-a-member-that-missed-a-secret.md)).

**For an operator.** Putting an old disk image back can roll writes back, if no member in reach can tell that it is old. A disk that drops syncs for longer than `--fsync-window` does the same harm.
What helps: Restore backups, never images. A longer window.

**Cause.** The files keep their inodes and birth times. So the disk looks as if it had lost power, and is trusted to have
forgotten no more than `--fsync-window`.

**What has narrowed it.** The memo says whether the node has a leader. If both witnesses' processes ended while they had one, the other three probably
ran on, so two of those must deny that (script `recovery/row2_two_that_left_first_need_two_deniers`, planted bug `one-denier-is-always-enough`). The cost is a wait for a
second of the three if both survivors crash just as a rack fails. Witnesses that were only cut off cannot tell that from a rack's outage, so the open script now stages those.

**Why no fix can close it.** In the remaining case, nothing on the disk shows its age, and every node that knows better is away. `--strict-recovery`
closes the last of the three cases, and gives up resuming on three nodes.

**Tests,** expected to fail:

- [`k05_a_disk_drops_its_syncs_for_longer_than_the_window`](../../crates/sim/open-bugs/k05_a_disk_drops_its_syncs_for_longer_than_the_window)
- [`k05_an_old_image_of_a_founder_serves_until_it_is_called.py`](../../bug-tests/open/k05_an_old_image_of_a_founder_serves_until_it_is_called.py)
- [`k05_a_disk_is_put_back_block_by_block`](../../crates/sim/open-bugs/k05_a_disk_is_put_back_block_by_block)
