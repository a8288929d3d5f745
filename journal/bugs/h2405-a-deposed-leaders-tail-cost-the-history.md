# H2405: a deposed leader's last entries made `caulk recover` compact everything

**Status: fixed.** A test of [the recovery that keeps the history](../proof-after-a-blackout.md) found it on real processes, before any release had that.

**How it showed.** Under load, the leader's machine went dark a few seconds before the rest, and no disk dropped anything. The command began an era, which cancelled every watch.

**Cause.** It kept the history only if no disk had any other entry. The old leader's unsent entries counted, although a known commit ruled them out.

**Fix.** It keeps the history whenever the plan ends where the surveys' best chain does, they report a mere doubt, and the log has one branch.

With two branches it still asks for a choice and begins an era. Either may have been committed ([K6](k06-which-branch-was-committed.md)), so none is cut unasked.

**Cost.** None. The members set those entries aside, as after any other outage.

**Test.** Script `proof/a_deposed_leaders_tail_needs_no_new_era`.
