# H489: after a blackout during a move, `fleet recover` waited for a URL

**Status: fixed.** Found by a test of the fleet's commands.

**How it showed.** The power failed in a move's first seconds. `fleet recover` waited for the new member's peer URL, which `--without` does not take.

**Cause.** A learner has no name on record at first, and the command found machines only by members' names. Nor did it ask that learner.

**Fix.** It finds the machine by the address too, and asks any newcomer that has a log.

**Cost.** The machine must be named with `--without` even if it runs, since nothing on record shows that it has the same disk.

**Test.** [`a_learner_that_has_no_name_yet_is_named_by_its_machine_after_a_blackout`](../../crates/lab/tests/operator/fleet/broken_moves.rs).
