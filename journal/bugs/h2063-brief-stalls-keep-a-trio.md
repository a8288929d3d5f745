# H2063: brief stalls of a fourth voter keep a trio in force

**Status: open.** Found by seed 780 of `usual` without keepers, at afae826d. One cluster of [the large outage](../where-the-time-goes.md) also kept a trio for 16 s while its fourth kept up.

**How it shows.** One voter is down. Another stalls now and then, for little more than the silence after which it is suspected. The leader keeps a trio on record, though the four commit every write.
We first took it that writes would be slow, and a script showed that they are not. But by R5 an outage of that trio can then wait for the absent voter, which we did not stage. Nothing is lost.

**For an operator.** While one of five voters is down, another that stalls briefly every second or so keeps the other three on record as a trio. If those lose power together, the cluster can wait for the absent one.
What helps: Bring it back, or run `caulk recover`.

**Cause.** Three stalls within 5 s make a follower unsteady, however short they were, and each further one prolongs that. A trio is given up only when four are steady at once.
In the seed, every disk took over 22 ms for about one write a second, and the election timeout was 150 ms.

**Lead.** Weigh the time that the stalls have cost against the window, and not their number. That must keep the fix of [H40](h40-a-fourth-that-never-stays.md).

**In the simulator,** the check with one member away counts a seed under this bug if the four serve, take writes and have the absent one on record, only a trio is left, and the seed's slowest writes outlast that silence.

**Test,** expected to fail: [`h2063_brief_stalls_keep_a_trio`](../../crates/sim/open-bugs/h2063_brief_stalls_keep_a_trio).
