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
  and it lays in a stock of segments besides. So a long log now warms up for 30 s.
- **The logs are filled with values of 200 kB,** whose segments must be written twice when they are recycled. That stays the default, since it is the harder
  case and the quicker to stage: 45 nodes fill in 95 s, against 185. See [the trace](full-machine-trace.md).
