# H2160: leaders take turns while every link is too narrow

**Status: open.** A tester found it in the new [handover for a slow link](../a-leaders-slow-link.md).

**How it shows.** The load is several times what any member's link can carry. The leadership then changes about every 15 s, and each change can leave the cluster without a leader for 3.5 s.
In one traced run, the handover began 5 of 7 terms in 80 s. A load that only just exceeds the links cost one handover in three runs of four.

**For an operator.** While writes far exceed what every member's link can carry, the leader changes about every 30 s.
What helps: Fewer writes, or quicker links.

**What was fixed.** Only the follower that was told to campaign learnt that it must stay for half an hour. If another won, that one blamed its own link in its turn. From version 5 the leader tells every voter.
In six simulated floods of 180 s there was then one handover each, as in [`only_the_first_leader_blames_its_link_in_a_lasting_flood`](../../crates/sim/scripts/leaders/only_the_first_leader_blames_its_link_in_a_lasting_flood).
The cost is that no leader moves to a smaller rack for that half hour.

**What is left.** Those floods still had 7 to 10 leaderships. The others came of elections that followers began. By reading, a follower that lags may be sent four I/O units at once, and the leader's link then carries that for all four.
Its heartbeats wait behind them for longer than the 10 s that a follower allows.

**Lead.** Size each follower's window by what its link has lately carried, with no floor of four units.

**Test,** expected to fail: [`h2160_leaders_take_turns_in_a_lasting_flood`](../../crates/sim/open-bugs/h2160_leaders_take_turns_in_a_lasting_flood).
