# H2526: a needed voter with very long syncs is given too little

**Status: open.** A tester of [the new bound on the backlog](../a-backlog-in-seconds.md) found it. It is a cost of that bound, so release 0.4 does better here.

**How it shows.** Two of five voters are down, and each sync of a third takes 1 s, however much it writes. Of 500 writes of 1 kB a second, 26 to 85 are taken, and the rest are refused with `too many requests`.
Release 0.4 took 280 to 650, after timeouts of its own. With syncs of 2.2 s, one run took no write in 20 s.

**For an operator.** If every commit needs a follower whose syncs take a second or more, the cluster takes only some tens of kilobytes a second.
What helps: Bring back the other voters, or give that one a quicker disk.

**Cause.** The leader lets a majority have about 2 s of work, at the rate that they have lately shown. A round trip that takes longer than that, whatever its size, shows a lower rate each time. So the batches shrink to the least size.

**What was tried.** A least size of 128 KiB, in place of 32 KiB, would take four times as much here. But it left pauses of 11 to 19 s on disks that are short of bandwidth. The leader cannot tell the two kinds of disk apart from one size of batch.

**Lead.** Now and then double the batch, and keep the longer horizon if the rate rises with it.

**Test,** expected to fail: [`h2526_long_syncs_starve_a_needed_voter`](../../crates/sim/open-bugs/h2526_long_syncs_starve_a_needed_voter).
