# H530: renewed leases of 15 s end in a failover to one rack

**Status: open.** A test of etcd's clients found it.

**How it shows.** Five voters stand in racks of three, one and one, and the two go silent. etcd's Go client renews a lease of 15 s every 5 s, and
gives it up 15 s after the last answer. No renewal is answered for over 10 s, so such a client can give up its lease.

**Cause.** `LeaseClock::advance` stops the lease's time meanwhile, so caulk would keep it. But a renewal waits for the entries before it to commit,
and the client's own clock runs on.

**Lead.** Answer renewals while a rack of three waits to go on alone, or shorten that wait.

**Test,** expected to fail: [`h530_a_failover_to_one_rack_outlasts_leases`](../../bug-tests/open/h530_a_failover_to_one_rack_outlasts_leases.py).
