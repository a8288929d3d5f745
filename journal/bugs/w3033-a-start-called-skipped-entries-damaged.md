# W3033: a start called skipped entries damaged

**Status: fixed.** A test of [jumps](../members-that-kept-their-power.md) on real processes found it, in 5 of 26 rounds.

**How it showed.** A member was killed just after a jump. Its next start warned that entries were "damaged or missing", and counted that as damage found. Its disk was sound.
`caulk inspect` also called a checkpoint missing that was only on its way, and exited with 1.

**Cause.** A start reported every hole that its scan passed, and every hole after its newest checkpoint. Neither asked whether the metadata lists the hole as skipped.

**Fix.** A hole is not reported if the disk has never held any of it that the member still answers for. A checkpoint that the disk has never had whole is only a note to `caulk inspect`.

**What stays.** The metadata ceases to call entries skipped before they are written. A kill between the two still brings the warning, for those entries alone, since the start cannot tell that from their loss.

**Tests.** [`a_crash_after_a_jump_is_no_damage`](../../crates/sim/scripts/catching_up/a_crash_after_a_jump_is_no_damage), and the planted bug `a-start-calls-skipped-entries-damaged`.
