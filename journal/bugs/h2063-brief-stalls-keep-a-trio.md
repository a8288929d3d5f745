# H2063: brief stalls of a fourth voter keep a trio in force

**Status: fixed.** Found by seed 780 of `usual` without keepers, at afae826d. One cluster of [the large outage](../where-the-time-goes.md) also kept a trio for 16 s while its fourth kept up.

**How it shows.** One voter is down. Another stalls now and then, for little more than the silence after which it is suspected. The leader keeps a trio on record, though the four commit every write.
We first took it that writes would be slow, and a script showed that they are not. But by R5 an outage of that trio can then wait for the absent voter, which we did not stage. Nothing is lost.

**Cause.** Three stalls within 5 s make a follower unsteady, however short they were, and each further one prolongs that. A trio is given up only when four are steady at once.
In the seed, every disk took over 22 ms for about one write a second, and the election timeout was 150 ms.

**Fix.** A stall counts only once it has lasted for the fsync window or an election timeout, whichever is shorter. A trio's commits take the window, so it is no cure for a shorter stall. The simulator no longer counts any seed under this bug.

**Cost.** None was measured. A fourth voter that keeps stalling for just under a second now delays writes by that much, as it did before, since a trio took longer still.

**Tests.** [`h2063_brief_stalls_keep_no_trio`](../../crates/sim/scripts/regressions/h2063_brief_stalls_keep_no_trio), and the planted bug `brief-stalls-keep-a-trio`.
