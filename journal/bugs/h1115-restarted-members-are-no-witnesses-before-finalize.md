# H1115: restarted members are no witnesses before `finalize`

**Status: open.** Usual seed 121091389640565 found it at c6b479e7.

**How it shows.** Before version 3, two members restart between a blackout's survey and the next entry. Two others lose power, and the fifth
its disk. The cluster waits for that disk, although nothing is lost.

**Cause.** This is the cost of the fix of [L734](l734-an-upgrade-carries-on-the-verdict-of-0-1.md). A memo does not say which program wrote
it, so both count as having lost power.

**Lead.** A file beside the memo could say that. It has not been tried.

**Test,** expected to fail: `open-bugs/h1115_restarted_members_are_no_witnesses_before_finalize`.
