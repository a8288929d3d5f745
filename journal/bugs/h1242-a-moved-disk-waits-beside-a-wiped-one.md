# H1242: a disk that has moved needs a person beside a wiped one

**Status: open.** It is the price of the fix of [W1190](w1190-a-member-without-its-disk-hears-of-a-move.md), and the simulator found it. 0.2 does not have it.

**How it shows.** One voter returns on its intact disk, with a new machine, container, path or run directory. One other of three has just been wiped, or two of five.
No write is taken until `caulk recover --accept-loss`, which keeps every write. It ended none of 640 usual seeds, and 2 of 256 harsh ones.

**For an operator.** A person is needed if a voter moves like that just as one other of three is wiped, or two of five.
What helps: Wait for `/readyz` between the two. Mount the old disk, or run `caulk recover`.

**Cause.** The moved disk waits for the disks on record to hear of its move. Without it, the rest are too few to admit the empty ones.

**Why it stays.** Those disks may only be unmounted, and the moved one an image. They could then go on with its original. To do without them is W1190.

**Test,** expected to fail: [`h1242_a_moved_disk_waits_beside_a_wiped_one`](../../bug-tests/open/h1242_a_moved_disk_waits_beside_a_wiped_one.py).
