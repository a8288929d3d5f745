# H2495: a new lock stopped a spare that had become a voter

**Status: fixed.** A reading of [the design of healing](../healing.md) found it, and its test showed it.

**How it showed.** A plan dropped an unused spare. Before its lock was handed out, a healer with the former lock made that spare a voter.
`fleet render systemd` then deleted the voter's unit, and advised stopping it. No write was lost, but the cluster was one voter short again.

**Cause.** Only the plan asked whether the spare was in use.

**Fix.** Before it deletes a unit, `render systemd` asks the cluster. If that has a member or a keeper on the machine which the lock lacks, the unit stays, and the command exits 3.

**Cost.** Deleting a unit takes up to `--timeout` longer. Where half of the members cannot be asked, the unit is deleted as before, since a lock must be handed out in an outage too.
The member still does not start again on that lock, so adopt the cluster before its machine restarts.

**Test.** `a_lock_that_has_dropped_a_spare_does_not_stop_it_once_a_heal_has_taken_it`.
