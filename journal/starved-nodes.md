# A leader that is too slow to serve

## Problem

A leader that is short of CPU or disk still sends its heartbeats, so nobody replaces it, and every write waits for it. If it
is slow enough, the cluster acknowledges nothing at all.

## How we knew

In [the first runs](findings/earlier-results.md#the-busy-machine) of `caulk-lab failover --scenarios busy-machine`, the cluster
with a starved leader went 76 s without a write. We repeated that with one or two clusters, and more threads spinning on
the starved nodes' processor. All figures here are single runs at 8,000 writes a second, on 32 cores with a load of 75 to 220
from other work, so they show causes and not speeds.

| Build, and threads that spin | The leader is starved | A follower is starved |
|---|---|---|
| 0785927, 24 | 3,616 writes a second, median up to 4.9 s | 5,668 a second, 1,930 failed calls a second |
| Before these changes, 24 | 3,782 a second, median up to 3.5 s | 5,725 a second, about 1,750 failed calls a second |
| The same, 49 | Under 800 a second, and **a gap of 22 s** | Not run |

**During that gap the revision rose by about 1,000 a second.** Each follower let 6,144 of a client's requests in, and
replaced each that timed out. That was more than 7 s of work for the leader, so it executed every write after its client had
been told of a timeout.

## Options

Only the bold ones were built.

| How a leader knows that it is slow | |
|---|---|
| Its worst recent delay, [as for suspicion](quick-suspicion.md) | One stall would do |
| The kernel's count of time spent waiting for a processor | It misses a slow disk and a paused virtual machine, and the simulator has none |
| **The mean wait of a message, in each second, beside its followers'** | 46 to 99 ms on a starved leader, 30 to 290 ms on a slow disk, and 0 to 57 ms on the rest as the machine's load changed |

A busy leader is slower than its followers on any machine, so the leadership could go round for ever. Therefore the follower
must be eight times quicker, and the successor stays for half an hour.

| Where to refuse what cannot be done in time | |
|---|---|
| In the leader's queue | The leader has paid for reading it by then, and cannot see how long it waited on the way |
| A smaller fixed limit | A healthy cluster must hold 3 s of requests while it waits for permits |
| **Where a request enters its node: the room of one that ended late is withheld** | It sees the whole wait, and costs the leader nothing |

## What failed

- **We guessed that this was new, or that the benchmark overloaded the machine.** 0785927 behaves alike. The scenario has no
  proxies, and its clients take about a third of a core for each cluster.
- **We took the other clusters for healthy.** Each has a starved node, which a fifth of the clients call: 1,930 calls a
  second, and 1.16 million in ten minutes. That is the number that failed. Guards that lose a race are not counted as writes,
  which explains most of the remaining shortfall.
- **Lateness was first counted from when a request had room.** The line then moved in front of the node, and the median was
  8.6 s.

## Decision

The bold options: [R14](../docs/internals/protocol-members.md#a-slow-leader-makes-way), and `admission/node_room.rs`. Among four
clusters, the leader short of CPU and the one with a slow disk each made way once, about 4 s after the load began. No gap was
longer than 230 ms.

The shrinking room is shown mainly by its test, a model of the line: offered 1,500 requests a second and executing 400, it
answers all 400 in time, and without the rule none. On real processes we starved the successor, which must stay. It took 2,565
writes a second, with a worst median of 4.9 s and gaps of up to 1.2 s. We have no such run without the rule, because each time
the successor was suspected and replaced.

## What remains

- **A starved follower still fails its own clients.** Their requests seem to wait in its sockets, where it cannot refuse them.
- **A commit needs four nodes,** so with two slow followers it waits for the quicker of them: medians of 110 to 400 ms.
- **On a machine that is overloaded as a whole, a starved leader stays longer,** because no follower is eight times quicker:
  95 s in one run. In that run another cluster used three terms. A false suspicion cost two, the slow disk won, and it later
  made way.
- The room is each source's, and [never under 16 requests](bugs/h695-many-addresses-were-never-shed.md). Thousands of sources can still build a line that is too long.
- After 7 s without a commit the room shrinks too, so a busy client is then told "too many requests" in place of a timeout.
- We never saw a wrong answer or a lost write, and did not find why the first ten-minute run exited with 1. Two causes are likely:
  a cluster with two elections, or a watcher on a starved node that fell behind the 200 MB of log that is kept, which is a minute's worth.
