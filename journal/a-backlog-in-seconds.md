# A backlog in seconds, and one standing for each follower

## Problem

A leader bounded its uncommitted log in bytes: 8 to 32 MiB, and half a MiB while a majority was stalled. With two voters down, every commit needs the slowest of the three that are left.
If that one writes 1.4 MB a second, 32 MiB are 23 s, and a call may take 13 s. So every write was committed after its client had been told of a timeout. The leader's queue of writes had the same flaw:
it let each wait until its call timed out, and so executed only those that had no time left.

Seven separate tests said whether a follower helps. They disagreed about a voter with no directory, one that is full, and one that is silent in its disk.

## How we knew

Five real nodes ran with two down, and the third's disk at 3 MB a second. Under 2,000 writes of 2 kB a second, none was acknowledged for 40 and 45 s. With one down, one full and one whose syncs took 150 ms, none was for 48 and 83 s.

## Options for the log

Only the last two were built. The others were ruled out on paper.

| Bound | |
|---|---|
| The rate of commits, times some seconds | A trio's first commit comes after W. Until then an idle cluster knows no rate, and must either guess or hold back 8,000 writes a second |
| No batch while the oldest uncommitted entry is too old | Each time it opens, the whole queue goes into the log |
| The bytes acknowledged in the last two seconds | A follower that writes 30 MB in one go acknowledges them in one instant, and would then be sent more |
| What a majority have lately written in 1.5 s, plus 128 KiB | Writes went on in most runs. But on a disk of 70 kB a second the 128 KiB are two seconds more, and pauses of 11 to 19 s remained |
| **The same for 2 s, plus 32 KiB** | See below |

The bound is on what a majority have yet to *hold*. What they hold and must only age is no queue, so W costs no rate. A batch also ends at the bound, since one of 2 MiB can be half a minute's work.
A majority that was mostly idle is trusted with up to four times what it has written. So a burst on an idle cluster gets 256 KiB at once, 1.25 MiB after one round trip, and 6 MiB after two.

A shorter horizon would make writes quicker under overload. But a majority whose round trip exceeds the horizon gets very little, however much it could write. So the horizon is twice the sum of an election timeout and the leader's own
wait for a sync, up to 4 s.

## Options for the queue

| Refuse | |
|---|---|
| What has waited for some seconds | After a failover everything has, and all of it would have succeeded |
| Nothing, but serve the newest first | The excess learns its fate only by a timeout |
| **What exceeds half a second's work, once the queue has twice in a row held over 2.3 s of work without shrinking** | A burst and the end of a pause shrink, and cost nobody a write |

Large values and ordinary writes each answer for their own queue. Renewals of leases are never refused by this rule.

## What it gains

Five real nodes ran on a machine with a load of 50 to 120 on 32 cores. Each row is one run of 45 s, from the moment that the disk turned slow. Clients had a deadline of 15 s, and sent at a fixed rate.

| Beside the slow voter | Its disk | Offered a second | Taken | Longest pause | Timed out | Refused |
|---|---|---:|---:|---:|---:|---:|
| Two down | 3 MB/s | 2,800 of 2 kB | 672 | 6 s | 1,765 | 93,702 |
| | | 1,400 | 758 | 5 s | 993 | 28,801 |
| One down, one full | Syncs of 150 ms, segments of 64 KiB | 280 of 1 kB | 75 | 3 s | 0 | 9,241 |
| | | 140 | 64 | 3 s | 0 | 3,378 |
| One down, one full | 300 kB/s, segments of 1 MiB | 400 of 1 kB | 98 | 5 s | 308 | 13,443 |
| | | 125 | 104 | 5 s | 0 | 614 |

Every refusal said `too many requests`. At half of what the first disk can take, nothing was refused. A voter that was stopped for 400 ms in every 410 took about 2,000 writes a second, of 2,000 or 8,000, with no pause over 1 s.

Five healthy nodes on tmpfs ran six times with this change and six without, by turns, for 4 s each. The machine's load varied far more than the programs did, and other changes of this release are included.

| | Before | After |
|---|---|---|
| Peak writes a second, first three runs | 27,503, 26,024, 23,766 | 26,615, 23,863, 23,462 |
| The same, last three | 42,763, 44,627, 40,203 | 68,230, 48,663, 44,799 |
| Median at 8,000 a second, in ms | 9.4, 14.8, 16.0 | 9.6, 14.8, 18.1 |
| Values of 64 kB a second | 1,344, 1,522, 1,274 | 1,525, 1,430, 1,564 |
| Median at 8,000 a second with two down, in ms. No call failed | 2,097, 2,114, 2,097 | 2,073, 2,114, 2,114 |

## What it costs

- A burst of over 256 KiB on an idle cluster takes one or two round trips more.
- Clients that keep over 2.3 s of work waiting get `too many requests`, where they used to wait.
- A needed follower with long syncs was given ever less. [H2526](bugs/h2526-long-syncs-starve-a-needed-voter.md) has the cure, which stretches the horizon and the queue for it.
- Under overload a trio's writes take about 6 s: the queue, the horizon, W, and the wait for a slow follower's next answer. Clients with a deadline of 5 s
  then got 284 writes a second where 758 are taken, and saw one pause of 10 s.

## The standing

`standing.rs` now puts each follower in one of seven states, from gone to prompt, and the sets that the other rules use come from that. The new state is *silent*: it has not answered within the leader's patience,
but its connection stands, and its disk could explain that. For 5 s or more such a voter still counts as having room, and keeps its place in a trio against a full one.

## Wrong guesses

- **That the slow follower's silence was the signal.** Each of its replies ended the stall, and the leader then took all that waited.
- **That a follower without room takes nothing.** It does until its last segment ends. So it counts as full only once it also lags, though the short backlog applies at once.
