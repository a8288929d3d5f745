# H201: `caulk recover` forgot what the keepers held

**Status: fixed.** Found by `caulk-lab chaos`, before any release had keepers.

**How it showed.** In two runs of eight, `caulk recover --accept-loss` said that the halted members had found more damage, and left the cluster halted.

**Cause.** The voters pass on what the keepers have told them. A fence opens the disk afresh, and so they forgot that.

**Fix.** A halted voter counts as still searching until each keeper has answered, for at most an election timeout.

**Test.** Scripts `keepers/recover_keeps_what_only_keepers_hold` and `keepers/recover_waits_for_keepers_that_are_far`. Planted bug `recover-waits-for-no-keeper`.
