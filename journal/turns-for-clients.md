# Clients take turns on the node's thread

## Problem

[One thread](cpu-per-write.md) runs the node, its peers' sockets and its clients, on one tokio runtime. The node hears
its peers and its timer only when tokio looks at the sockets, which it does after 256 tasks, however long they take. So
a few costly requests can stall replication. The standby thread is no help, because it runs the same queue.

## How we knew

We found it by reading. We then showed it with costly JSON requests to the leader, while one client put keys through a
*follower*. These are the median and the longest time for those puts, over 10 s, on a machine that others were loading
too:

| At the leader | Clients on their own thread | Sharing it | With the fix |
|---|---|---|---|
| 200 clients list 10,000 small keys | 3 ms, 14 ms | 3.1 s, 5.3 s; again 1.2 s, 2.9 s | 4 ms, 84 ms |
| 64 clients send a transaction of 60,000 compares | 3 ms, 94 ms | 0.7 s, 4.5 s | 3 ms, 65 ms |

## Options

The last two were built together, and not measured apart.

| | |
|---|---|
| Fewer tasks between looks at the sockets | It costs system calls under every load, and still bounds no time |
| **Translate JSON of 64 kB or more on another thread, both ways** | There are four such threads, so that the node's background jobs, which draw on the same pool, do not queue behind clients. But it mends only the costly work that someone has thought of |
| **Time the clients' tasks, and after 2 ms of them look at the sockets** | Runs of under 0.1 ms are not counted, so an ordinary load seldom waits |

## What failed

We had moved answers of over a megabyte to other threads, and thought that enough. Even now, one task that is slow by
itself delays the node by that much.

## Decision

Both of the last two (7c360db).

One turn for all clients still let one of them delay the others. [Each address now has its own](fair-shares.md), of half a
millisecond.
