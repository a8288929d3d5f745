# H2405: a deposed leader's last entries made `caulk recover` compact everything

**Status: fixed.** A test of [the recovery that keeps the history](../proof-after-a-blackout.md) found it on real processes, before any release had that.

**How it showed.** Under load, the leader's machine went dark a few seconds before the rest, and no disk dropped anything. The command began an era, which cancelled every watch. With three voters it asked which branch to keep.

**Cause.** It kept the history only if no disk had any other entry. The old leader's unsent entries counted, although the surveys had ruled them out.

**Fix.** It keeps the history whenever the plan ends where the surveys' best chain does, and they report a mere doubt.

**Cost.** None. The members set those entries aside, as after any other outage.

**Test.** Script `proof/a_deposed_leaders_tail_needs_no_new_era`.
