# H643: a leader that kept freezing held up a rack

**Status: fixed.** The simulator found it, in unruly seed 4400299000 of release 0.2.

**How it showed.** Three healthy voters shared a rack. The leader was outside it, and frozen but for a moment every 6 to 9 s. No write was taken in 30 s.

**Cause.** A rack waits 10 s before it goes on alone, and each thaw began that afresh. The rule that a third stall in 20 s ends the wait was known only to leaders.

**Fix.** Candidates count those stalls too.

**Cost.** What [H61](h61-an-earlier-stall-hurried-a-rack.md) leaves, a switch that fails three times in 20 s before the power, now also holds if the leader is outside the rack.

**Tests.** [`a_rack_replaces_a_leader_that_keeps_freezing`](../../crates/sim/scripts/racks/a_rack_replaces_a_leader_that_keeps_freezing), and the planted bug `candidate-forgets-rack-stalls`.
