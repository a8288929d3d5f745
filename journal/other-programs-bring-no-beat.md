# Other programs bring no beat

## Problem

[The beat](the-beat.md) followed how busy the whole machine was. Beside other programs that kept half of it busy, a put at 300 a second took 12 to 14 ms, against etcd's 2.4 to 4.4.
That saved 0.3 of a core on five nodes, while half of the machine stood idle.

## Options

Only the last was built.

| Go by | Why not |
|---|---|
| The node's own wait for a processor | It is near zero on a machine that is half full, which is where six clusters fell from 296 to 189 µs for a write. Queueing in commits already shows such waits |
| The cluster's own rate | A busy cluster beside other programs would still wait |
| The processes named `caulk` in `/proc` | Every leader would read thousands of files, and a container sees none of them |
| **A sum of CPU time to which every node adds its own** | |

## Decision

Twice a second, a node adds what it has used to the file `cpu-1`, if that is 20 ms or more. The machine counts as busy only up to one and a half times the growth of that sum, since the old thresholds included the clients.
The file is in the run directory, which containers share, and in the default one, since each disk's nodes have a run directory of their own. Nodes of 0.3 add nothing, so a machine has less of a beat while it is upgraded.

Five nodes had their files in memory, and took 300 puts a second. Other work kept all 32 cores busy. In the first column the nodes and the client had real-time priority, which stands for a machine with cores to spare.

| A put's median, ms | With priority | Without |
|---|---|---|
| 0.3 | 9.2, 10.0 | 14.4 |
| This change | 1.4, 1.3 | 8.4 |
| etcd 3.4.16 | 1.6 | |

The build just before this change took 15.2 ms without priority. With it, its one run took 1.3 ms, which we did not explain.
Where no core is free, commits queue, and that still brings a beat of up to two commits.

**Not measured:** a machine full of nodes. By the figures of the beat's own page, six clusters give a crowding of about 0.85 in place of 1, and eight give 1.

## A lone put

We had believed that [numbered writes](numbered-writes.md) made a lone put 20 to 35% slower with files in memory. With priority it took 0.53 to 0.54 ms in 0.3, and 0.58 ms after them, with 6.1 sleeps for a put in both.
So quick writes do stay on the node's thread. Leaving the wait for the other thread out of a write's time changed nothing that we could see, and was not kept.
