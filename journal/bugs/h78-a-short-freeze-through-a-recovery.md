# H78: a member that is frozen briefly through a forced recovery halts needlessly

**Status: open.** This is what is left of [H47](h47-a-frozen-member-halts-after-a-recovery.md), whose fixer noted it.

**How it shows.** A member is frozen while writes go on, `caulk recover` gives up entries that it holds or that wait in its sockets, and it is thawed, all within
ten election timeouts. It halts, and needs an empty directory. The others serve, and nothing is lost beyond what `caulk recover` gave up.

**Cause.** It dates the waiting messages by when it reads them, which looks like an old era at work. Only a longer silence voids them.

**Leads,** not tried. A shorter silence would narrow the gap and not close it, and would cost round trips or elections after ordinary stalls. To go by
the leader's clock alone would close it, but would let one slow clock hide writes that are really lost ([K7](k07-slow-clocks-hide-an-old-era.md)).

**Test,** expected to fail:
[`h78_a_short_freeze_through_a_recovery`](../../crates/sim/open-bugs/h78_a_short_freeze_through_a_recovery).
