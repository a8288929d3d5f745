# H1940: a leader that is mostly deaf keeps leading

**Status: open.** The simulator found it, in `unruly` seed 83 without keepers, once [the rack of one led](../a-lost-rack.md). The test has no labels, so that rule only chose the victim.

**How it shows.** The leader loses 87% of what is sent to it, and two followers hardly hear it. It commits with the other two, in a window of 5 s. Of 51 writes that those two took in 30 s, three arrived, and none
was answered in time.

**For an operator.** A leader that loses nearly all that is sent to it, with no connection breaking, can go on leading while other members' writes time out.
What helps: Stop that member.

**Cause.** A lost acknowledgement is made up for by the next. A forwarded write is sent once, and again only if the link breaks or the leader changes. Followers replace a leader that is silent or commits nothing, and this one is neither.
Real links are TCP, which sends a lost packet again, so there the same fault should be a slow link.

**Lead.** The receiver already drops a batch that it has seen. So a follower could send a batch again once it has gone unanswered for an election timeout. That must not double the traffic of an overloaded leader.

**In the simulator,** `--climate unruly` counts a seed under this bug if no write was answered in 30 s, while there was no election, and the leader has committed in the last 15 s, and is by turns deaf to every healthy
member that hears it, for longer than it is not. That fault is then ended, and a write must follow within 15 s. We did not build the lead, since over TCP it would only ever repeat what has arrived.

**Test,** expected to fail: [`h1940_a_leader_that_is_mostly_deaf_stays`](../../crates/sim/open-bugs/h1940_a_leader_that_is_mostly_deaf_stays). It shows at about one seed in 25, since the leader is usually replaced. So the test tries seeds until one fails.
