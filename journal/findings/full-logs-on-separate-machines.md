# Full logs on separate machines

## The question

Every figure for release 0.2's rack outage with full logs comes from one machine. There the five nodes share a disk, a page cache and a clock, and a message takes
microseconds. The return to the full rate now depends on a follower catching up while the load goes on, and that is a matter of round trips and windows, which loopback hides.

So does a cluster with 2 GB of log and 8,000 writes a second come back as quickly, and stay at its full rate, when each node has its own disk and its messages cross a network?
Five machines, with one node each, are the fewest that can say.
