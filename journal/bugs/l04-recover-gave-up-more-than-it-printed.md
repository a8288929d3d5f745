# L4: after its `--timeout`, `caulk recover` gave up more than was accepted

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** The plan kept every write, from a state in memory. No checkpoint was written in time, and the writes were gone.

**Cause.** It checked the plan against the printed one, then planned again without that state, and applied the second plan unchecked.

**Fix.** Every plan is checked. The command stops with the members halted and their memory intact. `--without-memory` plans from the disks
alone, before anything is printed. The check is stricter too: the printed end must be in the kept history, and no more of the log may
become unreadable than was printed.

**Cost.** An operator whose disks are full must run the command again.

**Test.** Script `forced_recovery/no_more_is_given_up_when_time_runs_out`. Planted bug `recovery-gives-up-more-in-the-end`.
