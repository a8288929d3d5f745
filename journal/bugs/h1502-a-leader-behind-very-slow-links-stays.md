# H1502: a leader behind very slow links keeps leading

**Status: open.** The simulator found it, in `unruly` seed 6103000420 of commit a1487ebf.

**How it shows.** Every message to or from the leader takes seconds, and the other voters are close to each other. Writes are committed, but later than their calls may wait, so every
client gets a timeout. That lasts for as long as the links are slow. The test needs 2.9 s each way. The seed needed 1 s, with a window of 5 s and I/O units of 1 KiB.

**For an operator.** A leader whose every message takes seconds can go on leading, while all writes time out, if the others' disks are slow too.
What helps: Stop that member.

**Cause.** Followers replace a leader that is silent, or that has waited too long for one commit. This one is neither, once slow disks or a gradual change have made them patient.
A write costs up to three of its round trips: one to forward and answer it, one to replicate it, and one to learn that it has aged. Nobody adds those up.

**What was fixed.** A leader now [times its appends, and hands over](../a-leaders-slow-link.md) if its followers' own delays are under a twentieth of the round trip. The first test, with syncs of
up to 200 ms, passes as `leaders/a_leader_behind_very_slow_links_makes_way`.

Since the backlog is [bounded in seconds](../a-backlog-in-seconds.md), a follower's delay explains no more than that horizon and two of its writes. That alone did not help: the successor waited for the old leader's vote, which was denied
for its longer log, and the old leader then won again. So it now names the other three as a trio if no more are there, and does not campaign for 10 s. With syncs of up to 400 ms the story then passed at 23 of 24 seeds, as
[`a_far_leader_makes_way_for_three_with_slow_disks`](../../crates/sim/scripts/leaders/a_far_leader_makes_way_for_three_with_slow_disks).

The bug remains with still slower disks, and the test now has 1 s. It also remains for half an hour in a leader that took over from a slow one, and whose own link turns slow within 30 s.

**Lead.** A follower could grant pre-votes once the writes that it forwards keep timing out. But they also do under overload, where an election only does harm. It would have to
compare its round trip to the leader with that to the other voters.

**In the simulator,** none of 1,200 `unruly` seeds met it, so no seed is counted under this bug any more.

**Test,** expected to fail: [`h1502_a_leader_behind_very_slow_links_stays`](../../crates/sim/open-bugs/h1502_a_leader_behind_very_slow_links_stays).
