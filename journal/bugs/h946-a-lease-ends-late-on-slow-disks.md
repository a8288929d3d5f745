# H946: a lease ends late on slow disks

**Status: open.** A test of the clients found it.

**How it shows.** Every sync of three members takes 500 ms, and one leader takes writes throughout. A dead holder's lease of 100 s ends far more than 6 s late. Up to 27 s was seen under faults.

**Cause.** The lease clock stops half an election timeout after the last tick that was committed or confirmed, so it loses time in each slow round.

**Lead.** Let that slack grow with the leader's syncs. It was not tried. The slack is also what an outage may take from a lease whose holder cannot renew it, and
[renewals take seconds](h941-late-renewals-took-several-commits.md) on such disks.

**Test.** [`h946_a_lease_ends_late_on_slow_disks`](../../crates/sim/open-bugs/h946_a_lease_ends_late_on_slow_disks).
