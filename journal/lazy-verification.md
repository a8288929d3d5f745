# Lazy verification

**The problem.** Reading 45 nodes' 90 GB takes 90 s, and a cluster should be back in three. But promise 4 bars a damaged node from
voting, and damage that nobody has looked for is not known.

**Options.** The times are to the first write after a rack outage, with 2 GB logs and the reference machine's share of a disk, one run each.

| Before a node votes, it reads | |
|---|---|
| Everything (`--verify-on-start full`) | 103 s, for one cluster with no budget (`rack-outage --clusters 1 --worst-case --naive`, at 334326e) |
| The newest part, and then what the budget allows in half a second | 7.97 s for the slowest of four, at the same commit, without `--naive`. [Later work](fleet-bottlenecks.md) shortened that |
| Only the metadata | Not built. It would miss the very damage that a power loss does |

**Chosen:** the second. A boot believes the metadata's list of runs, except for the newest 8 MiB, where a power loss does its harm, and for files
that are missing or short, which one directory listing shows. It searches everything that is *not* listed. So its work grows with the
damage, not with the log. Every later read verifies, and a scrubber reads the rest at the lowest priority.

The risk is that a node votes with rot in its old log. That is safe: a vote rests on the log's end, and the hole is filled or reported
when it is found. The README states it among the limits.

**Details.**
- The rest of the last segment is up to 16 MB of fill, which alone would break the 16 MB bound. The search gives up after 1 MiB of
  unbroken fill. (With 2 MiB, and the entries since the mark read twice and on top of the newest 8 MiB, a boot read 16.5 MB.) An entry beyond such a gap can only be there if syncs were dropped, and the scrubber later writes over it.
- A reader on another thread can race with a cut or a trim, and see damage that is not there. So it only reports a *suspect*. The node's
  own thread, where no write is under way, reads it again and decides. Passing read errors vanish in the same way.
- Wrong guess: the scrubber's pass over the fill ended where the segments ended. Under load that end runs away, and the simulator found
  nodes that never finished a pass. It now stops where they ended when it began.
- Wrong guess: that what the quick search misses cannot matter. About one simulated seed in 3,000 reported `lost` while the last copy
  lay on a disk, beyond a longer gap, or behind a read error that had passed. Now no loss is reported until every node that lacks
  something has opened its disk again and searched all of its gaps, and that is repeated while the loss lasts.
