# H538: a read-only disk hides the intact half of a split segment

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** n1's full disk mends a short segment by splitting it. It loses power, forgets the rename, and comes back read-only. An entry in the
second half is ruined on the other two. n1 does not hand the entry out, so no write is taken, and `caulk recover` offers to give it up.

**Cause.** `split::finish` (`storage/src/split.rs`) needs a rename. `inspect` makes that in a view, but a node with a failed disk does not.

**Fix.** A disk that is only read is opened through the view that `inspect` uses, in which a rename changes nothing.

**Cost.** None.

**Test.** [`h538_a_read_only_disk_hides_half_a_segment`](../../bug-tests/fixed/h538_a_read_only_disk_hides_half_a_segment.py).
