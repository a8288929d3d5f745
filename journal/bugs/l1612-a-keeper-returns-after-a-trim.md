# L1612: a keeper that returns after a trim shows no loss

**Status: open.** Found by seed 190 of `aftermath --keepers always`, at 46c33973. In release 0.3 no late keeper shows a loss.

**How it shows.** Every voter's disk drops a write in a blackout, which is [K1](../../docs/operating/limits.md). A keeper's honest disk names that commit, but the keeper stays down, and the voters go on without it.
When it returns, the cluster halts and reports the loss. But if the log has been trimmed past that entry by then, nothing is reported. The write is gone either way.

**Cause.** A leader compares the keeper's commit with its own chain of entries, and knows nothing of that chain before its trim point.

**Lead.** Keep, beyond the trim point, the entry at which each of the last few blackouts ended the log. That is a change of format.

**What we tried in the oracle.** It first ceased to ask for the report once the voters said that they had trimmed. A second reader rightly called that a wider excuse, and one that took the nodes' word.
It now always waits for the report. If none comes, and every running voter's disk had a trim point beyond that commit when the keeper started, it counts the seed under this bug.

**Test.** `crates/sim/open-bugs/l1612_a_keeper_returns_after_a_trim`.
