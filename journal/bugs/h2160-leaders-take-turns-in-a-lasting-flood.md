# H2160: leaders take turns while every link is too narrow

**Status: open.** A tester found it in the new [handover for a slow link](../a-leaders-slow-link.md). No release has it.

**How it shows.** The load is several times what any member's link can carry. The leadership then changes about every 15 s, and each change can leave the cluster without a leader for 3.5 s.
In one traced run, the handover began 5 of 7 terms in 80 s. A load that only just exceeds the links cost one handover in three runs of four.

**For an operator.** While writes far exceed what every member's link can carry, the leader changes about every 15 s.
What helps: Fewer writes, or quicker links.

**Cause.** Only the follower that is told to campaign learns that it must stay for half an hour. It is told at once, so it may lack an entry that another follower has, and then loses.
The winner does not know why there was an election. It blames its own link after 4 s, even if it has given up the leadership for that reason before.

**Lead.** A former leader reports a delay for half an hour, so its successor could see that a handover has been tried. But that report looks like a slow disk's, and waits behind the former leader's
queue. A flag in the request for votes would tell every voter.

**Test,** expected to fail: [`h2160_leaders_take_turns_in_a_lasting_flood`](../../crates/sim/open-bugs/h2160_leaders_take_turns_in_a_lasting_flood).
