# H2860: a voter outside the trio kept the backlog growing

**Status: fixed.** The script of [H1125](h1125-a-restarting-voter-is-preferred-to-a-slow-one.md) found it, when the fix of [H2526](h2526-long-syncs-starve-a-needed-voter.md) moved its timing.

**How it showed.** Two members of a trio had syncs of 400 ms, and a quick fourth voter was restarted every 400 ms. Nothing was committed for 25 s, at one or two seeds of 60.

**Cause.** Each restart begins a new round, and only replies of one round count together (R4). A follower that is writing answers after its sync, and so too late. A commit therefore needed a moment in which both slow members were idle.
But the [bound on the backlog](../a-backlog-in-seconds.md) went by any majority. The fourth voter and either slow one made that, so the leader kept one of the two busy.

**Fix.** While a trio is asked for, the log counts as held only if that trio or four voters hold it. None of the 60 seeds fails now.

**Cost.** None is known.

**Test.** The second story of [`a_slow_member_of_a_trio_is_not_given_up_for_one_that_keeps_restarting`](../../crates/sim/scripts/away/a_slow_member_of_a_trio_is_not_given_up_for_one_that_keeps_restarting), and the planted bug `any-three-hold-the-backlog`.
