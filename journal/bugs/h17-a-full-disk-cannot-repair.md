# H17: a full disk cannot repair one flipped bit

**Status: open.**

**How it shows.** Three full disks, whose segments have room, each get a flipped bit. The nodes try to repair it for ever, and
no write is taken.

**Cause.** A repair in place goes through `repair-journal`, which is kept empty, and so needs new blocks.

**Lead.** Keep a reserve. That has not been tried.

**Test,** expected to fail:
[`h17_a_full_disk_cannot_repair_one_flipped_bit.py`](../../bug-tests/open/h17_a_full_disk_cannot_repair_one_flipped_bit.py).
