# H2841: a restart forgot the maps of trimmed segments

**Status: fixed.** Found by tracing the disk's calls of a returning node.

**How it showed.** After a rack outage, each returning node read five segments, or 84 MB, only to recycle them. That took a third of its share of the disk for 12 s.

**Cause.** A trimmed segment is deleted about six seconds after the trim, once no copy of the metadata names it. A start believed a saved map only if it held the segment's entries, and it holds none that are trimmed.
With a log of 1 GB at 8,000 writes a second, four restarts in ten fall into such a stretch.

**Fix.** The maps of one save are of one history. So if a start can believe one, it also believes the earlier ones that begin below the trim point.

**Cost.** None. Damage to such a segment while the node was down is found as for any other: the first scrub checks the blank space.
So maps that are read only after that check has begun count for no trimmed segment. The first form of the fix missed that, and the fixed seed 1103 ended with a spoiled block in stock.

**Test.** `a_map_outlasts_a_restart_between_the_trim_of_its_segment_and_the_deletion`.
