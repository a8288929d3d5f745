# L734: an upgrade carries on the verdict of 0.1

**Status: fixed.** Found by a test of the fix of L521.

**How it shows.** In the story of L521, the two members that run 0.1 are upgraded while the others wait. Writes resume without an
acknowledged key. From 0.2 the cluster keeps waiting.

**Cause.** `on_answer` discounts a witness by the program that it runs now. Its memo carries 0.1's verdict across the restart.

**Fix.** Before version 3, a node that starts proven discounts its own answers in the same way. A memo does not say which program wrote it, so that holds for all.

**Cost.** Until `finalize`, a member that restarts between a survey of everyone and the next entry is no witness, so the others must hear from everyone again.

**Since then.** [Versions 1 and 2 no longer run](../one-protocol.md), so this rule and its test are gone.
