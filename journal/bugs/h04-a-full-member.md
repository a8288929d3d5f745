# H4: a member that was away fills its disk, and then the others'

**Status: open.**

**How it shows.** A member whose disk has room for one log, and not for two, is away until the log is trimmed past it. It never
serves again. And a member that has no room asks for the log again and again, until its peers' disks are full too and writes
stop.

**Cause.** It keeps its obsolete log until a new checkpoint has aged, and fetches the new log meanwhile. Each request renews its
pins, which lapse only if the log grows.

**What was tried.** In `retention.rs`, have `do_chores` delete what lies below the chain's start, and `advance_retention` ignore
pins when there is no room. The first relaxes rule R9, and so needs a review. A trial of that made the reproduction pass. It was
not tested further, or kept.

**Tests,** expected to fail:

- [`h04_a_member_that_was_away_fills_its_own_disk.py`](../../bug-tests/open/h04_a_member_that_was_away_fills_its_own_disk.py)
- [`h04_one_full_member_fills_the_disks_of_the_others.py`](../../bug-tests/open/h04_one_full_member_fills_the_disks_of_the_others.py)
