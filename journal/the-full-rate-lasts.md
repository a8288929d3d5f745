# Judging whether the full rate lasts

## Problem

[The rack drill](rack-drill.md) stopped looking at a cluster after two good half seconds, and a good one could have a p99 of 250 ms.
A cluster that then fell back, or stayed ten times slower than usual while it scrubbed, passed. Nothing asked a returning node for a watch.

## How we knew

One of the first runs that looked for longer had two clusters of 300 MB at 2,000 writes a second. Both were at their full rate within 3.5 s.
In the next 30 s one had a p99 of 146 ms, where 38 was usual. The old report showed nothing of that.

## Options

| For the p99 of the next 30 s | |
|---|---|
| Each cluster against twice its own usual | At ten writes a second the usual p99 is the slowest of 40 writes, and the later one the third slowest of 300. Among 200 clusters some double theirs by chance |
| All clusters together | One slow cluster in a hundred disappears |
| **Each by itself if its usual p99 rests on 1,000 writes, and the rest together** | The records carry histograms, so this works across machines too. A light cluster that stalls alone still shows as a fall |

A cluster that is left with three nodes waits an fsync window for every write, so twice its usual of before is out of reach. Twice
the window would hide a second wait. It is reported apart, against the window plus what the full rate allows: 250 ms, or twice its usual.

| For a later fall | |
|---|---|
| Any half second that would not count as the full rate | That test allows three standard deviations of the arrivals. One window in 750 fails by chance, and 200 clusters have 12,000 in 30 s |
| **Any second that fails it by five** | At 8,000 a second that is a shortfall of 9%, or a p99 over 250 ms. At ten a second no count is too low, so a gap of twenty usual ones is a fall too |

A node serves watches once it has shown a new watch a write that no client knew of when the watch was asked for. `loaded` in its status
would be cheaper, but says nothing of a node that is far behind, or that serves before it has loaded. The probes begin after the
cluster's first write, so as not to delay it. Wiped nodes must fetch the state first, and are reported apart.

## Decision

All of this is always reported, and `full_rate_lasts` is the verdict. Only `--must-last` puts that into the exit code, because other
work on a machine doubles a p99, and the drills in CI judge no speed. Every outage is now watched for `--lasting` after the full rate, so
the nodes have scrubbed for longer when the next one strikes. `--lasting 0s` gives the old rhythm.

The usual p99 is still of 4 s, which may miss a compaction or a checkpoint, or hold a stall of the disk. A longer warm-up would change
what the outage meets.
