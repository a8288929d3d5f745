# Where the time goes before the first write after a rack outage

## Problem

The figure that matters most is the time from the start of the node that makes a recovery possible until the cluster
takes a write. With four clusters of 2 GB at 8,000 writes a second, the median was 1.13 to 1.19 s and the slowest
2.24 s (at bea45cf, on a quiet machine). The limit is 2 s, and the aim 1 s.

## How we knew

We ran [the rack drill](rack-drill.md) on a build that logged every call to the disk, every long step, and every message
while there was no leader:

    caulk-lab rack-outage --clusters 4 --log-size 150MB --patience 10s --outages 2 --seed 2

The machine's 32 cores had a load of 80 to 210 from other work, and a write's usual p99 was up to 1 s. So **these times are
longer than on a quiet machine**, and vary much from run to run. For the table, the old build and the new ran at the same
time, each with `--clusters 2 --outages 6`. It has seconds: the median of each step by itself, and in brackets the slowest.

| Step | At ef768b2 | With the changes below |
|---|---|---|
| The first node starts, and reads 10 MB at 20 MB/s. Its five syncs take about 0.02 s | 0.48 (0.59) | 0.49 (0.59) |
| Links come up, and a survey gives a target | 0.13 (0.45) | 0.12 (0.42) |
| Repair, until one node serves | 0.54 (0.72) | 0.17 (0.70) |
| Pre-vote | 0.04 (0.12) | 0.05 (0.17) |
| Vote | 0.04 (0.40) | 0.03 (0.16) |
| From the election until a client has its answer | 0.38 (1.33) | 0.18 (0.76) |
| **In all** | **1.73 (2.31)** | **1.18 (2.35)** |

The slowest did not improve in that run. In the new build's slowest, every step after the start took over twice its median,
though two of the nodes were undamaged. We put that down to the machine.

The other runs had four clusters, and ran one at a time. Their medians and slowest were:

| Build | Two outages | Four outages |
|---|---|---|
| ef768b2 | 1.56, 3.02. Another run, with `--patience 3s`: 1.42, and one cluster was not back in time | 2.55, 3.29, at a load of about 140 |
| With all but the second and fourth change | 1.25, 2.05 | |
| With all but the fourth | 1.02, 2.06 | |
| With all | | 1.54, **4.56**, at a load of about 210 |

The machine was too busy to tell how soon the load was back at its full rate. With either build, five recoveries of twelve
were not within 10 s, although the nodes used only about two thirds of their share of the disk.

## Options

These were kept. They were measured in groups, so none has a time of its own. Each has a test that fails without it.

| What the trace showed | The change |
|---|---|
| An *undamaged* node fetched 3.5 MB before it voted. The old leader had outlived the rack, and for over a second it appended writes that could not commit. Those belong to [the target](../docs/internals/protocol.md#r5-recovery). Afterwards each survivor also had 3,000 writes in doubt to answer | A leader whose majority is stalled stops at 512 KiB of uncommitted log, in place of 8 MiB. It also leaves fewer writes in doubt |
| Each survivor held 6,100 calls whose clients had given up seconds before. The new leader executed those first, which was some 3 MB of log from each. Live calls on the same connections waited for room meanwhile | A call whose client has gone is refused, if it is waiting for a leader. One that has been sent runs on, and [keeps its room](fair-shares.md) |
| The rack's three fetched from each other. A peer that lacked the same entries refused, but the budget had been spent. One that had them read them from its own share of the disk, ahead of its own repair | While there is no leader, a request waits for a witness, unless the witnesses have refused it |
| A lost segment came 2 MB at a time, in rounds of 0.15 s, with the disk half idle. Each fetch takes a round trip and three syncs | A recovery begins with fetches of 2 MiB, and not of 1 |
| The old leader's last appends were still queued when the new process called, and the answer to its survey waited behind them | What is queued for a process that has been replaced is dropped |

Two more have no measurement.

- **With one member down beforehand** there is only one witness, and we asked for permits early only with two. So the W
  that permits need came after the repair. A lone witness and one more node that answers now count as the likely trio.
  A script tests that.
- **A damaged node read back its newest checkpoint at the priority of its repair,** though no vote waits for that if an
  older checkpoint is whole. That is 43 MB with the usual state. It now has a checkpoint's priority. This one has no test.

These were not built.

| | Would save | Why not |
|---|---|---|
| Verify only what was written in the last W, and not the newest 8 MiB | Up to 0.4 s for a lightly loaded cluster, and nothing for a busy one | More damage would be unknown when a node votes. That changes [what a start promises](lazy-verification.md) |
| Do not search 1 MiB of the next segment, if the log ends well before it | 0.05 s, in over half the starts | It would overlook entries that lie beyond dropped writes |
| Let a machine's nodes start one after another, each with the whole disk | 0.25 s of the median | The last one is no sooner, and by then the others' clients compete with it |
| Survey while the log is being verified | The 0.1 s of the survey | A node would answer its peers before it knew what it holds |
| Make the first batch after an election small | Perhaps 0.1 s | One write would be early, and the backlog no shorter |

### Recycled segments

In 84 starts, a node read at most 11.0 MB of log (median 9.7), and wrote at most one block of it. Many of those were after
the log had been trimmed, and its segments [recycled](recycling-segments.md). Before recycling we had measured 9.7 to 10.8
MB. The cost comes afterwards. At ef768b2 a recycled file that had held large values was read whole and then written whole,
which is twice what a new file costs. That was also found separately, and such a file is now only sampled. A file of small
values is read in place of being written, so it takes as much of a disk's time as before, if reads cost what writes do. A
start deletes the files that waited to be recycled, so until the next trim a node writes the fill.

## What failed

- **We expected timers:** the pause before a peer is dialled again, the survey's retries, and the election timeout. None
  is on the path. A peer that returns calls first and is called back at once, and a node that begins to serve says so.
  Links, survey and election are round trips and syncs.
- **We suspected the drill's clients.** They never retry, and new calls keep coming, so they add nothing to the figure.
- **Our trace said that none of the answered calls had been abandoned.** It looked for a closed channel, but the server
  keeps a cancelled call running. What gave it away was that the number of waiting calls was always about 6,127.

## Decision

The changes above. What is left is mostly the start's own reading, which takes 0.5 s at a node's share of the budget. The
slowest cluster is one in which every returning node has lost a segment, since one of them must fetch 16 MiB or more
before it may vote.

[Among 600 clusters](findings/results-of-0-1-fleet.md) that case took 1.75 s, against a limit of 1.5. We read the log of the node that
became the third voter. It took 0.66 s to start, 0.07 s to learn its target, and 0.96 s to fetch two segments. The election took 7 ms.
So only fewer bytes would help. A node could vote while it still lacks old entries that two healthy peers hold, but
promise 4 forbids that.
