# H529: a silent leader of an idle cluster costs a second

**Status: open.** A test of outages on real processes found it.

**How it shows.** The leader of an idle cluster freezes, and a client then writes through a follower. The quickest of three tries counts. The write
takes about a second.

**Cause.** `Follower::follow` gives an idle leader the whole election timeout. If a second voter is silent too, and there are no keepers, the other
three must also let their votes and their first entry age, which takes 5 s or more.

**Lead.** A follower that is handed a write could probe its idle leader, and give it only a busy leader's time.

**Test,** expected to fail: [`h529_a_silent_idle_leader_costs_a_second`](../../bug-tests/open/h529_a_silent_idle_leader_costs_a_second.py).
