# Timers, the allocator and peer links: a node that is cheap to run

## Problem

45 nodes share our reference machine, and 3,000 must fit on one for our drills. So an idle node may take 0.2% of a core
and 20 MB, and its cost is mostly its wake-ups. Yet it must keep time to a millisecond, and notice a dead peer at once.
[One thread](cpu-per-write.md) owns the node, its sockets and its clients, and threads for background jobs exist only
while there is work. This entry chooses what that thread runs on.

## How we knew

`strace` of an idle follower shows three system calls for each heartbeat: `epoll_wait`, `recvfrom` and `writev`. The
figures below are from when clients still had a thread of their own, on a virtual machine of 32 cores with a load
average of 13 to 70 from other work. Latencies and total CPU under load varied twofold between identical runs there, so
none are given.

## Options

**Timers.** Tokio's round up to whole milliseconds, and our batch interval is one. The median of 1,000 sleeps:

| Asked for | `tokio::time::sleep` | timerfd |
|---|---|---|
| 0.2 ms | 1.10 ms | 0.25 ms |
| 1 ms | 2.11 ms | 1.04 ms |

**The allocator.** Its share of `perf` samples at 8,000 writes a second (two runs each), and the memory of an idle node:

| | Share | Resident | Of which not shared |
|---|---|---|---|
| glibc | 17%, 13% | 11 to 12 MB | 2.0 to 3.0 MB |
| mimalloc | not taken | 21 MB | 10.9 MB |
| mimalloc without huge pages (chosen) | 9%, 11% | 12 to 13 MB | 2.7 to 3.1 MB |

**Links.** Each node dials each peer and only sends on that connection, so no rule is needed for who calls whom. Bulk
data has a second connection, dialled when it is first needed. A closed socket tells a node at once that a peer has
died. This is the longest gap in one client's writes through a follower (`caulk dev`, with a put after each answer):

| The leader gets | Runs | Gap | Writes that failed |
|---|---|---|---|
| SIGKILL | 5 | 8 to 12 ms | 0 or 1 |
| SIGTERM, and transfers leadership | 3 | 5 to 7 ms | 0 |
| SIGSTOP, which closes nothing | 3 | 2.1 s | 1 |

## What failed

- As it comes, mimalloc alone breaks the limit of 20 MB.
- **Idle CPU missed its target** at the time: 0.22% for a follower and 0.46% for the leader, over 15 s. We guessed that
  building a status after every step would matter. It is 1% of the samples, and no function of ours has more than 1.4%.
  The cost is in waking at all, and follows the heartbeat: with `--heartbeat-interval 200` it was 0.10% and 0.21%. The
  cure was for an idle leader to beat less often, which is a change to the protocol's timing.
- A dead leader's last messages can be read *after* its other connection was seen to close, and would make a follower
  believe in it again. So the news of its death is repeated when the inbound connection ends.

## Decision

The node sleeps on a timerfd, and arms it again only when a deadline comes *earlier*. It uses mimalloc without huge
pages, and one-way connections.
