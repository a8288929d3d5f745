# H340: a flood of large writes deposed one leader after another

**Status: fixed.** The hostile trial `large-puts` found it in CI, when three other trials had the disk busy. The cause is in 0.1 too.

**How it showed.** One client sent 32 puts of 1 MB at a time. Three leaders were suspected and replaced within a second, each while it was alive. Nothing was lost.

**Cause.** A busy leader says that it will be heard again within 150 ms. It is silent while it syncs a batch, or fills a segment that the log has outrun, and under the flood that took 300 to 500 ms.
A leader's allowance grows only after two slow syncs of its own, and only a batch of 8 MiB is announced, so neither helped.

**Fix.** For three election timeouts after a batch of 512 KiB or more, a leader asks for the whole election timeout, as an idle one does. Followers of 0.1 understand that.
With three such trials at once on one disk and a load of 250, there were elections in 7 trials of 9 before, and in none of 9 after, run in turn.

**What it costs.** A leader that really loses power in those three seconds is replaced after 1 to 1.5 s, and not 0.2 s. At 8,000 ordinary writes a second, a batch is that large only after a pause of over 130 ms.

**Other options,** none built:

| | Against |
|---|---|
| Go by the log's rate | A quick disk at a high rate has small batches, and would lose its quick failover for nothing. A slow disk never reaches the rate |
| Announce every batch of 1 MiB, as the huge ones are | The warning ends with the commit, but the disk stays busy. Followers of 0.1 would ignore it |
| A second thread says that the process lives | A leader whose disk hangs would always cost a second |

**What remains.** The first large batch had only the usual 150 ms, which is [H697](h697-the-first-large-batch-was-unannounced.md). In one of the nine runs after the fix, with gaps of 1.7 s, the trial failed because a follower listed no alarm for its full quota.
That was [W696](w696-the-quotas-alarm-was-out-of-date.md).
A flood that keeps its leader slow for four seconds can also have it [make way](../starved-nodes.md), once in half an hour and with no failed call. The trial counts that as an election, and failed so once, at a load of 230.
We left that rule alone, because a leader whose own disk is slow has large batches too, and must still make way.

**Tests.** Script `away/a_flood_of_writes_deposes_nobody`, and the planted bug `flooded-leader-is-suspected`.
