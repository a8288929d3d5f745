# Catching up beside the clients

## The problem

A member that returned on one node's share of a disk, 22 MB/s, [held up its cluster's writes](findings/measuring-the-return.md) for as long as it caught up.
Nobody had traced why. We read each returning node's bytes by purpose twice a second, during [the manual's drills](../docs/results/measuring.md#harder-outages).

| Past the retained log, MB/s of one member | Before | The least |
|---|---|---|
| New entries | 6.4 | 6.4 |
| Their fill, by the job | About 5, most of it thrown away | 6.4 |
| Their fill, on the node's thread | About 6, in stalls of 0.75 to 1.3 s | 0 |
| Left for the repair | About 4 | 9.4 |

- **A late segment was filled twice.** The write cancelled the job and filled another file. The backlog from that stall made the next segment late too.
  Even a finished segment was lost, if the write that was to install it also needed it.
- **Fetched log went through the log's own writes,** several replies of 2 MiB at once. Without some segments, that kept the p99 at 300 to 650 ms for 7 s.
- **The end of a target was fetched oldest first,** about as fast as the others committed it. That gained nothing, and often cost a second fill of 16 MB.
- **The steering gave background work over 100 MB/s of that disk.** We think that it takes the first, slow syncs for the base, and so allows many calls in flight.

## Decisions, and what each gains

Each row is one run past the retained log, watched for 45 s, with that change alone turned off. With all on, three runs had their full rate after 4.0 to 5.0 s,
and acknowledged after 2.2 to 2.3. They were watched for 75 s, so their falls cannot be compared. The first had about 5 s of falls by the 45th second.

| Change | Without it: full rate, s | Seconds of later falls | The p99 while catching up, ms | Acknowledges, s |
|---|---|---|---|---|
| A write waits for the job that prepares its segment. A member that is behind begins that a whole segment ahead | 4.0 | 30 | 1,860 | 9.2 |
| Fetched log that makes no whole segment goes in slices of 128 KiB, one with each write | 5.0 | 17 | 795 | 12.7 |
| The end of a target is left for the others to commit, while the waiver holds | 5.5 | 10 | 995 | 2.2 |
| A cap on the budget also bounds the calls in flight | 5.0 | 6 | 344 | 2.2 |
| A repair gives way to the clients' backlog in its first 8 s, and to their bursts in the budget | 5.0 | 2 | 133 | 2.2 |
| All of them | 10.5 | 25 | 2,114 | 2.4 |

**The last two rows of changes have not shown a gain beyond chance.** Without the giving way, the p99 stayed above 250 ms for a second longer, but that run had the fewest falls.
A lost segment is now gathered and written by a job, like a skipped one. That was not measured alone.

| Not chosen | Why |
|---|---|
| The write takes over the job's file | The job's last call could land on top of entries. It needs a lock around each call |
| Every busy log begins its next segment a whole one ahead | A tight disk filled up in `a_full_member_fills_no_other_disk` |
| The first scrub waits for the backfill ([the patch](scrubbing-after-the-backfill.patch)) | We expected 12 s for a wiped member. It was ready after 174 s with it, as before, and damage is found later |
| Making spares ranks before repair | A stock of two segments would delay the vote by 3 s. A segment that is needed waits for nothing already |
| Recycling what a jump leaves behind, at once | That log is the fallback if every newer checkpoint is lost |

A wrong guess: the first version still filled inline. The drill's disk [could not tell how much was free](findings/changes-to-the-tests.md#the-capped-disk-tells-how-much-is-free), which sends the node down another path.

## Results

The virtual machines had 32 AMD EPYC cores, and ran nine drills at once, at a load of 30 to 40. Their processors waited 9 s in 10,300, and 7 s in 4,800. Each figure is of seeds 1, 2 and 3, in seconds.
The first set still had the patch above, and began segments early on all nodes. The second has neither, and is on top of milestones, **so its gain over the first is theirs.** No run lost a write or refused needlessly.

| Case | Figure | Before | First set | With milestones | Target |
|---|---|---|---|---|---|
| Three return without some segments | First write | 0.60, 0.39, 0.26 | 0.46, 0.29, 0.34 | 0.39, **1.0, 0.99** | 0.5 |
| | Full rate | 13.0, 2.0, 4.0 | 3.5, 3.0, 2.5 | 2.5, 4.0, 4.5 | 2.5 |
| | Later falls | 0, 8, 7 | None | None | |
| | The p99 while catching up, ms | 36, 844, 614 | 41, 45, 41 | 42, 40, 49 | About 50 |
| Two were away for a minute | Full rate | 6.0, 5.0, 6.5 | 4.0, 3.5, 3.5 | Not run | 4 |
| | Later falls | 2, 3, 8 | 5, 0, 1 | | |
| | The p99 while catching up, ms | 121, 93, 426 | 134, 47, 91 | | About 60 |
| The same, past the retained log | Full rate | 6.5, 6.5, 17.0 | 4.0, 4.5, 5.0 | 5.0, 5.0, 5.0 | 6 |
| | Later falls, of 75 | 65, 61, 55 | 37, 34, 22 | **22, 41, 38** | None |
| | The p99 while catching up, ms | 4,227, 3,342, 3,801 | 1,982, 1,753, 1,802 | 1,262, 2,802, 2,966 | About 50 |
| One is 600 MB behind | Votes | 21.7, 21.5, 21.2 | 20.0, 20.0, 20.0 | 16.8, 18.1, 17.8 | 15 |
| | Acknowledges | 1.1, 1.3, 1.1 | 1.3, 1.4, 1.3 | 1.4, 1.3, 2.7 | 2 |
| One is wiped | Ready | 174 | 174, 174, 174 | Not run | 160 |

The audit's `storm-laggards` held in two runs of drafts, at about 1,200 and 2,400 writes a second. We did not reproduce the broken promise 6, and so have not explained it.

## What stands in the way

- **Past the retained log, most falls now come after the vote, during the replay.** New entries take 6.4 MB/s, their fill 6.2, and the replay 5 to 10. The replay reads what has spilled
  from memory without paying, and the budget leaves the rest a quarter besides. The sum is the whole disk, 22 MB/s, for 40 s. An optional checkpoint gets 1 to 2 MB/s meanwhile, and is
  outdated before it is whole. The replay should rest while one is fetched. The fill goes on because the member has yet to trim, and so has nothing to recycle.
- **A vote waits for 140 to 150 MB:** a checkpoint of 43, its read-back, 45 to 55 of log after it, and 8 of the newest old log. At the 11 to 15 MB/s that are spare, that is 10 to 13 s,
  and the first 3 s go to two fills. Voting before the read-back would save 3 s, and needs a new stage in R8.
- **A wiped member is at its budget.** For 140 s it moves 19 to 20 MB/s: 4.4 of new entries, 4.4 of fill, 8.8 of old log and 1.5 of its own checkpoints. Before that, it fetches for 7 s what a fresh checkpoint
  makes needless. Either that or the checkpoints must go.
- **A jump still fills one segment on the node's thread,** for 0.75 s, and calls that the node only forwards wait for it.
- **Without some segments, the clients' backlog is written by 2.0 s.** In the slower runs the p99 then stayed at 200 to 330 ms for another second. In the one that we traced, a member was filling two segments.
- **Two first writes took 1.0 s with milestones,** and were not traced. That is the usual 0.25 s and one fill on the node's thread, so we suspect a target beyond the segments in stock.
  Seeds 2 and 3 did not do it again when traced on a busy machine: 0.38 and 0.32 s. Two runs that were starved of cores took 0.8 and 1.6 s. None of the four filled on a node's thread.
- H1161 is as it was. [A later page](what-a-vote-waits-for.md) traces it, and the late votes.
