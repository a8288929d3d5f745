# W482: a plan gave one cluster's port to another

**Status: fixed.** Found by a test of the fleet's commands.

**How it showed.** A drained machine returned, and the next plan gave billing's old port there to cell. Clients that had kept billing's
first endpoints had a third of their writes acknowledged by cell. A plan that forgot one cluster and added another did the same at once.

**Cause.** A plan took the lowest port that the present lock did not use.

**Fix.** Every change of the lock [remembers the ports that were left](../former-ports.md), and only the same cluster gets them again. A
forgotten cluster's go to none.

**Cost.** A tight range of `ports` may have to be widened.

**Tests.** The owner of every URL is checked in [the random histories](../../crates/fleet/tests/planning/histories.rs).
