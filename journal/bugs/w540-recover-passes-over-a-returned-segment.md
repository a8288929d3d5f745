# W540: `recover` gives up writes that are intact in a segment that was put back

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** n1's recycled segment goes missing, and n1 begins a new file for it. One of its entries is ruined on both peers. A blackout takes
n1's metadata, and the old file is put back. No intact copy is said to be left, and `caulk recover` gives up the write.

**Cause.** `Storage::salvage` takes only entries of the node's own chain, although the peers' chains name this one. Nothing tells the operator of the
file that was passed over.

**Fix.** A node that has no chain takes every intact entry of the second file for which the first has room. It would have believed that file if it
were the only one, and its peers decide which entries count. We did not salvage by the peers' chains, since storage knows no peers.

**Cost.** Such a start reads the log once more for each second file.

**Test.** [`w540_recover_passes_over_a_returned_segment`](../../bug-tests/fixed/w540_recover_passes_over_a_returned_segment.py).
