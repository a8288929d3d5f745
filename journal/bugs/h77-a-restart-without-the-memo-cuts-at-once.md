# H77: a restart without the memo ends the wait before a cut

**Status: open.** This is what is left of [H52](h52-a-restart-cut-the-wait-short.md), whose fixer noted it.

**How it shows.** A node waits for its lowered `synced_to` to age, before it cuts an entry that was never committed. It is restarted, and finds no memo, though its
disk has kept its power. It cuts at once. In an outage within W, its disk keeps the cut and forgets the metadata. The cluster reports a loss that is none, and waits for
`caulk recover`.

**Cause.** A start without a memo is taken for one after a power loss, when a disk has already forgotten all that it will.

**Lead,** not tried. To wait after every power loss would close it, but would put W before any recovery that cuts an unacknowledged tail.

**Test,** expected to fail:
[`h77_a_restart_without_the_memo_cuts_at_once`](../../crates/sim/open-bugs/h77_a_restart_without_the_memo_cuts_at_once).
