# Sparing a healthy neighbour during a recovery

## Problem

While four clusters recover from a rack outage, a healthy fifth on the same disk must keep its p99 within twice its
usual. [The drill](rack-drill.md) *caps* the disk at these nodes' share of our reference machine, and [caulk's
budget](machine-budget.md) should keep recovery within that. Three runs gave 1.9, 2.5 and 6.3 times.

## How we knew

We traced every call on a data file: which job made it, how long it waited for the cap, and how long the real disk
beneath then took. Beside those we set every write's latency, and the kernel's counts for the device. The machine was
shared with builds and other tests. Each row is one run, in ms.

| Before any change | Usual p99 | Meanwhile | Its log's wait for the cap, p99: usual, meanwhile | The call beneath the cap, p99: usual, meanwhile |
|---|---|---|---|---|
| 1.4 GB logs, seed 3 | 23 | 29 | 2.2, 3.4 | 5.4, 6.5 |
| 1.4 GB, seed 2 | 35 | 39 | 3.0, 3.9 | 5.7, 6.0 |
| 2 GB, three clusters | 32 | 27 | 1.8, 3.7 | 3.9, 5.4 |
| 700 MB, two nodes wiped | 44 | **195** | 2.8, 3.9 | 6.1, 9.3 |
| 500 MB | 25 | **346** | 2.9, 5.0 | 2.5, **19.0** |
| The same, with the files in memory | 24 | 20 | 3.6, 2.5 | 0.2, 0.2 |

The cap's queue was long at two times.

- **At the start.** Twelve nodes each read 10 MB at once, outside the budget, so every write had twelve reads in front
  of it. That lasts 0.4 s, and 1% of the time that we watch is 0.3 s.
- **During [fills](torn-or-corrupt.md),** when nodes write a pattern into a new segment. Clusters at one rate reach a
  new segment together, and their fills take the whole cap for about a second in four. That happens without an outage
  too, and is in the usual p99.

## Options

The budget serves classes of work in order. The quorum's class is that of the repairs which give a cluster its quorum.

| Files in memory, seeds 2 and 3 | Wait for the cap in the first half second, p99 | Writes' p99 then | Over the 30 s | Slowest first write, s |
|---|---|---|---|---|
| Before | 5.5, 6.3 | 35, 29 | 29, 26 | 2.67, 0.87 |
| A start's reads wait in the quorum's class | 0.4, 0.1 | 10, 10 | 30, 27 | 2.66, 2.18 |
| And fills pause for up to 25 ms, not 10 | 0.2, 0.3 | 6, 7 | 34, 27 | 2.52, 1.37 |
| A class of their own, and 10 ms. **Chosen** | 0.3, 0.1 | 62, 4 | 191 (see below), 31 | 2.45, 2.20 |

Two more were not built: reusing trimmed segments, which would end the fills ([that came later](recycling-segments.md)), and slowing recovery when the device
itself is slow. The budget knows only the rate that it was told, and not other programs' use of the disk.

## What failed

- **We guessed that recovery makes the cap's queue long.** The wait for the cap was about the same in runs that met the
  limit and in runs that missed it. What differed lay beneath it. In the second-worst second of the run with wiped
  nodes, the device wrote 1,258 MB/s, where the drill by itself peaks at about 550. A later run in memory missed (45,
  then 191) with neither the cap nor the disk slow, so we put it down to the processors, at a load of 70 on 32. A write
  passes through several steps that each block on a disk, and a wait of 5 ms at each shows as 35 ms. The two old misses
  were on other machines and were not traced, so it is a guess that they had such a cause.
- Longer pauses in the fills showed no gain, and were dropped.
- The quorum's class was wrong on paper. It keeps lesser work out for 200 ms after each read, and so would keep a small
  log from being verified at its start.
- **The limit itself is a ratio of two noisy figures.** [The final runs](findings/results-of-0-1-fleet.md) had 41, 37 and 41 ms
  during the recovery, against a usual 104, 34 and 322. In the first and the third, for one second *before* the outage,
  the device's mean write took 0.7 and 2.1 ms in place of 0.1 to 0.2, while it wrote 380 MB/s, probably fills. So a p99
  like the old misses' needs no recovery at all, and the limit can be met or missed by where one stall falls. A longer
  window for the usual p99 would steady it.

## Decision

A start's reads take turns, in a class above all other recovery, for at most half a second. The start no longer touches
the neighbour. The figure over 30 s hardly moved, because fills set it.

The price is a start of about 0.5 s under the cap, not 0.4. The drill's worst case took 4.04, 4.17 and 5.24 s before,
and 4.80, 3.56 and 4.80 s after (logs of 300 MB, on the busy machine). Five outages with the standard damage had a
median of 1.43 s and a slowest of 2.43 before, and 1.38 and 2.27 after. The drill now exits with 1 when the limit is
missed, or when a call of the neighbour's fails.
