# L734: an upgrade carries on the verdict of 0.1

**Status: open.** Found by a test of the fix of L521.

**How it shows.** In the story of L521, the two members that run 0.1 are upgraded while the others wait. Writes resume without an
acknowledged key. From 0.2 the cluster keeps waiting.

**Cause.** `on_answer` discounts a witness by the program that it runs now. Its memo carries 0.1's verdict across the restart.

**Lead,** untried. A node that starts proven by an older program's memo, with no entry since its blackout, discounts itself.

**Test,** expected to fail:
[`l734_an_upgrade_carries_on_the_verdict_of_0_1.py`](../../bug-tests/open/l734_an_upgrade_carries_on_the_verdict_of_0_1.py).
