# Every long run of the simulator

[The results](../../docs/results/simulation.md) give only the newest run. This is the whole record up to 0785927, so
that a clean run can be seen among those that were not. All were on fresh seeds, except where it says "again". A *harsh*
run has shorter seeds in which disks fail far more often. The *oracle* is the simulator's checker.

| Commit | First seed | Crashes | Seeds that failed |
|---|---|---|---|
| before 5c4f142 | | 10.2 million | 32 |
| 5c4f142 | 2000000 | 10.5 million | 29 |
| 64ab23f | 3000000 | 10.5 million | 13 |
| d623e1e | 4000000 | 10.5 million | 10 |
| 67afea0 | 5000000 | 10.6 million | 8, with slow links and late jobs from here on |
| 9e29ee2 | 6000000 | 5.3 million | 4 |
| 7fe376b | 7000000 | 3.9 million | 3 |
| 02f2e74 | 8000000 | 10.6 million | 9 |
| ecca87b | 9000000 | 10.2 million | 3 |
| 8f0e1f4 | 10000000 | 3.5 million | none |
| 18d4de5 | 11000000 | 3.5 million | none |
| 18d4de5 | 12000000 | 10.5 million | 4, of which one rewrote history |
| 9c8b7c6 | from 14100000, in eight ranges | 10.6 million | 2 |
| 572c639 | from 15000000, in eight ranges | 7.9 million | 2 |
| daa678f | from 16300000, in three ranges | 3.8 million | 1, which rewrote history |
| daa678f, with the chances of damage raised by hand | | 7.0 million | 6 |
| 8cdecc6, the same | | 1.3 million | 1, a gap in the oracle: it never saw entries that a failed sync spoiled as they were written. Mended in 3668ec2 |
| fb6c77e | 17000000 | 10.2 million | **none** |
| 3668ec2 | 18000000 | 10.2 million | 1, which rewrote history |
| 2b73d64 | 18000000 again | 10.2 million | 1: a forced recovery kept a deposed leader's entry |
| eb51940 | 18000000 again | 10.2 million | **none** |
| eb51940 | 30000000 | 10.3 million | 1 needless refusal |
| aa10e4a, harsh | 40000000 | 2.3 million | 1 needless refusal |
| 40e96ee, harsh | 41000000 | 6.0 million | 3: two rewrote history, and a forced recovery kept a dead branch |
| 592f208 | 31000000 | 4.2 million | 1, a gap in the oracle |
| 592f208, harsh | 42000000 | 1.6 million | 3: a repair that never ended, a forced recovery that did not voice its doubt, and that gap |
| d9135c5, harsh | 43000000 | 0.4 million | 1, on a trim that was never committed (below). The oracle now allows it |
| 9ed88a2, and 362def8 | 32000000, and 33000000 | 2.1 and 4.0 million | none; stopped for later fixes |
| 241efba | 34000000 | 10.2 million | **none** |

The failures were mended, some in the system and some in the oracle. See [the bugs](simulator-bugs.md) and [each change
to a check](changes-to-the-tests.md). A fix can change a seed's course, so most fixes were shown on a script and not on
their own seed.

Seed 18026734, at 3668ec2, shows how narrow they became. It needed `--fsync-window 0`, and a spare segment that had been
prepared too late. A block of that spare was misplaced onto the very same offset of the segment in use, where it passed
for [unwritten space](../torn-or-corrupt.md). Such a spare is now emptied at once, and so is one that an earlier start
left.

Seeds do not find everything. Readers found [ways to rewrite history](../stale-memos.md) that tens of millions of
crashes had not. They also found that [a halt could be forgotten](../forced-recovery.md), and that a deposed leader's
entries could count as a repair's progress, so that a true loss was refused but never reported. Both were shown by
scripts, and mended.

One failure was accepted. Recovery can act on a trim that was never committed (the script
`a_trim_that_a_wiped_node_may_have_committed`). It takes a wiped member, and an entry below that trim with no copy left.
The disks would look the same if the wiped member had committed it. No key, lease or revision changes, because a
checkpoint stands for those entries, or else the loss is reported. History that was already past `--retain-bytes` in the
leader's log ends one trim early.

## The test suite on two cores

`cargo xtask test` under `taskset -c 0,1` passed at 592f208, and at 241efba in 27 minutes. It has failed there twice.
Once [a follower was starved of entries](../log-before-forwarded-traffic.md), which is mended. At 362def8, calls got "no
leader" in `a_zeroed_block_on_the_leader`, while a drill of 3,000 processes was using the same disk. A node gives that
answer once a step has waited 3 s for its disk. We found no other way to it in those logs, but a node does not log such
a wait, so that cause is inferred.
