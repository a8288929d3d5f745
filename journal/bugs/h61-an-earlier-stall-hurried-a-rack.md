# H61: an earlier stall made a rack take permits as its switch died

**Status: fixed.** Found by the chaos test with racks.

**How it showed.** Two seconds after an unrelated outage had ended, a labelled rack's switch died, and then its power. One of the three came back
whole, and waited for the other two.

**Cause.** [H10](h10-a-slow-node-outside-a-rack.md)'s fix waived the rack's patience for 10 s after an outsider had been heard during any overdue commit.
Every outage ends like that. So the rack took permits at once, and the survivors could not vouch for it.

**Fix.** Hearing an outsider counts only within the present wait for a commit. For an outsider that keeps coming back for a moment, the leader
counts the stalls in which only its rack kept up, and does not wait in the third within 20 s.

**Cost.** A slow outsider stalls writes twice, where it was once, before the rack goes on without it. A switch that fails for the third time in 20 s
cannot be told from such an outsider. If the rack then loses power, it is three that ran alone, and one of them waits for a second ([K2](k02-the-absent-node-may-have-the-only-copy.md)).
A test of this fix showed that, and also that one long outage counted as several stalls, which it no longer does.

**Tests.** Scripts `racks/an_earlier_stall_does_not_hurry_a_rack` and `racks/one_long_outage_does_not_hurry_a_rack`.
