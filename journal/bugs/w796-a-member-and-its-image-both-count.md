# W796: a member and its image both count

**Status: open.** The fix of [H131](h131-a-dead-successor-keeps-a-member-out.md) leaves it, as its author noted.

**How it shows.** A second machine runs as n3, on an image of its disk. A partition leaves n1 with one of the two, and n2 with the other.
Both sides take writes, and each denies the other's.

**Cause.** A copied directory is recognised by its files' inodes and times of birth, and an image of the whole disk keeps both. Each side of
the partition hears only one of the two processes. The test declares the disks honest, with `--fsync-window 0`. With the default window,
both sides of this story wait for the absent voter.

**Lead.** Bind a directory to its machine too. That has not been tried: every disk that moves would then have to be admitted again, and an
image of a whole machine would still pass.

**Test,** expected to fail: [`w796_a_member_and_its_image_both_count`](../../bug-tests/open/w796_a_member_and_its_image_both_count.py).
