# H49: finds of old damage used up the ration of nonces

**Status: fixed.**

**How it showed.** In the simulator, three of five returned from a power loss with 200 flips in each log. For as long as their scrubbers kept finding those, the
cluster took a quarter of its usual writes, and twice asked for permits. One follower got no entry for over 7 s.

**Cause.** Each find changed the node's nonce. Since the fix of [H39](h39-restarts-end-every-round.md), a leader heeds only two new nonces a second from
each peer, after the first sixteen. So it knew the present nonce of none of the three for most of the time.

**Fix.** Damage to entries that the node knows to be committed changes no nonce. No quorum is still being counted for those. A survey or an election that has
the node's earlier reply is where it would be if the damage had been found a moment later. A recovery that follows still changes the nonces of those whom it asks.

**Cost.** None. Bad chunks of a checkpoint still change the nonce, since a trim may be counting on that copy.

**Test.** Script `faults/many_finds_of_old_damage_hold_up_no_write`, with planted bug `old-damage-ends-a-round`.
