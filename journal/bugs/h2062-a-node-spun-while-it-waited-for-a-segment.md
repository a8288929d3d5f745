# H2062: a node spun while it waited for a late segment

**Status: fixed.** Found by seed 113285008691346 of `usual` without keepers, at 1a758c18. It came with [the wait for a late segment](../catching-up-beside-clients.md), so no release has it.

**How it showed.** A learner took 5,000 steps in a row, with no pause and no input. On real processes that would burn a core for as long as each wait lasts.

**Cause.** Consensus counted a waiting write as output, so the node was always due again at once, although it had put that write off.

**Fix.** Only the node says whether a write can begin.

**Tests.** Script `fetching/a_node_sleeps_while_it_waits_for_a_segment`. Planted bug `a-put-off-write-is-output`.
