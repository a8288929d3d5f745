# H301: three voters elected a leader just before a fourth could have won

**Status: fixed.** Found by `caulk-lab failover --scenarios partitions`, after its stale limits had been corrected. Release 0.1 does not have it.

**How it showed.** A leader was cut off from all but one follower. Writes stopped for 5.1 to 5.7 s in about a third of the runs, and for 1.3 to 2.0 s in the rest.
With 778d5a8a, eight runs of `12+13+14` took 1.4 to 1.7 s. Nothing was lost.

**Cause.** That follower denies pre-votes until its leader resigns, after 1.25 election timeouts. The other three suspect the leader after 0.15, and gave one who denies
one more. So they asked for their trio 0.1 s too soon. In version 1 that was harmless, since their permits aged before they raised the term. Since
[rosters](../rosters.md) they raise it at once. The fourth has a longer log, so it could neither vote for them nor win any more. Their votes took one fsync window, and the first write another.

**Fix.** If its votes would have to age, a trio that has been denied waits for as long as a leader does for its majority, and a heartbeat more.

**Cost.** Where the one who denies cannot win either, the trio is elected 0.35 s later.

**What that left.** A leader that has been late itself resigns later. So a busy machine still lost this race, and the failover was then one among three, which the documents put at up to 6 s.
With the fix, that happened in 2 of 15 runs at a load of about 120 on 32 cores, and in 8 of 18 at about 200, where it took up to 7.0 s. In the simulator it happened in none of 11. Real processes were not run on a quiet machine.

**The second fix.** The last follower no longer waits for the leader. Once a majority have been asking it for pre-votes for a heartbeat, it asks for them itself. The script's second story and the planted bug
`deserted-leader-is-followed` show that. If that follower cannot reach all three, a trio is still needed.

**Test.** [`a_trio_lets_the_last_follower_of_a_leader_win`](../../crates/sim/scripts/leaders/a_trio_lets_the_last_follower_of_a_leader_win), in which writes stopped for 5.2 s without the fix.
