# H20: one huge entry deposes leader after leader

**Status: open.**

**How it shows.** A lease with 133 MB of keys ends. Each leader falls silent as it writes that entry, and the next tries again.
On disks of 25 to 30 MB/s, writes stop for 13 to 34 s.

**Cause.** `make_room`, in `work/room.rs`, fills the new segments on the node's own thread.

**Lead.** Fill them in a job. That has not been tried.

**Test,** expected to fail:
[`h20_one_huge_entry_deposes_the_leader.py`](../../bug-tests/open/h20_one_huge_entry_deposes_the_leader.py).
