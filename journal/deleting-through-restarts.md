# Deleting goes on through restarts

## Problem

Two waits come before any log is deleted. The node's checkpoint must age for W, which is 2 s. Then each of the three resting [copies of the metadata](metadata-copies.md) must be refreshed, one every
2.7 s. Both began again whenever something restarted. So healthy disks filled while terms changed ([H2560](bugs/h2560-no-log-is-deleted-while-terms-change.md)) or runs were short
([H2561](bugs/h2561-short-runs-fill-an-ample-disk.md)), and a full one stayed full ([H1161](bugs/h1161-an-old-checkpoint-keeps-a-full-disk-full.md)).

Neither wait can simply go. A disk that drops its last W can forget a checkpoint. It can also keep a deletion and forget the trim point, and a survey would then take the missing log for a loss.

## The resting copy

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Keep the refresh due through full saves | It would tear all four copies every 2.7 s while terms change, whether or not any log waits |
| Let two copies rest through a full save | Of any two that can be read, one must have the newest term and vote |
| Let the resting copy keep no log | No more copies are put at risk. But a start could then meet a lone copy of any age that names deleted log, which is a new case for every rule of the boot |
| Write all four once the oldest is very old | Its age needs the wall clock, or a count of saves, which says little on a congested disk. And the other three may not have aged |
| **W after a full save, rewrite the copies that name what it gave up** | Chosen. With one election it is the usual refresh, 0.7 s early. With no trim it writes nothing |

A node that is short of room uses the same rule, by making a full save at each trim.

## Time across restarts

| Option | Why not |
|---|---|
| The wall clock, or a file's time | A step of the clock would cut the wait short, and a rule for safety must not rest on it |
| The machine's monotonic clock | Containers may offset it, and a start without a memo cannot tell whether the machine has rebooted |
| Trust the majority's checkpoints, and age none of one's own | It fails when a majority keeps restarting, and gives up a copy of the state needlessly |
| **Save what is left of each wait** | Chosen. The runs' lengths add up to no more than the real time. It is a new field, and so waits for version 5 |

A checkpoint is still read back at each start until it has aged. If power was lost meanwhile, that reading is from the disk itself.

## The stated size

With writes of R bytes a second, the log grows by up to 2R, and checkpoints come at up to that rate too.

| | Log that waits | Checkpoints that age | In all |
|---|---|---|---|
| Ample disk | 2R for 10.6 s | 2R for 2.5 s | 26 s of writes |
| Short of room | 2R for 4.6 s | 2R for 2.5 s | 14 s of writes |

Members used 18 to 23 s in the test that found [H2562](bugs/h2562-steady-writes-fill-the-stated-disk.md). Two waits of W are the least, so no schedule fits every load into the 8 s that the manual stated. It now states
30 s, which covers the first row. On such a disk of 604 MB the same test used at most 364.

A node counts as short of room well before its disk is full, so one of the stated size may be. It then often has no resting copy of the metadata. A tester measured how often three or more of five members had none,
with 20 MB retained and 2 MB of writes a second:

| Disk | 0.4 | Now |
|---|---|---|
| 70 MB, as 0.4 stated | Never | 15 to 37% of the time |
| 130 MB, as is now stated | Not run | Never in one run, and 15% in another |

With all four copies torn on all five members, that cluster resumed in 4 s with every key. That was before a blackout needed proof.

## What failed

- At first a node was short of room only if less was free than twice the log that it had given up. That is nothing until the first trim, and little between two. On a disk of the old size 7 of 6,523
  writes were still refused. Now the log beyond what is retained counts too.
- At first a node did not count as exhausted while it was writing a checkpoint. One that could never finish then stayed full. Now what counts is whether the rest of it fits.
- A node with no target was at first allowed to delete what its metadata no longer listed. Every test passed with that rule taken out, since the next target does the same. So it was removed.
- A node that had to jump took its first measure of the disk before it knew that it was full, and its next only after the jump had failed. It opened its disk for ever. Now less than a free segment is enough.
- The simulator's check first failed at any moment above the stated size. But a burst beside a fault that holds up the majority's checkpoints took one of some 200 seeds to 124% of it for a moment. A seed now
  fails once a member has taken entries for 30 s while it is too large. The scripts for these bugs allow no such time.

The model has no disks that fill and no trimming, so these rules are not in it.
