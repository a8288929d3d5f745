# H872: an interrupted `recover` left a member halted

**Status: fixed.** The fix of [H13](h13-a-stale-fence-halted-the-cluster.md) left it, as its author noted.

**How it showed.** `recover` was interrupted when it had fenced a minority. The rest resumed by themselves, and the fenced members stayed halted until their disks were emptied.

**Cause.** A fence is a promise to the command, which may still be running, and may count on it. A leader of the old era is no proof that the run has ended: it may lead the very machines that the run is replacing.

**Fix.** The command has a step that lifts a fence. A run with `--accept-loss` takes it if a leader of the member's own era takes writes, and a quorum confirms that. The member refuses if it has been fenced
afresh since it was asked, or is halted for another reason. It then recovers as an unproven node, so it counts no sooner than it would on the empty directory that the runbook used to ask for.

**Tried.** Letting a restart end a fence's halt. But `a_fence_outlasts_a_power_loss` and `a_fence_is_in_every_copy_of_the_metadata` failed: a member that a
recovery had counted on went back to surveying in the old era.

**If the first run is not over.** No check by the second can rule that out, since the first may fence the rest of a majority just after it. The lifted member then refuses that run's plan, and one that has
written since halts when it hears of the new era. `lifted_fences.rs` in the model loses a write without either rule. It has no stand-ins, and no disk that forgets.

**Tests.** The scripts `forced_recovery/h872_*`. The simulator's operator no longer empties such a disk, but no random seed has been seen to reach the new step.
