# H13: a member that an interrupted `caulk recover` had fenced halted a serving cluster

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** `recover` had fenced one member when it was interrupted. The other four resumed by themselves. When the fifth returned, all
five stopped with `DATA_LOSS`.

**Cause.** A halted node tells its peers to halt. That is needed for two histories, but not for a fence: the command fences every member that it counts.

**Fix.** A fence is not passed on. The fenced member cannot tell that no run still counts on it, so it stays halted, and says to start it on an
empty directory if the others take writes.

**Cost.** That member has to be refilled by hand.

**Test.** Script `forced_recovery/a_stale_fence_halts_nobody_else`. Planted bug `a-fence-is-passed-on`.
