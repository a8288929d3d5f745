# Open faults of 0.5 that have no test

Tests of the fixes showed these on real processes. Each takes minutes to stage, and time ran out before a program was written for it.

## Thousands of holes on every disk

If all five disks have thousands of damaged entries, each at other places, a repair fetches one hole in each round trip. No write is taken until it has come far enough, and nothing is lost.
With 19,000 holes on each, no write was taken within 150 s. [Each round trip has since become cheaper](../sets-of-ranges.md#what-is-left), but there are as many, and no later time is recorded. A request that names many holes would cure it.
