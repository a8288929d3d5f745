# Threads, timers and links

**Problem.** 45 nodes share a machine and 3,000 must fit on one for the drills, so a node's cost is mostly its wake-ups.

**The shape.** One thread owns the node, the peer sockets and the clients, and blocks in the log's sync;
[cpu-per-write.md](cpu-per-write.md) compares that with more threads. Job threads exist only while there is work. `strace` of
an idle follower shows three system calls for a heartbeat: `epoll_wait`, `recvfrom`, `writev`.

The figures below are from when clients had a thread of their own, on a 32-core virtual machine with a load average of 13
to 70 from other work. Latencies and total CPU under load varied twofold between identical runs there, so none are given.

**Timers.** Tokio's round up to whole milliseconds, and the batch interval is one. Median of 1,000 sleeps:

| Asked for | `tokio::time::sleep` | timerfd |
|---|---|---|
| 0.2 ms | 1.10 ms | 0.25 ms |
| 1 ms | 2.11 ms | 1.04 ms |

So the driver sleeps on a timerfd, and arms it again only when a deadline comes *earlier*.

**Allocator.** Share of `perf` samples inside the allocator at 8,000 writes a second (two runs each), and an idle node:

| | Share | Resident | Of which not shared |
|---|---|---|---|
| glibc | 17%, 13% | 11 to 12 MB | 2.0 to 3.0 MB |
| mimalloc | not taken | 21 MB | 10.9 MB |
| mimalloc without huge pages (chosen) | 9%, 11% | 12 to 13 MB | 2.7 to 3.1 MB |

As it comes, mimalloc alone breaks the 20 MB limit for an idle node.

**Idle CPU misses its 0.2% target:** 0.22% for a follower and 0.46% for the leader, over 15 s. The guess was that building
a status after every step would matter; it is 1% of the samples, and no function of ours has more than 1.4%. The cost is
waking at all, and follows the heartbeat: with `--heartbeat-interval 200` it is 0.10% and 0.21%. The cure is for an idle
leader to beat less often, which is a change to the protocol's timing.

**Links.** Each node dials each peer and only sends there, so no rule is needed for who calls whom. Bulk has a second
connection, dialled when first needed. A closed socket tells the node at once that a peer died. The longest gap in one
client's writes through a follower (`caulk dev`, a put after each answer):

| The leader gets | Runs | Gap | Writes that failed |
|---|---|---|---|
| SIGKILL | 5 | 8 to 12 ms | 0 or 1 |
| SIGTERM, and hands over | 3 | 5 to 7 ms | 0 |
| SIGSTOP, which closes nothing | 3 | 2.1 s | 1 |

A dead leader's last messages can be read *after* its other connection was seen to close, and would make a follower
believe in it again. So the hint is repeated when the inbound connection ends.

## Clients' traffic crowded out the log

On two cores, the test of overload failed: a follower's watchers made no progress for 10 s. It was offered ten times what its links carry, and `/status` showed that it got no entries for
seconds on end. Forwarded requests and their answers waited in the same queue as appends and acknowledgements.

Our first guess was that its acknowledgements were stuck behind its own forwarded writes. That was a part. The larger one ran the other way: a follower that lags sends its reads to the
leader, and their answers then kept the entries from it, so that it lagged more. Each row is 27 runs of that test, three at a time on two cores of a busy machine.

| | Watches that the follower closed as stuck | Longest stall of its watchers after the load |
|---|---|---|
| One queue | 25 | 6.1 s |
| A follower forwards at most 8 MB without an answer | 5 | 6.6 s |
| and refuses what has waited half its time (da4a164) | 8 | 6.7 s |
| **At most 1 MB of parcels in each write to the socket; the log's messages pass the rest** (`peer/queue.rs`) | 0 | under 1 s |
| All three | 0 | under 1 s |

So the window went again. A third connection would also spare the log the kernel's buffers, but an acknowledgement and a parcel now leave in one call, and would take two.
