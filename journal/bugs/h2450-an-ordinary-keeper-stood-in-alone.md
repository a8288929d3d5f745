# H2450: an ordinary keeper stood in without the power-safe one

**Status: fixed.** A test of keepers and blackouts on real processes found it, at 5d6fa5e9.

**How it showed.** The power-safe keeper and a rack of two went dark 12 s before the rest. Every disk returned whole, and every voter reported a possible loss.

**Cause.** The leader struck the silent keeper off and opened the ordinary one's gate. No moving gate was then left to deny a commit.

**Fix.** While the voters are too few, and some keeper has or has had a duty, the leader names no ordinary keeper by itself.

**Cost.** Writes take 2 s while two voters and the only power-safe keeper are down.

**What is left.** This spares the person only under `--after-blackout resume`. The backstop has been given up by then, so the default has no proof, and says that no loss is known.
The keeper could stay on duty for as long as every commit ages anyway. That was not tried: the blackout would then wait for a keeper that may be dead for good.

**Test.** The script `h2450_an_ordinary_keeper_does_not_stand_in_without_the_safe_one`.
