# H2490: a machine that died during a restore left only circular advice

**Status: fixed.** A test of the backup tools found it.

**How it showed.** `status` advised a plan, `plan` advised `apply --found`, and that waited for the dead machine.

**Cause.** A second `fleet restore` places the cluster anew, but nothing said so.

**Fix.** `plan`, `apply`, `status` and the runbook now name that command.

**Cost.** None.

**Test.** `a_restore_that_has_lost_a_machine_says_how_to_go_on`.
