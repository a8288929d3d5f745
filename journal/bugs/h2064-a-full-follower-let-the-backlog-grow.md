# H2064: a full follower let the backlog outgrow a slow one

**Status: fixed.** `chaos_with_keepers_breaks_no_promise` found it once, at ddfa9f30. Release 0.3 has the same rule.

**How it showed.** One voter's disk was full, and another was cut off. A third took 100 ms for each call to its disk, with segments of 64 KiB. No write was taken for 30 s. Nothing was lost.

**Cause.** A leader keeps its backlog short while a majority is stalled. The full follower answered promptly, and so passed for one of a majority. The log grew by 200 kB a second, and the slow follower,
which every commit needed, could write only 125.

**Fix.** For that limit, a follower with no room counts as stalled.

**Test.** The script `h2064_a_full_follower_does_not_let_the_backlog_grow`, and the planted bug `full-follower-lets-the-backlog-grow`. `caulk-lab chaos --keepers --seed 3` stages the story, and passed
six times in six on a busy machine. It had failed only once before, so that shows little.

**What the fix does not do.** A reader measured the largest backlog in the simulator, where its limit is 128 KiB, and clients never give up. One voter is cut off in each row.

| The third voter | The fifth is full, before | Full, now | Cut off too |
|---|---:|---:|---:|
| Is frozen | 32 KiB | 10 KiB | 10.5 KiB |
| Takes 100 ms for each call to its disk | 128 KiB | 135 KiB | 135 KiB |

So a full voter is now no worse than an absent one. But each reply of a slow follower ends its stall, and the leader then takes all that waits. Under a load that a needed follower cannot write, the backlog
still reaches its limit, and a put took 13 s. To count a follower that lags by an election timeout as stalled changed nothing. That was [H2520](h2520-a-slow-third-voter-stopped-all-writes.md), and the same story also had [H2521](h2521-a-full-voter-was-preferred-to-a-slow-one.md).
