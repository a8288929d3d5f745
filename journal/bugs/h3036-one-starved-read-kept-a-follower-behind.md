# H3036: one starved read kept a follower behind

**Status: fixed.** The audit's `storm-laggards` showed it in one run of three, and the simulator confirmed the cause.

**How it showed.** Under a `--recovery-budget` that clients nearly used up, a member that had returned was sent 5,400 entries in 30 s. Only then did it jump, and it was not in service after 60 s.

**Cause.** A leader lets a follower jump if its reads gain too little on the log in five election timeouts. But it judged that, and every other reason for a jump, only between two reads. One read can wait for the budget for much longer.

**Fix.** The leader also judges while a read is under way, as if that had just ended. The result of a read that a jump has overtaken is dropped.

**Cost.** None that we know of. A tight budget still slows what the member fetches after its jump.

**Tests.** [`one_starved_read_keeps_no_follower_behind`](../../crates/sim/scripts/catching_up/one_starved_read_keeps_no_follower_behind), and the planted bug `a-starved-read-is-never-judged`.
