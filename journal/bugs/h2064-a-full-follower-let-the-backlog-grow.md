# H2064: a full follower let the backlog outgrow a slow one

**Status: fixed.** `chaos_with_keepers_breaks_no_promise` found it once, at ddfa9f30. Release 0.3 has the same rule.

**How it showed.** One voter's disk was full, and another was cut off. A third took 100 ms for each call to its disk, with segments of 64 KiB. No write was taken for 30 s. Nothing was lost.

**Cause.** A leader keeps its backlog short while a majority is stalled. The full follower answered promptly, and so passed for one of a majority. The log grew by 200 kB a second, and the slow follower,
which every commit needed, could write only 125.

**Fix.** For that limit, a follower with no room counts as stalled.

**Test.** Seed 1 of that test stages the story, but fails only at some timings. There is no script.
