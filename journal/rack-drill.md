# The rack drill: a fair share of a machine, and an outside judge

## Problem

`caulk-lab rack-outage` cuts the power of three nodes in each of many clusters, damages them, brings some back, and
times the recovery. Its figure means something only on two conditions. The returning nodes must have no more disk and
network than on our reference machine of 45 nodes, whatever [caulk's own budget](machine-budget.md) does. And a refusal
must be judged by something other than the node that refuses. This is the drill at 0785927, which is now
`--no-labels`. [Silent failures](silent-failures.md) tells what has changed since.

## How we knew

A test machine with a few clusters gives each far more of its disk than a full one would. And when the judge was
lenient, [it passed needless refusals as right ones](overload.md#what-failed).

## Options

| To cap the disk and the links | |
|---|---|
| Control groups | They need privileges, and do not limit loopback |
| The harness's own proxies, for the links | 600 clusters would need some 40,000 descriptors in one process |
| **A small file, shared by a machine's nodes, that says when its disk and link are next free** | Each node sleeps out its turn, 128 kB at a time. The relays for the links run inside each test node, and lose power with it. They and the faulty disk cost time that a real node would not spend |

## What failed

- **A healthy bystander was part of every run,** and brought three more shares into the pool. With one returning node,
  that made the cap four times its due. The bystander is now asked for by a flag. It hardly moved the worst case: 10.1 s
  with it and 9.9 s without (one run each, one cluster of 2 GB, on an overloaded machine).
- **The cut was a signal for each node,** after a look at every node's status. On an overloaded machine that ran past
  its limit. It is now one signal to a process group, from a thread that does nothing else.
- **The entry to lose was sent a second before the cut,** so that it would be among the newest. (In a few clusters the
  drill ruins every copy of one entry.) With 600 clusters a write can take longer than that. It is now written before
  the load begins, and that cluster's load is kept light enough to leave it within what a start verifies.
- **A fixed minute for the last nodes to settle was wrong twice.** A wiped node needs 2 GB, and one that never returned
  needs all that was written while we watched. We mended the first and overlooked the second, because every trial had a
  short `--patience`. It showed only in a run with no flags. Run the command that others will run.
- **A machine of the right size hides bugs.** At 60 clusters all recovered within 3.8 s. At 200, on a machine whose load
  reached several hundred, six clusters took no write in 60 s, besides those that were meant to lose an entry (9a932e9).
  In those whose logs we read, four nodes were up, and the two survivors [split the vote](split-votes.md) for over 80
  terms in a row. Run the drill on too small a machine, too.

## Decision

The shared file caps the rack, and the drill judges from the damage that it dealt.

- **The judge knows one rule:** the two survivors can vouch for a returning node, unless it holds a
  [permit](four-node-quorums-and-permits.md) for the rack's trio. With all five running before the cut, only damage
  excuses that, since a wiped node counts as holding every permit. One whose every copy of the metadata was hit may or
  may not, so either outcome is accepted. For a loss to be certain the survivors are crashed as well, or they might
  repair the entry from memory.
- **The drill tears the last append itself,** even if its sync had returned. A kill seldom lands inside a write, least
  of all under a light load, so a power loss alone would not tear half the tails. This is harsher than a real tear.
- **No write may be acknowledged while the power is off.** Each load keeps the newest time at which a write was due, of
  those acknowledged before the power came back. If that is after the last of the three was killed, the survivors
  acknowledged it alone. Across machines, a second at each end is left for their clocks.
- **Several machines share only a seed and a start time.** Nobody knows how long filling the logs takes, and one late
  machine spoils the run, so the time can be given once all are full. Each machine writes down what it did and saw, and
  judging is a function of those records. One machine is the same drill with one record.
