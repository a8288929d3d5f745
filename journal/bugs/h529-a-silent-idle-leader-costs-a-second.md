# H529: a silent leader of an idle cluster costs a second

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** The leader of an idle cluster freezes, and a client then writes through a follower. The quickest of three tries counts. The write
takes about a second.

**Cause.** `Follower::follow` gave an idle leader the whole election timeout. If a second voter is silent too, and there are no keepers, the other
three must also let their votes and their first entry age, which takes 5 s or more.

**Fix.** A follower that forwards a call to an idle leader tells all the voters. Each of them calls the leader, and gives it only a busy one's time. They use a note that every release knows.
A leader whose syncs are slow asks not to be hurried, or its first write would depose it. Nor is a flooded one hurried.

**Cost.** Seven small messages with the first call after an idle second. A sync of over 150 ms that comes without warning can now cost an idle leader its place, as it does a busy one.

**What is left.** The 5 s with a second silent voter. Without that ageing, three disks could forget a write or a vote together.

**Tests.** [`a_call_hurries_an_idle_leader`](../../crates/sim/scripts/away/a_call_hurries_an_idle_leader), and the planted bugs `idle-leader-is-not-hurried` and `slow-idle-leader-is-hurried`.
