# Harder drills: fewer members down, private shares and a disk that slows

## The problem

[The rack drill](rack-drill.md) cut three members of each cluster for 5 s. A real outage lasts minutes, and the rack also holds one or two members of
other clusters, which go on writing. A separate script had shown that to be the worst case: after two were away for a minute, writes took 2 s for another 48 s.
The drill also let returning nodes borrow each other's shares, and its disk never changed speed. [The manual](../docs/results/measuring.md#harder-outages) has the commands.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where do the new cases live? | In the drill, with its load and its judge | The script timed a probe of 50 writes a second, and its clients avoided the members that returned |
| How is a long absence staged? | By waiting: 140 s for 600 MB | A flood of large values is quicker, but those are replayed and recycled differently |
| When is a cluster with a majority back? | At the usual test of the full rate, with nothing allowed for ageing, from the first start | Its first write says nothing, since it never stopped |
| What does `--private-shares` divide? | The disk's cap and the run directory, which holds the budget | Dividing the link would take a process for each node |
| How does `--disk` queue? | Whole calls in order, and a sync behind them all | The share's cap goes by turns of 128 KiB, so a large call could never hold up a small one |
| Do all 45 nodes share a budget? | No: 27 share 540 MB/s, and 18 share 360 | The budget lies in the run directory, which a power loss empties |
| Who counts the disk's calls? | The product, by the job's name | The kernel knows no purposes. The trace shows its totals beside ours, as a check |

A real device serves several requests at once, so `--disk` is harsher on a sync than a real disk of that speed. In return it gives the same fall on any machine.

## What was wrong with the drill

- **The faulty disk read every block before it wrote it,** from the real device, so that a power loss could undo the write. It did so throughout, on
  three nodes of five. It now keeps that journal only for the 4 s before anything fails, which is twice what a disk may forget.
  The test in which too short a window must lose writes still sees them lost.
- **The usual p99 was measured in the load's first seconds.** A full machine gave 494, 465 and 578 ms there, against 25 to 30 later, and the limits are multiples of it.
  We guessed that the filling's checkpoints were to blame, and waited for those. That was not enough: until its first trim a log has nothing to recycle,
  and it lays in a stock of segments besides. The real disk may also still be slow from the filling. A long log now warms up for 30 s, and the caps go on only after the first seconds of that.
- **The logs are filled with values of 200 kB,** whose segments must be written twice when they are recycled. That stays the default, since it is the harder
  case and the quicker to stage: 45 nodes fill in 95 s, against 185. See [the trace](full-machine-trace.md).

## The baseline

The product's speed was that of release 0.3, on [the trace's machines](full-machine-trace.md#method). Times are in seconds, and "over" means that the watch ended first. No run lost a write or refused needlessly.

**A full machine,** with `--dark 60s --down 3,2,1 --seed 91505 --patience 60s --lasting 25s`, in one run on the real disk. Its processors waited 13 s for their host, out of 8,500.

| Members down | First write | Full rate | Acknowledges | Votes | Ready | Usual p99, ms | While members catch up, ms |
|---|---|---|---|---|---|---|---|
| 3 | 1.4 | 2.5 | 1.6 | 3.8 | over 60 | 32 | 602 |
| 2 | 0.04 | 38.6 | 37.8 | 32.9 | 58.6 | 34 | 664 |
| 1 | 0 | 1.5 | 41.7 | 33.4 | 58 | 27 | 901 |

There were 37 later falls, of 149 s in all, and no cluster was verified. The nodes wrote 63 MB/s of fill on their own threads in the first 25 s. We did not run `--dark 60s` with three down in every cluster.

**One cluster,** with the manual's commands and its data in memory. Up to five ran at once. Several figures are of seeds 1, 2 and 3. Seed 1 of the minute's absence, and seeds 1 and 2 past the retained log,
ran while the processors waited 13 s for their host, out of 10,600, as did the other rows. For the other seeds of those two cases it was 156 s out of 6,600.

| Case | Figure | The drill | The earlier script |
|---|---|---|---|
| Three return without some segments | First write | 2.2, 2.9, 2.2 | 2.3 to 2.9 |
| | Full rate | 27.6, 15.0, 28.1 | 13 to 15 |
| Two were away for a minute | Full rate | over 75, 51, over 75 | 48 |
| The same, past the retained log | Full rate | over 75 in all three | over 100 |
| One is 600 MB behind | Acknowledges; votes | 92; 21 | over 150; 75 |
| One is wiped | Acknowledges; votes; ready | 61; 25; over 275 | Votes 79; ready over 330 |
| All restart with 2 GB of state, on the real disk | First write | 13.2 | 14 to 17 |

The two differ because the drill's log is full, and so is recycled, and its clients call the returning members too. That also shows what the script could not: **one member that catches up drags
its cluster's p99, although four others are well.** It went from 17 ms to 1,753 with one far behind, and to 926 with one wiped. The rate counted as fallen for 129 s of 140, and for 237 of 275.
We have not traced that. The likely cause is the calls and watches that reach the member itself.
