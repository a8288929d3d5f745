# Full logs on separate machines

## The question

Every figure for release 0.2's rack outage with full logs comes from one machine. There the five nodes share a disk, a page cache and a clock, and a message takes
microseconds. The return to the full rate now depends on a follower catching up while the load goes on, and that is a matter of round trips and windows, which loopback hides.

So does a cluster with 2 GB of log and 8,000 writes a second come back as quickly, and stay at its full rate, when each node has its own disk and its messages cross a network?
Five machines, with one node each, are the fewest that can say.

## The answer

It loses nothing, but it is slower, and the rate does not always last. This is one run of `rack-share --clusters 1 --outages 10 --seed 2701` at 7942c920, on five virtual machines of four cores, with no keepers.
Their disks were loop devices. Their network was tunnelled through their own processors, so it is slower than a real one, and speeds vary between runs. The usual p99 was 50 ms, against 13 on one machine. Release 0.1 was not run there.

| | Ten outages | Target |
|---|---|---|
| First write: median, slowest | 0.26 s, **4.09 s** | 0.35 s |
| Full rate: the five slowest | **5.0, 6.5, 19.6, 24.1 and 27.6 s** | 2 s |
| The worst p99 of the next 30 s | **2,089 ms,** with no failed call | 100 ms |
| Later falls in the rate | **4,** of 21 s in all. The longest went to 0.77 of the rate | None |
| Returning nodes serve watches: slowest | **35.7 s** | 15 s |
| Every log is verified, in the last outage | 248 s | |
| Lost writes, wrong answers, needless refusals | 0 | 0 |

In each of the three slowest, a returning node had lost two or three segments, and the first write took 2.2 to 4.1 s. The next two had lost none. We did not trace them, so that is the place to begin.
