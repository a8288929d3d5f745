# H530: renewed leases of 15 s end in a failover to one rack

**Status: open.** A test of etcd's clients found it.

**How it shows.** Five voters stand in racks of three, one and one, and the two go silent. etcd's Go client renews a lease of 15 s every 5 s, and
gives it up 15 s after the last answer. No renewal is answered for over 10 s, so such a client can give up its lease.

**For an operator.** When three voters of one rack are left alone, renewals go unanswered for so long that clients give up leases of 15 s.
What helps: Leases of 30 s, or at most two voters in a rack.

**Cause.** `LeaseClock::advance` stops the lease's time meanwhile, so caulk would keep it. But a renewal waits for the entries before it to commit,
and the client's own clock runs on.

**What was tried.** The pause is the rack's patience and 2 W, so it is under 10 s only if that patience is halved, to 5 s. We did that. In `a_rack_that_is_cut_off_waits_before_it_takes_permits`, where the switch
dies 8 s before the power, the first node back then waited for a second, and no write was taken. That trades promise 5 for a lease, so it was undone.

We then let the three elect during their patience, by aged votes and without naming their trio. In the simulator:

| | Pause | That script |
|---|---|---|
| As it is | 15.1 s | Passes |
| An early election | 12.2 s | Passes |
| A patience of 7 s | 11.3 s | Fails |
| Both | 9.2 s | Fails |

The trio may not be named for 8 s, and counts only W later, so no timing gives under 10 s. The early election saves no lease for certain, and
changes what an election leaves on the disks, so it was not kept.

**Lead.** Let such a leader answer renewals before it has committed anything. That is unsafe as it stands. The old leader may have ended the lease in an entry
that only the other two hold. If the rack then loses power, their log is the target, and the lease ends just after it was renewed.

**Test,** expected to fail: [`h530_a_failover_to_one_rack_outlasts_leases`](../../bug-tests/open/h530_a_failover_to_one_rack_outlasts_leases.py).
