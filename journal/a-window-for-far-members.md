# A wider window for far members

## Problem

A leader had at most 4 MiB on its way to a follower. With members 80 ms apart, that is about 40 MB a second, whatever the link carries.

## Options

| Option | |
|---|---|
| A fixed 24 MiB | Not built. Heartbeats wait behind the entries, and on a link of 1 MB a second that is 24 s |
| What arrives in a fixed time | Not built. A near follower with a slow disk would get a longer queue, and gain nothing |
| **What arrives in three of the link's quickest round trips** | At least 4 and at most 24 I/O units, and no more than arrives in half an election timeout |

The uncommitted log may be twice the widest window, up to the 32 units that ageing commits already had. What is read from disk for a follower keeps its old limit.

## What it gains

Three members, with their files in memory and a relay between them, and 400 clients that put 100 kB each. The machine was very busy, and each figure is one run. The relay and all else had real-time priority in the first row.

| MB a second | Before | A window of two round trips, with 8 units uncommitted | As decided | etcd 3.4.16 |
|---|---|---|---|---|
| 80 ms, with priority | 43 | | 252 | 276 |
| 80 ms, short of CPU | 35, 37 | 35, 37 | 49 | 38, 50 |
| 200 ms, short of CPU | 18.5 | 34 | | |

A follower's lone linearizable read also took 220 ms where 160 would do. Its request for a read index was repeated after 100 ms, and the next read waited for that repeat. It no longer does, and takes 168 ms. etcd takes 166 to 170.

## Wrong guesses

- **We took the window for the only limit.** That on the uncommitted log came next, at twice as much.
- **Two round trips were too few.** A batch of 2 MiB takes far longer than the quickest append if processors are short, so the window never grew.
- **The quickest round trip was kept for a whole leadership.** A link that became long never got a wider window. A small append that travels alone now sets it afresh.

The scripts `far_members_are_sent_more_at_a_time` and `a_far_follower_reads_in_two_round_trips` guard both cures. With the fixed window, the first acknowledges 768 puts of 2,000.
