# H253: a follower fell further behind while the leader read the log for it

**Status: fixed.** Found by the audit's `storm-laggards`.

**How it showed.** A member had recovered, lacked nothing and had loaded its keys, but was never ready. After a minute it was 74,000 entries behind, and losing ground.

**Cause.** It had missed more than the leader keeps in memory. The leader's reads for it wait for the budget, which left less than the clients wrote. Only trimming would have ended that.
By arithmetic, three such followers would do it at a node's usual share: they need 13 MB/s, and the leader has about 10.

**Options.**

| | |
|---|---|
| Let the reads that only keep pace go ahead of the budget | Not built. The like of it [starved the writes](../a-follower-returns.md) after a rack outage |
| Jump whenever a follower is far behind | Not built. It would stop voting even where the reads soon bring it back |
| **Jump if, over five election timeouts, the reads took most of the time and brought under one and a half times what the log grew by** | The gap is then a fixed amount, and four peers share the reading |

With this and [H252](h252-each-start-replayed-more.md)'s fix, `storm-laggards` held in three runs of three, two of them with the seed that had broken it seven times. The machine was far busier than in most of those,
so the clients made only a quarter to a half of the writes a second. That makes the case easier. A fourth run held at 1,400 writes a second, a rate at which it had broken before.

**Cost.** Until it has the gap or a checkpoint, that follower votes only after an election has waited 5 s for it.

**Test.** Script `catching_up/a_follower_that_the_leaders_reads_cannot_bring_back`. Planted bug `a-chase-is-never-lost`.
