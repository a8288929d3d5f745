# W59: a member that is far from the leader promised time that a lease did not have

**Status: fixed.** This is what was left of [W43](w43-a-paused-leader-promises-time-that-is-gone.md), as the author of that fix noted.

**How it showed.** The leader's answers always took longer to reach a member than a lease's grace, which is a quarter of `--election-timeout`, or 250 ms.
A lease that was granted or renewed through that member was short by the difference. In the simulator, one of 10 s lasted 9.95 s from the reply if each way took 300 ms,
and 9.65 s if it took 600 ms.

**Cause.** The member refused an answer that was too old, but allowed the next attempt four times as long, or it could never have answered. Nothing
gave the lease that time.

**Fix.** The next attempt is a renewal with a *margin*, which is logged and added to the lease. Its answer may be older by just so much. The margin is the age of
the answer that was refused. The first is at most two graces, since one late answer may be due to a pause, and none is over 16 election timeouts. No later renewal takes a margin back. The
leader's own further renewal repeats it, and so does the restart at the next election, because the answer may still be on its way then.

A smaller gap was found by reading. A reply that left within half a grace got no further renewal, although it could tell of a moment up to 125 ms after its
entry's, from which the member then allowed a whole grace. Such a reply now counts as late.

**Cost.** Such a lease ends later by up to the member's round trip, and one whose answer was held up once by up to 500 ms. Each call at a far member still takes two
round trips or more: one more than before if a trip takes from 0.75 to 1 s. A renewal whose commit takes from 62 to 125 ms may cause a second entry. Forwarded renewals changed
format, and entries and checkpoints can hold a margin.

**Tests.** [`a_far_member_promises_no_more_than_the_lease_has`](../../crates/sim/scripts/leases/a_far_member_promises_no_more_than_the_lease_has),
`neither_a_renewal_nor_a_change_of_leader_takes_a_margin_back` and `a_lease_is_renewed_again_if_its_reply_tells_of_a_later_moment_than_its_entry`.
