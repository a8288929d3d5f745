# Verify the newest log at a start, and the rest later

## Problem

caulk promises that a damaged node never votes, and damage that nobody has looked for is not known. But our reference
machine holds 45 nodes with 90 GB of log on a disk of 1 GB/s. Reading all that takes 90 s, and a cluster should be back
in three.

## How we knew

From that arithmetic, and then from [the rack drill](rack-drill.md).

## Options

The times are to the first write after a rack outage, with logs of 2 GB and the reference machine's share of a disk. One
run each, at 334326e.

| Before a node votes, it reads | |
|---|---|
| Everything (`--verify-on-start full`) | 103 s, for one cluster with no budget (`rack-outage --clusters 1 --worst-case --naive`) |
| **The newest part, and then what [the machine's budget](machine-budget.md) allows in half a second** | 7.97 s for the slowest of four clusters, without `--naive`. [Later work](recovery-short-of-bytes.md) shortened that |
| Only the metadata | Not built. It would miss the very damage that a power loss does |

## What failed

- **Reading too much.** A boot may read 16 MB. The rest of the last segment is up to 16 MB of
  [fill](torn-or-corrupt.md), which alone would break that. So the search for entries gives up after 1 MiB of unbroken
  fill. With 2 MiB, and with the entries after `synced_to` read twice and on top of the newest 8 MiB, a boot read
  16.5 MB. An entry can lie beyond such a gap only if syncs were dropped, and the scrubber later writes over it.
- **We guessed that what the quick search misses cannot matter.** About one simulated seed in 3,000 reported `lost`
  while the last copy lay on a disk, beyond a longer gap or behind a read error that had passed. Now no loss is reported
  until every node that lacks something has opened its disk again and searched all its gaps. That is repeated while the
  loss lasts.
- **The scrubber's pass over the fill ended where the segments ended.** Under load that end runs away, and the simulator
  found nodes that never finished a pass. A pass now stops where they ended when it began.

## Decision

A boot believes the metadata's list of entries, with two exceptions: the newest 8 MiB, where a power loss does its harm,
and files that are missing or short, which one directory listing shows. It searches everything that is *not* listed. So
its work grows with the damage, not with the log. Every later read verifies what it reads, and a background *scrubber*
reads the rest at the lowest priority.

After a power loss, the committed part of those 8 MiB is now read [a moment later](acknowledging-before-repair.md), and still before a vote.

A node may thus vote with undiscovered damage in its old log. That is safe: a vote rests on the log's end, and the hole
is filled or reported when it is found. [The limits](../docs/operating/limits.md) say so.

A reader on another thread can race with a cut or a trim, and see damage that is not there. So it only reports a
suspicion. The node's own thread, where no write is under way, reads the bytes again and decides. Passing read errors
vanish in the same way.
