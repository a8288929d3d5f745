# L1572: a keeper of a forgotten era halted the cluster

**Status: fixed.** Found by a second reader, with a script. No release has it.

**How it showed.** Three voters of five were recovered, took a write, and then lost their disks. A second `caulk recover` gave that write up while the keepers were down. They returned, and a few writes later the cluster halted with two histories. No more was lost than had been accepted.

**Cause.** The second recovery knew nothing of the first, so both eras had the same terms. A keeper that entered the second kept any commit of such a term, and [now shows it](l1404-a-late-keeper-erased-its-proof.md) to the leader.

**Fix.** A keeper learns commits only within its era. So on entering another it keeps its commit only if that is in the chain which the recovery kept.

**Tests.** Script `keepers/a_keeper_of_a_forgotten_era_halts_nobody`. Planted bug `a-keeper-keeps-a-rival-eras-commit`.
